// Command etcd runs the workloads of `grantd bench` against a five-member etcd cluster.
//
// The sites, the delay proxy, the core layout, the load generator and the report
// are those of `grantd bench`. The members are this program, which embeds etcd.
// journal/measurements/etcd-comparison.md has the measurements behind the default settings.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"polaris.example/grantd/internal/cli"
	"polaris.example/grantd/internal/dev/bench"
	"polaris.example/grantd/internal/dev/devcluster"
)

const (
	linearizable = "linearizable"
	serializable = "serializable"
)

// settings are the choices that are specific to etcd.
type settings struct {
	Consistency, Leader                string
	HeartbeatInterval, ElectionTimeout time.Duration
	BackendBatchInterval               time.Duration
	GCPercent, StreamWorkerCount       int
}

func main() {
	if err := newCommand().Execute(); err != nil {
		os.Exit(2)
	}
}

func newCommand() *cobra.Command {
	var s settings
	command := cli.NewExternalBenchCommand(func(ctx context.Context, setup bench.Setup, options bench.Options) (*bench.Result, error) {
		return runBenchmark(ctx, s, setup, options)
	})
	command.Use, command.SilenceUsage = "etcd", true
	command.Short = "Measure etcd under the load of `grantd bench`. The workload failover kills the leader. Answers are not verified."
	flags := command.Flags()
	flags.StringVar(&s.Consistency, "consistency", linearizable, "linearizable, or serializable for local reads that can be stale")
	flags.StringVar(&s.Leader, "leader", "b1", "the `MEMBER` that leads at the start")
	flags.DurationVar(&s.HeartbeatInterval, "heartbeat-interval", 75*time.Millisecond,
		"etcd's --heartbeat-interval; its guide recommends the longest round trip")
	flags.DurationVar(&s.ElectionTimeout, "election-timeout", 750*time.Millisecond,
		"etcd's --election-timeout; its guide recommends ten round trips")
	flags.DurationVar(&s.BackendBatchInterval, "backend-batch-interval", 100*time.Millisecond, "etcd's --backend-batch-interval")
	flags.IntVar(&s.GCPercent, "gc-percent", 400, "the members' GOGC; etcd's default is 100")
	flags.IntVar(&s.StreamWorkerCount, "stream-workers", 4096, "goroutines that each member reuses for calls; etcd's default is 0")
	command.AddCommand(newChildCommand(memberRole, runMember), newChildCommand(proxyRole, runProxies))
	return command
}

func runBenchmark(ctx context.Context, s settings, setup bench.Setup, options bench.Options) (_ *bench.Result, err error) {
	workload := &options.Workload
	switch {
	case s.Consistency != linearizable && s.Consistency != serializable:
		return nil, fmt.Errorf("--consistency %q is unknown: expected %s or %s", s.Consistency, linearizable, serializable)
	case !slices.Contains(devcluster.Voters, s.Leader):
		return nil, fmt.Errorf("--leader %q is unknown: expected one of %q", s.Leader, devcluster.Voters)
	case workload.HasSaturationSearch() || workload.Name == bench.Operations:
		return nil, fmt.Errorf("workload %s is specific to grantd: use %s to find etcd's capacity", workload.Name, bench.Curve)
	}
	if err := workload.Validate(); err != nil {
		return nil, err
	}
	// The client library sends one unary call per check, and the history checker models only grantd.
	workload.Interface, options.TargetName, options.SkipVerification = bench.InterfaceGRPC, "etcd-"+s.Consistency, true
	options.Cores = bench.PlanCores(setup.FirstCore, len(devcluster.Voters)*setup.CoresPerReplica, setup.LoadCoreCount)
	if options.Cores.Servers.Count == 0 {
		fmt.Fprintln(options.Progress, "the servers and the load share their cores, so the latencies include waiting for a core")
	}
	c, err := startCluster(ctx, s, setup.RoundTrips, options.Cores)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, c.stop()) }()
	if workload.Name == bench.Failover {
		options.Faults = slices.Repeat([]bench.Fault{{Name: "kill leader", Inject: c.killLeader}}, leaderKillCount)
	}
	return bench.Run(ctx, c, options)
}
