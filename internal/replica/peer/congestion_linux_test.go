package peer

import (
	"net"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"polaris.example/grantd/internal/base/testutil"
)

func getRawSocket(t *testing.T, socket any) syscall.RawConn {
	raw, err := socket.(syscall.Conn).SyscallConn()
	testutil.RequireNoError(t, err)
	return raw
}

func getCongestionControl(t *testing.T, socket syscall.RawConn) (algorithm string) {
	var err error
	testutil.RequireNoError(t, socket.Control(func(descriptor uintptr) {
		algorithm, err = unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
	}))
	testutil.RequireNoError(t, err)
	return algorithm
}

// openSocketWith skips the test if the process may not select algorithm.
func openSocketWith(t *testing.T, algorithm string) syscall.RawConn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	socket := getRawSocket(t, listener)
	testutil.RequireNoError(t, socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, algorithm)
	}))
	if err != nil {
		t.Skipf("cannot select %s: %v", algorithm, err)
	}
	return socket
}

func TestOnlyBBRIsReplaced(t *testing.T) {
	t.Parallel()
	for _, algorithm := range []string{"bbr", "cubic", "reno"} {
		t.Run(algorithm, func(t *testing.T) {
			socket := openSocketWith(t, algorithm)
			testutil.RequireNoError(t, replaceBBR("", "", socket))
			testutil.RequireEqual(t, "is replaced", getCongestionControl(t, socket) != algorithm, algorithm == "bbr")
		})
	}
}

// Only a machine whose default is BBR can fail this test.
func TestNeitherEndOfAConnectionUsesBBR(t *testing.T) {
	t.Parallel()
	a, b := startNode(t, "a"), startNode(t, "b")
	introduceNodes(a, b)
	sendUntilReceived(t, a, b, newRaftMessage(0, nil))
	for _, node := range []*testNode{a, b} {
		var sockets []net.Conn
		node.mutex.RLock()
		for c := range node.connections {
			sockets = append(sockets, c.NetConn())
		}
		node.mutex.RUnlock()
		inspectedCount := 0
		for _, socket := range sockets {
			// Control fails for an overlapping attempt that has been closed.
			_ = getRawSocket(t, socket).Control(func(descriptor uintptr) {
				inspectedCount++
				if algorithm, _ := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION); strings.HasPrefix(algorithm, "bbr") {
					t.Errorf("a connection of %s uses %s", node.options.Node, algorithm)
				}
			})
		}
		testutil.RequireEqual(t, "has an open connection", inspectedCount > 0, true)
	}
}
