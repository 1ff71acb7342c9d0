package delayproxy

import (
	"io"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxArrivalAge bounds how long before its read data counts as arrived. Kernel timestamps follow the
// wall clock, which can step, and data that waits behind a full queue must not bypass maxQueuedBytes.
const maxArrivalAge = time.Millisecond

// arrivalReader reads a socket, and reports when the kernel received the data. The time
// that the proxy takes to wake up is thus a part of the delay, instead of an addition to it.
type arrivalReader struct {
	socket syscall.RawConn
	// control receives the one control message, whose timestamp is that of the last byte read.
	control struct {
		_         unix.Cmsghdr
		timestamp unix.Timespec
	}
}

func newArrivalReader(source net.Conn) (*arrivalReader, error) {
	socket, err := source.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, err
	}
	return &arrivalReader{socket: socket}, socket.Control(func(descriptor uintptr) {
		// Data without a timestamp, such as that of a Unix socket, counts as arrived when it is read.
		_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
	})
}

// readData is net.Conn.Read for a buffer that is not empty.
func (r *arrivalReader) readData(buffer []byte) (byteCount int, arrivedAt time.Time, err error) {
	vector := unix.Iovec{Base: &buffer[0]}
	vector.SetLen(len(buffer))
	var result uintptr
	var errno syscall.Errno
	r.control.timestamp = unix.Timespec{}
	err = r.socket.Read(func(descriptor uintptr) (isDone bool) {
		header := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&r.control))}
		header.SetControllen(int(unsafe.Sizeof(r.control)))
		// Package rawsocket explains why the call is raw.
		result, _, errno = unix.RawSyscall(unix.SYS_RECVMSG, descriptor, uintptr(unsafe.Pointer(&header)), 0)
		return errno != unix.EAGAIN
	})
	now := time.Now()
	switch {
	case err != nil:
		return 0, now, err
	case errno != 0:
		return 0, now, os.NewSyscallError("recvmsg", errno)
	case result == 0:
		return 0, now, io.EOF
	case r.control.timestamp.Sec == 0:
		return int(result), now, nil
	}
	age := now.Sub(time.Unix(r.control.timestamp.Unix()))
	return int(result), now.Add(-min(max(age, 0), maxArrivalAge)), nil
}
