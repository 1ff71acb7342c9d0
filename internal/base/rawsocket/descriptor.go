//go:build linux

package rawsocket

import (
	"errors"
	"fmt"
	"io"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Receive reads once from a non-blocking socket into a buffer that is not empty. An error is a syscall.Errno.
func Receive(descriptor int, buffer []byte) (int, error) {
	if isRaceBuild {
		return unix.Read(descriptor, buffer)
	}
	return transferOnce(unix.SYS_RECVFROM, descriptor, buffer, 0)
}

// Send writes data to a non-blocking socket until that is full. An error is a syscall.Errno other than EAGAIN.
func Send(descriptor int, data []byte) (totalCount int, err error) {
	for totalCount < len(data) && err == nil {
		var byteCount int
		if isRaceBuild {
			byteCount, err = unix.Write(descriptor, data[totalCount:])
		} else {
			byteCount, err = transferOnce(unix.SYS_SENDTO, descriptor, data[totalCount:], unix.MSG_NOSIGNAL)
		}
		totalCount += max(byteCount, 0)
	}
	if err == unix.EAGAIN { //nolint:errorlint // The error is never wrapped.
		return totalCount, nil
	}
	return totalCount, err
}

func transferOnce(systemCall uintptr, descriptor int, buffer []byte, flags uintptr) (int, error) {
	size := uintptr(min(len(buffer), maxCallBytes))
	byteCount, _, errno := unix.RawSyscall6(systemCall, uintptr(descriptor), uintptr(unsafe.Pointer(&buffer[0])), size, flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(byteCount), nil
}

// DetachDescriptor replaces socket with a descriptor that Go's poller does not watch. It closes socket unless it fails.
func DetachDescriptor(socket io.Closer) (duplicate int, err error) {
	source, hasDescriptor := socket.(syscall.Conn)
	if !hasDescriptor {
		return -1, fmt.Errorf("a connection of type %T has no file descriptor", socket)
	}
	raw, err := source.SyscallConn()
	if err != nil {
		return -1, err
	}
	controlError := raw.Control(func(descriptor uintptr) { duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(controlError, err); err != nil {
		return -1, err
	}
	_ = socket.Close() // The duplicate keeps the socket open.
	return duplicate, nil
}
