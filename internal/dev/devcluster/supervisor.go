package devcluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"polaris.example/grantd/internal/base/wait"
)

const (
	// lockTimeout allows for a previous supervisor that is still stopping its nodes.
	lockTimeout = stopTimeout + 5*time.Second
	// requestTimeout bounds reading a control request and sending a fault to a process.
	requestTimeout = 10 * time.Second
	// directoryPollInterval is how often the supervisor checks that its directory still exists.
	directoryPollInterval = time.Second
)

// supervisor is the state of the process that owns the nodes and the proxies.
type supervisor struct {
	network     *network
	nodesByName map[string]*supervisedNode
	agents      agentSet
	shutDown    context.CancelFunc
}

// Supervise is the main function of the supervisor process. It changes the working
// directory, and returns after it has stopped the nodes: when ctx ends, on a
// "down" request, or once the directory is deleted.
func Supervise(ctx context.Context, directory string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	directory, err := filepath.Abs(directory)
	if err != nil {
		return err
	}
	if err := os.Chdir(directory); err != nil {
		return err
	}
	lockCtx, cancelLock := context.WithTimeout(ctx, lockTimeout)
	defer cancelLock()
	// The lock is never released: the end of the process does that, which Down waits for.
	if _, err := lockFile(lockCtx, lockPath); err != nil {
		return err
	}
	options, err := LoadOptions(".")
	if err != nil {
		return err
	}
	s := &supervisor{nodesByName: map[string]*supervisedNode{}, shutDown: cancel}
	s.agents = agentSet{directory: directory, options: options, agentsByName: map[string]*supervisedAgent{}}
	if s.network, err = startNetwork(options); err != nil {
		return err
	}
	defer s.network.closeProxies()
	if err := writeClusterFiles(directory, options, s.network); err != nil {
		return err
	}
	for index, spec := range s.network.nodes {
		if s.nodesByName[spec.Name], err = newSupervisedNode(
			directory,
			spec.Name,
			s.network.endpointsByNode[spec.Name].ConsoleAddress,
			index,
			options,
		); err != nil {
			return err
		}
	}

	// An earlier supervisor may have left both. If one cannot be removed, creating it reports that.
	controlPath := filepath.Join(runDirectory, controlSocketName)
	_, _ = os.Remove(controlPath), os.Remove(executablePath)
	// `go run` deletes its binary on exit, but /proc/self/exe still executes it.
	// The link gives the nodes the process name "grantd" instead of "exe".
	if err := os.Symlink("/proc/self/exe", executablePath); err != nil {
		return err
	}
	listener, err := net.Listen("unix", controlPath)
	if err != nil {
		return err
	}
	go s.closeWhenDone(ctx, listener)
	s.serveRequests(ctx, listener)

	var stops sync.WaitGroup
	for _, node := range s.nodesByName {
		stops.Go(node.shutDown)
	}
	for _, agent := range s.agents.agentsByName {
		stops.Go(agent.shutDown)
	}
	stops.Wait()
	return recordStoppedMarks(directory)
}

// closeWhenDone closes listener when ctx ends or the cluster directory is deleted.
func (s *supervisor) closeWhenDone(ctx context.Context, listener net.Listener) {
	defer listener.Close()
	for wait.Sleep(ctx, directoryPollInterval) == nil {
		if _, err := os.Stat(lockPath); errors.Is(err, fs.ErrNotExist) {
			s.shutDown()
		}
	}
}

// serveRequests returns once listener has failed or is closed, and all requests have finished.
func (s *supervisor) serveRequests(ctx context.Context, listener net.Listener) {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	for {
		connection, err := listener.Accept()
		if errors.Is(err, syscall.EMFILE) {
			// A burst of proxied connections must not stop the cluster.
			time.Sleep(50 * time.Millisecond)
			continue
		}
		if err != nil {
			slog.Info("stopping the cluster", "cause", cmp.Or(context.Cause(ctx), err))
			return
		}
		handlers.Go(func() {
			defer connection.Close()
			var call request
			var result response
			err := errors.Join(connection.SetReadDeadline(time.Now().Add(requestTimeout)), json.NewDecoder(connection).Decode(&call))
			if err == nil {
				err = s.handleRequest(ctx, call, &result)
			}
			if err != nil {
				result.Error = err.Error()
			}
			if call.Verb != verbGetPID {
				slog.Info("handled a request", "verb", call.Verb, "node", call.Node, "from", call.From, "to", call.To, "error", result.Error)
			}
			_ = json.NewEncoder(connection).Encode(result) // The client may have gone.
		})
	}
}

func (s *supervisor) handleRequest(ctx context.Context, call request, result *response) (err error) {
	switch call.Verb {
	case verbUp:
		var problems []error
		for _, node := range s.nodesByName {
			problems = append(problems, node.handleRequest(ctx, call))
		}
		return errors.Join(problems...)
	case verbDown:
		s.shutDown()
		return nil
	case verbPartition:
		return s.partitionGroups(call.From, call.To, call.IsOneWay)
	case verbHeal:
		s.network.healPartitions()
		s.agents.setBlocked(s.agents.listNames(), s.network.listNodeNames(), false)
		return nil
	case verbAgent:
		result.Agent, err = s.agents.startAgent(*call.Agent)
		return err
	default:
		return s.handleMachineRequest(ctx, call, result)
	}
}

// handleMachineRequest handles a request for one node or agent.
func (s *supervisor) handleMachineRequest(ctx context.Context, call request, result *response) (err error) {
	node := s.nodesByName[call.Node]
	handleRequest := node.handleRequest
	if agent := s.agents.findAgent(call.Node); agent != nil {
		node, handleRequest = &agent.supervisedNode, agent.handleRequest
	}
	if node == nil {
		return newUnknownNodeError(call.Node, s.listMachineNames())
	}
	if call.Verb == verbGetPID {
		result.PID, err = node.replica.getPID()
		return err
	}
	if err := handleRequest(ctx, call); err != nil {
		return fmt.Errorf("%s %s: %w", call.Verb, call.Node, err)
	}
	return nil
}

func (s *supervisor) listMachineNames() []string {
	return append(s.network.listNodeNames(), s.agents.listNames()...)
}

// partitionGroups blocks every link between the groups, or none if the groups are invalid.
func (s *supervisor) partitionGroups(from, to []string, isOneWay bool) error {
	if len(from) == 0 || len(to) == 0 {
		return fmt.Errorf("the groups are %v and %v, expected at least one node in each", from, to)
	}
	if s.network.hasDirectSiteLinks {
		return errors.New(`the benchmark started this cluster without proxies within its sites; restart it with "dev down" and "dev up"`)
	}
	names := s.listMachineNames()
	for _, name := range slices.Concat(from, to) {
		if !slices.Contains(names, name) {
			return newUnknownNodeError(name, names)
		}
		if slices.Contains(from, name) && slices.Contains(to, name) {
			return fmt.Errorf("node %q is in both groups", name)
		}
	}
	if s.network.blockLinks(from, to); !isOneWay {
		s.network.blockLinks(to, from)
	}
	s.agents.setBlocked(from, to, true)
	s.agents.setBlocked(to, from, true)
	return nil
}
