package server

import (
	"context"
	"crypto/x509"
	"strings"
	"sync/atomic"

	"polaris.example/grantd/internal/apierror"
	"polaris.example/grantd/internal/wire"
)

// TokenVerifier returns the caller that a bearer token identifies. It verifies
// the signature and the claims, but reads no clock: the Backend judges the
// returned validity. It runs on every call and stream message, so it should cache.
type TokenVerifier func(ctx context.Context, token string) (*wire.Caller, *apierror.Error)

// connection caches the identity of one TLS connection.
type connection struct {
	identity atomic.Pointer[identity]
	// otherMethod is the latest gRPC method other than Check since the reader's last turn, or nil.
	otherMethod atomic.Pointer[method]
}

// identity is the result of verifying a client's chain against one version of the CA file.
type identity struct {
	authorities *authorities
	caller      *wire.Caller
	// usage is that of the caller's authority. It is set if err is nil.
	usage *authorityUsage
	err   *apierror.Error
}

// callCredentials is what a call presents, on either transport.
type callCredentials struct {
	connection *connection
	chain      []*x509.Certificate
	// authorization is the value of the Authorization header.
	authorization string
}

// identifyCaller returns who presented credentials. A bearer token takes
// precedence, because the certificate may be that of a proxy. A chain is verified
// once per connection, and again when the CA file changes, so that removing an
// authority also ends the access of connections that are open.
func (s *Server) identifyCaller(ctx context.Context, credentials callCredentials) (*wire.Caller, *apierror.Error) {
	if s.verifyToken != nil && credentials.authorization != "" {
		scheme, token, _ := strings.Cut(credentials.authorization, " ")
		if !strings.EqualFold(scheme, "Bearer") {
			return nil, apierror.New(apierror.Unauthenticated, "the Authorization header must use the Bearer scheme")
		}
		return s.verifyToken(ctx, strings.TrimSpace(token))
	}
	current := s.trust.authorities.Load()
	cached := credentials.connection.identity.Load()
	if cached == nil || cached.authorities != current {
		caller, authority, err := current.verifyChain(credentials.chain)
		cached = &identity{authorities: current, caller: caller, usage: current.findUsage(authority), err: err}
		credentials.connection.identity.Store(cached)
	}
	if cached.err == nil {
		cached.usage.recordCall(cached.caller)
	}
	return cached.caller, cached.err
}

// authenticateByFloor judges caller for the calls that must work without a clock
// or a quorum, and that therefore do not pass through the Backend's authentication.
func (s *Server) authenticateByFloor(caller *wire.Caller) *apierror.Error {
	summary := s.backend.GetSummary()
	return summary.Access.AuthenticateByFloor(caller, summary.Floor)
}

// runAddedHandler authenticates and admits a call of an added service or route, and then runs it.
func (s *Server) runAddedHandler(ctx context.Context, credentials callCredentials, calls *limit, handler func(context.Context) error) *apierror.Error {
	caller, err := s.identifyCaller(ctx, credentials)
	if err != nil {
		return err
	}
	if err := s.authenticateByFloor(caller); err != nil {
		return err
	}
	permit, err := calls.acquirePermit(caller, 1)
	if err != nil {
		return err
	}
	defer permit.Release()
	return apierror.From(handler(withCaller(ctx, caller)))
}

type callerKey struct{}

func withCaller(ctx context.Context, caller *wire.Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, caller)
}

// GetCaller returns the caller from the context that a Server passed to a handler.
func GetCaller(ctx context.Context) *wire.Caller {
	return ctx.Value(callerKey{}).(*wire.Caller)
}
