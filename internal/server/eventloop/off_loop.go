package eventloop

import (
	"net"
	"time"

	"polaris.example/grantd/internal/base/panics"
)

// flushTimeout is how long the client of a connection that leaves its loop has to read the unsent output.
const flushTimeout = time.Minute

// Outcome says how a connection continues after work outside its loop.
type Outcome uint8

// The values of Outcome.
const (
	// CloseConnection closes it.
	CloseConnection Outcome = iota
	// ReturnToLoop continues with the input that the work has not read.
	ReturnToLoop
)

// ResumedStream is the blocking stream of a connection that has left its loop.
type ResumedStream struct {
	net.Conn
	// Unread precedes the input of Conn.
	Unread []byte
}

func (s *ResumedStream) Read(buffer []byte) (int, error) {
	if len(s.Unread) == 0 {
		return s.Conn.Read(buffer)
	}
	byteCount := copy(buffer, s.Unread)
	if s.Unread = s.Unread[byteCount:]; len(s.Unread) == 0 {
		s.Unread = nil // An empty slice would keep its array.
	}
	return byteCount, nil
}

// LeaveLoop runs work on a goroutine once the present step has ended. Its stream starts
// with the unconsumed input. Posted functions wait until the connection is back.
func (c *Connection) LeaveLoop(work func(stream net.Conn) Outcome) {
	c.offLoopWork = func(stream *ResumedStream) {
		defer panics.ContainPanic(c.group.logger, func() { c.loop.postTask(task{run: c.Close}) })
		if work(stream) == CloseConnection {
			c.loop.postTask(task{run: c.Close})
			return
		}
		c.input.data = stream.Unread
		c.enterLoop()
	}
}

// HandOver ends the Connection once the present step has ended, and passes its open stream to newOwner on a goroutine.
func (c *Connection) HandOver(newOwner func(stream *ResumedStream)) {
	c.offLoopWork = func(stream *ResumedStream) {
		defer panics.ContainPanic(c.group.logger, func() { _ = c.endpoint.Accepted.Close() })
		isOpen := c.keepOpen()
		c.loop.postTask(task{run: c.finishHandler})
		if isOpen {
			newOwner(stream)
		}
	}
}

func (c *Connection) runOffLoop(work func(*ResumedStream)) {
	socket := c.endpoint.Socket
	err := socket.attachToRuntime()
	if err == nil && len(socket.unsent) > 0 {
		timeout := time.AfterFunc(flushTimeout, c.cancel)
		_, err = socket.Write(socket.unsent)
		timeout.Stop()
		socket.unsent = nil
	}
	if err != nil {
		c.loop.postTask(task{run: c.Close})
		return
	}
	work(&ResumedStream{Conn: c.endpoint.Stream, Unread: c.input.data})
}

func (c *Connection) enterLoop() {
	if c.endpoint.Socket.detachFromRuntime() != nil {
		c.loop.postTask(task{run: c.Close})
		return
	}
	c.loop.postTask(task{run: func() { c.loop.registerConnection(c) }})
}
