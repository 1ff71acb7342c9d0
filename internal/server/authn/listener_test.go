package authn

import (
	"net"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestConnectionsThatLeaveTheHandshakeQueueAreEvicted(t *testing.T) {
	const connectionLimit = 8
	sockets := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer sockets.Close()
	listener := (&Authenticator{}).NewListener(sockets, connectionLimit)
	listener.queuedCount.Store(connectionLimit)
	for range connectionLimit {
		defer requireValue(net.Dial("tcp", sockets.Addr().String())).Close()
		connection := requireValue(listener.acceptConnection(t.Context()))
		defer connection.Close()
		connection.acceptedAt = connection.acceptedAt.Add(-minAnonymousAge)
	}
	newest := listener.listConnections()[connectionLimit-1]
	listener.CloseStaleConnections()
	testutil.RequireEqual(t, "open connections while their handshakes wait", len(listener.listConnections()), connectionLimit)

	listener.queuedCount.Store(0)
	listener.CloseStaleConnections()
	remaining := listener.listConnections()
	testutil.RequireEqual(t, "open connections after their handshakes", len(remaining), connectionLimit/2)
	testutil.RequireEqual(t, "the last open connection", remaining[len(remaining)-1], newest)
}
