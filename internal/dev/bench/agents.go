package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"polaris.example/grantd/internal/agent"
	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/config"
)

const maxAgentCount = 2000

// AgentEndpoint is an agent that a ClusterTarget sends its checks to.
type AgentEndpoint struct {
	Site                   string
	HTTPSocket, GRPCSocket string
}

// AgentResult describes the agents of a run, over their whole lifetime.
type AgentResult struct {
	AgentCount           int               `json:"agent_count"`
	LocalShare           float64           `json:"local_share"`
	ForwardedCheckCounts map[string]uint64 `json:"forwarded_check_counts"`
	CPUPerCheck          float64           `json:"cpu_us_per_check"`
	// PeakRSS is that of the largest agent.
	PeakRSS float64 `json:"peak_rss_mib"`
}

// agentGroup is the `grantd agent` processes of a run. They share the generator's cores, as they would a caller's machine.
type agentGroup struct {
	directory string
	endpoints []AgentEndpoint
	// processIDs has the agent of each endpoint, and processes everything that was started.
	processIDs []int
	processes  []*exec.Cmd
}

// listAgentSites returns a site for each agent: one for each site, and then in proportion to the replicas.
func listAgentSites(sites []Site, agentCount int) (names []string) {
	var cycle []string
	for round := range slices.MaxFunc(sites, func(a, b Site) int { return a.ReplicaCount - b.ReplicaCount }).ReplicaCount {
		for _, site := range sites {
			if round < site.ReplicaCount {
				cycle = append(cycle, site.Name)
			}
		}
	}
	for index := range max(agentCount, len(sites)) {
		names = append(names, cycle[index%len(cycle)])
	}
	return names
}

// runThroughAgents calls run while target sends its checks through new agents, which authenticate as the admin.
func runThroughAgents(ctx context.Context, setup Setup, target *ClusterTarget, run func() (*Result, error)) (result *Result, err error) {
	group := &agentGroup{}
	if group.directory, err = os.MkdirTemp("", "grantd-agents-"); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, group.stopAgents()) }()
	if len(setup.AgentScope) > 0 {
		if err := group.startProcess(filepath.Join(group.directory, "witness.log"), "witness", "--socket", group.getWitnessSocket()); err != nil {
			return nil, err
		}
	}
	for _, site := range listAgentSites(target.sites, setup.AgentCount) {
		if err := group.startAgent(ctx, setup, target, site); err != nil {
			return nil, fmt.Errorf("start an agent at site %s: %w", site, err)
		}
	}
	target.options.Agents = group.endpoints
	if result, err = run(); result != nil {
		var statusError error
		result.Agents, statusError = group.collectResult(ctx)
		err = errors.Join(err, statusError)
	}
	return result, err
}

func (g *agentGroup) getWitnessSocket() string { return filepath.Join(g.directory, "witness.sock") }

func (g *agentGroup) startAgent(ctx context.Context, setup Setup, target *ClusterTarget, site string) error {
	prefix, admin := filepath.Join(g.directory, fmt.Sprint(len(g.endpoints))), target.options.Description.Admin
	endpoint := AgentEndpoint{Site: site, HTTPSocket: prefix + ".http", GRPCSocket: prefix + ".grpc"}
	arguments := []string{
		"agent", "--directory", setup.Directory, "--site", site, "--disable-discovery",
		"--cert-file", admin.CertFile, "--key-file", admin.KeyFile, "--http-listen", endpoint.HTTPSocket, "--grpc-listen", endpoint.GRPCSocket,
	}
	if nodes := target.options.Description.Nodes; len(nodes) == 1 {
		arguments = append(arguments, "--node", nodes[0].Name)
	}
	for _, pattern := range setup.AgentScope {
		arguments = append(arguments, "--scope", pattern, "--host-clock", config.HostClockContinuous, "--witness-socket", g.getWitnessSocket())
	}
	if err := g.startProcess(prefix+".log", arguments...); err != nil {
		return err
	}
	g.endpoints, g.processIDs = append(g.endpoints, endpoint), append(g.processIDs, g.processes[len(g.processes)-1].Process.Pid)

	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	for wait.Sleep(ctx, 10*time.Millisecond) == nil {
		if status, err := agent.GetStatus(ctx, agent.Address(endpoint.HTTPSocket)); err == nil && status.Error == "" {
			return nil
		}
	}
	log, err := os.ReadFile(prefix + ".log")
	return errors.Join(fmt.Errorf("%w; its log is:\n%s", ctx.Err(), log), err)
}

func (g *agentGroup) startProcess(logPath string, arguments ...string) error {
	executable, err := os.Executable()
	logFile, logError := os.Create(logPath)
	if err := errors.Join(err, logError); err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(executable, arguments...)
	command.Stderr, command.SysProcAttr = logFile, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := command.Start(); err != nil {
		return err
	}
	g.processes = append(g.processes, command)
	return nil
}

func (g *agentGroup) collectResult(ctx context.Context) (*AgentResult, error) {
	result := &AgentResult{AgentCount: len(g.endpoints), ForwardedCheckCounts: map[string]uint64{}}
	var cpuTime time.Duration
	var localCount, forwardedCount uint64
	for index, endpoint := range g.endpoints {
		status, err := agent.GetStatus(ctx, agent.Address(endpoint.HTTPSocket))
		if err != nil {
			return nil, fmt.Errorf("agent %d: %w", index, err)
		}
		for reason, count := range status.ForwardedCheckCounts {
			result.ForwardedCheckCounts[reason] += count
			forwardedCount += count
		}
		sample := SampleProcess(g.processIDs[index])
		localCount, cpuTime = localCount+status.LocalCheckCount, cpuTime+sample.CPUTime
		result.PeakRSS = max(result.PeakRSS, float64(sample.PeakResidentBytes)/mebibyte)
	}
	checkCount := float64(localCount + forwardedCount)
	result.LocalShare = computeRatio(float64(localCount), checkCount)
	result.CPUPerCheck = computeRatio(float64(cpuTime.Microseconds()), checkCount)
	return result, nil
}

func (g *agentGroup) stopAgents() error {
	for _, command := range g.processes {
		_ = command.Process.Kill() // An agent has no state to save.
		_ = command.Wait()
	}
	return os.RemoveAll(g.directory)
}

// newAgentChecker returns a plain client of the next agents at site, as many as the site has replicas.
func (t *ClusterTarget) newAgentChecker(ctx context.Context, site string, transport Interface) (Checker, error) {
	agents := slices.DeleteFunc(slices.Clone(t.options.Agents), func(endpoint AgentEndpoint) bool { return endpoint.Site != site })
	grpcSockets, httpSockets := t.listAddresses(site)
	for index := range grpcSockets {
		next := agents[t.agentCursors[site].Add(1)%uint64(len(agents))]
		grpcSockets[index], httpSockets[index] = next.GRPCSocket, next.HTTPSocket
	}
	return connectPlainChecker(ctx, transport, grpcSockets, httpSockets, nil)
}
