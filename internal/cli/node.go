package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"polaris.example/grantd/internal/ops/admin"
)

func newNodeCommand() *cobra.Command {
	return newGroupCommand("node", "List and change the cluster's nodes",
		newNodeAddCommand(),
		newNodeListCommand(),
		newNodeMoveCommand(),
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
			t.addRow("NODE", "SITE", "VOTER", "REACHABLE", "ROTATING", "PEER ADDRESS", "GRPC ADDRESS", "HTTP URL")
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
				)
			}
		})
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
		Short: "Write the cluster's current addresses and public keys into configuration files",
		Long: `Write the cluster's current addresses and public keys into configuration files.

A node with an empty or restored disk finds the cluster through the nodes in its
config.json, and needs one other voter there to be current. No restart is needed.`,
		Args: cobra.MinimumNArgs(1),
	}
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		return s.cluster.SyncConfigFiles(ctx, command.Flags().Args())
	})
}
