package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"

	"google.golang.org/grpc"

	pb "polaris.example/grantd/api/grantdv1"
)

// CreateBackup writes a backup file to writer. It asks each replica, nearest first,
// until one starts to send. Only ctx limits its duration. After an
// error, what was written is incomplete and cannot be restored.
func (c *Client) CreateBackup(ctx context.Context, writer io.Writer) error {
	// The response is the error of a transfer that has started, which no other replica can continue.
	outcome := runAttempts(ctx, c, call{hedging: noHedging}, func(ctx context.Context, target *replica) (outcome callOutcome[Error]) {
		if hasWritten, err := c.receiveBackup(ctx, target.address, writer); err != nil && hasWritten {
			outcome.response = target.convertError(err)
		} else if err != nil {
			outcome.err = target.convertError(err)
		}
		return outcome
	})
	if err := cmp.Or(outcome.err, outcome.response); err != nil {
		return wrapContextError(ctx, err)
	}
	return nil
}

// receiveBackup uses a connection of its own, so that it delays no check.
func (c *Client) receiveBackup(ctx context.Context, address string, writer io.Writer) (hasWritten bool, err error) {
	connection, err := grpc.NewClient("passthrough:///"+address, c.dialOptions...)
	if err != nil {
		return false, err
	}
	defer connection.Close()
	stream, err := pb.NewBackupServiceClient(connection).CreateBackup(ctx, &pb.CreateBackupRequest{})
	for err == nil {
		var response *pb.CreateBackupResponse
		if response, err = stream.Recv(); errors.Is(err, io.EOF) {
			return hasWritten, nil
		} else if err == nil {
			hasWritten = true
			_, err = writer.Write(response.GetData())
		}
	}
	return hasWritten, err
}

// ReadLogSegment returns the committed log entries after the requested one, as a signed segment.
// If a replica does not have that entry, it asks the others.
func (c *Client) ReadLogSegment(ctx context.Context, request *pb.ReadLogSegmentRequest) (*pb.ReadLogSegmentResponse, error) {
	return invokeRead[pb.ReadLogSegmentResponse](ctx, c, call{
		method: pb.BackupService_ReadLogSegment_FullMethodName, request: request, hedging: callHedging,
		isPartial: func(response any) bool {
			return response.(*pb.ReadLogSegmentResponse).GetContinuity() != pb.ReadLogSegmentResponse_CONTINUED
		},
	})
}

// ReadAuditSegment returns the next file of a voter's audit archive. If a voter lacks the next record,
// it asks the others, and returns the file that skips the fewest records.
func (c *Client) ReadAuditSegment(ctx context.Context, request *pb.ReadAuditSegmentRequest) (*pb.ReadAuditSegmentResponse, error) {
	isPartial := func(response *pb.ReadAuditSegmentResponse) bool {
		return response.GetIsOverdue() || response.GetFirstSequence() > request.GetAfterSequence()+1
	}
	var mutex sync.Mutex
	var earliest *pb.ReadAuditSegmentResponse
	response, err := invokeRead[pb.ReadAuditSegmentResponse](ctx, c, call{
		method: pb.BackupService_ReadAuditSegment_FullMethodName, request: request, hedging: callHedging,
		isPartial: func(message any) bool {
			response := message.(*pb.ReadAuditSegmentResponse)
			mutex.Lock()
			defer mutex.Unlock()
			if first := response.GetFirstSequence(); first != 0 && (earliest == nil || first < earliest.FirstSequence) {
				earliest = response
			}
			return isPartial(response)
		},
	})
	if err == nil && isPartial(response) {
		response = cmp.Or(earliest, response)
	}
	return response, err
}
