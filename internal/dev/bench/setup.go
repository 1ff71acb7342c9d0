package bench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/ops/deployment"
)

// The built-in targets.
const (
	TargetGrantd = "grantd"
	TargetNoop   = "noop"
)

// Setup says where a built-in target runs.
type Setup struct {
	// Directory holds the cluster.json of a running cluster. If it is empty, the servers run in a temporary directory.
	Directory string
	// Site, if set, restricts the clients to one site.
	Site string
	// Part, unless it is zero, reduces the workload to a part of itself or, with Site, of that site's share.
	Part Part
	// HasExternalFaults leaves the injection of the workload's faults to the operator or to another generator.
	HasExternalFaults bool
	// KeepRemoteStandby is that of ClusterOptions. A workload with faults implies it, and so does Global.
	KeepRemoteStandby bool
	// AgentCount, if positive, is the number of agents that the checks pass through. Each site gets at least one.
	AgentCount int
	// AgentScope holds the patterns that the agents answer locally.
	AgentScope []string

	// The remaining fields apply to servers that the benchmark starts.
	// Executable is the grantd binary of the replicas. The default is the running one.
	Executable                                string
	RoundTrips                                [3]time.Duration
	DisableLeases, MayFreeze                  bool
	FirstCore, CoresPerReplica, LoadCoreCount int
	// Topology supplies the numbers of voters, confirmers and check replicas, and the round trip between zones.
	Topology devcluster.Options
}

// getClusterOptions declares nothing for a may-freeze cluster that `grantd init` would not.
func (s *Setup) getClusterOptions() devcluster.Options {
	options := s.Topology
	options.Directory, options.Executable, options.RoundTrips = s.Directory, s.Executable, s.RoundTrips
	options.DisableLeases, options.MayFreeze = s.DisableLeases, s.MayFreeze
	// The supervisor of version 0.4.0 refuses this option, which affects only the recovery from reboots.
	options.OmitOutageDeclaration = s.MayFreeze && isRunningExecutable(s.Executable)
	options.CoresPerReplica, options.FirstCore = s.CoresPerReplica, s.FirstCore
	return options
}

// RunBuiltIn runs a workload against the target that options.TargetName names. It pins this process to the load's cores.
func RunBuiltIn(ctx context.Context, setup Setup, options Options) (result *Result, err error) {
	isNoop, hasFaults := options.TargetName == TargetNoop, len(options.Workload.FaultNames) > 0 && !setup.HasExternalFaults
	switch {
	case !isNoop && options.TargetName != TargetGrantd:
		return nil, fmt.Errorf("target %q is unknown: expected %s or %s", options.TargetName, TargetGrantd, TargetNoop)
	case isNoop && (setup.Directory == "" && setup.Site != "" || hasFaults || setup.Executable != ""):
		return nil, fmt.Errorf("target %s does not support faults, another executable or a site without a directory", TargetNoop)
	case setup.AgentCount < 0 || setup.AgentCount > maxAgentCount:
		return nil, fmt.Errorf("agent count %d is out of range: expected 0 to %d", setup.AgentCount, maxAgentCount)
	case setup.AgentCount == 0 && len(setup.AgentScope) > 0:
		return nil, fmt.Errorf("agent scope %q requires a positive agent count", setup.AgentScope)
	case setup.AgentCount > 0 && (options.Workload.Interface == InterfaceSDK || isNoop && setup.Directory == ""):
		return nil, fmt.Errorf("agents do not support interface %s, or target %s without a directory", InterfaceSDK, TargetNoop)
	case min(setup.FirstCore, setup.CoresPerReplica, setup.LoadCoreCount) < 0:
		return nil, fmt.Errorf(
			"first core %d, cores per replica %d and load cores %d must not be negative",
			setup.FirstCore,
			setup.CoresPerReplica,
			setup.LoadCoreCount,
		)
	}
	if err := options.Workload.Validate(); err != nil {
		return nil, err
	}
	if setup.Directory != "" {
		options.loadCoreCount = runtime.NumCPU()
		return runOnCluster(ctx, setup, options)
	}
	if setup.Part != (Part{}) {
		return nil, fmt.Errorf("part %d of %d needs the directory of the cluster that all parts load", setup.Part.Number, setup.Part.Count)
	}
	if err := setup.getClusterOptions().Validate(); err != nil {
		return nil, err
	}

	if setup.Directory, err = os.MkdirTemp("", "grantd-bench-"); err != nil {
		return nil, err
	}
	defer func() {
		if ctx.Err() == nil && (err != nil || result.ViolationCount > 0) {
			fmt.Fprintf(options.Progress, "the servers' data and logs are kept in %s\n", setup.Directory)
		} else {
			err = errors.Join(err, os.RemoveAll(setup.Directory))
		}
	}()
	options.Cores = PlanCores(setup.FirstCore, len(setup.Topology.ListNodes())*setup.CoresPerReplica, setup.LoadCoreCount)
	if setup.Topology.ZoneRoundTrip > 0 {
		options.Cores.addZoneProxyCores()
	}
	if options.Cores.Servers.Count == 0 {
		setup.CoresPerReplica = 0
		fmt.Fprintln(options.Progress, "the servers and the load share their cores, so the latencies include waiting for a core")
	}
	if isNoop {
		return runOnNoop(ctx, setup, options)
	}
	return runOnNewCluster(ctx, setup, options)
}

