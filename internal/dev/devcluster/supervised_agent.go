package devcluster

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"polaris.example/grantd/internal/agent"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/dev/delayproxy"
)

// agentSet holds the agents of a supervisor. They do not outlive it.
type agentSet struct {
	// directory is the absolute path of the cluster directory.
	directory string
	options   Options

	mutex        sync.Mutex
	agentsByName map[string]*supervisedAgent
}

// supervisedAgent is a machine whose replica process is an agent.
type supervisedAgent struct {
	supervisedNode
	sockets Agent
	// temporaryDirectory holds the sockets if their paths in the cluster directory would be too long.
	temporaryDirectory string
	// proxiesByNode carry the agent's connections, so that a partition can block them.
	proxiesByNode map[string]*delayproxy.Proxy
}

func (s *agentSet) findAgent(name string) *supervisedAgent {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.agentsByName[name]
}

func (s *agentSet) listNames() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Sorted(maps.Keys(s.agentsByName))
}

func (s *agentSet) startAgent(options AgentOptions) (Agent, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previous := s.agentsByName[options.Name]; previous != nil {
		previous.shutDown()
		delete(s.agentsByName, options.Name)
	}
	a := &supervisedAgent{proxiesByNode: map[string]*delayproxy.Proxy{}}
	if err := s.prepareAgent(a, options); err != nil {
		a.shutDown()
		return Agent{}, err
	}
	s.agentsByName[options.Name] = a
	return a.sockets, a.startNode()
}

// prepareAgent creates the agent's files and proxies, and sets its command line.
func (s *agentSet) prepareAgent(a *supervisedAgent, options AgentOptions) error {
	cluster, err := Open(s.directory)
	if err != nil {
		return err
	}
	directory := filepath.Join(agentDirectory, options.Name)
	if err := a.createDirectories(filepath.Join(s.directory, directory)); err != nil {
		return err
	}
	description := Description{CAFile: cluster.CAFile}
	for _, node := range cluster.Nodes {
		address := node.GetGRPCAddress(options.Site)
		if !options.IsDirect {
			proxy, err := delayproxy.Listen(getLoopbackAddress(0), node.GRPCAddress, s.options.GetRoundTrip(options.Site, node.Site))
			if err != nil {
				return err
			}
			a.proxiesByNode[node.Name], address = proxy, proxy.GetAddress()
		}
		description.Nodes = append(description.Nodes, Node{Name: node.Name, Site: node.Site, GRPCAddress: address})
	}
	credentials, err := cluster.IssueCredentials(options.GetSubject())
	if err != nil {
		return err
	}
	a.replica.name, a.replica.logPath = "agent "+options.Name, getLogPath(options.Name, "agent")
	a.replica.firstCore, a.replica.coreCount = options.FirstCore, options.CoreCount
	a.replica.arguments = []string{
		filepath.Join(s.directory, executablePath), "agent", "--directory", directory, "--site", options.Site, "--disable-discovery",
		"--cert-file", credentials.CertFile, "--key-file", credentials.KeyFile, "--pprof-socket", filepath.Join(directory, "pprof.sock"),
		"--http-listen", string(a.sockets.HTTPSocket), "--grpc-listen", string(a.sockets.GRPCSocket),
	}
	if len(options.Scope) > 0 {
		s.prepareScope(a, options)
	}
	return config.WriteJSON(filepath.Join(directory, config.DescriptionFileName), description)
}

// prepareScope gives the agent a witness, and lets both of its clocks take faults.
func (s *agentSet) prepareScope(a *supervisedAgent, options AgentOptions) {
	directory := filepath.Join(agentDirectory, options.Name)
	a.witnessSocket, a.faultSocket = filepath.Join(directory, "witness.sock"), filepath.Join(directory, "fault.sock")
	a.witnessFaultPath = filepath.Join(faultDirectory, options.Name+witnessFaultSuffix)
	a.hostClockFaultPath = filepath.Join(faultDirectory, options.Name+hostClockFaultSuffix)
	a.witness.name, a.witness.logPath = "the witness of "+options.Name, getLogPath(options.Name, "witness")
	a.witness.arguments = []string{
		a.replica.arguments[0], "witness", "--socket", a.witnessSocket, "--allow-faults", "--fault-file", a.witnessFaultPath,
	}
	a.replica.arguments = append(a.replica.arguments, "--host-clock", cmp.Or(options.HostClock, s.options.getHostClock()),
		"--witness-socket", a.witnessSocket, "--fault-socket", a.faultSocket, "--fault-file", a.hostClockFaultPath)
	for _, pattern := range options.Scope {
		a.replica.arguments = append(a.replica.arguments, "--scope", pattern)
	}
}

func (a *supervisedAgent) createDirectories(directory string) (err error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if len(filepath.Join(directory, "http.sock")) > agent.MaxSocketPathBytes {
		a.temporaryDirectory, err = os.MkdirTemp("/tmp", "grantd-agent-")
		directory = a.temporaryDirectory
	}
	a.sockets = Agent{agent.Address(filepath.Join(directory, "http.sock")), agent.Address(filepath.Join(directory, "grpc.sock"))}
	return err
}

func (a *supervisedAgent) handleRequest(ctx context.Context, call request) error {
	switch {
	case slices.Contains([]verb{verbBackupDisk, verbRestoreDisk, verbWipeDisk}, call.Verb):
		return fmt.Errorf("the fault does not apply to %s, which has no disk", a.replica.name)
	case call.Verb == verbKillChecks || call.Verb == verbPauseChecks:
		return fmt.Errorf("%s is an agent, which has no check process", call.Node)
	case slices.Contains([]verb{verbKillWitness, verbWitness, verbHostClock, verbFreeze}, call.Verb) && a.witnessSocket == "":
		return fmt.Errorf("the fault does not apply to %s, which has no scope and so uses no clock", a.replica.name)
	default:
		return a.supervisedNode.handleRequest(ctx, call)
	}
}

func (a *supervisedAgent) shutDown() {
	a.supervisedNode.shutDown()
	for _, proxy := range a.proxiesByNode {
		_ = proxy.Close()
	}
	_ = os.RemoveAll(a.temporaryDirectory) // It does nothing for an empty path.
}

// setBlocked blocks or unblocks, in both directions, the connections from the agents among agentNames to nodeNames.
func (s *agentSet) setBlocked(agentNames, nodeNames []string, isBlocked bool) {
	for _, name := range agentNames {
		if a := s.findAgent(name); a != nil {
			for node, proxy := range a.proxiesByNode {
				if slices.Contains(nodeNames, node) {
					proxy.SetBlocked(isBlocked)
				}
			}
		}
	}
}
