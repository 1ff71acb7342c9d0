//go:build linux

package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/dev/bench"
)

// minBenchConnections is the lower limit when --grants scales the default of --connections.
const minBenchConnections = 20

type benchFlags struct {
	setup   bench.Setup
	options bench.Options
	// overrides holds the workload flags. Only those that were given apply.
	overrides                 bench.Workload
	workloadName, consistency string
	roundTrips                []time.Duration
	scale                     float64
	isJSON                    bool
	run                       BenchRunner
}

// BenchRunner starts a target and runs a workload against it.
type BenchRunner func(context.Context, bench.Setup, bench.Options) (*bench.Result, error)

// NewExternalBenchCommand returns a command with the workload flags and the
// output of `grantd bench`, for a program that measures another system.
func NewExternalBenchCommand(run BenchRunner) *cobra.Command {
	values := &benchFlags{run: run, consistency: "default"}
	command := &cobra.Command{Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error { return values.runBenchmark(command) }}
	values.addSharedFlags(command)
	return command
}

// addSharedFlags adds the flags that apply to any target.
func (f *benchFlags) addSharedFlags(command *cobra.Command) {
	flags, overrides := command.Flags(), &f.overrides
	flags.StringVar(&f.workloadName, "workload", bench.Polaris, "one of "+strings.Join(bench.WorkloadNames, ", "))
	flags.BoolVar(&f.isJSON, "json", false, "print one JSON object, with a series per second")
	flags.Float64Var(&f.scale, "scale", 1, "multiply the workload's grants, rates and hosts by this `factor`")
	flags.IntVar(&overrides.GrantCount, "grants", 0, "the number of live grants (default: the workload's)")
	flags.BoolVar(&overrides.HasConditions, "conditions", false, "put a condition on every grant, and a context in every check")
	flags.IntVar(&overrides.DenyRuleCount, "deny-rules", 0, "add `N` deny rules on the checked paths, for another action")
	flags.IntVar(&overrides.GroupCount, "groups", 0, "give any workload the data of teams, with `N` groups")
	flags.DurationVar(&overrides.Duration, "duration", 0, "the measured time, or that of one step (default: the workload's)")
	flags.Float64Var(&overrides.CheckRate, "check-rate", 0, "checks per second over all sites (default: the workload's)")
	flags.Float64Var(&overrides.WriteRate, "write-rate", 0, "writes per second over all sites (default: the workload's)")
	flags.IntVar(
		&overrides.ConnectionCount,
		"connections",
		0,
		"connections for checks over all sites (default: the workload's, scaled down with --grants)",
	)
	flags.IntVar(&overrides.HostCount, "hosts", 0, "clients over all sites, in place of --connections (default: the workload's)")
	command.MarkFlagsMutuallyExclusive("hosts", "connections")
	flags.DurationVar(&f.options.SettleTime, "settle", 0, "the idle time between loading the grants and the measurement")
	flags.Uint64Var(&overrides.Seed, "seed", 1, "the seed of the data and the arrivals")
	addRoundTripsFlag(command, &f.roundTrips)
	flags.IntVar(&f.setup.FirstCore, "first-core", 0, "the first CPU to use: replicas, then the delay proxy, then the load")
	flags.IntVar(
		&f.setup.CoresPerReplica,
		"replica-cores",
		2,
		"CPUs per replica; nothing is pinned with 0 or with too few CPUs (8 for polaris-10x and global)",
	)
	flags.IntVar(&f.setup.LoadCoreCount, "load-cores", 0, "the most CPUs for the load generator (default: all that remain)")
}

