package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"polaris.example/grantd/internal/ops/backup"
)

func newBackupCommand() *cobra.Command {
	return newGroupCommand("backup", "Create, verify and restore backups",
		newBackupCreateCommand(), newBackupCreateOfflineCommand(), newBackupVerifyCommand(), newBackupRestoreCommand())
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

func newBackupVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify FILE",
		Short: "Prove that a backup can be restored, without a cluster",
		Long:  "Check a backup's digest, restore it under $TMPDIR, and read all of its state.",
		Args:  cobra.ExactArgs(1),
	}
	return newLocalCommand(command, func(output printer, arguments []string) error {
		description, err := backup.Verify(arguments[0])
		if err != nil {
			return err
		}
		return output.printBackup(description)
	})
}

func newBackupRestoreCommand() *cobra.Command {
	var options backup.RestoreOptions
	var lastCorrectTime timeValue
	command := &cobra.Command{
		Use:   "restore FILE --config FILE --cluster-id ID --admin-cert-file FILE",
		Short: "Restore one voter of a new cluster from a backup",
		Long: `Fill a voter's empty data directory from a backup, and write the new cluster ID
into its configuration. Run it on all five voters, with both processes stopped.

This is only for the loss of three or more disks. A single node recovers by itself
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
			t.addField("New cluster ID", options.ClusterID)
			if !options.LastCorrectTime.IsZero() && !report.FloorLowered {
				t.addField("Floor lowered", "no: this backup ends before --last-correct-time")
			}
			t.addField("Grants ended", fmt.Sprint(report.EndedGrantCount))
			t.addRow()
			t.addRow(`Restore and start all five voters, then run "grantd recover accept-data-loss" with the recovery certificate.`)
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
	t.addField("Index", formatIndex(description.Index))
	t.addField("Time floor", description.TimeFloor.Format(time.RFC3339))
	t.addField("Grants", fmt.Sprint(description.GrantCount))
	t.addField("Keys verified", fmt.Sprint(description.KeyCount))
}
