package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/config"
)

func newConfirmDisksCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "confirm-disks",
		Short: "State that no machine was restored, so that service returns after a long outage",
		Long: `State that no machine was restored, so that service returns after a long outage.

After minutes without power the nodes cannot tell their disks from snapshots of
whole machines. While a voter is missing, they also cannot tell a machine that
was stopped or cut off from one that resumed from a memory image. One run of this
command covers all nodes.

A false confirmation revives revoked grants. If a snapshot was restored, or you
cannot tell, start all five voters, and run "grantd recover accept-data-loss" if
they still wait.

A restored disk may lack the removal of an admin, so the command issues itself a
temporary certificate with the CA key in --directory. With another CA, pass a
certificate for a node's recovery_subject. It fails unless a node is waiting for it.`,
		Example: "  grantd recover confirm-disks --directory prod",
	}
	bindOperands(command)
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		if err := s.confirmDisks(ctx); err != nil {
			return err
		}
		return s.printResult(&pb.ConfirmDisksResponse{}, func(t *table) {
			t.addRow(`Disks confirmed. Follow the recovery with "grantd status".`)
		})
	})
}

func (s *session) confirmDisks(ctx context.Context) error {
	reports := s.collectStatuses(ctx, s.targets)
	index := slices.IndexFunc(reports, func(report statusReport) bool { return report.status.GetDisksUnverified() })
	if index < 0 {
		return errors.New(`no node waits for the confirmation of the disks; see "grantd status"`)
	}
	// The session's own certificate may be a recovery certificate of another CA.
	if s.sendConsent(ctx, (*client.Client).ConfirmDisks) == nil {
		return nil
	}
	subject := reports[index].status.GetRecoverySubject()
	err := s.files.UseTemporaryCredentials(subject, func(credentials config.Credentials) error {
		asRecovery, err := s.withRecoveryCertificate(reports[index].target, credentials)
		if err != nil {
			return err
		}
		return asRecovery.sendConsent(ctx, (*client.Client).ConfirmDisks)
	})
	if err != nil {
		return fmt.Errorf("confirm the disks with a new certificate for %q: %w", subject, err)
	}
	return nil
}
