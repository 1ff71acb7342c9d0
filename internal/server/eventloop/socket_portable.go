//go:build !linux || portable_poller

package eventloop

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	maxReceiveBytes = 32 << 10
	// closeTimeout is how long the last write of a closed socket may take.
	closeTimeout = 100 * time.Millisecond
)

// errWouldBlock is temporary, so crypto/tls keeps a partial record and can be called again.
var errWouldBlock error = syscall.EAGAIN

var lastDescriptor atomic.Int32

// Socket is a connection that blocks as usual, except while a loop has it. Each read
// and write then runs on a goroutine, which reports its end to the loop's poller.
type Socket struct {
	net.Conn

	// mutex orders Close and the changes of the next four fields.
	mutex    sync.Mutex
	isClosed bool
	// descriptor is -1 unless a loop has the socket. It is only a key of that loop.
	descriptor int
	poller     *poller
	// writing, unless it is nil, sends a prefix of unsent.
	writing *transfer

	// The remaining fields belong to the loop. reading, unless it is nil, precedes the further input of Conn.
	reading                       *transfer
	readBuffer                    []byte
	mayHaveInput, hasPeerFinished bool
	unsent                        []byte
}

// transfer is one read or write. Once done is closed, data holds the transferred bytes.
type transfer struct {
	data []byte
	err  error
	done chan struct{}
}

func (t *transfer) isDone() bool {
	select {
	case <-t.done:
		return true
	default:
		return false
	}
}

// NewSocket takes over a connection.
func NewSocket(connection net.Conn) *Socket {
	return &Socket{Conn: connection, descriptor: -1, readBuffer: make([]byte, maxReceiveBytes)}
}

func (s *Socket) startTransfer(run func([]byte) (int, error), buffer []byte, events uint32) *transfer {
	t, p, descriptor := &transfer{done: make(chan struct{})}, s.poller, s.descriptor
	go func() {
		byteCount, err := run(buffer)
		t.data, t.err = buffer[:byteCount], err
		close(t.done)
		p.postEvents(descriptor, events)
	}()
	return t
}

func (s *Socket) detachFromRuntime() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.descriptor = int(lastDescriptor.Add(1))
	return s.SetDeadline(time.Time{})
}

func (s *Socket) setPoller(p *poller) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.poller = p; s.isClosed {
		return net.ErrClosed
	}
	return nil
}

// attachToRuntime interrupts the read in progress, and waits for the write.
func (s *Socket) attachToRuntime() (err error) {
	if t := s.reading; t != nil {
		_ = s.SetReadDeadline(time.Unix(1, 0)) // It fails only after Close, which also ends the read.
		if <-t.done; errors.Is(t.err, os.ErrDeadlineExceeded) {
			s.reading = nil
		}
	}
	if t := s.writing; t != nil {
		_ = s.SetWriteDeadline(time.Now().Add(flushTimeout))
		<-t.done
		s.unsent, err = s.unsent[len(t.data):], t.err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.descriptor, s.poller, s.writing = -1, nil, nil
	return errors.Join(err, s.SetDeadline(time.Time{}))
}

// Close may be called from any goroutine.
func (s *Socket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed = true; s.poller != nil {
		s.poller.postEvents(s.descriptor, closeEvents)
	}
	if s.writing == nil {
		return s.Conn.Close()
	}
	go func(done <-chan struct{}) {
		<-done
		_ = s.Conn.Close()
	}(s.writing.done)
	return s.SetWriteDeadline(time.Now().Add(closeTimeout))
}

func (s *Socket) closeDescriptor() { _ = s.Close() }

func (s *Socket) Read(buffer []byte) (int, error) {
	if s.reading == nil && s.descriptor < 0 {
		return s.Conn.Read(buffer)
	}
	if s.reading == nil {
		s.reading = s.startTransfer(s.Conn.Read, s.readBuffer, inputEvent)
	}
	t := s.reading
	if !t.isDone() {
		return 0, errWouldBlock
	}
	byteCount := copy(buffer, t.data)
	if t.data = t.data[byteCount:]; len(t.data) > 0 {
		return byteCount, nil
	}
	s.reading = nil
	return byteCount, t.err
}

// Write on a loop always takes all of data, because crypto/tls cannot continue after a partial write.
func (s *Socket) Write(data []byte) (int, error) {
	if s.descriptor < 0 {
		return s.Conn.Write(data)
	}
	s.unsent = append(s.unsent, data...)
	return len(data), s.sendUnsent()
}

// sendUnsent removes from unsent what a finished write has sent, and starts the next write.
func (s *Socket) sendUnsent() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if t := s.writing; t != nil && t.isDone() {
		if s.unsent, s.writing = s.unsent[len(t.data):], nil; t.err != nil {
			return t.err
		}
	}
	if s.writing == nil && len(s.unsent) > 0 {
		s.writing = s.startTransfer(s.Conn.Write, s.unsent, outputEvent)
	}
	return nil
}
