package peer

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"polaris.example/grantd/internal/wire"
	"polaris.example/grantd/internal/wire/frame"
)

// writeBatchSize is how much of a queue is coalesced into one write.
const writeBatchSize = 256 << 10

// runSender keeps one channel to r connected while it is in use, and writes its queue.
func (t *Transport) runSender(r *remote, channel wire.Hello_Channel, q *queue) {
	for {
		// A channel in use is redialed, but not in a busy loop if every connection fails at once.
		wakeup, redial := q.wakeup, (<-chan time.Time)(nil)
		if !q.isIdle(time.Now()) {
			wakeup, redial = nil, time.After(dialInterval)
			if c := t.connectChannel(r, channel, q); c != nil {
				t.runConnection(r, channel, q, c)
			}
		}
		select {
		case <-wakeup:
		case <-redial:
		case <-r.ctx.Done():
		case <-t.closing:
		}
		if r.ctx.Err() != nil || t.isClosing() {
			return
		}
	}
}

func (t *Transport) isClosing() bool {
	select {
	case <-t.closing:
		return true
	default:
		return false
	}
}

// connectChannel starts an attempt every dialInterval and returns the first connection,
// or nil once none is needed. handshakeTimeout bounds how many attempts overlap.
func (t *Transport) connectChannel(r *remote, channel wire.Hello_Channel, q *queue) *connection {
	ctx, cancel := context.WithCancel(r.ctx)
	var attempts sync.WaitGroup
	defer attempts.Wait()
	defer cancel()
	connected := make(chan *connection)
	ticker := time.NewTicker(dialInterval)
	defer ticker.Stop()
	// acceptedAt is nil unless the attempt that r's host accepted last is still in its handshake.
	var acceptedAt atomic.Pointer[time.Time]
	runAttempt := func() {
		var ownAcceptedAt time.Time
		defer acceptedAt.CompareAndSwap(&ownAcceptedAt, nil)
		c, err := t.dialRemoteWithCallback(ctx, r, &wire.Hello{Channel: channel}, func() {
			ownAcceptedAt = time.Now()
			acceptedAt.Store(&ownAcceptedAt)
		})
		if err != nil {
			if ctx.Err() == nil {
				r.dialLog.Do(func() { t.options.Logger.Warn("cannot connect to peer", "peer", r.name, "error", err) })
			}
			return
		}
		select {
		case connected <- c:
		case <-ctx.Done():
			c.cancel(ctx.Err())
		}
	}
	for !q.isIdle(time.Now()) {
		// A host that accepts is reachable. If its handshake is slow, further ones would take its processor time.
		if start := acceptedAt.Load(); start == nil || time.Since(*start) >= readTimeout {
			attempts.Go(runAttempt)
		}
		select {
		case c := <-connected:
			return c
		case <-ticker.C:
		case <-ctx.Done():
			return nil
		case <-t.closing:
			return nil
		}
	}
	return nil
}

// runConnection writes q to c until c fails, q is idle or the transport closes.
func (t *Transport) runConnection(r *remote, channel wire.Hello_Channel, q *queue, c *connection) {
	t.options.Logger.Debug("connected to peer", "peer", r.name, "channel", channel)
	q.setConnected(true, time.Now())
	var reader sync.WaitGroup
	reader.Go(func() {
		// The listener sends only heartbeats, so any byte shows that it is alive.
		_, err := io.Copy(io.Discard, timeoutReader{c, readTimeout})
		c.abortConnection(errors.Join(errors.New("heartbeats ended"), err))
	})
	err := t.writeQueue(c, q)
	if err == nil {
		// The listener closes its end when it has read everything, which ends the reader.
		err = c.CloseWrite()
	}
	if err != nil {
		c.abortConnection(err)
		t.options.Logger.Debug("lost connection to peer", "peer", r.name, "channel", channel, "error", c.explainError(err))
	}
	q.setConnected(false, time.Now())
	reader.Wait()
}

// writeQueue returns nil when q is empty and the connection is no longer needed.
// Whatever accumulates during one write goes into the next, so load is batched
// and a single message waits for nothing.
func (t *Transport) writeQueue(c *connection, q *queue) (err error) {
	// The first frame tells the listener which of the overlapping attempts is in use.
	if err := frame.Write(c, nil); err != nil {
		return err
	}
	// Encoding a large message must not delay heartbeats. Each Write holds whole
	// frames and TLS serializes them, so the two goroutines cannot interleave within a frame.
	t.senders.Go(c.writeHeartbeats)
	ticker := time.NewTicker(idleTimeout / 10)
	defer ticker.Stop()
	var batch []message
	var buffer []byte
	for {
		isClosing := t.isClosing() // read before the queue, which then holds all that was sent before Close
		if batch = q.popBatch(batch[:0], writeBatchSize); len(batch) > 0 {
			if buffer, err = appendFrames(buffer[:0], batch); err != nil {
				return err
			}
			if _, err := c.Write(buffer); err != nil {
				return err
			}
			c.wroteMessage.Store(true)
			clear(batch)
			buffer = releaseLargeBuffer(buffer)
			continue
		}
		if isClosing {
			return nil
		}
		select {
		case <-q.wakeup:
		case <-t.closing:
		case <-c.ctx.Done():
			return context.Cause(c.ctx)
		case now := <-ticker.C:
			if q.isIdle(now) {
				return nil
			}
		}
	}
}

// appendFrames appends a frame for each message.
func appendFrames(buffer []byte, batch []message) ([]byte, error) {
	for _, queued := range batch {
		start, size := len(buffer), frame.HeaderSize+queued.size
		buffer = slices.Grow(buffer, size)[:start+size]
		payload := buffer[start+frame.HeaderSize:]
		if _, err := queued.envelope.MarshalToSizedBufferVT(payload); err != nil {
			return nil, err
		}
		frame.PutHeader(buffer[start:], payload)
	}
	return buffer, nil
}

// releaseLargeBuffer keeps one large message from pinning its size for the life of a connection.
func releaseLargeBuffer(buffer []byte) []byte {
	if cap(buffer) > 8*writeBatchSize {
		return nil
	}
	return buffer
}
