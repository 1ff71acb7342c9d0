//go:build !linux

package rawsocket

import "net"

// WrapConnection returns socket, because only Linux has stable system call numbers.
func WrapConnection(socket net.Conn) net.Conn { return socket }
