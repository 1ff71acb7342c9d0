//go:build linux

package cli

import (
	"context"
	"strings"

	"github.com/spf13/cobra"

	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/replica/hostclock"
	"polaris.example/grantd/internal/replica/witness"
)

func newDevFaultCommand() *cobra.Command {
	return newGroupCommand("fault", "Inject a fault into the running cluster, or end one",
		newNodeFaultCommand("kill", "Send SIGKILL to the replica", (*devcluster.Cluster).Kill),
		newNodeFaultCommand("kill-checks", "Send SIGKILL to the replica's check process", (*devcluster.Cluster).KillCheckProcess),
		newNodeFaultCommand("kill-witness", "Send SIGKILL to the witness", (*devcluster.Cluster).KillWitness),
		newNodeFaultCommand("stop", "Send SIGTERM to the replica and wait for its exit", (*devcluster.Cluster).Stop),
		newNodeFaultCommand("start", "Start the replica and the witness, each unless it is running", (*devcluster.Cluster).Start),
		newNodeFaultCommand("pause", "Send SIGSTOP to the replica and its check process", (*devcluster.Cluster).Pause),
		newNodeFaultCommand("pause-replica", "Send SIGSTOP to the replica alone", (*devcluster.Cluster).PauseReplica),
		newNodeFaultCommand("pause-checks", "Send SIGSTOP to the check process alone", (*devcluster.Cluster).PauseCheckProcess),
		newNodeFaultCommand("resume", "Send SIGCONT to the replica and its check process", (*devcluster.Cluster).Resume),
		newNodeFaultCommand("freeze", "Stop the node's processes and both of its timebases, like a paused VM", (*devcluster.Cluster).Freeze),
		newNodeFaultCommand("thaw", "Continue a frozen node, whose timebases omit the freeze", (*devcluster.Cluster).Thaw),
		newNodeFaultCommand("reboot", "Kill and start the replica and its witness", (*devcluster.Cluster).Reboot),
		newNodeFaultCommand("backup-disk", "Make a crash-consistent copy of the node's data", (*devcluster.Cluster).BackupDisk),
		newNodeFaultCommand("restore-disk", "Reboot the node with the copy that backup-disk made", (*devcluster.Cluster).RestoreDisk),
		newNodeFaultCommand("wipe-disk", "Reboot the node with an empty data directory", (*devcluster.Cluster).WipeDisk),
		newPartitionCommand(), newHealCommand(), newWitnessFaultCommand(), newHostClockFaultCommand(),
	)
}

func newNodeFaultCommand(verb, summary string, inject func(*devcluster.Cluster, context.Context, string) error) *cobra.Command {
	return &cobra.Command{
		Use:       verb + " NODE",
		Short:     summary,
		Args:      cobra.ExactArgs(1),
		ValidArgs: devcluster.Voters,
		RunE: runOnDevCluster(func(command *cobra.Command, cluster *devcluster.Cluster, arguments []string) error {
			return inject(cluster, command.Context(), arguments[0])
		}),
	}
}

func newPartitionCommand() *cobra.Command {
	var isOneWay bool
	command := &cobra.Command{
		Use:     "partition NODE,... NODE,...",
		Short:   "Silently drop the traffic between two groups of nodes, until heal",
		Example: "  grantd dev fault partition a1,a2 b1,b2,c1",
		Args:    cobra.ExactArgs(2),
		RunE: runOnDevCluster(func(command *cobra.Command, cluster *devcluster.Cluster, arguments []string) error {
			return cluster.Partition(command.Context(), splitNodeNames(arguments[0]), splitNodeNames(arguments[1]), isOneWay)
		}),
	}
	command.Flags().BoolVar(&isOneWay, "one-way", false, "drop only what the first group sends to the second")
	return command
}

func splitNodeNames(list string) []string {
	return strings.Fields(strings.ReplaceAll(list, ",", " "))
}

func newHealCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "heal",
		Short: "End all partitions",
		Args:  cobra.NoArgs,
		RunE: runOnDevCluster(func(command *cobra.Command, cluster *devcluster.Cluster, _ []string) error {
			return cluster.Heal(command.Context())
		}),
	}
}

func newWitnessFaultCommand() *cobra.Command {
	var fault witness.Fault
	command := newNodeFaultCommand("witness", "Make the witness faulty, across reboots and restores; no flags clears the fault",
		func(cluster *devcluster.Cluster, ctx context.Context, node string) error {
			return cluster.SetWitnessFault(ctx, node, fault)
		})
	flags := command.Flags()
	flags.DurationVar(&fault.Offset, "offset", 0, "add this to the signed time, such as --offset=-2h")
	flags.Float64Var(&fault.DriftPPM, "drift-ppm", 0, "run fast, or slow if negative, by this many parts per million")
	flags.DurationVar(&fault.Uncertainty, "uncertainty", 0, "the error bound to report")
	flags.StringVar((*string)(&fault.Mode), "mode", "ok", "ok, silent, frozen, replay, wrong-boot or bad-signature")
	return command
}

func newHostClockFaultCommand() *cobra.Command {
	var fault hostclock.Fault
	command := newNodeFaultCommand("host-clock", "Change the replica's view of the host's clocks; no flags clears the fault",
		func(cluster *devcluster.Cluster, ctx context.Context, node string) error {
			return cluster.SetHostClockFault(ctx, node, fault)
		})
	command.Flags().DurationVar(&fault.Offset, "offset", 0, "step the clocks by this duration")
	command.Flags().Float64Var(&fault.Rate, "rate", 1, "the speed of the clocks; 0 freezes them")
	return command
}
