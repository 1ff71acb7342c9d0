package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/term"
	"google.golang.org/protobuf/encoding/protojson"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/ops/importer"
)

// importCallTimeout is the default --timeout. It outlasts a failover or a write stall.
const importCallTimeout = time.Minute

// importRun is one execution of `grantd import`.
type importRun struct {
	command                                *cobra.Command
	connection                             *connectionFlags
	isDryRun, skipsInvalid, prints, isJSON bool
	configureFormat                        func() error
	maxErrorCount                          int

	importer   importer.Importer
	errorCount int
	bar        *progressbar.ProgressBar
}

func newImportCommand() *cobra.Command {
	run := &importRun{command: &cobra.Command{
		Use:   "import FILE",
		Short: "Load existing grants and memberships from CSV or JSON Lines",
		Long: `Load existing grants and memberships from CSV or JSON Lines. FILE is "-" for standard input.

The columns are subject, resource, actions and expires_at, and optionally
not_before, ttl, delegation_depth and reason. group can replace subject, and
action_sets actions. A row with a group, a subject or member_group, and no resource
is a membership. Nothing is sent unless every row is valid. Rows that have expired
are skipped.

To resume after an interruption, run the same command again, at any time and on any
machine. It creates no duplicate, and revives nothing that was revoked since.

The exit code is 0 on success, 1 if any row is invalid or refused, and 2 for any other error.`,
		Example: "  grantd import grants.csv --dry-run --print\n  grantd import grants.csv --time-zone Europe/Berlin --date-order dmy",
		Args:    cobra.ExactArgs(1),
	}}
	flags := run.command.Flags()
	flags.SortFlags = false
	flags.BoolVar(&run.isDryRun, "dry-run", false, "validate the rows without contacting a cluster")
	flags.BoolVar(&run.prints, "print", false, "with --dry-run, print each grant as it is understood, as JSON Lines")
	flags.BoolVar(&run.skipsInvalid, "skip-invalid", false, "import the valid rows even if others are invalid")
	run.configureFormat = addRowFormatFlags(flags, &run.importer.Format)
	flags.BoolVar(&run.importer.CreateGroups, "create-groups", false, "create the groups that rows name and that do not exist")
	flags.BoolVar(
		&run.importer.IncludeRevokedSubjects,
		"include-revoked-subjects",
		false,
		"also import new rows for subjects that were revoked after an import began",
	)
	flags.IntVar(&run.maxErrorCount, "max-errors", 100, "print at most this `count` of row errors; 0 prints all")
	flags.BoolVar(&run.isJSON, "json", false, "print the summary as JSON")
	run.connection = addConnectionFlags(run.command)
	run.connection.timeout = durationValue(importCallTimeout)
	flags.Lookup("timeout").DefValue = importCallTimeout.String()
	run.command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := run.applyFlags(); err != nil {
			return err
		}
		file, err := openSeekable(arguments[0], command.InOrStdin())
		if err != nil {
			return err
		}
		defer file.Close()
		ctx, stop := withStopSignals(command)
		defer stop()
		return run.importFile(ctx, file)
	}
	return run.command
}

// addRowFormatFlags adds the flags that describe a file of rows. configureFormat completes format after they are parsed.
func addRowFormatFlags(flags *pflag.FlagSet, format *importer.Format) (configureFormat func() error) {
	var commentRows string
	timeFormat := addTimeFormatFlags(flags)
	flags.StringVar(&commentRows, "comment-rows", "", "the `action` for a CSV row that starts with #, //, -- or ;: skip or import")
	flags.StringArrayVar(&format.AllowedNames, "allow-name", nil,
		"accept a `name` that looks like a missing value, such as NULL; repeatable")
	flags.StringArrayVar(&format.IgnoredColumns, "ignore-column", nil, "ignore the column with this `name`; repeatable")
	return func() error {
		if err := timeFormat.configureFormat(format); err != nil {
			return err
		}
		format.CommentRows = importer.CommentRows(commentRows)
		if commentRows != "" && format.CommentRows != importer.SkipCommentRows && format.CommentRows != importer.ImportCommentRows {
			return fmt.Errorf("--comment-rows is %q, expected %q or %q", commentRows, importer.SkipCommentRows, importer.ImportCommentRows)
		}
		return nil
	}
}

func (r *importRun) applyFlags() error {
	if err := r.configureFormat(); err != nil {
		return err
	}
	if r.prints && !r.isDryRun {
		return errors.New("--print requires --dry-run")
	}
	r.importer.ReportError = r.reportRowError
	r.importer.ReportProgress = func(rowCount int) { _ = r.bar.Add(rowCount) } // The bar is cosmetic.
	return nil
}

// openSeekable returns a file that can be read twice. It copies a pipe to a temporary file.
func openSeekable(path string, input io.Reader) (*os.File, error) {
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return file, nil
		}
		defer file.Close()
		input = file
	}
	spool, err := createSpoolFile()
	if err != nil {
		return nil, err
	}
	if _, err := io.Copy(spool, input); err != nil {
		return nil, errors.Join(err, spool.Close())
	}
	return spool, nil
}

