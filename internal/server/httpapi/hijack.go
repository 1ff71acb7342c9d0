package httpapi

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"slices"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/server/eventloop"
)

// For each HTTP/1.1 request, net/http starts a goroutine and allocates kilobytes, which costs far more than the
// check (journal/measurements/cpu-per-check.md). So a connection moves to an event loop after a successful check. It
// returns to net/http, with its unread bytes, at any request that is not a plain and valid check.

// withEventLoop returns a handler that hijacks the connection after handler has succeeded, and so has read the whole body.
func (s *Server) withEventLoop(handler routeHandler) routeHandler {
	return func(writer http.ResponseWriter, request *http.Request) *apierror.Error {
		err := handler(writer, request)
		hijacker, canHijack := writer.(http.Hijacker)
		if canHijack {
			getCredentials(request).Connection.ObserveAnswer()
		}
		isKeptAlive := writer.Header().Get("Connection") != "close"
		if canHijack && err == nil && isKeptAlive && isLoopRequest(request) && http.NewResponseController(writer).Flush() == nil {
			s.moveToLoop(hijacker, request)
		}
		return err
	}
}

func (s *Server) moveToLoop(hijacker http.Hijacker, first *http.Request) {
	credentials := getCredentials(first)
	stream, buffers, err := hijacker.Hijack()
	if err != nil {
		_ = credentials.Connection.Close()
		return
	}
	unread, _ := buffers.Peek(buffers.Reader.Buffered())
	if resumed, wasResumed := stream.(*eventloop.ResumedStream); wasResumed {
		stream, unread = resumed.Conn, slices.Concat(unread, resumed.Unread)
	}
	subject := credentials.FindVerifiedCaller().GetSubject()
	s.loops.AddConnection(authn.GetEndpoint(stream), subject, unread, func(onLoop *eventloop.Connection) eventloop.Handler {
		onLoop.SetRank(credentials.Connection.GetRank())
		return &checkConnection{Connection: onLoop, server: s, socket: credentials.Connection, hasTLS: first.TLS != nil}
	})
}

type tlsStateKey struct{}

func newConnectionContext(ctx context.Context, stream net.Conn) context.Context {
	if resumed, isResumed := stream.(*eventloop.ResumedStream); isResumed {
		stream = resumed.Conn
		if encrypted, isTLS := stream.(*tls.Conn); isTLS {
			ctx = context.WithValue(ctx, tlsStateKey{}, new(encrypted.ConnectionState()))
		}
	}
	return authn.WithConnection(ctx, authn.GetConnection(stream))
}

// restoreTLSState sets Request.TLS, which net/http does only for a *tls.Conn.
func restoreTLSState(request *http.Request) {
	if request.TLS == nil {
		request.TLS, _ = request.Context().Value(tlsStateKey{}).(*tls.ConnectionState)
	}
}