func newBenchCommand() *cobra.Command {
	values := &benchFlags{run: bench.RunBuiltIn}
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure a cluster under open-loop load, and verify every answer",
		Long: "Measure a cluster under open-loop load, and verify every answer.\n" +
			"Without --directory it starts a dev cluster in a temporary directory. Progress goes to standard error.\n" +
			"A failed check has infinite latency, which JSON shows as 1e9. The exit status is 1 after a violation.",
		Example: "  grantd bench --workload polaris --grants 100000 --duration 20s\n  grantd bench --workload saturation --target noop --json",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return values.runBenchmark(command) },
	}
	values.addSharedFlags(command)
	flags, overrides := command.Flags(), &values.overrides
	flags.StringVar(&values.options.TargetName, "target", bench.TargetGrantd, "grantd, or noop for the same transports without a replica")

	flags.StringVar(
		(*string)(&overrides.Interface),
		"interface",
		"",
		"sdk (stream), grpc (unary), json, batch or in-process (default: sdk, and all for saturation and overload)",
	)
	flags.StringSliceVar(&overrides.ScenarioNames, "scenarios", nil,
		"run only these scenarios of the workload noisy: "+strings.Join(bench.ListScenarioNames(), ", "))
	flags.StringSliceVar(&overrides.FaultNames, "faults", nil,
		"inject these faults in turn: failover for those of that workload, or any of "+strings.Join(bench.ListFaultNames(), ", "))
	flags.StringVar(&overrides.FaultSite, "fault-site", "", "the site that the faults of a whole site affect (default: the leader's)")
	flags.Float64Var(&overrides.BurstRate, "burst-rate", 0, "further checks per second in the burst of storm-outage (default: the workload's)")
	flags.DurationVar(&overrides.WriteCostDuration, "write-cost-duration", 0,
		"after the measurement, send only writes for this long, and report their CPU time and allocations (default: the workload's)")
	flags.StringVar(&values.setup.Executable, "executable", "", "start the replicas from the grantd binary `FILE` (default: this one)")
	flags.IntVar(
		&values.options.ShardCount,
		"shards",
		0,
		"generate the load in `N` processes (default: one per 1,250 connections and 4 load cores)",
	)
	flags.IntVar(&values.setup.AgentCount, "agents", 0, "send the checks through `N` agents on this machine, by default as unary gRPC")
	flags.StringArrayVar(&values.setup.AgentScope, "agent-scope", nil, "make the agents answer `PATTERN` locally, such as '**'; repeatable")
	flags.IntVar(&values.options.WatcherCount, "watchers", 0, "keep `N` watches open, spread over the replicas")
	flags.StringVar(&values.consistency, "consistency", "default", "default or quorum")

	flags.StringVar(&values.setup.Directory, "directory", "", "use the running cluster that `D`/cluster.json describes")
	flags.StringVar(&values.setup.Site, "site", "", "run only the clients of this site, at the full rates unless --part is given")
	values.addPartFlags(command)
	flags.BoolVar(&values.setup.KeepRemoteStandby, "remote-standby", false, "keep connections to the other sites open, for runs with faults")
	flags.TimeVar(
		&values.options.StartAt,
		"start-at",
		time.Time{},
		[]string{time.RFC3339},
		"after loading the grants, start the load at this RFC 3339 `TIME`",
	)
	flags.StringVar(&values.options.HistoryFile, "history", "", "save every request and answer to `FILE`, for \"bench verify\"")
	flags.DurationVar(&values.options.ClockError, "clock-error", time.Millisecond, "how far this machine's clock can be from true time")

	flags.BoolVar(&values.setup.DisableLeases, "disable-leases", false, "start replicas that take a quorum round for every check")
	flags.BoolVar(&values.setup.MayFreeze, "may-freeze", false,
		"start may-freeze replicas without any declaration, so that every check takes a quorum round")
	addTopologyFlags(command, &values.setup.Topology, " (default: the workload's)")
	for _, name := range []string{
		"executable", "may-freeze", "rtt", "disable-leases", "first-core", "replica-cores", "load-cores",
		"voters", "confirmer-count", "check-replicas", "zone-rtt",
	} {
		command.MarkFlagsMutuallyExclusive("directory", name)
	}
	registerCompletion(command, "workload", cobra.FixedCompletions(bench.WorkloadNames, cobra.ShellCompDirectiveNoFileComp))
	command.AddCommand(newBenchVerifyCommand(), newBenchMergeCommand(), newBenchServeNoopCommand(), &cobra.Command{
		Use: "serve-shard", Short: "Generate a part of the load of the parent process", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return bench.ServeShard(command.Context(), os.Stdin, os.Stdout)
		},
	}, &cobra.Command{
		Use: "run-noisy-caller TASK", Short: "Run a scenario of the parent process", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return bench.RunNoisyCaller(command.Context(), arguments[0], os.Stdin, os.Stdout)
		},
	})
	return command
}