func (r *importRun) importFile(ctx context.Context, file *os.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	var s *session
	var status *pb.GetStatusResponse
	r.importer.Now = time.Now()
	if !r.isDryRun {
		if s, err = r.connection.openSession(printer{}); err != nil {
			return err
		}
		defer s.client.Close()
		if status, err = s.client.GetStatus(ctx); err != nil {
			return err
		}
		if r.importer.Now, err = readClusterTime(ctx, s.client, status); err != nil {
			return fmt.Errorf("%w\n%w", err, errImportNotStarted)
		}
	}
	if err := r.validateRows(ctx, io.NewSectionReader(file, 0, info.Size())); err != nil {
		return err
	}
	validated := r.importer.GetSummary()
	isSending := !r.isDryRun && (validated.InvalidCount == 0 || r.skipsInvalid)
	if isSending {
		if err := r.importer.AnnounceImport(ctx, s.client); err != nil {
			return errors.Join(err, errImportNotStarted, r.printSummary(isSending))
		}
		r.startBar(
			"importing",
			int64(validated.UnsentCount),
			progressbar.OptionShowIts(),
			progressbar.OptionSetItsString("rows"),
			progressbar.OptionShowCount(),
		)
		if err = r.importer.Send(ctx, io.NewSectionReader(file, 0, info.Size()), s.client); err != nil {
			err = fmt.Errorf("%w\nthe import is incomplete; run the same command again to resume it", err)
		}
		_ = r.bar.Clear()
	} else if !r.isDryRun {
		fmt.Fprintln(r.command.ErrOrStderr(), "Nothing was imported. Correct the rows, or give --skip-invalid.")
	}
	if err = errors.Join(err, r.printSummary(isSending)); err == nil && r.errorCount > 0 {
		return exitError(exitRefused)
	}
	return err
}

var errImportNotStarted = errors.New("this run has not begun an import, so it does not make the cluster remember revocations; " +
	"remove the rows of subjects that are revoked meanwhile, and run the same command again")

// readClusterTime returns a lower bound of true time. A replica that is not ready can have a floor that the cluster has since lowered.
func readClusterTime(ctx context.Context, cluster *client.Client, status *pb.GetStatusResponse) (time.Time, error) {
	if status.GetReady() {
		// The floor of a new cluster is 0 until its first write.
		return cmp.Or(status.GetInterval().GetEarliest(), status.GetTimeFloor()).AsTime(), nil
	}
	identity, err := cluster.WhoAmI(ctx)
	return identity.GetTimeFloor().AsTime(), err
}

func (r *importRun) validateRows(ctx context.Context, input *io.SectionReader) error {
	r.startBar("validating", input.Size(), progressbar.OptionShowBytes(true))
	output := bufio.NewWriter(r.command.OutOrStdout())
	progress := progressbar.NewReader(input, r.bar)
	err := r.importer.Validate(ctx, &progress, func(request importer.Request) error {
		if !r.prints {
			return nil
		}
		// Without the fields that are unset, the output is itself a valid input.
		encoded, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(request)
		if err != nil {
			return err
		}
		return json.NewEncoder(output).Encode(json.RawMessage(encoded))
	})
	_ = r.bar.Clear()
	return errors.Join(err, output.Flush())
}

// startBar replaces the progress bar. It is visible only on a terminal.
func (r *importRun) startBar(description string, total int64, options ...progressbar.Option) {
	file, isFile := r.command.ErrOrStderr().(*os.File)
	r.bar = progressbar.NewOptions64(max(total, 1), append(options,
		progressbar.OptionSetDescription(description), progressbar.OptionSetWriter(r.command.ErrOrStderr()),
		progressbar.OptionSetVisibility(isFile && term.IsTerminal(int(file.Fd())) && !r.prints),
		progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionClearOnFinish(), progressbar.OptionSetWidth(20))...)
}

func (r *importRun) reportRowError(line int, err error) {
	r.errorCount++
	if r.maxErrorCount <= 0 || r.errorCount <= r.maxErrorCount {
		_ = r.bar.Clear()
		fmt.Fprintf(r.command.ErrOrStderr(), "line %d: %s\n", line, escapeText(err.Error()))
	} else if r.errorCount == r.maxErrorCount+1 {
		fmt.Fprintln(r.command.ErrOrStderr(), "More errors follow; --max-errors 0 prints all.")
	}
}

func (r *importRun) printSummary(isSending bool) error {
	summary, output := r.importer.GetSummary(), r.command.OutOrStdout()
	if r.prints {
		output = r.command.ErrOrStderr()
	}
	if r.isJSON {
		return json.NewEncoder(output).Encode(summary)
	}
	t := printer{output: output}.newTable()
	t.addRow("Rows", strconv.Itoa(summary.RowCount))
	t.addRow("Invalid", strconv.Itoa(summary.InvalidCount))
	t.addRow("Expired", strconv.Itoa(summary.ExpiredCount))
	if isSending {
		t.addRow("Created", strconv.Itoa(summary.CreatedCount))
		t.addRow("Already imported", strconv.Itoa(summary.AlreadyImportedCount))
		t.addRow("Refused", strconv.Itoa(summary.RefusedCount))
	}
	if !isSending || summary.UnsentCount > 0 {
		t.addRow("Left to import", strconv.Itoa(summary.UnsentCount))
	}
	return t.flushRows()
}
