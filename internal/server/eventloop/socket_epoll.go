//go:build linux && !portable_poller

package eventloop

import (
	"io"
	"net"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"polaris.example/grantd/internal/base/rawsocket"
)

// maxReceiveBytes limits one system call. A shorter result proves that the socket is empty.
const maxReceiveBytes = 32 << 10

// errWouldBlock is temporary, so crypto/tls keeps a partial record and can be called again.
var errWouldBlock error = unix.EAGAIN

// Socket is a connection that can move between Go's poller, where it blocks as usual, and a
// loop, where it never does. Layers above it, such as TLS, keep their state across a move.
type Socket struct {
	// Conn is closed while a loop has the socket, because Go's poller would otherwise wake up for each packet.
	net.Conn

	// mutex orders a move and Close.
	mutex    sync.Mutex
	isClosed bool
	// descriptor is -1 unless a loop has the socket.
	descriptor int

	// The remaining fields belong to the loop. mayHaveInput is false from a read that emptied the socket to the next event.
	mayHaveInput, hasPeerFinished bool
	// unsent is output for which the socket had no room.
	unsent []byte
}

// NewSocket takes over a TCP or Unix connection.
func NewSocket(connection net.Conn) *Socket {
	return &Socket{Conn: rawsocket.WrapConnection(connection), descriptor: -1}
}

// detachFromRuntime replaces Conn with a descriptor.
func (s *Socket) detachFromRuntime() (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.descriptor, err = rawsocket.DetachDescriptor(s.Conn)
	return err
}

// attachToRuntime is the inverse of detachFromRuntime.
func (s *Socket) attachToRuntime() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	file := os.NewFile(uintptr(s.descriptor), "socket")
	defer file.Close()
	s.descriptor = -1
	if s.isClosed {
		return net.ErrClosed
	}
	connection, err := net.FileConn(file)
	if err == nil {
		s.Conn = rawsocket.WrapConnection(connection)
	}
	return err
}

// Close may be called from any goroutine.
func (s *Socket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	if s.descriptor >= 0 {
		// The loop gets an event, and calls closeDescriptor. Closing here would let it use a number that another file has taken.
		return unix.Shutdown(s.descriptor, unix.SHUT_RDWR)
	}
	return s.Conn.Close()
}

func (s *Socket) closeDescriptor() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.descriptor >= 0 {
		_ = unix.Close(s.descriptor) // The descriptor is released in any case.
		s.descriptor = -1
	}
}

func (s *Socket) Read(buffer []byte) (int, error) {
	if s.descriptor < 0 {
		return s.Conn.Read(buffer)
	}
	if !s.mayHaveInput {
		return 0, errWouldBlock
	}
	buffer = buffer[:min(len(buffer), maxReceiveBytes)]
	byteCount, err := rawsocket.Receive(s.descriptor, buffer)
	// No further event follows the end of the input, so that must be read.
	s.mayHaveInput = byteCount == len(buffer) || s.hasPeerFinished
	switch {
	case err != nil:
		return 0, err
	case byteCount == 0:
		return 0, io.EOF
	}
	return byteCount, nil
}

// Write on a loop always takes all of data, because crypto/tls cannot continue after a partial write.
func (s *Socket) Write(data []byte) (int, error) {
	if s.descriptor < 0 {
		return s.Conn.Write(data)
	}
	var sentCount int
	if len(s.unsent) == 0 {
		var err error
		if sentCount, err = rawsocket.Send(s.descriptor, data); err != nil {
			return sentCount, err
		}
	}
	s.unsent = append(s.unsent, data[sentCount:]...)
	return len(data), nil
}

func (s *Socket) sendUnsent() error {
	sentCount, err := rawsocket.Send(s.descriptor, s.unsent)
	s.unsent = s.unsent[sentCount:]
	if len(s.unsent) == 0 {
		s.unsent = nil
	}
	return err
}