// addPartFlags adds the flags with which several generators share one workload.
func (f *benchFlags) addPartFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.IntVar(&f.setup.Part.Number, "part", 0, "generate part `N`, from 1 to --parts, of the workload or of the share of --site")
	flags.IntVar(&f.setup.Part.Count, "parts", 0, "the `count` of generators that divide the workload, or the share of --site")
	command.MarkFlagsRequiredTogether("part", "parts")
	flags.StringVar(&f.options.RecordFile, "record", "", "save the result with its histograms to `FILE`, for \"bench merge\"")
	flags.BoolVar(&f.setup.HasExternalFaults, "external-faults", false, "send the traffic of --faults, but inject nothing")
}

// applyDeployment gives each flag for the servers that was not given the value of the workload.
func (f *benchFlags) applyDeployment(command *cobra.Command) {
	setup, deployment := &f.setup, bench.GetDeployment(f.workloadName)
	keepUnlessGiven(command, "rtt", &setup.RoundTrips, deployment.RoundTrips)
	keepUnlessGiven(command, "replica-cores", &setup.CoresPerReplica, deployment.CoresPerReplica)
	keepUnlessGiven(command, "may-freeze", &setup.MayFreeze, deployment.MayFreeze)
	keepUnlessGiven(command, "voters", &setup.Topology.VoterCount, deployment.VoterCount)
	keepUnlessGiven(command, "confirmer-count", &setup.Topology.ConfirmerCount, deployment.ConfirmerCount)
	keepUnlessGiven(command, "check-replicas", &setup.Topology.CheckReplicas, deployment.CheckReplicas)
	keepUnlessGiven(command, "zone-rtt", &setup.Topology.ZoneRoundTrip, deployment.ZoneRoundTrip)
}

func (f *benchFlags) getWorkload(command *cobra.Command) (bench.Workload, error) {
	workload, err := bench.NewWorkload(f.workloadName)
	if err = errors.Join(err, workload.ScaleSize(f.scale)); err != nil {
		return workload, err
	}
	fullSize := workload
	overrideIfGiven(command, "grants", &workload.GrantCount, f.overrides.GrantCount)
	if scale := float64(workload.GrantCount) / float64(fullSize.GrantCount); scale < 1 {
		workload.HostCount = int(math.Ceil(scale * float64(fullSize.HostCount)))
		workload.GroupCount = int(math.Ceil(scale * float64(fullSize.GroupCount)))
		workload.ConnectionCount = max(int(scale*float64(fullSize.ConnectionCount)), min(minBenchConnections, fullSize.ConnectionCount))
	}
	if f.setup.AgentCount > 0 {
		workload.Interface, workload.ConnectionCount = bench.InterfaceGRPC, max(minBenchConnections, 2*f.setup.AgentCount)
	}
	overrideIfGiven(command, "conditions", &workload.HasConditions, f.overrides.HasConditions)
	overrideIfGiven(command, "deny-rules", &workload.DenyRuleCount, f.overrides.DenyRuleCount)
	overrideIfGiven(command, "groups", &workload.GroupCount, f.overrides.GroupCount)
	if f.overrides.Interface == bench.InterfaceInProcess {
		workload.ConnectionCount = 1
	}
	overrideIfGiven(command, "connections", &workload.ConnectionCount, f.overrides.ConnectionCount)
	if command.Flags().Changed("connections") || f.setup.AgentCount > 0 || f.overrides.Interface == bench.InterfaceInProcess {
		workload.HostCount = 0
	}
	overrideIfGiven(command, "hosts", &workload.HostCount, f.overrides.HostCount)
	overrideIfGiven(command, "write-cost-duration", &workload.WriteCostDuration, f.overrides.WriteCostDuration)
	overrideIfGiven(command, "duration", &workload.Duration, f.overrides.Duration)
	overrideIfGiven(command, "check-rate", &workload.CheckRate, f.overrides.CheckRate)
	overrideIfGiven(command, "write-rate", &workload.WriteRate, f.overrides.WriteRate)
	overrideIfGiven(command, "interface", &workload.Interface, f.overrides.Interface)
	overrideIfGiven(command, "faults", &workload.FaultNames, f.overrides.FaultNames)
	overrideIfGiven(command, "fault-site", &workload.FaultSite, f.overrides.FaultSite)
	overrideIfGiven(command, "burst-rate", &workload.BurstRate, f.overrides.BurstRate)
	if slices.Equal(workload.FaultNames, []string{bench.Failover}) {
		workload.FaultNames = bench.FailoverFaultNames
	}
	workload.Seed, workload.ScenarioNames = f.overrides.Seed, f.overrides.ScenarioNames
	switch f.consistency {
	case "default":
	case "quorum":
		workload.QuorumShare = 1
	default:
		return workload, fmt.Errorf("--consistency %q is unknown: expected default or quorum", f.consistency)
	}
	return workload, nil
}

