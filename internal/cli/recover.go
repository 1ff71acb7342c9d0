package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/ops/admin"
	"polaris.example/grantd/internal/ops/backup"
	"polaris.example/grantd/internal/ops/replay"
)

func newRecoverCommand() *cobra.Command {
	return newGroupCommand("recover", "Recover a cluster after a long outage, the loss of too many disks, or a restore",
		newConfirmDisksCommand(),
		newApplyLogCommand(),
		newAcceptDataLossCommand(),
		newReplayAuditCommand(),
		newAcceptGrantsCommand(),
		newAcceptTimeCommand(),
	)
}

func newApplyLogCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "apply-log DIRECTORY... --config FILE",
		Short: "Bring an old disk up to date from the archived log, before accepting a data loss",
		Long: `Apply to the disk of a stopped voter the archived log entries that it lacks.

Each DIRECTORY is that of "grantd backup follow", or a voter's log archive. Run the
command on every surviving disk before "grantd recover accept-data-loss", which
then loses only the writes after the archive's end. It is safe to run again,
and does nothing on an empty disk.`,
		Args: cobra.MinimumNArgs(1),
	}
	var configPath string
	var archives backup.Archives
	addConfigFlag(command, &configPath)
	addLogFlags(command, &archives)
	return newLocalCommand(command, func(output printer, arguments []string) error {
		archives.Directories = arguments
		report, err := backup.ApplyLog(configPath, archives)
		if err != nil {
			return err
		}
		return output.printValue(report, func(t *table) { t.addLogFields(report) })
	})
}

func newAcceptDataLossCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "accept-data-loss [--output PREFIX]",
		Short: "Let a cold start proceed although too many disks are old, empty or unverified",
		Long: `Let a cold start proceed although too many disks are old, empty or unverified.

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
			err = s.cluster.AcceptDataLoss(ctx)
		} else {
			err = s.cluster.AcceptDataLossWithNewCertificate(ctx, *pathPrefix)
		}
		if err != nil {
			return err
		}
		return s.printResult(&pb.AcceptDataLossResponse{}, func(t *table) {
			t.addRow(`Data loss accepted. With the recovery certificate, follow the cold start with "grantd status".`)
		})
	})
}

func newAcceptGrantsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "accept-grants",
		Short: "Reinstate the grants and credentials that a recovery with data loss suspended",
		Long: `Reinstate the grants and credentials that a recovery with data loss suspended.

First repeat any revocation that followed the end of the recovered state:
this command makes every surviving grant that is not revoked or expired allow
again, and readmits every other credential with its roles. It first retires
the authorities in the directory's ca-retired.crt again.

Without --without-replay, it requires the receipt that a complete replay-audit
leaves beside --cert-file.`,
	}
	request := &pb.AcceptGrantsRequest{}
	isReplayWaived := command.Flags().Bool("without-replay", false, "state that no revocation was lost, or that you have repeated them")
	addReasonFlag(command, &request.Reason)
	bindOperands(command)
	return newSessionWriteCommand(command, &request.OperationId, func(ctx context.Context, s *session) (*pb.WriteResult, error) {
		if !*isReplayWaived {
			if err := s.cluster.VerifyReplay(ctx, s.certFile); err != nil {
				return nil, err
			}
		}
		return s.cluster.AcceptGrants(ctx, request)
	})
}

func newReplayAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "replay-audit FILE",
		Short: "Repeat the lost revocations from an exported audit log",
		Long: `Repeat the revocations that an exported audit log has and the cluster has lost:
those of grants, subjects, roles, certificates and entitlements, and suspensions.

A deny rule gets its last lost version, which can deny less than the restored one.
A changed condition requires both its versions. Nothing else that adds authority
is repeated. The command is safe to run again. It writes nothing unless FILE is
intact and continues the cluster's own audit log.`,
		Args: cobra.ExactArgs(1),
	}
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		file, err := os.Open(command.Flags().Arg(0))
		if err != nil {
			return err
		}
		defer file.Close()
		var report replay.Report
		err = s.cluster.RunReplay(ctx, s.certFile, func() (err error) {
			report, err = replay.RepeatRevocations(ctx, s.client, file)
			return err
		})
		if errors.Is(err, admin.ErrReceiptNotSaved) {
			command.PrintErrln(err)
		} else if err != nil {
			return fmt.Errorf("%s: %w", file.Name(), err)
		}
		return s.printValue(report, func(t *table) {
			t.addField("Lost records", fmt.Sprint(report.LostRecordCount))
			t.addField("Revocations repeated", fmt.Sprint(report.RepeatedCount))
			t.addField("Targets that do not exist", fmt.Sprint(report.AbsentCount))
			t.addField("Repeated by an earlier run", fmt.Sprint(report.SkippedCount))
			t.addField("Unacknowledged writes reversed", fmt.Sprint(report.UnacknowledgedCount))
			t.addField("Voters with keys retired again", fmt.Sprint(report.ChangedVoterCount))
			t.addField("Export ends at", report.EndTime.Format(time.RFC3339))
			if report.HasTornLine {
				t.addField("Torn last line", "ignored")
			}
			t.addRow()
			t.addRow(`Repeat any later revocations, then run "grantd recover accept-grants".`)
		})
	})
}

