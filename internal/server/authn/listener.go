package authn

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"polaris.example/grantd/internal/base/panics"
	"polaris.example/grantd/internal/server/eventloop"
)

const (
	// HandshakeTimeout limits the TLS handshake, and separately the start of the protocol that follows.
	HandshakeTimeout = 10 * time.Second
	// MaxConnections applies to each listener, if the process has the descriptors and the memory. Further connections wait in its backlog.
	MaxConnections = 100_000
	// A listener admits one connection per memoryPerConnection of the machine, but at least minMemoryConnections.
	memoryPerConnection  = 256 << 10
	minMemoryConnections = 20_000
	// maxAnonymousConnections applies to each listener, and includes handshakes in progress.
	maxAnonymousConnections = 2048
	// freeConnectionMultiple is how many times the free connections one subject may hold.
	freeConnectionMultiple = 4
	// maxQueuedHandshakes more may wait for a processor. The kernel's backlog would deliver them oldest first.
	maxQueuedHandshakes = 4096
	// minAnonymousAge is how long a connection has to authenticate before it can be evicted.
	minAnonymousAge      = 2 * time.Second
	evictionPollInterval = 10 * time.Millisecond

	// renewalMargin closes a connection before its certificate expires, so that a client with a renewed one is never refused.
	renewalMargin = 5 * time.Second
	// minStaleAge lets a client without a valid certificate read the refusal that says so.
	minStaleAge = 5 * time.Second
)

// Listener bounds the connections of one port. Anonymous ones get a small part, in
// which a new connection evicts the oldest, so that they cannot keep callers out.
type Listener struct {
	authenticator *Authenticator
	sockets       net.Listener
	tlsConfig     *tls.Config
	// capacity has an element for each open connection.
	capacity       chan struct{}
	anonymousLimit int
	queuedCount    atomic.Int32
	reconnects     reconnectPacer

	mutex sync.Mutex
	// Each open *Connection is in one of these lists. anonymous ascends by acceptedAt.
	anonymous, authenticated list.List
	// subjectCounts counts the connections in authenticated.
	subjectCounts map[string]int
	ranks         hostRanks
}

// GetMemoryConnectionLimit returns the limit of each listener in a process that may use memoryBytes.
func GetMemoryConnectionLimit(memoryBytes uint64) int {
	return int(min(max(memoryBytes/memoryPerConnection, minMemoryConnections), MaxConnections))
}

// NewListener returns a Listener for at most connectionLimit of sockets, which offers protocols by ALPN.
func (a *Authenticator) NewListener(sockets net.Listener, connectionLimit int, protocols ...string) *Listener {
	l := &Listener{
		authenticator: a, sockets: sockets, capacity: make(chan struct{}, connectionLimit),
		anonymousLimit: min(maxAnonymousConnections, connectionLimit/2), subjectCounts: map[string]int{},
	}
	if a.Trust != nil {
		l.tlsConfig = a.Trust.newTLSConfig(protocols)
	}
	return l
}

// Serve passes each connection to serveStream after its handshake, on a goroutine
// of its own. It returns nil once ctx has ended, and closes the sockets' listener.
func (l *Listener) Serve(ctx context.Context, serveStream func(stream net.Conn)) error {
	defer l.sockets.Close()
	defer context.AfterFunc(ctx, func() { _ = l.sockets.Close() })()
	for {
		c, err := l.acceptConnection(ctx)
		switch failure, isSocketError := errors.AsType[*net.OpError](err); {
		case err == nil:
			go func() {
				defer panics.ContainPanic(l.authenticator.Logger, func() { _ = c.Close() })
				if stream, err := c.runHandshake(ctx); err != nil {
					_ = c.Close()
				} else {
					serveStream(stream)
				}
			}()
		case ctx.Err() != nil:
			return nil
		case isSocketError && failure.Temporary():
			time.Sleep(evictionPollInterval)
		default:
			return err
		}
	}
}

func (l *Listener) acceptConnection(ctx context.Context) (*Connection, error) {
	select {
	case l.capacity <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	socket, err := l.sockets.Accept()
	if err != nil {
		<-l.capacity
		return nil, err
	}
	passed, isPassed := socket.(PassedSocket)
	if isPassed {
		socket = passed.Conn
	}
	c := &Connection{
		Socket: eventloop.NewSocket(socket), authenticator: l.authenticator, listener: l,
		hostSubject: getHostSubject(socket.RemoteAddr()), passedInput: passed.Received,
	}
	c.isAnonymous.Store(true)
	for oldest := l.tryAddConnection(c); oldest != nil; oldest = l.tryAddConnection(c) {
		if time.Since(oldest.acceptedAt) < minAnonymousAge {
			time.Sleep(evictionPollInterval)
		} else {
			_ = oldest.Close()
		}
	}
	return c, nil
}

// tryAddConnection returns nil if it added c, and otherwise the oldest anonymous connection.
func (l *Listener) tryAddConnection(c *Connection) *Connection {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.countAnonymousConnections() >= l.anonymousLimit {
		return l.anonymous.Front().Value.(*Connection)
	}
	c.acceptedAt, c.element = time.Now(), l.anonymous.PushBack(c)
	c.rank = l.ranks.addConnection(c.hostSubject, c.acceptedAt)
	return nil
}

// countAnonymousConnections returns the number that anonymousLimit applies to. The caller holds mutex.
func (l *Listener) countAnonymousConnections() int {
	return l.anonymous.Len() - min(int(l.queuedCount.Load()), maxQueuedHandshakes)
}

// findExcessConnection returns the oldest anonymous connection if it can be evicted and their number exceeds
// anonymousLimit, and otherwise nil. Handshakes that leave the queue raise that number without a new connection.
func (l *Listener) findExcessConnection() *Connection {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.countAnonymousConnections() > l.anonymousLimit {
		if oldest := l.anonymous.Front().Value.(*Connection); time.Since(oldest.acceptedAt) >= minAnonymousAge {
			return oldest
		}
	}
	return nil
}

func (l *Listener) listConnections() (connections []*Connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, elements := range []*list.List{&l.anonymous, &l.authenticated} {
		for element := elements.Front(); element != nil; element = element.Next() {
			connections = append(connections, element.Value.(*Connection))
		}
	}
	return connections
}

// CloseStaleConnections closes the connections whose certificate is refused permanently, or is about
// to expire. A client presents its certificate only in a handshake, so it would never present the next.
// The same holds for the token of a direct stream. It also closes the anonymous connections that exceed their limit.
func (l *Listener) CloseStaleConnections() {
	for c := l.findExcessConnection(); c != nil; c = l.findExcessConnection() {
		_ = c.Close()
	}
	for _, c := range l.listConnections() {
		if time.Since(c.acceptedAt) >= minStaleAge && c.isStale() {
			_ = c.Close()
		}
	}
}

func (c *Connection) isStale() bool {
	if caller := c.tokenCaller.Load(); caller != nil && !c.IsCredentialValid(caller) {
		return true
	}
	cached := c.identity.Load()
	return cached != nil && cached.hasCertificate &&
		(cached.err != nil || !c.authenticator.Validator.IsCredentialValid(cached.caller, renewalMargin))
}
