//go:build linux

package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/ops/deployment"
)

func newDevCommand() *cobra.Command {
	command := newGroupCommand("dev", "Run a cluster on this machine and inject faults",
		newDevUpCommand(), newDevDownCommand(), newDevCredentialsCommand(), newDevAgentCommand(), newDevFaultCommand(), newDevSuperviseCommand())
	command.PersistentFlags().String("directory", implicitDirectory, "the cluster's `directory` [$GRANTD_DIRECTORY]")
	return command
}

// getDevDirectory selects the same cluster as a client command does.
func getDevDirectory(command *cobra.Command) string {
	flag := command.Flag("directory")
	if flag.Changed {
		return flag.Value.String()
	}
	return cmp.Or(os.Getenv(getEnvironmentName(flag)), flag.DefValue)
}

// runOnDevCluster returns a cobra RunE function that opens the cluster of --directory.
func runOnDevCluster(
	run func(command *cobra.Command, cluster *devcluster.Cluster, arguments []string) error,
) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		cluster, err := devcluster.Open(getDevDirectory(command))
		if err != nil {
			return err
		}
		return run(command, cluster, arguments)
	}
}

// devUpFlags holds the flags of `dev up`.
type devUpFlags struct {
	options    devcluster.Options
	roundTrips []time.Duration
	hostClock  string
}

