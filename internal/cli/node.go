package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/ops/admin"
)

func newNodeCommand() *cobra.Command {
	return newGroupCommand("node", "List and change the cluster's nodes",
		newNodeAddCommand(),
		newNodeListCommand(),
		newNodeMoveCommand(),
		newNodePromoteCommand(),
		newNodeRemoveCommand(),
		newNodeReplaceCommand(),
		newNodeRetireKeysCommand(),
		newNodeRotateCommand(),
		newNodeSyncCommand(),
	)
}

func newNodeListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the cluster's nodes as one replica sees them"}
	bindOperands(command)
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		status, err := s.client.GetStatus(ctx)
		if err != nil {
			return err
		}
		return s.printResult(status, func(t *table) {
			t.addRow("NODE", "SITE", "VOTER", "REACHABLE", "ROTATING", "PEER ADDRESS", "GRPC ADDRESS", "HTTP URL", "REPLACEMENT")
			for _, nodeStatus := range status.GetNodes() {
				node := nodeStatus.GetNode()
				t.addRow(
					node.GetName(),
					node.GetSite(),
					formatBool(node.GetVoter()),
					formatBool(nodeStatus.GetReachable()),
					formatBool(admin.IsRotating(node)),
					node.GetPeerAddress(),
					node.GetGrpcAddress(),
					node.GetHttpUrl(),
					describeReplacement(nodeStatus),
				)
			}
		})
	})
}

// describeReplacement returns the state of a replacement that was made without a quorum and is not committed.
func describeReplacement(status *pb.NodeStatus) string {
	switch {
	case status.GetStaged():
		return "pending"
	case status.GetRejectedNode() != nil:
		return "rejected: " + status.GetRejectedNode().GetGrpcAddress()
	default:
		return ""
	}
}

func newNodePromoteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "promote NAME",
		Short: "Make a check replica the sixth voter",
		Long: `Make a check replica the sixth voter, while the cluster serves.

The replica and all five voters must run, and its site must have at most one voter.
A promotion cannot be undone.`,
		Example: "  grantd node promote c2 --directory prod",
	}
	return newNodeChangeCommand(command, func(ctx context.Context, s *session, request admin.NodeRequest) error {
		result, err := s.cluster.PromoteNode(ctx, request)
		if err != nil {
			return err
		}
		return s.printNodeResult(result,
			fmt.Sprintf("%s is now the sixth voter. Run `grantd node sync` on the config.json of every node.", request.Name))
	})
}

func newNodeRemoveCommand() *cobra.Command {
	command := &cobra.Command{Use: "remove NAME", Short: "Remove a check replica"}
	return newNodeChangeCommand(command, func(ctx context.Context, s *session, request admin.NodeRequest) error {
		result, err := s.cluster.RemoveNode(ctx, request)
		if err != nil {
			return err
		}
		return s.printNodeResult(result, fmt.Sprintf("Removed %s. Stop its processes and delete its directory.", request.Name))
	})
}

func newNodeSyncCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sync FILE...",
		Short: "Write the cluster's trust record into configuration files",
		Long: `Write the cluster's trust record into configuration files.

The record has the addresses and keys of the nodes, and the refused authorities.
A node whose disk is empty, restored or behind finds the cluster through it, and
refuses the replaced keys. A running node reads it within seconds.`,
		Args: cobra.MinimumNArgs(1),
	}
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		return s.cluster.SyncConfigFiles(ctx, command.Flags().Args())
	})
}
