package cli

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/ops/backup"
	"polaris.example/grantd/internal/replica/logarchive"
)

func newBackupCommand() *cobra.Command {
	return newGroupCommand("backup", "Create, verify and restore backups",
		newBackupFollowCommand(), newBackupCreateCommand(), newBackupCreateOfflineCommand(),
		newBackupVerifyCommand(), newBackupRestoreCommand())
}

func newBackupFollowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "follow DIRECTORY",
		Short: "Keep backups, the log and the audit archive in a directory, continuously",
		Long: `Keep everything that a restore needs in DIRECTORY: periodic backups, the
committed log after each of them, and the audit archive.

Run it on a machine that survives the loss of the cluster. A restore from
DIRECTORY then loses only the last moments before that loss. The command needs
the admin role. It continues through outages, and resumes after a restart.

With --upload, the endpoint and the credentials come from AWS_ENDPOINT_URL,
AWS_ACCESS_KEY_ID and the other settings of the AWS tools, or the machine's role.`,
		Example:     "  grantd backup follow /var/lib/grantd-backup --directory prod",
		Args:        cobra.ExactArgs(1),
		Annotations: map[string]string{longRunningAnnotation: "true"},
	}
	var options backup.FollowOptions
	backupInterval, flags := durationValue(24*time.Hour), command.Flags()
	flags.Var(&backupInterval, "backup-interval", "time between two backups, which bounds the log that a restore applies")
	flags.IntVar(&options.KeptBackupCount, "keep-backups", 7, "the `number` of backups to keep, each with its log")
	flags.StringVar(&options.Upload, "upload", "", "also copy DIRECTORY to S3-compatible storage at this `s3://BUCKET/PREFIX`")
	flags.BoolVar(&options.Once, "once", false, "exit as soon as DIRECTORY is current")
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		options.Directory, options.BackupInterval = flags.Arg(0), time.Duration(backupInterval)
		options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
		return backup.Follow(ctx, s.client, options)
	})
}

func newBackupCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create FILE",
		Short: "Write a backup of the running cluster",
		Long: `Write a backup with every write that was acknowledged before the command.

It needs the admin role and a quorum. FILE appears only once it is complete and
verified. --timeout does not apply.`,
		Args: cobra.ExactArgs(1),
	}
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		description, err := backup.CreateFile(command.Flags().Arg(0), func(writer io.Writer) error { return s.client.CreateBackup(ctx, writer) })
		if err != nil {
			return err
		}
		return s.printBackup(description)
	})
}

func newBackupCreateOfflineCommand() *cobra.Command {
	var configPath string
	command := &cobra.Command{
		Use:   "create-offline FILE --config FILE",
		Short: "Write a backup of a node whose replica is stopped",
		Long:  "Write a backup of a node whose replica is stopped. It lacks the writes that this node had not received.",
		Args:  cobra.ExactArgs(1),
	}
	addConfigFlag(command, &configPath)
	return newLocalCommand(command, func(output printer, arguments []string) error {
		description, err := backup.CreateFile(arguments[0], func(writer io.Writer) error { return backup.WriteOffline(writer, configPath) })
		if err != nil {
			return err
		}
		return output.printBackup(description)
	})
}

// addLogFlags adds the flags that select and authenticate archived log entries.
func addLogFlags(command *cobra.Command, archives *backup.Archives) {
	flags := command.Flags()
	flags.Func("log-end", "apply the log only up to this entry, as `INDEX[:HASH]`, and lose all others", func(text string) error {
		end, err := logarchive.ParseEnd(text)
		if err == nil && archives.End != nil {
			end.Time = archives.End.Time
		}
		archives.End = end
		return err
	})
	flags.StringArrayVar(&archives.TrustedKeys, "trust-key", nil, "also accept signatures by this former peer `key`; repeatable")
}

// untilValue is a time that ends the log of archives.
type untilValue struct {
	timeValue
	archives *backup.Archives
}

func (v *untilValue) Set(text string) error {
	err := v.timeValue.Set(text)
	v.archives.End = cmp.Or(v.archives.End, &logarchive.End{})
	if v.archives.End.Time = model.TimeFromProto(v.timestamp); err == nil && v.archives.End.Time <= 0 {
		err = errors.New("expected a time after 1970")
	}
	return err
}

func addInputFlags(command *cobra.Command, input *backup.Input) {
	flags := command.Flags()
	flags.StringArrayVar(&input.Directories, "archive", nil,
		"a `directory` or s3:// location with more of the archived log or the audit archive, such as an old data directory; repeatable")
	addLogFlags(command, &input.Archives)
	flags.Var(&untilValue{archives: &input.Archives}, "until", "apply the log only up to this RFC 3339 time, and lose all later writes")
	flags.BoolVar(&input.AllowUnsigned, "allow-unsigned", false, "accept a backup without a signature, as versions up to 0.4.0 wrote")
}

func newBackupVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify BACKUP",
		Short: "Prove that a backup and its log can be restored, without a cluster",
		Long: `Restore BACKUP under $TMPDIR, read all of its state, and apply the archived log.

BACKUP is a backup file or the directory of "grantd backup follow", here or at
s3://BUCKET/PREFIX. With --nodes-from, the command also refuses the signers that
a restore would refuse.`,
		Args: cobra.ExactArgs(1),
	}
	var input backup.Input
	nodesPath := command.Flags().String("nodes-from", "", "require signatures by the nodes in this `file`, such as template.json")
	addInputFlags(command, &input)
	return newLocalCommand(command, func(output printer, arguments []string) error {
		input.BackupPath = arguments[0]
		report, err := backup.Verify(input, *nodesPath)
		if err != nil {
			return err
		}
		return output.printValue(report, func(t *table) {
			t.addBackupFields(report.Description)
			t.addLogFields(report.Log)
			if *nodesPath == "" {
				t.addField("Signers trusted", "not checked; pass --nodes-from")
			}
		})
	})
}

func newBackupRestoreCommand() *cobra.Command {
	var options backup.RestoreOptions
	var lastCorrectTime timeValue
	command := &cobra.Command{
		Use:   "restore BACKUP --config FILE --cluster-id ID --admin-cert-file FILE",
		Short: "Restore one voter of a new cluster from a backup and the archived log",
		Long: `Fill a voter's empty data directory from a backup and the archived log, and write
the new cluster ID into its configuration. Run it on every voter, with both
processes stopped.

BACKUP is a backup file or the directory of "grantd backup follow", here or at
s3://BUCKET/PREFIX. The command fails if a signature is not that of a present
node, or if the archive has later entries that it cannot apply.

This is only for the loss of too many disks. A single node recovers by itself
from an empty data directory.

The restored cluster accepts only the given certificate, and allows nothing, until
"grantd recover accept-grants". docs/runbook.md has the whole procedure.`,
		Args: cobra.ExactArgs(1),
	}
	addConfigFlag(command, &options.ConfigPath)
	flags := command.Flags()
	flags.StringVar(&options.ClusterID, "cluster-id", "", "an `ID` that no cluster has had, the same on every voter")
	flags.StringVar(&options.AdminCertFile, "admin-cert-file", "", "PEM `file` with the recovery certificate, whose subject becomes an admin")
	flags.StringVar(&options.NodesFrom, "nodes-from", "",
		"a `file` with the voters' present keys and addresses, such as template.json, or \"backup\"; the same on every voter")
	flags.Var(&lastCorrectTime, "last-correct-time", "lower the time floor to this RFC 3339 time from before the clocks ran ahead")
	addInputFlags(command, &options.Input)
	requireFlags(command, "cluster-id", "admin-cert-file")
	return newLocalCommand(command, func(output printer, arguments []string) error {
		options.BackupPath = arguments[0]
		if lastCorrectTime.timestamp != nil {
			options.LastCorrectTime = lastCorrectTime.timestamp.AsTime()
		}
		report, err := backup.Restore(options)
		if err != nil {
			return err
		}
		return output.printValue(report, func(t *table) {
			t.addBackupFields(report.Backup)
			t.addLogFields(report.Log)
			t.addField("New cluster ID", options.ClusterID)
			if !options.LastCorrectTime.IsZero() && !report.FloorLowered {
				t.addField("Floor lowered", "no: this backup ends before --last-correct-time")
			}
			t.addField("Grants ended", fmt.Sprint(report.EndedGrantCount))
			t.addRow()
			t.addRow(`Restore and start every voter, then run "grantd recover accept-data-loss" with the recovery certificate.`)
		})
	})
}

func (p printer) printBackup(description backup.Description) error {
	return p.printValue(description, func(t *table) { t.addBackupFields(description) })
}

func (t *table) addBackupFields(description backup.Description) {
	t.addField("Cluster ID", description.ClusterID)
	t.addField("Node", description.Node)
	t.addField("Written by version", description.ProgramVersion)
	t.addField("Signed by key", cmp.Or(base64.StdEncoding.EncodeToString(description.SignerKey), "none"))
	t.addField("Index", formatIndex(description.Index))
	t.addField("Time floor", description.TimeFloor.Format(time.RFC3339))
	t.addField("Grants", fmt.Sprint(description.GrantCount))
	t.addField("Keys verified", fmt.Sprint(description.KeyCount))
}

func (t *table) addLogFields(report backup.LogReport) {
	if report.HasNoHistory {
		t.addRow("The data directory has no history, so nothing was applied. If no voter's disk has survived, restore a backup.")
		return
	}
	t.addField("Archived entries applied", fmt.Sprint(report.AppliedEntryCount))
	t.addField("State ends at", fmt.Sprintf("%s, index %d", report.TimeFloor.Format(time.RFC3339), report.Index))
	if len(report.UnverifiedIndexes) > 0 {
		t.addField("Warning", fmt.Sprintf("the entries %v have writes that the cluster may have refused, and no outcome hash follows them; "+
			"they were executed, so review them in the audit log", report.UnverifiedIndexes))
	}
	if count := report.UnavailableAuditSegmentCount; count > 0 {
		t.addField("Audit segments omitted", fmt.Sprintf("%d, which are in an archive tier or were just deleted; they leave a gap", count))
	}
}