const presentTimeUsage = "the present time (default: this machine's clock)"

func newConfirmDisksCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "confirm-disks",
		Short: "State that no machine was restored, at the first boot or after a long outage",
		Long: `State that no machine was restored, at the first boot or after a long outage.

After minutes without power the nodes cannot tell their disks from snapshots of
whole machines. While a voter is missing, they also cannot tell a machine that
was stopped or cut off from one that resumed from a memory image. One run of this
command covers all nodes. After a large step ahead of the witnesses, it must
precede "grantd recover accept-time".

A new cluster needs it once, because its disks equal those of a cluster that was
provisioned again. The command records that in --directory, and then refuses to
found an empty cluster a second time.

A false confirmation revives revoked grants. If a snapshot was restored, or you
cannot tell, start all voters, and run "grantd recover accept-data-loss" if
they still wait.

Wrong witnesses also look like a long outage, so the command fails if three are
over 10 s from --time. It also fails if --archive or --audit-export has a write
that no disk has.

A restored disk may lack the removal of an admin, so the command issues itself a
temporary certificate with the CA key in --directory. With another CA, pass a
certificate for a node's recovery_subject, or in turn for the step_recovery_subject
of three voters. It fails unless a node is waiting for it.`,
		Example: "  grantd recover confirm-disks --directory prod",
	}
	var presentTime timeValue
	command.Flags().Var(&presentTime, "time", presentTimeUsage)
	exportPath := command.Flags().String("audit-export", "", "`file` with the exported audit log, which the disks must cover")
	archiveDirectory := command.Flags().String("archive", "", "`directory` with the archived log, which the disks must cover")
	bindOperands(command)
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		if command.Flags().Changed("archive") {
			if err := s.cluster.VerifyDisksCoverArchive(ctx, *archiveDirectory); err != nil {
				return fmt.Errorf("%s: %w", *archiveDirectory, err)
			}
		}
		if command.Flags().Changed("audit-export") {
			file, err := os.Open(*exportPath)
			if err != nil {
				return err
			}
			defer file.Close()
			if err := s.cluster.VerifyDisksCoverExport(ctx, file); err != nil {
				return fmt.Errorf("%s: %w", file.Name(), err)
			}
		}
		if err := s.cluster.VerifyWitnessTime(ctx, model.TimeFromProto(cmp.Or(presentTime.timestamp, timestamppb.Now()))); err != nil {
			return err
		}
		isConfirmed, err := s.cluster.ConfirmSteps(ctx)
		if err == nil && !isConfirmed {
			err = s.cluster.ConfirmDisks(ctx)
		}
		if err != nil {
			return err
		}
		if err := s.cluster.Files.MarkFounded(); err != nil {
			command.PrintErrln("cannot record in --directory that the cluster is founded:", err)
		}
		return s.printResult(&pb.ConfirmDisksResponse{}, func(t *table) {
			t.addRow(`Disks confirmed. Follow the recovery with "grantd status".`)
		})
	})
}

const defaultTimeTolerance = 100 * time.Millisecond

func newAcceptTimeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "accept-time",
		Short: "Confirm a large step of the witnesses",
		Long: `Confirm a large step of the witnesses.

Replicas refuse a witness that steps by more than a few seconds, also after a
restart. If the new time is right, this command makes them admit it. The time
floor then moves there, and the grants that end before it expire permanently.

The command changes nothing unless three witnesses are within --tolerance of
--time. So take the time from a clock that does not follow the witnesses' time
servers. A --time without a fraction stands for any instant of that second.

Machines that were resumed from memory snapshots show a step ahead too, and lack
every later revoke. After one of over 5 s, the command therefore requires
"grantd recover confirm-disks" first; see docs/runbook.md.

The command needs the admin role. It fails unless a node then has that time.`,
	}
	var presentTime timeValue
	var reason string
	command.Flags().Var(&presentTime, "time", presentTimeUsage)
	tolerance := command.Flags().Duration("tolerance", defaultTimeTolerance, "the possible error of --time; grants may then be off by as much")
	addReasonFlag(command, &reason)
	bindOperands(command)
	// It has no --operation-id, because each run can send another time, and repeating it is safe.
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		if *tolerance < 0 {
			return fmt.Errorf("--tolerance is %v, expected at least 0", *tolerance)
		}
		given := model.TimeFromProto(cmp.Or(presentTime.timestamp, timestamppb.Now()))
		interval := model.Interval{Earliest: given, Latest: given}
		if presentTime.timestamp != nil && presentTime.timestamp.Nanos == 0 {
			interval.Latest = given.Add(time.Second)
		}
		result, err := s.cluster.AcceptTime(ctx, interval.Advance(-*tolerance, *tolerance), reason)
		if err != nil {
			return err
		}
		return s.printResult(result, func(t *table) { t.addField("Accepted time", given.ToTime().UTC().Format(time.RFC3339)) })
	})
}
