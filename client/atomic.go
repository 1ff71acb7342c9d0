package client

import (
	"context"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/writekind"
)

// AtomicWrite applies all writes of request at one log index, or none. [Client.BatchWrite] does the same if its request has Atomic.
func (c *Client) AtomicWrite(ctx context.Context, request *pb.AtomicWriteRequest) (*pb.WriteResult, error) {
	return c.runWrite(ctx, &pb.Write{Operation: &pb.Write_AtomicWrite{AtomicWrite: request}})
}

// runAtomicBatch stores the operation ID of the whole batch in its first write, so that the caller can retry request.
func (c *Client) runAtomicBatch(ctx context.Context, request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
	write, failure := writekind.NewAtomicWrite(request)
	if failure != nil {
		return nil, AsError(failure)
	}
	response, err := c.runBatchWrite(ctx, &pb.BatchWriteRequest{Writes: []*pb.Write{write}})
	if _, operationID := writekind.GetRequest(request.Writes[0]); operationID != nil {
		*operationID = write.GetAtomicWrite().OperationId
	}
	if err != nil {
		return nil, err
	}
	return writekind.NewAtomicResponse(request, response.Results[0]), nil
}
