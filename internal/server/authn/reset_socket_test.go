package authn

import (
	"net"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

// passingListener delivers one socket as a check process receives it.
type passingListener struct {
	net.Listener
	socket net.Conn
}

func (l passingListener) Accept() (net.Conn, error) { return PassedSocket{Conn: l.socket}, nil }

func TestResetSocketHasASubject(t *testing.T) {
	sockets := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer sockets.Close()
	client := requireValue(net.Dial("tcp", sockets.Addr().String())).(*net.TCPConn)
	original := requireValue(sockets.Accept()).(*net.TCPConn)
	defer original.Close()
	file := requireValue(original.File())
	defer file.Close()
	acceptSocket := func(socket net.Conn) *Connection {
		return requireValue((&Authenticator{}).NewListener(passingListener{socket: socket}, 2).acceptConnection(t.Context()))
	}
	moved := acceptSocket(original)

	testutil.RequireNoError(t, client.SetLinger(0))
	testutil.RequireNoError(t, client.Close())
	var reopened net.Conn
	testutil.WaitUntil(t, 30*time.Second, "the socket has no peer", func() bool {
		reopened = requireValue(net.FileConn(file))
		defer reopened.Close()
		return reopened.RemoteAddr() == nil
	})
	testutil.RequireEqual(t, "the subject of a socket that was reset before it was passed", acceptSocket(reopened).GetSubject(), "\x00")
	// A socket that leaves an event loop is reopened in the same way.
	moved.Conn = reopened
	testutil.RequireEqual(t, "the subject of a socket that was reset on a loop", moved.GetSubject(), "\x00127.0.0.1")
}
