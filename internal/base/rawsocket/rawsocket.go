//go:build linux

package rawsocket

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxCallBytes bounds the time of one system call, during which the runtime cannot stop the thread.
const maxCallBytes = 64 << 10

// connection keeps the deadlines and the Close of the socket, whose poller it waits in.
type connection struct {
	*net.TCPConn
	raw            syscall.RawConn
	reader, writer transfer
}

// transfer is the state of one direction. Its callback is allocated once, so a call allocates nothing.
type transfer struct {
	mutex      sync.Mutex
	systemCall uintptr
	flags      uintptr
	callback   func(descriptor uintptr) bool
	buffer     []byte
	byteCount  int
	err        error
}

// WrapConnection returns socket itself unless that is a TCP connection.
func WrapConnection(socket net.Conn) net.Conn {
	tcp, isTCP := socket.(*net.TCPConn)
	if !isTCP || isRaceBuild {
		return socket
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return socket
	}
	c := &connection{TCPConn: tcp, raw: raw}
	c.reader.systemCall, c.reader.callback = unix.SYS_RECVFROM, c.reader.tryTransfer
	c.writer.systemCall, c.writer.callback, c.writer.flags = unix.SYS_SENDTO, c.writer.tryTransfer, unix.MSG_NOSIGNAL
	return c
}

// tryTransfer returns false if the socket is not ready. A call that cannot block is never interrupted by a signal.
func (t *transfer) tryTransfer(descriptor uintptr) bool {
	t.byteCount, t.err = transferOnce(t.systemCall, int(descriptor), t.buffer, t.flags)
	return t.err != unix.EAGAIN //nolint:errorlint // The error is never wrapped.
}

// transferBytes requires the mutex and a buffer that is not empty.
func (t *transfer) transferBytes(buffer []byte, runWhenReady func(func(uintptr) bool) error, name string) (int, error) {
	t.buffer = buffer
	err := runWhenReady(t.callback)
	t.buffer = nil
	switch {
	case err != nil:
		return 0, err
	case t.err != nil:
		return 0, &net.OpError{Op: name, Net: "tcp", Err: os.NewSyscallError(name, t.err)}
	}
	return t.byteCount, nil
}

func (c *connection) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	c.reader.mutex.Lock()
	defer c.reader.mutex.Unlock()
	byteCount, err := c.reader.transferBytes(buffer, c.raw.Read, "read")
	if byteCount == 0 && err == nil {
		return 0, io.EOF
	}
	return byteCount, err
}

func (c *connection) Write(buffer []byte) (totalCount int, err error) {
	c.writer.mutex.Lock()
	defer c.writer.mutex.Unlock()
	for byteCount := 0; totalCount < len(buffer) && err == nil; totalCount += byteCount {
		byteCount, err = c.writer.transferBytes(buffer[totalCount:], c.raw.Write, "write")
	}
	return totalCount, err
}
