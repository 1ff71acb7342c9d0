package peer

import (
	"net"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

// A node that is short of processor time accepts connections, and each further handshake would delay the first.
func TestSlowHandshakeIsNotRepeatedAtEachDialInterval(t *testing.T) {
	const connectionCount = 4
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	defer listener.Close()
	a := startNode(t, "a", func(options *Options) { options.AddressOverrides = map[string]string{"b": listener.Addr().String()} })
	introduceNodes(a, startNode(t, "b"))
	startedAt := time.Now()
	a.Send("b", newControlMessage(1))
	for range connectionCount {
		socket, err := listener.Accept()
		testutil.RequireNoError(t, err)
		defer socket.Close()
	}
	if elapsed := time.Since(startedAt); elapsed < readTimeout {
		t.Errorf("%d handshakes started within %s", connectionCount, elapsed)
	}
}
