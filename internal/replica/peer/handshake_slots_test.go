package peer

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

// discardingReader is a connection that passes no input to its reader, so that a TLS client stops after its ClientHello.
type discardingReader struct{ net.Conn }

func (c discardingReader) Read([]byte) (int, error) {
	_, _ = io.Copy(io.Discard, c.Conn)
	return 0, io.EOF
}

func TestPeerConnectsDespiteStalledConnections(t *testing.T) {
	for name, stall := range map[string]func(net.Conn){
		"no ClientHello": func(socket net.Conn) { _, _ = io.Copy(io.Discard, socket) },
		"only a ClientHello": func(socket net.Conn) {
			settings := &tls.Config{ServerName: "b", CurvePreferences: []tls.CurveID{tls.X25519}}
			_ = tls.Client(discardingReader{socket}, settings).Handshake()
		},
	} {
		t.Run(name, func(t *testing.T) {
			const connectionCount = 3 * maxHandshakeCount
			a, b := startNode(t, "a"), startNode(t, "b")
			ctx, cancel := context.WithCancel(t.Context())
			var workers sync.WaitGroup
			defer workers.Wait()
			defer cancel()
			var dialCount atomic.Int32
			for range connectionCount {
				workers.Go(func() {
					for ctx.Err() == nil {
						socket, err := new(net.Dialer).DialContext(ctx, "tcp", b.GetAddress())
						if err != nil {
							continue
						}
						dialCount.Add(1)
						stop := context.AfterFunc(ctx, func() { socket.Close() })
						stall(socket)
						stop()
						socket.Close()
					}
				})
			}
			testutil.WaitUntil(t, testTimeout, "all connections are open", func() bool { return dialCount.Load() >= connectionCount })
			introduceNodes(a, b)
			sendUntilReceived(t, a, b, newControlMessage(1))
		})
	}
}
