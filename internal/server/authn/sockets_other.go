//go:build !linux

package authn

import "net"

// GetConnectionLimit reserves no file descriptors, because the only server on this system is the test server, which opens no files.
func GetConnectionLimit(_, _ uint64) (int, error) { return MaxConnections, nil }

// isDisconnected leaves it to the handshake to find a closed socket.
func isDisconnected(net.Conn) bool { return false }
