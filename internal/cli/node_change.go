package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"polaris.example/grantd/internal/ops/admin"
	"polaris.example/grantd/internal/ops/deployment"
)

// newNodeChangeCommand gives command the operand NAME and --operation-id, and makes it call run.
// Call it after defining the command's own flags.
func newNodeChangeCommand(command *cobra.Command, run func(context.Context, *session, admin.NodeRequest) error) *cobra.Command {
	var request admin.NodeRequest
	command.Flags().StringVar(&request.Name, "name", "", "the `name` of the node")
	addOperationIDFlag(command, &request.OperationID)
	bindOperands(command, "name")
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		if command.Flags().Changed(serverNameFlag) {
			request.ServerNames, _ = command.Flags().GetStringSlice(serverNameFlag) // addServerNameFlag has defined this type.
		}
		err := run(ctx, s, request)
		if writeError, found := errors.AsType[*admin.WriteError](err); found {
			return addRetryHint(err, writeError.OperationID)
		}
		return err
	})
}

func (p printer) printNodeResult(result *admin.NodeResult, instructions ...string) error {
	addRows := func(t *table) {
		for _, line := range slices.Concat(instructions, result.Notes) {
			t.addRow(line)
		}
		t.addField("Operation ID", result.OperationID)
	}
	if result.Write == nil {
		return p.printValue(map[string]any{"pending": true, "held_by": result.StagedOn, "operation_id": result.OperationID}, addRows)
	}
	return p.printResult(result.Write, addRows)
}

func addHostFlag(command *cobra.Command) *string {
	return command.Flags().String(
		"host",
		"",
		fmt.Sprintf("the machine's `HOST[:PORT]`; it uses three ports from PORT (default %d)", deployment.DefaultPort),
	)
}

const serverNameFlag = "server-name"

func addServerNameFlag(command *cobra.Command) {
	command.Flags().StringSlice(serverNameFlag, nil,
		"the further `names` of the node's server certificates from now on, such as that of a load balancer; default its present ones")
}

func addOutputFlag(command *cobra.Command) *string {
	outputDirectory := command.Flags().String("output", "", "the `directory` to create for the node's new files")
	registerCompletion(command, "output", cobra.FixedCompletions(nil, cobra.ShellCompDirectiveFilterDirs))
	requireFlags(command, "output")
	return outputDirectory
}

func addZoneFlag(command *cobra.Command) *string {
	return command.Flags().String("zone", "", "the `name` of the new machine's failure domain within its site, which confirmer_count needs")
}

func addHostClockFlag(command *cobra.Command) *string {
	return command.Flags().String("host-clock", "", `the new machine's clock, as for init: "continuous", or by default "may-freeze"`)
}

func newNodeAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add NAME --site SITE --host HOST[:PORT]",
		Short: "Write the directory of a new check replica and admit it to the cluster",
		Long: `Write the directory of a new check replica and admit it to the cluster.

--directory must be the output of init, with its CA key. The replica joins by
itself once it runs. If the cluster could not be reached, repeat the command.`,
		Example: "  grantd node add r1 --site east --host 10.0.1.3 --directory prod",
	}
	// This flag replaces the connection flag --site, which accepts only existing sites.
	site := command.Flags().String("site", "", "the `name` of its site, which may be new")
	address, zone, hostClock := addHostFlag(command), addZoneFlag(command), addHostClockFlag(command)
	addServerNameFlag(command)
	requireFlags(command, "site", "host")
	return newNodeChangeCommand(command, func(ctx context.Context, s *session, request admin.NodeRequest) error {
		request.Zone, request.HostClock = *zone, *hostClock
		result, err := s.cluster.AddNode(ctx, request, *site, *address)
		if err != nil {
			return err
		}
		summary := fmt.Sprintf("Added %s. Copy %s to %s.", request.Name, s.cluster.Files.GetNodeDirectory(request.Name), result.Host)
		return s.printNodeResult(result, summary, nodeStartInstructions)
	})
}

func newNodeReplaceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "replace NAME --output DIRECTORY",
		Short: "Give a node's name to a new machine, with new keys",
		Long: `Give a node's name to a new machine, with new keys.

The cluster refuses the old machine's keys at once, and the SDK its server key
once it has fetched the change. The new machine gets the settings of the running
nodes, and fetches the state by itself. Without --host it has the old address.
Stop a voter's old machine first.

Without a quorum, the replacement of up to two voters that are gone stays pending
until a leader commits it. To learn a pending or unknown outcome, repeat the
command with the same --output and its --operation-id.`,
		Example: "  grantd node replace b2 --host 10.0.2.9 --output b2 --directory prod",
	}
	isCompromised := command.Flags().Bool("compromised", false, "replace a voter although it still runs, because you cannot stop it")
	address, outputDirectory := addHostFlag(command), addOutputFlag(command)
	zone, hostClock := addZoneFlag(command), addHostClockFlag(command)
	addServerNameFlag(command)
	return newNodeChangeCommand(command, func(ctx context.Context, s *session, request admin.NodeRequest) error {
		request.Zone, request.HostClock, request.IsCompromised = *zone, *hostClock, *isCompromised
		result, err := s.cluster.ReplaceNode(ctx, request, *address, *outputDirectory)
		if err != nil {
			return err
		}
		summary := fmt.Sprintf("Replaced %s. Copy %s to %s.", request.Name, *outputDirectory, result.Host)
		if result.Write == nil {
			return s.printNodeResult(result,
				fmt.Sprintf("The replacement of %s is pending: the cluster has no quorum, so %s hold it until a leader commits it.",
					request.Name, strings.Join(result.StagedOn, ", ")),
				fmt.Sprintf("Copy %s to %s.", *outputDirectory, result.Host), nodeStartInstructions,
				"Once the cluster serves, repeat this command with --operation-id. It succeeds only if the replacement is committed.")
		}
		return s.printNodeResult(result, summary, nodeStartInstructions)
	})
}

func newNodeMoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "move NAME --host HOST[:PORT] --output DIRECTORY",
		Short: "Change the address of a node that keeps its keys and its disk",
		Long: `Change the address of a node that keeps its keys and its disk.

Open connections stay, and new ones go to the new address. The output directory
receives a server certificate for the new host.`,
		Example: "  grantd node move b2 --host 10.0.2.9 --output b2 --directory prod",
	}
	address, outputDirectory := addHostFlag(command), addOutputFlag(command)
	addServerNameFlag(command)
	requireFlags(command, "host")
	return newNodeChangeCommand(command, func(ctx context.Context, s *session, request admin.NodeRequest) error {
		result, err := s.cluster.MoveNode(ctx, request, *address, *outputDirectory)
		if err != nil {
			return err
		}
		return s.printNodeResult(result,
			fmt.Sprintf("Moved %s. Copy the files in %s over those in its directory.", request.Name, *outputDirectory),
			"If its ports changed, set grpc_listen, http_listen and peer_listen in its config.json and restart `grantd serve`.")
	})
}