func runOnNoop(ctx context.Context, setup Setup, options Options) (*Result, error) {
	nodes := setup.Topology.ListNodes()
	if options.Workload.HasSaturationSearch() {
		nodes = nodes[:1]
	}
	target, err := startNoopTarget(ctx, setup.Directory, nodes, CoreRange{setup.FirstCore, len(nodes) * setup.CoresPerReplica})
	if err != nil {
		return nil, err
	}
	defer target.Close()
	if err := options.Cores.Load.PinProcess(); err != nil {
		return nil, err
	}
	options.SkipVerification = true
	return Run(ctx, target, options)
}

func runOnNewCluster(ctx context.Context, setup Setup, options Options) (result *Result, err error) {
	fmt.Fprintf(options.Progress, "starting a cluster in %s\n", setup.Directory)
	// The supervisor, which holds the delay proxies, inherits the affinity of this process.
	if err := options.Cores.Proxy.PinProcess(); err != nil {
		return nil, err
	}
	clusterOptions := setup.getClusterOptions()
	// Like a client, a node needs a proxy to reach its own site only if that must delay or block the link.
	clusterOptions.HasDirectSiteLinks = clusterOptions.ZoneRoundTrip == 0 && len(options.Workload.FaultNames) == 0 &&
		isRunningExecutable(setup.Executable)
	cluster, err := devcluster.Up(ctx, clusterOptions)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, cluster.Down(context.WithoutCancel(ctx))) }()
	if err := options.Cores.Load.PinProcess(); err != nil {
		return nil, err
	}
	return runOnCluster(ctx, setup, options)
}

func runOnCluster(ctx context.Context, setup Setup, options Options) (*Result, error) {
	description, err := config.LoadDescription(filepath.Join(setup.Directory, config.DescriptionFileName))
	if err != nil {
		return nil, err
	}
	if setup.Part != (Part{}) {
		if options.Workload, err = options.Workload.getPart(setup.Part, setup.Site, listSites(description.Nodes)); err != nil {
			return nil, err
		}
	}
	clusterOptions := ClusterOptions{
		Description:       *description,
		Site:              setup.Site,
		KeepRemoteStandby: setup.KeepRemoteStandby || len(options.Workload.FaultNames) > 0 || options.Workload.Name == Global,
		// The status of a no-op server lists no nodes.
		UsesDiscovery:     options.Workload.Name == Global && options.TargetName != TargetNoop,
		UsesFrameCheckers: options.Workload.Name == Overload,
	}
	switch devOptions, err := devcluster.LoadOptions(setup.Directory); {
	case err == nil:
		cluster, err := devcluster.Open(setup.Directory)
		if err != nil {
			return nil, err
		}
		clusterOptions.GetPID, clusterOptions.GetRoundTrip = cluster.GetReplicaPID, devOptions.GetRoundTrip
		clusterOptions.IssueCredentials = func(subject string) (config.Credentials, error) {
			dev := deployment.Deployment(setup.Directory)
			return dev.IssueCredentials(subject, maxDuration, filepath.Join(dev.GetClientsDirectory(), "bench-"+rand.Text()))
		}
		if options.Workload.hasFreezeFault() && !devOptions.MayFreeze {
			return nil, fmt.Errorf("faults %q need may-freeze replicas: continuous declares that no clock stops", options.Workload.FaultNames)
		}
		if options.deployment = &devOptions; !setup.HasExternalFaults {
			options.Faults = newClusterFaults(cluster, &options.Workload)
		}
	case !errors.Is(err, fs.ErrNotExist):
		return nil, err
	case len(options.Workload.FaultNames) > 0 && !setup.HasExternalFaults:
		return nil, fmt.Errorf("faults need a dev cluster, which %s is not, or --external-faults", setup.Directory)
	}
	if options.Workload.HasSaturationSearch() {
		first := max(0, slices.IndexFunc(description.Nodes, func(node config.NodeEndpoints) bool { return node.Site == setup.Site }))
		clusterOptions.Description.Nodes = description.Nodes[first : first+1]
	}
	target, err := NewClusterTarget(clusterOptions)
	if err != nil {
		return nil, err
	}
	defer target.Close()
	var measured Target = target
	if options.TargetName == TargetNoop {
		options.SkipVerification, measured = true, &noopTarget{ClusterTarget: target}
	}
	if setup.AgentCount > 0 {
		return runThroughAgents(ctx, setup, target, func() (*Result, error) { return Run(ctx, measured, options) })
	}
	return Run(ctx, measured, options)
}

// isRunningExecutable reports whether path is empty or names the executable of this process.
func isRunningExecutable(path string) bool {
	own, ownError := os.Stat("/proc/self/exe")
	other, otherError := os.Stat(path)
	return path == "" || ownError == nil && otherError == nil && os.SameFile(own, other)
}
