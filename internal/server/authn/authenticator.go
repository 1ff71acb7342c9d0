// Package authn accepts connections and establishes who a caller is, from a client
// certificate, a bearer token or a local socket.
//
// It does not decide whether a credential is valid now: only the Validator has a clock that can be trusted.
package authn

import (
	"context"
	"crypto/x509"
	"log/slog"
	"net"
	"strings"
	"time"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/wire"
)

// TokenVerifier returns the caller that a bearer token identifies. It verifies
// the signature and the claims, but reads no clock: the backend judges the
// returned validity. It runs on every call and stream message, so it should cache.
type TokenVerifier func(ctx context.Context, token string) (*wire.Caller, *apierror.Error)

// Validator judges credentials by the cluster's time and revocations. It needs neither a clock nor a quorum.
type Validator interface {
	// AuthenticateCaller refuses a caller that is suspended, or whose credential is revoked or known to have expired.
	AuthenticateCaller(ctx context.Context, caller *wire.Caller) *apierror.Error
	// IsCredentialValid reports whether the credential is unrevoked, and not known to expire within margin.
	// It manages connections and decides no call.
	IsCredentialValid(caller *wire.Caller, margin time.Duration) bool
}

// RefusedSubject is charged for the calls of all revoked and expired credentials, which must not spend their own subject's share.
const RefusedSubject = "\x00refused"

// Authenticator identifies the callers of a server. Exactly one of Trust and IdentifySocket is set.
type Authenticator struct {
	Validator Validator
	// Admission schedules the handshakes.
	Admission *admission.Controller
	// Trust makes every connection use TLS.
	Trust *TrustStore
	// IdentifySocket returns the caller of an accepted socket without TLS, or the error that all its calls get.
	IdentifySocket func(socket net.Conn) (*wire.Caller, *apierror.Error)
	// VerifyToken, if set, identifies callers that send a bearer token.
	VerifyToken TokenVerifier
	// Logger receives the panics that end a connection.
	Logger *slog.Logger
}

// Credentials is what a call presents, on any transport.
type Credentials struct {
	Connection *Connection
	// Authorization is the value of the Authorization header.
	Authorization string
}

// HasToken reports whether the caller is identified by a bearer token.
func (c Credentials) HasToken() bool { return c.Connection.AcceptsTokens() && c.Authorization != "" }

// IdentifyCaller returns who presented the credentials. A bearer token takes
// precedence, because the certificate may be that of a proxy. A chain is verified
// once per connection, and again when the CA file changes, so that removing an
// authority also ends the access of connections that are open.
func (c Credentials) IdentifyCaller(ctx context.Context) (*wire.Caller, *apierror.Error) {
	if c.HasToken() {
		return c.verifyToken(ctx)
	}
	trust, cached := c.Connection.authenticator.Trust, c.Connection.identity.Load()
	if trust == nil {
		return cached.caller, cached.err
	}
	if current := trust.authorities.Load(); cached == nil || cached.authorities != current {
		cached = current.newIdentity(c.Connection.chain)
		cached.isAdmitted = c.Connection.AdmitCaller(cached.caller)
		c.Connection.identity.Store(cached)
	}
	if cached.err == nil {
		cached.usage.recordCall(cached.caller)
	}
	return cached.caller, cached.err
}

// endedContext makes a TokenVerifier fail where it would wait.
var endedContext = newEndedContext()

func newEndedContext() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}

// FindVerifiedCaller is IdentifyCaller for an event loop. It returns nil where that would wait, verify a chain or fail.
func (c Credentials) FindVerifiedCaller() *wire.Caller {
	trust, cached := c.Connection.authenticator.Trust, c.Connection.identity.Load()
	if !c.HasToken() && trust != nil && (cached == nil || cached.authorities != trust.authorities.Load()) {
		return nil
	}
	caller, _ := c.IdentifyCaller(endedContext) // The caller is nil after an error.
	return caller
}

// FindValidCaller is FindVerifiedCaller for a server whose Validator does not block.
// It also returns nil for a revoked or expired credential.
func (c Credentials) FindValidCaller() *wire.Caller {
	if caller := c.FindVerifiedCaller(); caller != nil && c.Connection.authenticator.Validator.IsCredentialValid(caller, 0) {
		return caller
	}
	return nil
}

// AuthenticateCaller identifies and judges the caller of a call that does not reach the backend's own authentication.
func (c Credentials) AuthenticateCaller(ctx context.Context) (*wire.Caller, *apierror.Error) {
	caller, err := c.IdentifyCaller(ctx)
	if err != nil {
		return nil, err
	}
	return caller, c.Connection.authenticator.Validator.AuthenticateCaller(ctx, caller)
}

func (c Credentials) verifyToken(ctx context.Context) (*wire.Caller, *apierror.Error) {
	scheme, token, _ := strings.Cut(c.Authorization, " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return nil, apierror.New(apierror.Unauthenticated, "the Authorization header must use the Bearer scheme")
	}
	verifyToken := c.Connection.authenticator.VerifyToken
	if !c.Connection.IsAnonymous() {
		return verifyToken(ctx, strings.TrimSpace(token))
	}
	caller, err := verifyToken(ctx, strings.TrimSpace(token))
	c.Connection.AdmitCaller(caller)
	return caller, err
}

// identity is the result of verifying a client's chain against one version of the CA file.
type identity struct {
	authorities *authorities
	caller      *wire.Caller
	// usage is that of the caller's authority. It is set if err is nil.
	usage          *authorityUsage
	err            *apierror.Error
	hasCertificate bool
	// isAdmitted is true if the caller's credential was valid at the verification.
	isAdmitted bool
}

func (a *authorities) newIdentity(chain []*x509.Certificate) *identity {
	caller, authority, err := a.verifyChain(chain)
	return &identity{authorities: a, caller: caller, usage: a.findUsage(authority), err: err, hasCertificate: len(chain) > 0}
}

type callerKey struct{}

// WithCaller returns a context from which GetCaller returns caller.
func WithCaller(ctx context.Context, caller *wire.Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, caller)
}

// GetCaller returns the caller from the context that a server passed to a handler.
func GetCaller(ctx context.Context) *wire.Caller {
	return ctx.Value(callerKey{}).(*wire.Caller)
}

// FindCaller is GetCaller that returns nil for a call that needs no credential.
func FindCaller(ctx context.Context) *wire.Caller {
	caller, _ := ctx.Value(callerKey{}).(*wire.Caller)
	return caller
}
