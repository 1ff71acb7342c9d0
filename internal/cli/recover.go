package cli

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/ops/backup"
	"polaris.example/grantd/internal/ops/deployment"
)

func newRecoverCommand() *cobra.Command {
	return newGroupCommand("recover", "Recover a cluster after a long outage, the loss of three or more disks, or a restore",
		newConfirmDisksCommand(),
		newAcceptDataLossCommand(),
		newReplayAuditCommand(),
		newAcceptGrantsCommand(),
		newAcceptTimeCommand(),
	)
}

func newAcceptDataLossCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "accept-data-loss [--output PREFIX]",
		Short: "Let a cold start proceed although three or more disks are old, empty or unverified",
		Long: `Let a cold start proceed although three or more disks are old, empty or unverified.

Acknowledged writes may be lost, revocations of grants, roles and certificates
among them. So no existing credential can accept the loss: --output issues a
recovery certificate with the CA key in --directory. Until "grantd recover
accept-grants", the cluster accepts only that certificate, and allows nothing.

After "grantd backup restore", use the certificate that it named, without --output.
The command fails unless a cold start is waiting for it.`,
		Example: "  grantd recover accept-data-loss --output recovery --directory prod",
	}
	pathPrefix := command.Flags().String("output", "", "write the recovery certificate to `PREFIX`.crt and PREFIX.key")
	bindOperands(command)
	return newClientCommand(command, func(ctx context.Context, s *session) (err error) {
		if *pathPrefix == "" {
			err = s.acceptDataLoss(ctx)
		} else {
			err = s.acceptDataLossWithNewCertificate(ctx, *pathPrefix)
		}
		if err != nil {
			return err
		}
		return s.printResult(&pb.AcceptDataLossResponse{}, func(t *table) {
			t.addRow(`Data loss accepted. With the recovery certificate, follow the cold start with "grantd status".`)
		})
	})
}

func (s *session) acceptDataLoss(ctx context.Context) error {
	return s.sendConsent(ctx, (*client.Client).AcceptDataLoss)
}

// sendConsent asks every replica, because one consent is enough and only one may accept the caller.
func (s *session) sendConsent(ctx context.Context, call func(*client.Client, context.Context) error) error {
	failures := s.callEachNode(s.targets, func(_ int, c *client.Client) error { return call(c, ctx) })
	if slices.Contains(failures, nil) {
		return nil
	}
	refusalIndex := slices.IndexFunc(failures, func(err error) bool { return !client.AsError(err).IsRetryable() })
	return failures[max(refusalIndex, 0)]
}

// acceptDataLossWithNewCertificate issues the certificate that one waiting replica requires, and presents it there.
func (s *session) acceptDataLossWithNewCertificate(ctx context.Context, pathPrefix string) error {
	reports := s.collectStatuses(ctx, s.targets)
	index := slices.IndexFunc(reports, func(report statusReport) bool { return report.status.GetRecoverySubject() != "" })
	if index < 0 {
		return errors.New(`no node reports a cold start that waits for the acceptance of data loss; see "grantd status"`)
	}
	credentials, err := s.files.IssueCredentials(reports[index].status.GetRecoverySubject(), deployment.DefaultCertificateLifetime, pathPrefix)
	if err != nil {
		return err
	}
	asRecovery, err := s.withRecoveryCertificate(reports[index].target, credentials)
	if err != nil {
		return err
	}
	if err = asRecovery.acceptDataLoss(ctx); err == nil {
		return nil
	}
	switch client.AsError(err).Reason {
	case client.ReasonFailedPrecondition, client.ReasonPermissionDenied, client.ReasonUnauthenticated:
		return errors.Join(err, os.Remove(credentials.CertFile), os.Remove(credentials.KeyFile))
	default:
		return fmt.Errorf(
			"%w\nThe loss may have been accepted, so keep %s and %s until \"grantd status\" shows otherwise",
			err,
			credentials.CertFile,
			credentials.KeyFile,
		)
	}
}

// withRecoveryCertificate returns a session that presents credentials to node alone.
func (s *session) withRecoveryCertificate(node target, credentials config.Credentials) (*session, error) {
	certificate, err := tls.LoadX509KeyPair(credentials.CertFile, credentials.KeyFile)
	if err != nil {
		return nil, err
	}
	asRecovery := *s
	asRecovery.targets, asRecovery.config.GetToken = []target{node}, nil
	asRecovery.config.TLSConfig = s.config.TLSConfig.Clone()
	asRecovery.config.TLSConfig.Certificates, asRecovery.config.TLSConfig.GetClientCertificate = []tls.Certificate{certificate}, nil
	return &asRecovery, nil
}

func newAcceptGrantsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "accept-grants",
		Short: "Reinstate the grants and credentials that a recovery with data loss suspended",
		Long: `Reinstate the grants and credentials that a recovery with data loss suspended.

Repeat any revokes that may have been lost first ("grantd recover replay-audit"):
this command makes every surviving grant that is not revoked or expired allow
again, and readmits every other credential with its roles. It first retires
the authorities in the directory's ca-retired.crt again.`,
	}
	request := &pb.AcceptGrantsRequest{}
	addReasonFlag(command, &request.Reason)
	bindOperands(command)
	return newSessionWriteCommand(command, &request.OperationId, func(ctx context.Context, s *session) (*pb.WriteResult, error) {
		if err := s.repeatRetirements(ctx); err != nil {
			return nil, err
		}
		return s.client.AcceptGrants(ctx, request)
	})
}

func newReplayAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "replay-audit FILE",
		Short: "Repeat the lost revocations from an exported audit log",
		Long: `Repeat the revocations that an exported audit log has and the cluster has lost:
those of grants, subjects, roles, certificates and entitlements, and suspensions.

Nothing that adds authority is repeated. The command is safe to run again. It
writes nothing unless FILE is intact and continues the cluster's own audit log.`,
		Args: cobra.ExactArgs(1),
	}
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		file, err := os.Open(command.Flags().Arg(0))
		if err != nil {
			return err
		}
		defer file.Close()
		report, err := backup.ReplayAudit(ctx, s.client, file)
		if err != nil {
			return fmt.Errorf("%s: %w", file.Name(), err)
		}
		return s.printValue(report, func(t *table) {
			t.addField("Lost records", fmt.Sprint(report.LostRecordCount))
			t.addField("Revocations repeated", fmt.Sprint(report.RepeatedCount))
			t.addField("Targets that do not exist", fmt.Sprint(report.AbsentCount))
			t.addField("Export ends at", report.EndTime.Format(time.RFC3339))
			if report.HasTornLine {
				t.addField("Torn last line", "ignored")
			}
			t.addRow()
			t.addRow(`Repeat any later revocations, then run "grantd recover accept-grants".`)
		})
	})
}
