package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/structpb"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/server/decisionlog"
)

// decisionBatchSize is the number of lines that share their searches of the audit log.
const decisionBatchSize = 200_000

// decisionFilter selects lines of a decision log. Zero fields match everything.
type decisionFilter struct {
	subject, resource, traceID string
	start, end                 timeValue
}

// matchesLine does not apply subject, which needs the delegators. A check that was not decided has no time, and matches every period.
func (f *decisionFilter) matchesLine(line *decisionlog.Line) bool {
	decidedAt, err := time.Parse(time.RFC3339Nano, line.Earliest)
	isInPeriod := err != nil || (f.start.timestamp == nil || !decidedAt.Before(f.start.timestamp.AsTime())) &&
		(f.end.timestamp == nil || decidedAt.Before(f.end.timestamp.AsTime()))
	return isInPeriod && strings.Contains(line.TraceID, f.traceID) &&
		(f.resource == "" || model.NewPattern(f.resource).Covers(model.Pattern{Text: line.Resource}))
}

// walkBatches groups the lines that match f. An error ends the sequence, and comes with the lines before it.
func (f *decisionFilter) walkBatches(lines iter.Seq2[*decisionlog.Line, error]) iter.Seq2[[]*decisionlog.Line, error] {
	return func(yield func([]*decisionlog.Line, error) bool) {
		var batch []*decisionlog.Line
		for line, err := range lines {
			if err != nil {
				yield(batch, err)
				return
			}
			if f.matchesLine(line) {
				batch = append(batch, line)
			}
			if len(batch) == decisionBatchSize {
				if !yield(batch, nil) {
					return
				}
				batch = nil
			}
		}
		yield(batch, nil)
	}
}

func newAuditDecisionsCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "decisions FILE...", Short: "List the checks in decision logs, with the subjects on whose behalf delegates acted",
		Example: "  grantd audit decisions a1.jsonl b1.jsonl --resource 'db/orders/**'", Args: cobra.MinimumNArgs(1),
	}
	filter, flags := &decisionFilter{}, command.Flags()
	flags.StringVar(&filter.subject, "subject", "", "only checks of this `subject`, or of its delegates")
	flags.StringVar(&filter.resource, "resource", "", "only checks of a path within this `pattern`")
	flags.StringVar(&filter.traceID, "trace-id", "", "only checks whose trace ID contains this `text`")
	flags.Var(&filter.start, "start", "only checks at or after this RFC 3339 time")
	flags.Var(&filter.end, "end", "only checks before this RFC 3339 time")
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		if filter.resource != "" {
			if failure := model.ValidateResourcePattern("--resource", filter.resource); failure != nil {
				return failure
			}
		}
		finder := &delegatorFinder{client: s.client, linksByGrantID: map[string]delegationLink{}}
		decisions := func(yield func(*structpb.Struct, error) bool) {
			for lines, err := range filter.walkBatches(walkDecisionLines(command, flags.Args())) {
				if fetchErr := finder.fetchChains(ctx, lines); fetchErr != nil {
					yield(nil, fetchErr)
					return
				}
				for _, line := range lines {
					delegators := finder.listDelegators(line)
					isMatch := filter.subject == "" || filter.subject == line.Subject || slices.Contains(delegators, filter.subject)
					if isMatch && !yield(describeDecision(line, delegators)) {
						return
					}
				}
				if err != nil {
					yield(nil, err)
				}
			}
		}
		addHeader := func(t *table) {
			t.addRow("TIME", "SUBJECT", "ON BEHALF OF", "ACTION", "RESOURCE", "REASON", "CALLER", "TRACE ID")
		}
		err := printItems(s.printer, "decisions", decisions, addHeader, func(t *table, decision *structpb.Struct) {
			var cells []string
			for _, key := range []string{"earliest", "subject", "on_behalf_of", "action", "resource", "reason", "caller", "trace_id"} {
				cells = append(cells, decision.Fields[key].GetStringValue())
			}
			t.addRow(cells...)
		})
		if finder.hasUnknown {
			command.PrintErrln(
				"incomplete: some grants are outside the audit log's retention or the caller's scopes, so their delegators are unknown",
			)
		}
		return err
	})
}

// describeDecision returns the fields of line, all delegators, and as on_behalf_of the first of those.
func describeDecision(line *decisionlog.Line, delegators []string) (*structpb.Struct, error) {
	described := struct {
		*decisionlog.Line
		OnBehalfOf string   `json:"on_behalf_of,omitempty"`
		Delegators []string `json:"delegators,omitempty"`
	}{line, cmp.Or(delegators...), delegators}
	encoded, err := json.Marshal(described)
	result := &structpb.Struct{}
	return result, cmp.Or(err, result.UnmarshalJSON(encoded))
}

// walkDecisionLines yields the decisions in the files at paths, and says on standard error which are missing.
func walkDecisionLines(command *cobra.Command, paths []string) iter.Seq2[*decisionlog.Line, error] {
	return func(yield func(*decisionlog.Line, error) bool) {
		for _, path := range paths {
			if !walkDecisionFile(command, path, yield) {
				return
			}
		}
	}
}

func walkDecisionFile(command *cobra.Command, path string, yield func(*decisionlog.Line, error) bool) (shouldContinue bool) {
	file, err := os.Open(path)
	if err != nil {
		return yield(nil, err)
	}
	defer file.Close()
	reader := bufio.NewReader(file)
	for number := 1; ; number++ {
		text, isDamaged, err := readDecisionLine(reader)
		if err != nil {
			return errors.Is(err, io.EOF) || yield(nil, fmt.Errorf("read %q: %w", path, err))
		}
		line := &decisionlog.Line{}
		text = bytes.TrimSpace(bytes.TrimPrefix(text, []byte("\ufeff")))
		isValid := json.Unmarshal(text, line) == nil && (line.Reason != "" || line.DroppedCount > 0)
		if isDamaged || !isValid && len(text) > 0 {
			command.PrintErrf("incomplete: line %d of %q is not a line of a decision log\n", number, path)
		}
		switch {
		case !isValid:
		case line.DroppedCount > 0:
			command.PrintErrf("incomplete: %q lacks %d decisions before line %d\n", path, line.DroppedCount, number)
		case !yield(line, nil):
			return false
		}
	}
}

// maxDecisionLineBytes exceeds every line that a decision log has.
const maxDecisionLineBytes = 1 << 20

// readDecisionLine returns the next line after its last zero byte, because a power loss can leave zeros before a decision.
// isDamaged is true if it has omitted such bytes, or the start of a line beyond maxDecisionLineBytes.
func readDecisionLine(reader *bufio.Reader) (text []byte, isDamaged bool, err error) {
	for hasMore := true; hasMore; {
		var part []byte
		if part, hasMore, err = reader.ReadLine(); errors.Is(err, io.EOF) && (len(text) > 0 || isDamaged) {
			break
		} else if err != nil {
			return nil, false, err
		}
		if index := bytes.LastIndexByte(part, 0); index >= 0 || len(text) > maxDecisionLineBytes {
			text, part, isDamaged = text[:0], part[index+1:], true
		}
		text = append(text, part...)
	}
	return text, isDamaged, nil
}
