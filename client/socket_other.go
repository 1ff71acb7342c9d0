//go:build !linux

package client

import "net"

// wrapSocket returns socket, because package rawsocket needs Linux.
func wrapSocket(socket net.Conn) net.Conn { return socket }
