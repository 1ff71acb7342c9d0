package cli

import (
	"context"

	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
)

func newNodeCommand() *cobra.Command {
	return newGroupCommand("node", "List nodes, and add or remove check replicas",
		newNodeAddCommand(),
		newNodeListCommand(),
		newNodeRemoveCommand(),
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
			t.addRow("NODE", "SITE", "VOTER", "REACHABLE", "PEER ADDRESS", "GRPC ADDRESS", "HTTP URL")
			for _, nodeStatus := range status.GetNodes() {
				node := nodeStatus.GetNode()
				t.addRow(node.GetName(), node.GetSite(), formatBool(node.GetVoter()), formatBool(nodeStatus.GetReachable()),
					node.GetPeerAddress(), node.GetGrpcAddress(), node.GetHttpUrl())
			}
		})
	})
}

func newNodeRemoveCommand() *cobra.Command {
	command := &cobra.Command{Use: "remove NAME", Short: "Remove a check replica"}
	request := &pb.RemoveNodeRequest{}
	command.Flags().StringVar(&request.Name, "name", "", "the `name` of the check replica")
	bindOperands(command, "name")
	return newWriteCommand(command, &request.OperationId, func(ctx context.Context, c *client.Client) (*pb.WriteResult, error) {
		return c.RemoveNode(ctx, request)
	})
}
