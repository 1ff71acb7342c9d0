package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/ops/importer"
)

// batchCallWriteCount writes of the largest valid size fit in one request.
const batchCallWriteCount = 2000

func newBatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "batch [FILE]",
		Short: "Run the writes in a JSON Lines file or on standard input",
		Long: `Run the writes in a JSON Lines file or on standard input.

Each line is one element of "writes" in /v1/batch-write; operation_id is optional.
Times may be spelled as for "grantd import".
Nothing is sent unless every line parses. Without --atomic, each write succeeds or fails by itself.
The exit code is 0 if all succeed, 1 if any fails or removes an unknown subject, and 2 for any other error.`,
		Example: `  echo '{"grant": {"subject": "user:alice", "actions": ["read"], "resource": "a/b", "ttl": "900s"}}' | grantd batch`,
		Args:    cobra.MaximumNArgs(1),
	}
	addUnknownSubjectFlag(command)
	batch := addAtomicFlags(command)
	timeFormat := addTimeFormatFlags(command.Flags())
	return newClientCommand(command, func(ctx context.Context, s *session) error {
		format := &importer.Format{}
		if err := timeFormat.configureFormat(format); err != nil {
			return err
		}
		input := command.InOrStdin()
		if path := command.Flags().Arg(0); path != "" && path != "-" {
			file, err := os.Open(path)
			if err != nil {
				return err
			}
			defer file.Close()
			input = file
		}
		writes, lineNumbers, err := readWritesUntilCanceled(ctx, format, input)
		if err != nil {
			return err
		}
		batch.Writes = writes
		response, hasFailure, err := runBatch(ctx, s.client, batch, lineNumbers)
		if err != nil {
			return err
		}
		err = s.printResult(response, func(t *table) {
			t.addRow("LINE", "OPERATION ID", "INDEX", "GRANT ID", "ERROR", "REMOVAL")
			for i, result := range response.GetResults() {
				t.addRow(strconv.Itoa(lineNumbers[i]), client.GetOperationID(writes[i]), formatIndex(result.GetIndex()),
					result.GetGrant().GetGrantId(), formatError(result.GetError()), result.GetRemoval().GetDescription())
			}
		})
		if err == nil {
			err = requireKnownBatchSubjects(ctx, command, s.client, writes, response.GetResults())
		}
		if err == nil && hasFailure {
			return exitError(exitRefused)
		}
		return err
	})
}

// runWrites returns one result per write. After a call fails as a whole, the
// remaining writes are not sent.
func runWrites(ctx context.Context, c *client.Client, writes []*pb.Write) (_ *pb.BatchWriteResponse, hasFailure bool) {
	var results []*pb.WriteResult
	for chunk := range slices.Chunk(writes, batchCallWriteCount) {
		response, err := c.BatchWrite(ctx, &pb.BatchWriteRequest{Writes: chunk})
		if err != nil {
			notSent := &pb.WriteResult{Error: &pb.Error{Code: "ABORTED", Reason: "NOT_SENT", Message: "an earlier call failed"}}
			results = append(results, writekind.ListFailedResults(chunk, client.AsError(err).ToProto())...)
			results = append(results, slices.Repeat([]*pb.WriteResult{notSent}, len(writes)-len(results))...)
			break
		}
		results = append(results, response.GetResults()...)
	}
	revokeOvertakenGrants(ctx, c, writes, results)
	hasFailure = slices.ContainsFunc(results, func(result *pb.WriteResult) bool { return result.GetError() != nil })
	return &pb.BatchWriteResponse{Results: results}, hasFailure
}

func formatError(err *pb.Error) string {
	if err == nil {
		return ""
	}
	return err.GetReason() + ": " + err.GetMessage()
}

// readWritesUntilCanceled abandons a blocked read when ctx ends, because the command catches the signals that would end it.
func readWritesUntilCanceled(ctx context.Context, format *importer.Format, input io.Reader) ([]*pb.Write, []int, error) {
	type numberedWrites struct {
		writes      []*pb.Write
		lineNumbers []int
	}
	result, err := readUntilCanceled(ctx, func() (read numberedWrites, err error) {
		read.writes, read.lineNumbers, err = format.ReadWrites(input)
		return read, err
	})
	return result.writes, result.lineNumbers, err
}

// readUntilCanceled abandons read at the end of ctx, because a read of standard input cannot be interrupted.
func readUntilCanceled[Value any](ctx context.Context, read func() (Value, error)) (zero Value, _ error) {
	var value Value
	result := make(chan error, 1)
	go func() {
		var err error
		value, err = read()
		result <- err
	}()
	select {
	case err := <-result:
		return value, err
	case <-ctx.Done():
		return zero, fmt.Errorf("no write was sent: %w", context.Cause(ctx))
	}
}
