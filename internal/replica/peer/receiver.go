package peer

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"polaris.example/grantd/internal/base/rawsocket"
	"polaris.example/grantd/internal/wire"
	"polaris.example/grantd/internal/wire/frame"
)

const readBufferSize = 16 << 10 // one TLS record

var errSuperseded = errors.New("the sender opened a newer connection")

type inboundKey struct {
	node    string
	channel wire.Hello_Channel
}

func (t *Transport) acceptConnections() {
	var handshakes handshakeSlots
	for {
		socket, err := t.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			t.unknownLog.Do(func() { t.options.Logger.Warn("cannot accept peer connection", "error", err) })
			time.Sleep(dialInterval)
			continue
		}
		slot, tlsConfig := &handshakeSlot{}, t.newTLSConfig()
		tlsConfig.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
			slot.hasClientHello.Store(true)
			return nil, nil
		}
		c := t.newConnection(tls.Server(rawsocket.WrapConnection(socket), tlsConfig))
		slot.cancel = c.cancel
		handshakes.acquireSlot(slot)
		t.receivers.Go(func() {
			defer close(c.served)
			hello, err := t.receiveHello(c)
			handshakes.releaseSlot(slot)
			if err == nil {
				err = t.serveConnection(c, hello)
			} else if hello != nil { // without a Hello it was an abandoned attempt, or no replica
				t.logRefusal(c, hello, err)
			}
			c.cancel(err)
		})
	}
}

func (t *Transport) logRefusal(c *connection, hello *wire.Hello, err error) {
	limiter := &t.unknownLog
	if r := t.getRemote(hello.FromNode); r != nil {
		limiter = &r.acceptLog
	}
	limiter.Do(func() {
		t.options.Logger.Warn("refused peer connection",
			"peer", hello.FromNode, "peer_cluster", hello.ClusterId, "address", c.RemoteAddr().String(), "error", err)
	})
}

func (t *Transport) serveConnection(c *connection, hello *wire.Hello) error {
	if hello.Channel == wire.Hello_CONFIRMATION {
		// A node has one for each of its processes, so a new one supersedes none.
		return c.leaveTLS(false, t.options.ServeConfirmations)
	}
	if hello.Channel == wire.Hello_TRANSFER_STRIPE {
		return t.serveStripe(c, hello)
	}
	key := inboundKey{c.node, hello.Channel}
	defer t.deactivateInbound(key, c)
	if hello.Channel >= wire.Hello_TRANSFER {
		t.activateInbound(key, c)
		if hello.Channel == wire.Hello_EXIT {
			return t.waitForExit(c, hello)
		}
		return t.serveTransfer(c, hello)
	}
	// Heartbeats have their own goroutine, so back-pressure does not look like a partition.
	t.receivers.Go(c.writeHeartbeats)
	// The first frame takes a whole round trip, and only the attempt that the sender chose has one.
	if _, err := frame.Read(timeoutReader{c, handshakeTimeout}, nil, 0); err != nil {
		return err
	}
	t.activateInbound(key, c)
	maxSize := maxControlSize
	if hello.Channel == wire.Hello_REPLICATION {
		maxSize = maxReplicationSize
	}
	err := readEnvelopes(timeoutReader{c, readTimeout}, maxSize, func(envelopes []*wire.Envelope) bool {
		if c.ctx.Err() != nil {
			return false
		}
		t.options.Deliver(c.node, envelopes)
		return true
	})
	if errors.Is(err, frame.ErrInvalid) {
		t.logRefusal(c, hello, err)
	}
	return err
}

// readEnvelopes passes each message to deliver until that returns false or source fails.
// A proposal shares its call with the next message, if that has already been received.
func readEnvelopes(source io.Reader, maxSize int, deliver func([]*wire.Envelope) bool) (err error) {
	reader := bufio.NewReaderSize(source, readBufferSize)
	var payload []byte
	var envelopes []*wire.Envelope
	for {
		if len(envelopes) > 0 && (envelopes[len(envelopes)-1].GetProposal() == nil || !hasBufferedFrame(reader)) {
			if !deliver(envelopes) {
				return nil
			}
			clear(envelopes)
			envelopes = envelopes[:0]
		}
		if payload, err = frame.Read(reader, releaseLargeBuffer(payload), maxSize); err != nil {
			return err
		}
		if len(payload) == 0 {
			continue // a heartbeat
		}
		envelope := &wire.Envelope{}
		if err := envelope.UnmarshalVT(payload); err != nil { // copies what it keeps
			return fmt.Errorf("%w: %w", frame.ErrInvalid, err)
		}
		envelopes = append(envelopes, envelope)
	}
}

// hasBufferedFrame reports whether the next frame can be read without blocking.
func hasBufferedFrame(reader *bufio.Reader) bool {
	buffered, _ := reader.Peek(reader.Buffered())
	return len(buffered) >= frame.HeaderSize && len(buffered)-frame.HeaderSize >= frame.ParseHeader(buffered).Size
}

// activateInbound closes the previous connection of key and waits for its handler,
// which keeps deliveries in order and serves one transfer for each node at a time.
func (t *Transport) activateInbound(key inboundKey, c *connection) {
	t.mutex.Lock()
	previous := t.inbound[key]
	t.inbound[key] = c
	t.mutex.Unlock()
	if previous != nil {
		previous.cancel(errSuperseded)
		<-previous.served
	}
}

func (t *Transport) deactivateInbound(key inboundKey, c *connection) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.inbound[key] == c {
		delete(t.inbound, key)
	}
}
