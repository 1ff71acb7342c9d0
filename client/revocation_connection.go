package client

import (
	"errors"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/connectivity"
)

// A connection is busy with busyCallCount calls in progress, or with one while the client has as many writes in unanswered batches.
const busyCallCount = 64

// revocationConnection is a second connection to a replica, for single revocations while the first is busy.
// They would otherwise wait for a free stream, and behind the requests that an overloaded replica leaves unread.
type revocationConnection struct {
	// connection is nil until the first connection has been busy.
	connection atomic.Pointer[callConnection]
	dialOnce   sync.Once
}

// selectConnection returns the connection of c for one unary call.
func (r *replica) selectConnection(c *callConnection, isRevocation bool) *callConnection {
	callCount, batchedCount := c.callCount.Load(), r.client.batchedOrdinaryCount.Load()+r.client.batchedRevocationCount.Load()
	if callCount == 0 || max(callCount, batchedCount) < busyCallCount {
		return c
	}
	c.revocations.dialOnce.Do(func() {
		// newCallConnection has succeeded with the same arguments for c.
		if dialed, err := r.newCallConnection(); err == nil {
			c.revocations.connection.Store(dialed)
		}
	})
	second := c.revocations.connection.Load()
	if second == nil {
		return c
	}
	state := second.GetState()
	if state == connectivity.Idle {
		second.Connect()
	}
	if !isRevocation || state == connectivity.TransientFailure {
		return c
	}
	return second
}

// Close closes both connections.
func (c *callConnection) Close() error {
	c.revocations.dialOnce.Do(func() {})
	err := c.ClientConn.Close()
	if second := c.revocations.connection.Load(); second != nil {
		err = errors.Join(err, second.Close())
	}
	return err
}
