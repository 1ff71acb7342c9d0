package direct

import (
	"errors"
	"io"
	"net"
	"time"

	"google.golang.org/grpc/codes"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/server/check"
	"polaris.example/grantd/internal/wire/directstream"
	"polaris.example/grantd/internal/wire/frame"
)

const (
	// idleTimeout is the longest that a client may stop sending or reading.
	idleTimeout = time.Minute
	// closeTimeout is how long a client has to read the error that ends its stream.
	closeTimeout = time.Second
)

var errClientDisconnected = &apierror.Error{Code: codes.Canceled, Reason: apierror.Unreachable, Message: "the client closed the connection"}

// transport is a direct stream on a goroutine.
type transport struct {
	stream *directstream.Stream
	// timeout closes the socket.
	timeout *time.Timer
}

func newTransport(connection net.Conn, socket *authn.Connection, timeout time.Duration) transport {
	// Closing connection instead could block on sending the TLS alert.
	return transport{directstream.New(connection), time.AfterFunc(timeout, func() { _ = socket.Close() })}
}

func (t transport) receiveMessage(maxSize int) ([]byte, *apierror.Error) {
	message, err := t.stream.ReceiveMessage(maxSize)
	return message, convertReceiveError(err)
}

func convertReceiveError(err error) *apierror.Error {
	switch failure := apierror.From(err); {
	case err == nil || failure.Reason == apierror.Overloaded:
		return failure
	case errors.Is(err, frame.ErrInvalid):
		return apierror.NewInvalid("body", "%v", err)
	default:
		return errClientDisconnected
	}
}

// sendFailure ends a stream with failure, unless that is nil or the client has ended it.
func sendFailure(checks *check.Pipeline, connection net.Conn, socket *authn.Connection, failure *apierror.Error) {
	if checks.Metrics.ReportError(failure) == nil {
		return
	}
	t := newTransport(connection, socket, closeTimeout)
	defer t.timeout.Stop()
	if t.stream.SendError(failure) == nil {
		// Closing with unread input resets the connection, which could discard the error.
		_, _ = io.Copy(io.Discard, connection)
	}
}
