package direct

import (
	"context"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/replica/publisher"
	"polaris.example/grantd/internal/server/authn"
)

var errNoFeed = apierror.New(apierror.FailedPrecondition, "this server is not a replica, and has no feed for agents")

// SetPublisher makes the Server feed agents from source. It must precede ServeConnection.
func (s *Server) SetPublisher(source *publisher.Publisher) {
	s.publisher = source
	s.checks.Metrics.AddGauge(
		"grantd_feed_agents",
		"Agents that this replica feeds.",
		func() float64 { return float64(source.GetAgentCount()) },
	)
}

func (s *Server) serveFeed(stream feedStream) *apierror.Error {
	caller, failure := stream.credentials.IdentifyCaller(stream.ctx)
	if failure != nil {
		return failure
	}
	if s.publisher == nil {
		return errNoFeed
	}
	err := s.publisher.Serve(stream.ctx, caller, stream)
	if stream.ctx.Err() != nil {
		return errClientDisconnected
	}
	return apierror.From(err)
}

// feedStream is the publisher.Stream of a connection.
type feedStream struct {
	ctx         context.Context
	cancel      context.CancelFunc
	transport   transport
	credentials authn.Credentials
}

func (f feedStream) SendMessage(message []byte) error {
	if f.transport.stream.SendMessage(message) != nil {
		f.cancel()
	}
	return f.ctx.Err()
}

// ReceiveMessage identifies the caller again, so that the removal of its authority from the CA file ends the stream.
func (f feedStream) ReceiveMessage(maxSize int) ([]byte, error) {
	message, err := f.transport.receiveMessage(maxSize)
	if err == errClientDisconnected {
		f.cancel()
	}
	if err != nil {
		return nil, err
	}
	f.transport.timeout.Reset(idleTimeout)
	if _, failure := f.credentials.IdentifyCaller(f.ctx); failure != nil {
		return nil, failure
	}
	return message, nil
}

func (f feedStream) Close() { f.cancel() }