func overrideIfGiven[T any](command *cobra.Command, name string, field *T, value T) {
	if command.Flags().Changed(name) {
		*field = value
	}
}

func (f *benchFlags) runBenchmark(command *cobra.Command) (err error) {
	if f.options.Workload, err = f.getWorkload(command); err != nil {
		return err
	}
	if f.setup.RoundTrips, err = parseRoundTrips(f.roundTrips); err != nil {
		return err
	}
	f.applyDeployment(command)
	f.options.Progress = command.ErrOrStderr()
	ctx, stopSignals := withStopSignals(command)
	defer stopSignals()
	result, err := f.run(ctx, f.setup, f.options)
	if result == nil {
		return err
	}
	return printBenchReport(command, result, &result.VerificationResult, f.isJSON, err)
}

// printBenchReport returns runError if there is one, and otherwise the exit code of the result.
func printBenchReport(
	command *cobra.Command,
	report interface{ WriteText(io.Writer) error },
	verification *bench.VerificationResult,
	isJSON bool,
	runError error,
) error {
	var err error
	if isJSON {
		err = json.NewEncoder(command.OutOrStdout()).Encode(report)
	} else {
		err = report.WriteText(command.OutOrStdout())
	}
	if err = errors.Join(runError, err); err == nil && verification.ViolationCount > 0 {
		return exitError(exitRefused)
	}
	return err
}

func newBenchVerifyCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "verify FILE...",
		Short: "Verify the histories of one run's load machines together",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			verification, err := bench.VerifyHistoryFiles(command.Context(), paths)
			if err != nil {
				return err
			}
			return printBenchReport(command, &verification, &verification, isJSON, nil)
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print one JSON object")
	return command
}

func newBenchMergeCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "merge FILE...",
		Short: "Combine the results that one run's load machines saved with --record",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			result, err := bench.MergeRecordFiles(paths)
			if err != nil {
				return err
			}
			return printBenchReport(command, result, &result.VerificationResult, isJSON, nil)
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print one JSON object, with a series per second")
	return command
}

func newBenchServeNoopCommand() *cobra.Command {
	var configFile, directory string
	var port int
	command := &cobra.Command{
		Use:   "serve-noop --config FILE",
		Short: "Run a no-op server in place of a node's replica, for --target noop --directory",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if configFile == "" {
				return bench.ServeNoop(command.Context(), directory, port, command.InOrStdin())
			}
			settings, err := config.Load(configFile)
			if err != nil {
				return err
			}
			ctx, stopSignals := withStopSignals(command)
			defer stopSignals()
			return bench.ServeNoopNode(ctx, settings)
		},
	}
	flags := command.Flags()
	flags.StringVar(&configFile, "config", "", "the node's configuration `FILE`, for its addresses and TLS files")
	// A benchmark that starts its own servers passes these two instead.
	flags.StringVar(&directory, "directory", "", "the directory of the TLS files")
	flags.IntVar(&port, "port", 0, "the loopback port for gRPC; HTTPS takes the next")
	cobra.CheckErr(errors.Join(flags.MarkHidden("directory"), flags.MarkHidden("port")))
	command.MarkFlagsOneRequired("config", "directory")
	return command
}
