package client

import (
	"net"

	"polaris.example/grantd/internal/base/rawsocket"
)

func wrapSocket(socket net.Conn) net.Conn { return rawsocket.WrapConnection(socket) }
