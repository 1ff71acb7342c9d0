// Package direct serves direct streams: the SDK's checks and the agents' feed. Package directstream describes the protocol.
package direct

import (
	"context"
	"net"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/replica/publisher"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/server/check"
	"polaris.example/grantd/internal/server/eventloop"
	"polaris.example/grantd/internal/server/rpc"
	"polaris.example/grantd/internal/wire/directstream"
)

// Server serves direct streams.
type Server struct {
	checks *check.Pipeline
	loops  *eventloop.Group
	// publisher is nil unless a replica is served.
	publisher *publisher.Publisher
}

// New returns a Server whose streams pass their messages to checks, on loops.
func New(checks *check.Pipeline, loops *eventloop.Group) *Server {
	return &Server{checks: checks, loops: loops}
}

// ServeConnection takes over a connection that an authn.Listener has delivered. The end of ctx closes it, unless it is on a loop by then.
func (s *Server) ServeConnection(ctx context.Context, connection net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	socket := authn.GetConnection(connection)
	keepOpen := context.AfterFunc(ctx, func() { _ = socket.Close() })
	t := newTransport(connection, socket, authn.HandshakeTimeout)
	defer t.timeout.Stop()

	authorization, failure := t.receiveMessage(rpc.MaxHeaderBytes)
	credentials := authn.Credentials{Connection: socket, Authorization: string(authorization)}
	switch {
	case failure != nil:
	case socket.Protocol == directstream.FeedProtocol:
		failure = s.serveFeed(feedStream{ctx: ctx, cancel: cancel, transport: t, credentials: credentials})
	default:
		if failure = s.moveToLoop(ctx, connection, credentials); failure == nil {
			keepOpen()
		}
	}
	sendFailure(s.checks, connection, socket, failure)
}

func (s *Server) moveToLoop(ctx context.Context, connection net.Conn, credentials authn.Credentials) *apierror.Error {
	session, err := s.checks.StartSession(ctx, credentials)
	if err != nil {
		session.Finish()
		return err
	}
	if credentials.HasToken() {
		credentials.Connection.CloseWithToken(credentials.FindVerifiedCaller())
	}
	s.loops.AddConnection(authn.GetEndpoint(connection), session.GetSubject(), nil, func(onLoop *eventloop.Connection) eventloop.Handler {
		c := &checkConnection{Connection: onLoop, checks: s.checks, credentials: credentials, session: session}
		c.stream = s.checks.NewStream(c)
		return c
	})
	return nil
}
