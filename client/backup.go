package client

import (
	"context"
	"errors"
	"io"

	"google.golang.org/grpc"

	pb "polaris.example/grantd/api/grantdv1"
)

// CreateBackup writes a backup file to writer. It tries the configured endpoints
// in order until one starts to send. Only ctx limits its duration. After an
// error, what was written is incomplete and cannot be restored.
func (c *Client) CreateBackup(ctx context.Context, writer io.Writer) error {
	var failure *Error
	for _, endpoint := range c.config.Endpoints {
		hasWritten, err := c.receiveBackup(ctx, endpoint.Address, writer)
		if err == nil {
			return nil
		}
		if failure = convertTransportError(endpoint.Address, err); hasWritten || !failure.IsRetryable() {
			break
		}
	}
	return wrapContextError(ctx, failure)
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
