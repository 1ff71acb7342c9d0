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

const (
	// maxHandshakeCount bounds the unauthenticated connections; more wait in the listen backlog.
	maxHandshakeCount = 512
	readBufferSize    = 16 << 10 // one TLS record
)

var errSuperseded = errors.New("the sender opened a newer connection")

type inboundKey struct {
	node    string
	channel wire.Hello_Channel
}

func (t *Transport) acceptConnections() {
	handshakes := make(chan struct{}, maxHandshakeCount)
	for {
		handshakes <- struct{}{}
		socket, err := t.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			<-handshakes
			t.unknownLog.Do(func() { t.options.Logger.Warn("cannot accept peer connection", "error", err) })
			time.Sleep(dialInterval)
			continue
		}
		t.receivers.Go(func() {
			c := t.newConnection(tls.Server(rawsocket.WrapConnection(socket), t.newTLSConfig()))
			defer close(c.served)
			hello, err := t.receiveHello(c)
			<-handshakes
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
	key := inboundKey{c.node, hello.Channel}
	defer t.deactivateInbound(key, c)
	if hello.Channel >= wire.Hello_TRANSFER {
		t.activateInbound(key, c)
		if hello.Channel == wire.Hello_EXIT {
			return t.waitForExit(c, hello)
		}
		return t.serveTransfer(c, hello.TransferRequest)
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
	reader := bufio.NewReaderSize(timeoutReader{c, readTimeout}, readBufferSize)
	err := readEnvelopes(reader, maxSize, func(envelope *wire.Envelope) bool {
		if c.ctx.Err() != nil {
			return false
		}
		t.options.Deliver(c.node, envelope)
		return true
	})
	if errors.Is(err, frame.ErrInvalid) {
		t.logRefusal(c, hello, err)
	}
	return err
}

// readEnvelopes calls deliver for each message until it returns false or reader fails.
func readEnvelopes(reader io.Reader, maxSize int, deliver func(*wire.Envelope) bool) (err error) {
	var payload []byte
	for {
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
		if !deliver(envelope) {
			return nil
		}
	}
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
