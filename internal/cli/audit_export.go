package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/filelock"
	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/replica/auditarchive"
	"polaris.example/grantd/internal/state/audit"
)

// followInterval is how often an export with --follow asks for new records.
const followInterval = time.Second

// auditExporter verifies each record before it writes it, so it stops at a recovery with data loss.
type auditExporter struct {
	command      *cobra.Command
	request      *pb.ExportAuditRequest
	shouldFollow bool
	path         string

	verifier audit.Verifier
	output   *bufio.Writer
	// file is nil unless the output is a regular file.
	file        *os.File
	lastWarning string
}

func newAuditExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export",
		Short: "Print the hash chain as JSON Lines, oldest first",
		Long: "Print the hash chain as JSON Lines, oldest first. If the output is a file that has an earlier export, verify " +
			"it and continue it.",
		Example: "  grantd audit export --follow >> audit.jsonl",
	}
	e, flags := &auditExporter{command: command, request: &pb.ExportAuditRequest{}}, command.Flags()
	flags.Uint64Var(&e.request.StartSequence, "start-sequence", 0, "the first `record`; default the one after the file's last, or the oldest")
	flags.BoolVar(&e.shouldFollow, "follow", false, "keep printing new records until interrupted, also through outages")
	flags.StringVar(&e.path, "output", "", "append to this `file` instead of standard output")
	bindOperands(command)
	command.Annotations = map[string]string{longRunningAnnotation: "true"}
	newClientCommand(command, func(ctx context.Context, s *session) error {
		// Standard output holds only records, so an error is not printed there.
		s.isJSON = false
		return e.runExport(s.output, func() error { return e.exportRecords(ctx, s.client) })
	})
	addArchiveFlag(command, []string{"follow"}, func(output printer, archive *auditarchive.Copy) error {
		return e.runExport(output.output, func() error { return e.exportArchive(archive) })
	})
	return command
}

// runExport calls export once e.output continues the output.
func (e *auditExporter) runExport(standardOutput io.Writer, export func() error) (err error) {
	e.output = bufio.NewWriter(standardOutput)
	if e.file, err = e.openFile(standardOutput); err != nil {
		return err
	} else if e.file == nil {
		return export()
	}
	defer e.file.Close()
	e.output = bufio.NewWriter(e.file)
	if err := e.resumeFile(); err != nil {
		return err
	}
	if err = export(); err == nil && e.verifier.GetReport().RecordCount == 0 {
		err = errors.New("there was no record to export, so the file is empty and will not verify")
	}
	return err
}

// openFile opens --output, or the regular file that the shell redirected standard output to, which it opened only for writing.
func (e *auditExporter) openFile(standardOutput io.Writer) (*os.File, error) {
	path := e.path
	if path == "" {
		// Only Linux can open the file of a descriptor again with other access.
		switch information, canReopen := statWriter(standardOutput), runtime.GOOS == "linux"; {
		case information == nil || !information.Mode().IsRegular() || !canReopen && information.Size() == 0:
			return nil, nil
		case !canReopen:
			return nil, errors.New("standard output is a file that is not empty; to continue an export on this system, give it as --output")
		}
		path = fmt.Sprintf("/dev/fd/%d", standardOutput.(*os.File).Fd())
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return nil, fmt.Errorf("open the output to continue it: %w", err)
	}
	return file, nil
}

func statWriter(writer io.Writer) (information os.FileInfo) {
	if file, isFile := writer.(*os.File); isFile {
		information, _ = file.Stat()
	}
	return information
}

func (e *auditExporter) resumeFile() error {
	if os.SameFile(statWriter(e.file), statWriter(e.command.ErrOrStderr())) {
		// A message between the records would invalidate the export, so one is written only to an empty file.
		if statWriter(e.file).Size() > 0 {
			return exitError(exitFailed)
		}
		return errors.New("standard error is the output file, and a message would damage the export")
	}
	if err := filelock.TryLockFile(e.file); err != nil {
		return fmt.Errorf("lock the output, which another export may be writing: %w", err)
	}
	if err := e.verifier.ResumeExport(e.file); err != nil {
		return fmt.Errorf("the output is not an intact export, so nothing was added; use a new file: %w", err)
	}
	if report := e.verifier.GetReport(); report.RecordCount > 0 {
		next := report.LastSequence + 1
		if start := e.request.StartSequence; start != 0 && start != next {
			return fmt.Errorf(
				"--start-sequence is %d, and the output ends with record %d; omit it to continue that export",
				start,
				report.LastSequence,
			)
		}
		e.request.StartSequence, e.request.AllowGaps = next, e.request.StartSequence == 0 && !report.HasRoutineRecord
	}
	return nil
}

func (e *auditExporter) printWarning(warning string) {
	if warning != e.lastWarning && warning != "" {
		e.command.PrintErrln(escapeText(warning))
	}
	e.lastWarning = warning
}

func (e *auditExporter) exportRecords(ctx context.Context, cluster *client.Client) error {
	var lastSequence uint64
	request := e.request
	request.AllowGaps = request.AllowGaps || request.StartSequence == 0
	for {
		page, err := cluster.ExportAudit(ctx, request)
		switch {
		case err == nil:
			if err := cmp.Or(e.writePage(page), e.flushOutput(page)); err != nil {
				return err
			}
			lastSequence = cmp.Or(lastSequence, page.GetLastSequence())
		case e.shouldFollow && ctx.Err() != nil:
			return nil
		case e.shouldFollow && client.AsError(err).IsRetryable():
			e.printWarning("waiting: " + client.AsError(err).Reason)
		default:
			return err
		}
		isIdle := len(page.GetRecords()) == 0 || request.StartSequence > page.GetLastSequence()
		if !e.shouldFollow && (isIdle || request.StartSequence > lastSequence) || isIdle && wait.Sleep(ctx, followInterval) != nil {
			return nil
		}
	}
}

func (e *auditExporter) writePage(page *pb.ExportAuditResponse) error {
	request, warning := e.request, ""
	if page.GetLastSequence()+1 < request.StartSequence {
		return fmt.Errorf("the next record to export is %d, and the cluster's last is %d", request.StartSequence, page.GetLastSequence())
	}
	if request.AllowGaps && max(request.StartSequence, 1) < page.GetFirstSequence() {
		warning = fmt.Sprintf("incomplete: only security records are exported before record %d", page.GetFirstSequence())
		if gap := page.GetGap(); gap != nil {
			warning += "; " + audit.DescribeGap(gap)
		}
	}
	e.printWarning(warning)
	for _, record := range page.GetRecords() {
		if err := e.verifier.AddRecord(record); err != nil {
			return err
		}
		if err := audit.WriteRecord(e.output, record); err != nil {
			return err
		}
		request.StartSequence = record.GetSequence() + 1
	}
	report := e.verifier.GetReport()
	if report.RecordCount > 0 && report.LastSequence == page.GetLastSequence() && !bytes.Equal(report.LastHash, page.GetLastHash()) {
		return fmt.Errorf("record %d of the output is not the cluster's: it is of another cluster, or the cluster lost data", report.LastSequence)
	}
	if request.AllowGaps && (len(page.GetRecords()) == 0 || request.StartSequence >= page.GetFirstSequence()) {
		// The older security records have been exported. From here on no record may be skipped.
		request.AllowGaps, request.StartSequence = false, max(request.StartSequence, page.GetFirstSequence())
	}
	return nil
}

func (e *auditExporter) flushOutput(page *pb.ExportAuditResponse) error {
	if err := e.output.Flush(); err != nil || e.file == nil || len(page.GetRecords()) == 0 {
		return err
	}
	return e.file.Sync()
}
