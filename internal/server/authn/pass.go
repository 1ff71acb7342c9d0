package authn

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"syscall"
)

// MaxPassedBytes limits the start of a handshake that is passed to another process with its socket.
const MaxPassedBytes = 16 << 10

var errPassed = errors.New("another process has taken the connection")

// PassSocket gives another process a duplicate of socket and the bytes that were read from it. It reports whether it did.
type PassSocket func(ctx context.Context, socket syscall.Conn, received []byte) bool

// PassedSocket is what the Listener of that process must accept.
type PassedSocket struct {
	net.Conn
	Received []byte
}

// PassProtocol offers the connections whose ClientHello names protocol to passSocket. That is
// the last moment to move one, because crypto/tls cannot export its state. It must precede Serve.
func (l *Listener) PassProtocol(protocol string, passSocket PassSocket) {
	l.tlsConfig.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		c := hello.Conn.(*Connection)
		h := c.handshake
		socket, hasDescriptor := c.Conn.(syscall.Conn)
		if hasDescriptor && len(h.received) <= MaxPassedBytes && slices.Contains(hello.SupportedProtos, protocol) {
			h.request.EndStep()
			h.isPassed = passSocket(h.ctx, socket, h.received)
		}
		if h.isPassed {
			return nil, errPassed
		}
		if err := h.request.StartStep(h.ctx); err != nil {
			return nil, err
		}
		return nil, nil
	}
}
