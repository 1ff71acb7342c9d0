package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/writekind"
)

const (
	// writeGroupInterval is the mean time between grants below which they share calls, and the most that one waits for its call.
	// A call costs a replica more than a write does. See journal/decisions/write-path.md.
	writeGroupInterval = 4 * time.Millisecond
	// maxGroupedWriteBytes keeps a full group below the size from which a request waits for a replica's memory.
	maxGroupedWriteBytes = 1000
)

// groupedWrite is one attempt at a write that shares a call of BatchWrite with others.
type groupedWrite struct {
	ctx context.Context
	// encoded is a BatchWriteRequest with this write alone. The caller may change its request once ctx has ended.
	encoded []byte
	// outcomes gets one element. It is closed instead if the write needs a call of its own.
	outcomes chan callOutcome[pb.WriteResult]
}

// invokeWrite is invokeCall for request, which has only write.
func invokeWrite(ctx context.Context, c *Client, request call, write *pb.Write) callOutcome[pb.WriteResult] {
	_, hasHeaders := metadata.FromOutgoingContext(ctx)
	if hasHeaders || !writekind.IsGroupable(write) || write.SizeVT() > maxGroupedWriteBytes {
		return invokeCall[pb.WriteResult](ctx, c, request)
	}
	encoded := appendMessage(nil, &pb.BatchWriteRequest{Writes: []*pb.Write{write}})
	return runAttempts(ctx, c, request, func(ctx context.Context, target *replica) callOutcome[pb.WriteResult] {
		grouped := groupedWrite{ctx: ctx, encoded: encoded, outcomes: make(chan callOutcome[pb.WriteResult], 1)}
		if target.writeGroups.DeferItem(grouped) {
			select {
			case outcome, isSent := <-grouped.outcomes:
				if isSent {
					return outcome
				}
			case <-ctx.Done():
				return callOutcome[pb.WriteResult]{err: newError(ReasonUnreachable, "%s: %v", target.address, ctx.Err()), isAmbiguous: true}
			}
		}
		return sendUnaryAttempt[pb.WriteResult](ctx, target, request)
	})
}

func (r *replica) sendWriteGroups(writes []groupedWrite) {
	writes = slices.DeleteFunc(writes, func(write groupedWrite) bool { return write.ctx.Err() != nil })
	for group := range slices.Chunk(writes, writekind.MaxGroupLength) {
		if len(group) == 1 {
			close(group[0].outcomes)
		} else {
			go r.sendWriteGroup(group)
		}
	}
}

// sendWriteGroup makes one call, which it cancels once no write of group waits for it.
func (r *replica) sendWriteGroup(group []groupedWrite) {
	ctx, cancel := context.WithCancel(r.lifetime)
	defer cancel()
	var encoded []byte
	var endedCount atomic.Int64
	countEnded := func() {
		if endedCount.Add(1) == int64(len(group)) {
			cancel()
		}
	}
	for _, write := range group {
		// Protobuf merges concatenated messages.
		encoded = append(encoded, write.encoded...)
		defer context.AfterFunc(write.ctx, countEnded)()
	}
	batch := checkResultCount(sendUnaryAttempt[pb.BatchWriteResponse](ctx, r, call{
		method: pb.PermissionService_BatchWrite_FullMethodName, request: mem.SliceBuffer(encoded), hedging: callHedging, isRepeated: true,
	}), len(group))
	for index, write := range group {
		switch {
		case batch.err == nil:
			write.outcomes <- convertWriteResult(batch.response.Results[index])
		case batch.isAmbiguous || isFailoverError(batch.err):
			write.outcomes <- callOutcome[pb.WriteResult]{err: batch.err, isAmbiguous: batch.isAmbiguous}
		default:
			// The refusal may be due to another write of group.
			close(write.outcomes)
		}
	}
}

// convertWriteResult returns the outcome that a call with only the write of result would have had.
func convertWriteResult(result *pb.WriteResult) callOutcome[pb.WriteResult] {
	if err := convertProtoError(result.GetError()); err != nil {
		return callOutcome[pb.WriteResult]{err: err, isAmbiguous: isAmbiguousError(err)}
	}
	return callOutcome[pb.WriteResult]{response: result}
}
