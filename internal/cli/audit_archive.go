package cli

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"polaris.example/grantd/internal/ops/backup"
	"polaris.example/grantd/internal/replica/auditarchive"
	"polaris.example/grantd/internal/state/audit"
)

// addArchiveFlag adds --archive to a result of newClientCommand. That flag excludes clusterFlags, and selects run instead of the cluster.
func addArchiveFlag(command *cobra.Command, clusterFlags []string, run func(printer, *auditarchive.Copy) error) {
	location := command.Flags().String(
		"archive",
		"",
		"read the `directory` or s3:// location of \"grantd backup follow\" instead of a cluster",
	)
	for _, name := range clusterFlags {
		command.MarkFlagsMutuallyExclusive("archive", name)
	}
	askCluster := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if !command.Flags().Changed("archive") {
			return askCluster(command, arguments)
		}
		archive, err := backup.OpenAuditCopy(*location)
		if err != nil {
			return err
		}
		isJSON, _ := command.Flags().GetBool("json") // newClientCommand has defined it.
		return run(printer{output: command.OutOrStdout(), isJSON: isJSON}, archive)
	}
}

func isArchiveLocation(path string) bool {
	information, err := os.Stat(path)
	return strings.Contains(path, "://") || err == nil && information.IsDir()
}

func (e *auditExporter) exportArchive(archive *auditarchive.Copy) error {
	startSequence, last, earlier := e.request.StartSequence, archive.GetLastHeader(), e.verifier.GetReport()
	switch {
	case startSequence <= last.LastSequence:
	case earlier.RecordCount == 0:
		return fmt.Errorf("--start-sequence is %d, and the copy's last record is %d", startSequence, last.LastSequence)
	case !bytes.Equal(earlier.LastHash, last.LastHash):
		return fmt.Errorf("the output ends with record %d, which the copy does not have", earlier.LastSequence)
	}
	e.verifier.RequiresComplete = true // An archive has no part with only security records.
	isFirst := true
	for record, err := range archive.ReadRecords(startSequence) {
		if err == nil && isFirst && record.Sequence > startSequence && startSequence > 0 {
			err = fmt.Errorf("the copy lacks records %d to %d", startSequence, record.Sequence-1)
		}
		if isFirst = false; err == nil {
			err = e.verifier.AddRecord(record)
		}
		if err == nil {
			err = audit.WriteRecord(e.output, record)
		}
		if err != nil {
			return cmp.Or(e.output.Flush(), err)
		}
	}
	if err := e.output.Flush(); err != nil || e.file == nil {
		return err
	}
	return e.file.Sync()
}

// verifyArchive stops after the record with lastHash, because a copy grows after that hash was noted.
func verifyArchive(verifier *audit.Verifier, archive *auditarchive.Copy, lastHash []byte) error {
	verifier.RequiresComplete = true // An archive has no part with only security records.
	for record, err := range archive.ReadRecords(0) {
		if err == nil {
			err = verifier.AddRecord(record)
		}
		if err != nil || bytes.Equal(record.Hash, lastHash) {
			return err
		}
	}
	return nil
}
