package peer

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"time"

	"polaris.example/grantd/internal/base/rawsocket"
	"polaris.example/grantd/internal/wire"
	"polaris.example/grantd/internal/wire/frame"
)

// FormatVersion is the version of the peer protocol. Both ends must have the same one.
const FormatVersion = 1

// maxHelloSize bounds a Hello. A refusal quotes a Hello, in up to four times the space.
const (
	maxHelloSize      = 2 << 10
	maxHelloReplySize = 8 * maxHelloSize
)

// newCertificate wraps key in the certificate that TLS requires. Peers read only its public key.
func newCertificate(key ed25519.PrivateKey) (tls.Certificate, error) {
	if len(key) != ed25519.PrivateKeySize {
		return tls.Certificate{}, fmt.Errorf("peer key has %d bytes, expected %d", len(key), ed25519.PrivateKeySize)
	}
	template := &x509.Certificate{NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, err
}

// newTLSConfig serves both ends. TLS proves possession of the presented key, and
// authenticateConnection compares that key with the pinned ones. No chain or date is verified.
func (t *Transport) newTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{t.certificate},
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// authenticateConnection registers c as a connection with node, if its key is pinned for
// that node. One critical section covers both, so SetNodes cannot miss it.
func (t *Transport) authenticateConnection(c *connection, node string) error {
	key, _ := c.ConnectionState().PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if key == nil || !t.isPinnedLocked(node, key) {
		return fmt.Errorf("key %x is not pinned for node %q", []byte(key), node)
	}
	if c.ctx.Err() != nil {
		return context.Cause(c.ctx)
	}
	c.node, c.key = node, key
	t.connections[c] = struct{}{}
	return nil
}

// dialRemote makes one attempt to connect to r, and completes hello. ctx bounds only the attempt.
func (t *Transport) dialRemote(ctx context.Context, r *remote, hello *wire.Hello) (*connection, error) {
	return t.dialRemoteWithCallback(ctx, r, hello, func() {})
}

// dialRemoteWithCallback is dialRemote, and calls onAccepted between the TCP and the TLS handshake.
func (t *Transport) dialRemoteWithCallback(ctx context.Context, r *remote, hello *wire.Hello, onAccepted func()) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	t.mutex.RLock()
	address := r.address
	t.mutex.RUnlock()
	socket, err := t.dialer.DialContext(ctx, address)
	if err != nil {
		return nil, err
	}
	onAccepted()
	c := t.newConnection(tls.Client(rawsocket.WrapConnection(socket), t.newTLSConfig()))
	defer context.AfterFunc(ctx, func() { c.cancel(ctx.Err()) })()
	hello.FormatVersion, hello.ClusterId, hello.FromNode, hello.ToNode = FormatVersion, t.options.ClusterID, t.options.Node, r.name
	if err := t.sendHello(c, hello); err != nil {
		c.cancel(err)
		return nil, fmt.Errorf("handshake with %s: %w", address, context.Cause(c.ctx))
	}
	return c, nil
}

func (t *Transport) sendHello(c *connection, hello *wire.Hello) error {
	if err := c.Handshake(); err != nil {
		return err
	}
	if err := t.authenticateConnection(c, hello.ToNode); err != nil {
		return err
	}
	sentAt := time.Now()
	if err := writeHandshakeMessage(c, hello); err != nil {
		return err
	}
	reply := &wire.HelloReply{}
	if err := readHandshakeMessage(c, reply, maxHelloReplySize); err != nil {
		return err
	}
	if reply.Refusal != "" {
		return fmt.Errorf("node %q refused the connection: %s", hello.ToNode, reply.Refusal)
	}
	c.zone, c.roundTrip = reply.Zone, time.Since(sentAt)
	return nil
}

// receiveHello performs the listener's handshake. It returns a nil Hello if none arrived.
func (t *Transport) receiveHello(c *connection) (*wire.Hello, error) {
	timer := time.AfterFunc(handshakeTimeout, func() { c.cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	hello := &wire.Hello{}
	if err := readHandshakeMessage(c, hello, maxHelloSize); err != nil {
		return nil, err
	}
	if err := t.checkHello(c, hello); err != nil {
		_ = writeHandshakeMessage(c, &wire.HelloReply{Refusal: err.Error()}) // the refusal is the error to report
		return hello, err
	}
	if err := writeHandshakeMessage(c, &wire.HelloReply{Zone: t.options.Zone}); err != nil {
		return nil, err
	}
	return hello, nil
}

// checkHello authenticates first, so that the other refusals reveal nothing to an unknown key.
func (t *Transport) checkHello(c *connection, hello *wire.Hello) error {
	if err := t.authenticateConnection(c, hello.FromNode); err != nil {
		return err
	}
	switch {
	case hello.FormatVersion != FormatVersion:
		return fmt.Errorf("peer format version is %d, expected %d", hello.FormatVersion, FormatVersion)
	case hello.ClusterId != t.options.ClusterID:
		return fmt.Errorf("cluster ID is %q, expected %q", hello.ClusterId, t.options.ClusterID)
	case hello.ToNode != t.options.Node:
		return fmt.Errorf("the connection is for node %q, but reached node %q", hello.ToNode, t.options.Node)
	case hello.Channel == wire.Hello_CONFIRMATION && t.options.ServeConfirmations != nil:
	case hello.Channel == wire.Hello_TRANSFER_STRIPE && hello.StripeNumber < maxStripeCount:
	case hello.Channel < wire.Hello_CONTROL || hello.Channel > wire.Hello_STATUS:
		return fmt.Errorf("channel %d is unknown", hello.Channel)
	case hello.Channel == wire.Hello_EXIT:
	case hello.Channel >= wire.Hello_TRANSFER && (hello.TransferRequest == nil || t.options.ServeTransfer == nil):
		return fmt.Errorf("transfer_request is missing, or node %q serves no transfers", t.options.Node)
	}
	return nil
}

type handshakeMessage interface {
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}

func writeHandshakeMessage(c *connection, value handshakeMessage) error {
	encoded, err := value.MarshalVT()
	if err != nil {
		return err
	}
	return frame.Write(c, encoded)
}

func readHandshakeMessage(c *connection, value handshakeMessage, maxSize int) error {
	encoded, err := frame.Read(c, nil, maxSize)
	if err != nil {
		return err
	}
	return value.UnmarshalVT(encoded)
}
