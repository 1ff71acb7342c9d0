package authn

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// GetConnectionLimit returns the limit of each of listenerCount listeners, in a process that needs reservedCount other descriptors.
func GetConnectionLimit(listenerCount, reservedCount uint64) (int, error) {
	var descriptors unix.Rlimit
	err := unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptors)
	return int(min(MaxConnections, (descriptors.Cur-min(reservedCount, descriptors.Cur*3/4))/listenerCount)), err
}

// isDisconnected reports whether either side has closed socket, even if it has unread input.
func isDisconnected(socket net.Conn) bool {
	source, hasDescriptor := socket.(syscall.Conn)
	if !hasDescriptor {
		return false
	}
	raw, err := source.SyscallConn()
	eventCount := 0
	if err == nil {
		err = raw.Control(func(descriptor uintptr) {
			eventCount, _ = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
		})
	}
	return err != nil || eventCount > 0
}
