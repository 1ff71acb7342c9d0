package peer

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"polaris.example/grantd/internal/base/rawsocket"
)

// socket lies below TLS, which cannot continue after a partial write. It lets a write either wait for room or keep the rest.
type socket struct {
	net.Conn
	tcp *net.TCPConn
	raw syscall.RawConn
	// keepsUnsent makes Write return without waiting.
	keepsUnsent atomic.Bool

	// mutex guards unsent, which precedes any further output.
	mutex  sync.Mutex
	unsent []byte
}

func newSocket(connection net.Conn) *socket {
	tcp := connection.(*net.TCPConn)
	raw, _ := tcp.SyscallConn() // It fails only for a nil connection.
	return &socket{Conn: rawsocket.WrapConnection(tcp), tcp: tcp, raw: raw}
}

func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	output := data
	if len(s.unsent) > 0 {
		output, s.unsent = append(s.unsent, data...), nil
	}
	var err error
	if s.keepsUnsent.Load() {
		var sentCount int
		controlError := s.raw.Control(func(descriptor uintptr) { sentCount, err = rawsocket.Send(int(descriptor), output) })
		s.unsent, err = append(s.unsent, output[sentCount:]...), errors.Join(controlError, err)
	} else if len(output) > 0 {
		_, err = s.Conn.Write(output)
	}
	if err != nil {
		return 0, err
	}
	return len(data), nil
}

func (s *socket) sendUnsent() error {
	_, err := s.Write(nil)
	return err
}

// hasBacklog reports whether output is unsent, or a Write is in progress.
func (s *socket) hasBacklog() bool {
	if !s.mutex.TryLock() {
		return true
	}
	defer s.mutex.Unlock()
	return len(s.unsent) > 0
}
