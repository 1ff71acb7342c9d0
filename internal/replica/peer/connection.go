package peer

import (
	"context"
	"crypto/tls"
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"polaris.example/grantd/internal/wire/frame"
)

// connection is a TLS connection that lasts as long as its context.
type connection struct {
	*tls.Conn
	socket *socket
	ctx    context.Context
	cancel context.CancelCauseFunc
	// Set by the handshake.
	node string
	key  []byte
	// writeMutex is held during each write of messages or heartbeats.
	writeMutex sync.Mutex
	// wroteMessage makes the next heartbeat unnecessary.
	needsHeartbeats, wroteMessage atomic.Bool
	// served is closed when an inbound connection's handler has returned.
	served chan struct{}
}

func (t *Transport) newConnection(tcp net.Conn, startTLS func(net.Conn, *tls.Config) *tls.Conn) *connection {
	c := &connection{socket: newSocket(tcp), served: make(chan struct{})}
	c.Conn = startTLS(c.socket, t.newTLSConfig())
	c.ctx, c.cancel = context.WithCancelCause(t.ctx)
	context.AfterFunc(c.ctx, func() {
		tcp.Close() // closing c itself could block on writing the TLS alert
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.connections, c)
	})
	return c
}

// abortConnection closes the connection and discards what the kernel has not sent, which
// would otherwise arrive long after newer messages.
func (c *connection) abort(cause error) {
	_ = c.socket.tcp.SetLinger(0) // fails only if the socket is already closed
	c.cancel(cause)
}

// explainError returns why the connection was closed if it was, and otherwise err.
func (c *connection) explainError(err error) error {
	if cause := context.Cause(c.ctx); cause != nil {
		return cause
	}
	return err
}

// writeFrames waits until the socket has taken all earlier output, and frames, which may be empty.
func (c *connection) writeFrames(frames []byte) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if len(frames) == 0 {
		return c.socket.sendUnsent()
	}
	_, err := c.Write(frames)
	c.wroteMessage.Store(true)
	return err
}

// tryWrite never waits. It calls write unless the connection has a backlog, and reports whether the socket has taken its output.
func (c *connection) tryWrite(write func() error) (isSent bool) {
	if !c.writeMutex.TryLock() {
		return false
	}
	defer c.writeMutex.Unlock()
	if c.socket.hasBacklog() {
		return false
	}
	c.socket.keepsUnsent.Store(true)
	defer c.socket.keepsUnsent.Store(false)
	if err := write(); err != nil {
		c.abort(err)
		return false
	}
	return !c.socket.hasBacklog()
}

// writeHeartbeats writes an empty frame to each channel without recent output, until the transport closes.
// They leave together, so that they wake each process once. It never blocks, so back-pressure does not look like a partition.
func (t *Transport) writeHeartbeats() {
	sendHeartbeats(t.ctx, func() error {
		t.mutex.RLock()
		connections := slices.Collect(maps.Keys(t.connections))
		t.mutex.RUnlock()
		for _, c := range connections {
			if c.needsHeartbeats.Load() && !c.wroteMessage.Swap(false) {
				c.tryWrite(c.writeHeartbeat)
			}
		}
		return nil
	})
}

func (c *connection) writeHeartbeat() error {
	_ = frame.Write(c, nil) // It fails after CloseWrite. The reader notices any other failure.
	return nil
}

// sendHeartbeats calls send every heartbeatInterval until it fails or ctx ends.
func sendHeartbeats(ctx context.Context, send func() error) {
	ticker := time.NewTicker(heartbeatInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			if send() != nil {
				return
			}
		}
	}
}

// timeoutReader fails a Read that takes longer than timeout.
type timeoutReader struct {
	conn    net.Conn
	timeout time.Duration
}

func (r timeoutReader) Read(buffer []byte) (int, error) {
	deadline := time.Now().Add(r.timeout)
	if err := r.conn.SetReadDeadline(deadline); err != nil {
		return 0, err
	}
	size, err := r.conn.Read(buffer)
	// After a pause of this process, data can win the race with the deadline. It
	// is the start of a stale backlog, on a connection that the sender has given up.
	if time.Now().After(deadline) {
		return 0, os.ErrDeadlineExceeded
	}
	return size, err
}
