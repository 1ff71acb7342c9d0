package peer

import (
	"context"
	"crypto/tls"
	"net"
	"os"
	"sync/atomic"
	"time"

	"polaris.example/grantd/internal/wire/frame"
)

// connection is a TLS connection that lasts as long as its context.
type connection struct {
	*tls.Conn
	ctx    context.Context
	cancel context.CancelCauseFunc
	// Set by the handshake.
	node string
	key  []byte
	// zone and roundTrip, the time for which the Hello was unanswered, are set only at the dialer.
	zone      string
	roundTrip time.Duration
	// wroteMessage makes the next heartbeat unnecessary.
	wroteMessage atomic.Bool
	// served is closed when an inbound connection's handler has returned.
	served chan struct{}
}

func (t *Transport) newConnection(conn *tls.Conn) *connection {
	c := &connection{Conn: conn, served: make(chan struct{})}
	c.ctx, c.cancel = context.WithCancelCause(t.ctx)
	context.AfterFunc(c.ctx, func() {
		conn.NetConn().Close() // closing conn itself could block on writing the TLS alert
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.connections, c)
	})
	return c
}

// abortConnection closes the connection and discards what the kernel has not sent, which
// would otherwise arrive long after newer messages.
func (c *connection) abortConnection(cause error) {
	if socket, ok := c.NetConn().(interface{ SetLinger(seconds int) error }); ok {
		_ = socket.SetLinger(0) // fails only if the socket is already closed
	}
	c.cancel(cause)
}

// explainError returns why the connection was closed if it was, and otherwise err.
func (c *connection) explainError(err error) error {
	if cause := context.Cause(c.ctx); cause != nil {
		return cause
	}
	return err
}

// writeHeartbeats writes empty frames for as long as the connection lasts.
func (c *connection) writeHeartbeats() {
	sendHeartbeats(c.ctx, func() error {
		if c.wroteMessage.Swap(false) {
			return nil
		}
		return frame.Write(c, nil)
	})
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
