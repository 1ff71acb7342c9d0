package authn

import (
	"container/list"
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"sync/atomic"
	"time"

	"polaris.example/grantd/internal/server/eventloop"
	"polaris.example/grantd/internal/wire"
)

// Connection is one accepted socket, below any TLS, and caches its identity.
type Connection struct {
	*eventloop.Socket
	authenticator *Authenticator
	listener      *Listener
	acceptedAt    time.Time
	rank          int64
	hostSubject   string
	// element is nil once the connection is closed. The listener's mutex guards it.
	element        *list.Element
	countedSubject string
	// isAnonymous is true until a valid credential is presented.
	isAnonymous        atomic.Bool
	anonymousCallCount atomic.Int32
	// AfterRead, if set, is called after each read of the socket that follows the handshake. An error fails that read.
	AfterRead func(byteCount int) error

	// handshake is nil once the Listener has delivered the connection.
	handshake *handshake
	// passedInput is what another process has read of the handshake.
	passedInput []byte
	// Protocol is the name that ALPN selected, or "".
	Protocol string
	chain    []*x509.Certificate
	identity atomic.Pointer[identity]
	// tokenCaller is set by CloseWithToken.
	tokenCaller atomic.Pointer[wire.Caller]
}

// GetConnection returns the Connection below a stream that a Listener has delivered.
func GetConnection(stream net.Conn) *Connection {
	if encrypted, isTLS := stream.(*tls.Conn); isTLS {
		stream = encrypted.NetConn()
	}
	return stream.(*Connection)
}

// GetEndpoint returns what an event loop needs of a stream that a Listener has delivered.
func GetEndpoint(stream net.Conn) eventloop.Endpoint {
	c := GetConnection(stream)
	return eventloop.Endpoint{Stream: stream, Accepted: c, Socket: c.Socket}
}

// IsAnonymous reports whether no valid credential has been presented on c.
func (c *Connection) IsAnonymous() bool { return c.isAnonymous.Load() }

// GetRank returns the admission.Input.Rank of c, by which the hosts that have been connected longest go first.
func (c *Connection) GetRank() int64 { return c.rank }

// HasTLS reports whether the listener of c requires TLS.
func (c *Connection) HasTLS() bool { return c.listener.tlsConfig != nil }

// AcceptsTokens reports whether an Authorization header has any effect.
func (c *Connection) AcceptsTokens() bool { return c.authenticator.VerifyToken != nil }

// GetSubject returns the subject of the connection's certificate or socket. Without
// a valid one, it returns a name for the peer's host that no credential can have.
func (c *Connection) GetSubject() string {
	if cached := c.identity.Load(); cached != nil && cached.isAdmitted {
		return cached.caller.GetSubject()
	}
	return c.hostSubject
}

// getHostSubject accepts a nil address, which net.FileConn gives to a socket that its peer has reset.
func getHostSubject(address net.Addr) string {
	var host string
	if address != nil {
		host, _, _ = net.SplitHostPort(address.String())
	}
	return "\x00" + host
}

// IsCredentialValid is that of the server's Validator, without a margin.
func (c *Connection) IsCredentialValid(caller *wire.Caller) bool {
	return c.authenticator.Validator.IsCredentialValid(caller, 0)
}

// CloseWithToken declares that c presents only the bearer token of caller, so that it is stale once that has ended.
func (c *Connection) CloseWithToken(caller *wire.Caller) { c.tokenCaller.Store(caller) }

// AdmitCaller ends the anonymity of c if caller, which may be nil, has a valid credential. It decides no call.
func (c *Connection) AdmitCaller(caller *wire.Caller) bool {
	if caller == nil || !c.IsCredentialValid(caller) {
		return false
	}
	c.markAuthenticated(caller.GetSubject())
	return true
}

// markAuthenticated exempts c from the limits on anonymous connections, unless subject
// has its share of the Listener already. Its further connections can then be evicted.
func (c *Connection) markAuthenticated(subject string) {
	if !c.isAnonymous.Load() {
		return
	}
	l := c.listener
	l.mutex.Lock()
	defer l.mutex.Unlock()
	freeCount := max(cap(l.capacity)-l.anonymousLimit-l.authenticated.Len(), 0)
	if l.subjectCounts[subject] <= freeConnectionMultiple*freeCount && c.isAnonymous.Swap(false) && c.element != nil {
		l.anonymous.Remove(c.element)
		c.element, c.countedSubject = l.authenticated.PushBack(c), subject
		l.subjectCounts[subject]++
	}
}

// Close closes the socket and frees its capacity in the Listener.
func (c *Connection) Close() error {
	c.listener.mutex.Lock()
	if c.element != nil {
		// Remove ignores an element of another list.
		c.listener.anonymous.Remove(c.element)
		c.listener.authenticated.Remove(c.element)
		c.element = nil
		c.listener.ranks.removeConnection(c.hostSubject)
		if counts := c.listener.subjectCounts; !c.isAnonymous.Load() {
			if counts[c.countedSubject]--; counts[c.countedSubject] == 0 {
				delete(counts, c.countedSubject)
			}
		}
		<-c.listener.capacity
	}
	c.listener.mutex.Unlock()
	return c.Socket.Close()
}

type connectionKey struct{}

// WithConnection returns a context from which FindConnection returns c.
func WithConnection(ctx context.Context, c *Connection) context.Context {
	return context.WithValue(ctx, connectionKey{}, c)
}

// FindConnection returns the connection of a request's context, or nil.
func FindConnection(ctx context.Context) *Connection {
	c, _ := ctx.Value(connectionKey{}).(*Connection)
	return c
}
