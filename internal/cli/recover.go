package cli

import (
	"context"
	"slices"

	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
)

func newRecoverCommand() *cobra.Command {
	return newGroupCommand("recover", "Recover a cluster that has lost three or more disks, or was restored",
		newAcceptDataLossCommand(),
		newReplayAuditCommand(),
		newAcceptGrantsCommand(),
	)
}

func newAcceptDataLossCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "accept-data-loss",
		Short: "Let a cold start proceed although three or more disks are old or empty",
		Long: `Let a cold start proceed although three or more disks are old or empty.

Acknowledged writes, revokes among them, may be lost. The surviving grants stay
suspended until "grantd recover accept-grants". The command fails unless a cold
start is waiting for it.`,
	}
	bindOperands(command)
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		// One replica's consent is enough, but only those with an intact disk know
		// the caller's role, so all are asked.
		failures := s.callEachNode(s.targets, func(_ int, c *client.Client) error { return c.AcceptDataLoss(ctx) })
		if !slices.Contains(failures, nil) {
			refusalIndex := slices.IndexFunc(failures, func(err error) bool { return !client.AsError(err).IsRetryable() })
			return failures[max(refusalIndex, 0)]
		}
		return s.printResult(&pb.AcceptDataLossResponse{}, func(t *table) {
			t.addRow(`Data loss accepted. Follow the cold start with "grantd status".`)
		})
	})
}

func newAcceptGrantsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "accept-grants",
		Short: "Reinstate the grants that a recovery with data loss suspended",
		Long: `Reinstate the grants that a recovery with data loss suspended.

Repeat any revokes that may have been lost first ("grantd recover replay-audit"):
this command makes every surviving grant that is not revoked or expired allow
again. After a restore it also readmits every other credential, with its roles.`,
	}
	request := &pb.AcceptGrantsRequest{}
	addReasonFlag(command, &request.Reason)
	bindOperands(command)
	return newWriteCommand(command, &request.OperationId, func(ctx context.Context, c *client.Client) (*pb.WriteResult, error) {
		return c.AcceptGrants(ctx, request)
	})
}