func newDevUpCommand() *cobra.Command {
	var values devUpFlags
	command := &cobra.Command{
		Use:   "up",
		Short: "Start or restart the nodes a1, a2, b1, b2 and c1",
		Long: `Start or restart the nodes a1, a2, b1, b2 and c1, each a replica and a witness.

An existing cluster keeps its data, and its value for each flag that is not given.
If it is running, its missing processes are started.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options, err := values.getOptions(command)
			if err != nil {
				return err
			}
			for _, fault := range devcluster.ListClockFaults(options.Directory) {
				command.PrintErrf("An injected fault can keep %s from becoming ready; `grantd dev fault %s %[1]s --directory %[3]q` clears it.\n",
					fault.Node, fault.Verb, options.Directory)
			}
			ctx, stop := withStopSignals(command)
			defer stop()
			cluster, err := devcluster.Up(ctx, options)
			if err != nil {
				return err
			}
			if err := printDevCluster(command.OutOrStdout(), cluster); err != nil || options.Detach {
				return err
			}
			fmt.Fprintln(command.OutOrStdout(), "Press Ctrl-C to stop it.")
			if err := cluster.WaitUntilDown(ctx); ctx.Err() == nil {
				return err
			}
			stop()
			return cluster.Down(command.Context())
		},
	}
	flags := command.Flags()
	flags.BoolVar(&values.options.Detach, "detach", false, "return once all nodes are ready, and leave them running")
	addRoundTripsFlag(command, &values.roundTrips)
	flags.StringVar(&values.hostClock, "host-clock", config.HostClockContinuous, `"continuous" or "may-freeze"`)
	flags.BoolVar(&values.options.IndependentCallers, "independent-callers", false,
		independentCallersUsage+"; no effect without a VMClock device")
	flags.BoolVar(&values.options.DisableLeases, "disable-leases", false, "make every check take a quorum round")
	addTopologyFlags(command, &values.options, "")
	flags.IntVar(&values.options.CoresPerReplica, "cores-per-replica", 0, "pin each node to this `count` of CPUs of its own")
	flags.IntVar(&values.options.FirstCore, "first-core", 0, "the first `CPU` that --cores-per-replica uses")
	return command
}

// getOptions combines the flags that were given with the cluster's saved options.
func (f *devUpFlags) getOptions(command *cobra.Command) (devcluster.Options, error) {
	options := f.options
	options.Directory = getDevDirectory(command)
	var err error
	if options.RoundTrips, err = parseRoundTrips(f.roundTrips); err != nil {
		return options, err
	}
	options.MayFreeze = f.hostClock == config.HostClockMayFreeze
	if !options.MayFreeze && f.hostClock != config.HostClockContinuous {
		return options, fmt.Errorf("--host-clock is %q, expected %q or %q", f.hostClock, config.HostClockContinuous, config.HostClockMayFreeze)
	}
	// Up reports a file that exists and is invalid.
	if saved, err := devcluster.LoadOptions(options.Directory); err == nil {
		options.OmitOutageDeclaration = saved.OmitOutageDeclaration
		keepUnlessGiven(command, "voters", &options.VoterCount, saved.VoterCount)
		keepUnlessGiven(command, "rtt", &options.RoundTrips, saved.RoundTrips)
		keepUnlessGiven(command, "confirmer-count", &options.ConfirmerCount, saved.ConfirmerCount)
		keepUnlessGiven(command, "zone-rtt", &options.ZoneRoundTrip, saved.ZoneRoundTrip)
		keepUnlessGiven(command, "host-clock", &options.MayFreeze, saved.MayFreeze)
		keepUnlessGiven(command, "independent-callers", &options.IndependentCallers, saved.IndependentCallers)
		keepUnlessGiven(command, "disable-leases", &options.DisableLeases, saved.DisableLeases)
		keepUnlessGiven(command, "check-replicas", &options.CheckReplicas, saved.CheckReplicas)
		keepUnlessGiven(command, "cores-per-replica", &options.CoresPerReplica, saved.CoresPerReplica)
		keepUnlessGiven(command, "first-core", &options.FirstCore, saved.FirstCore)
	}
	return options, nil
}

func addRoundTripsFlag(command *cobra.Command, values *[]time.Duration) {
	command.Flags().DurationSliceVar(values, "rtt", devcluster.DefaultRoundTrips[:], "the round trips between sites, as `A-B,B-C,A-C`")
}

// addTopologyFlags adds the flags that `dev up` and `bench` share. usageSuffix ends the description of each.
func addTopologyFlags(command *cobra.Command, options *devcluster.Options, usageSuffix string) {
	flags := command.Flags()
	flags.IntVar(&options.VoterCount, "voters", 0, "the `count` of voters, 5 or 6"+usageSuffix)
	flags.IntVar(&options.ConfirmerCount, "confirmer-count", 0,
		"with may-freeze: the `count` of other replicas of its site that confirm a replica's checks"+usageSuffix)
	flags.IntVar(&options.CheckReplicas, "check-replicas", 0, "the `count` of non-voting nodes r1, r2, ..."+usageSuffix)
	flags.DurationVar(&options.ZoneRoundTrip, "zone-rtt", 0, "the round trip between two nodes of one site"+usageSuffix)
}

func parseRoundTrips(values []time.Duration) (roundTrips [3]time.Duration, err error) {
	if len(values) != len(roundTrips) {
		return roundTrips, fmt.Errorf("--rtt is %v, expected three durations such as 30ms,42ms,75ms", values)
	}
	return [3]time.Duration(values), nil
}

func keepUnlessGiven[T any](command *cobra.Command, flagName string, option *T, saved T) {
	if !command.Flags().Changed(flagName) {
		*option = saved
	}
}

func printDevCluster(output io.Writer, cluster *devcluster.Cluster) error {
	columns := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(columns, "NODE\tSITE\tGRPC\tJSON")
	for _, node := range cluster.Nodes {
		fmt.Fprintf(columns, "%s\t%s\t%s\t%s\n", node.Name, node.Site, node.GRPCAddress, node.HTTPURL)
	}
	fmt.Fprintf(
		columns,
		"\nThe cluster is ready. Its addresses and credentials are in %s.\n",
		deployment.Deployment(cluster.Directory).GetDescriptionPath(),
	)
	consoleURL, err := cluster.GetConsoleURL(devcluster.Voters[0])
	if err != nil {
		return err
	}
	fmt.Fprintf(columns, "Console: %s\n", consoleURL)
	return columns.Flush()
}

func newDevDownCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "down",
		Short: "Stop the cluster and keep its data",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return devcluster.Down(command.Context(), getDevDirectory(command))
		},
	}
}

func newDevCredentialsCommand() *cobra.Command {
	var subject string
	var groups []string
	command := &cobra.Command{
		Use:   "credentials --subject SUBJECT",
		Short: "Issue a client certificate and print the names of its files as JSON",
		Args:  cobra.NoArgs,
		RunE: runOnDevCluster(func(command *cobra.Command, cluster *devcluster.Cluster, _ []string) error {
			credentials, err := cluster.IssueCredentials(subject, groups...)
			if err != nil {
				return err
			}
			return printCredentials(command.OutOrStdout(), credentials)
		}),
	}
	command.Flags().StringVar(&subject, "subject", "", "the `subject` that the certificate authenticates")
	addGroupFlag(command, &groups)
	requireFlags(command, "subject")
	return command
}

func newDevSuperviseCommand() *cobra.Command {
	var untilStdinCloses bool
	command := &cobra.Command{
		Use:    "supervise",
		Short:  "Run the supervisor process; `dev up` starts it",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, stop := withStopSignals(command)
			defer stop()
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			if untilStdinCloses {
				go func() {
					defer cancel()
					_, _ = io.Copy(io.Discard, command.InOrStdin())
				}()
			}
			return devcluster.Supervise(ctx, getDevDirectory(command))
		},
	}
	command.Flags().BoolVar(&untilStdinCloses, "until-stdin-closes", false, "stop the cluster at the end of standard input")
	return command
}
