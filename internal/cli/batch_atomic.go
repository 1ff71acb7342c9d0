package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/server/codec"
)

// addAtomicFlags returns a request without writes, whose other fields the flags set.
func addAtomicFlags(command *cobra.Command) *pb.BatchWriteRequest {
	batch, flags := &pb.BatchWriteRequest{}, command.Flags()
	flags.BoolVar(&batch.Atomic, "atomic", false, "apply all writes, at most 100, or none")
	flags.Func("precondition", `with --atomic, one element of "preconditions" in `+"`JSON`; repeatable", func(text string) error {
		required := &pb.Precondition{}
		if failure := (codec.JSON{}).Decode([]byte(text), required); failure != nil {
			return failure
		}
		batch.Preconditions = append(batch.Preconditions, required)
		return nil
	})
	flag := flags.Lookup("precondition")
	flag.Value = jsonArrayValue{flag.Value}
	return batch
}

// jsonArrayValue makes a flag repeatable, which strictValue recognizes by the name of its type.
type jsonArrayValue struct{ pflag.Value }

func (jsonArrayValue) Type() string { return "jsonArray" }

// runBatch is runWrites for a batch that may be atomic. The refusal of an atomic one then names the line that caused it.
func runBatch(
	ctx context.Context, c *client.Client, batch *pb.BatchWriteRequest, lineNumbers []int,
) (response *pb.BatchWriteResponse, hasFailure bool, err error) {
	if !writekind.IsAtomicBatch(batch) {
		response, hasFailure = runWrites(ctx, c, batch.Writes)
		return response, hasFailure, nil
	}
	if response, err = c.BatchWrite(ctx, batch); err != nil {
		if client.AsError(err).Reason != client.ReasonOutcomeUnknown {
			return nil, true, err
		}
		// The output has to show the operation ID for the retry.
		return &pb.BatchWriteResponse{Results: writekind.ListFailedResults(batch.Writes, client.AsError(err).ToProto())}, true, nil
	}
	failure, writeIndex := response.Results[0].GetError(), 0
	if _, err := fmt.Sscanf(failure.GetMetadata()["field"], "writes[%d]", &writeIndex); err == nil && writeIndex < len(lineNumbers) {
		failure.Message = fmt.Sprintf("line %d: %s", lineNumbers[writeIndex], failure.Message)
	}
	return response, failure != nil, nil
}
