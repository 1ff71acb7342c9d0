package authn

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"time"

	"polaris.example/grantd/internal/server/admission"
)

// acceptCost is the estimated processor time of accepting and closing a socket.
const acceptCost = 100 * time.Microsecond

type handshake struct {
	ctx        context.Context
	request    admission.Request
	isAdmitted bool
	// received is the input so far, until it exceeds MaxPassedBytes.
	received []byte
	isPassed bool
	// cost is the elapsed time of the ended steps. stepStart is zero between steps.
	cost      time.Duration
	stepStart time.Time
}

func (h *handshake) endStep() {
	if !h.stepStart.IsZero() {
		h.cost, h.stepStart = h.cost+time.Since(h.stepStart), time.Time{}
	}
	h.request.EndStep()
}

// runHandshake identifies the peer and returns the stream that carries its requests.
func (c *Connection) runHandshake(ctx context.Context) (net.Conn, error) {
	if c.authenticator.Trust == nil {
		caller, err := c.authenticator.IdentifySocket(c.Conn)
		c.identity.Store(&identity{caller: caller, err: err, isAdmitted: c.AdmitCaller(caller)})
		return c, nil
	}
	ctx, cancel := context.WithTimeout(ctx, HandshakeTimeout)
	defer cancel()
	c.handshake = &handshake{ctx: ctx}
	c.handshake.request, _ = c.authenticator.Admission.StartRequest(c.GetSubject(), admission.Session) // The Listener bounds their number.
	defer func() {
		c.handshake.request.Finish()
		c.handshake = nil
	}()
	stream := tls.Server(c, c.listener.tlsConfig)
	if err := stream.HandshakeContext(ctx); err != nil {
		if header, found := errors.AsType[tls.RecordHeaderError](err); found && header.Conn != nil {
			_, _ = io.WriteString(c, "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n")
		}
		return nil, err
	}
	negotiated := stream.ConnectionState()
	c.Protocol, c.chain = negotiated.NegotiatedProtocol, negotiated.PeerCertificates
	// Only a valid certificate is cached, so that a connection whose calls use tokens is not closed for its certificate.
	verified := c.authenticator.Trust.authorities.Load().newIdentity(c.chain)
	c.handshake.endStep() // In a check process, AdmitCaller waits for the replica.
	c.listener.reconnects.observeHandshake(c.handshake.cost, c.authenticator.Admission.GetCoreCount())
	if verified.isAdmitted = c.AdmitCaller(verified.caller); verified.isAdmitted {
		c.identity.Store(verified)
	}
	return stream, nil
}

// Read lets a handshake compute only in steps, each of which follows the arrival of its input.
func (c *Connection) Read(buffer []byte) (int, error) {
	h := c.handshake
	if h == nil {
		return c.readAfterHandshake(buffer)
	}
	h.endStep()
	byteCount, err := c.readHandshakeInput(buffer)
	if err != nil {
		return byteCount, err
	}
	if !h.isAdmitted {
		if err := c.admitHandshake(h.ctx); err != nil {
			return 0, err
		}
		h.isAdmitted = true
	}
	if err := h.request.StartStep(h.ctx); err != nil {
		return 0, err
	}
	h.stepStart = time.Now()
	return byteCount, nil
}

func (c *Connection) readAfterHandshake(buffer []byte) (int, error) {
	byteCount, err := c.Socket.Read(buffer)
	if err != nil || c.AfterRead == nil {
		return byteCount, err
	}
	if err := c.AfterRead(byteCount); err != nil {
		return 0, err
	}
	return byteCount, nil
}

func (c *Connection) readHandshakeInput(buffer []byte) (int, error) {
	if len(c.passedInput) > 0 {
		byteCount := copy(buffer, c.passedInput)
		c.passedInput = slices.Clone(c.passedInput[byteCount:])
		return byteCount, nil
	}
	byteCount, err := c.Socket.Read(buffer)
	if h := c.handshake; len(h.received) <= MaxPassedBytes {
		h.received = append(h.received, buffer[:byteCount]...)
	}
	return byteCount, err
}

// Write ends the step of a handshake, because it can block.
func (c *Connection) Write(data []byte) (int, error) {
	if h := c.handshake; h != nil && h.isPassed {
		return 0, errPassed
	} else if h != nil {
		h.endStep()
	}
	return c.Socket.Write(data)
}

// admitHandshake waits until the handshake may start to compute. The newest
// goes first, because after a burst the clients of the oldest are about to time out.
func (c *Connection) admitHandshake(ctx context.Context) error {
	c.listener.queuedCount.Add(1)
	defer c.listener.queuedCount.Add(-1)
	if err := c.listener.reconnects.waitForTurn(ctx, c.hostSubject, func() bool { return isDisconnected(c.Conn) }); err != nil {
		return err
	}
	input := admission.Input{Subject: c.GetSubject(), Class: admission.Session, Rank: -c.acceptedAt.UnixNano(), Cost: acceptCost}
	if err := c.authenticator.Admission.PaceInput(ctx, input); err != nil {
		return err
	}
	if isDisconnected(c.Conn) {
		return net.ErrClosed
	}
	return nil
}
