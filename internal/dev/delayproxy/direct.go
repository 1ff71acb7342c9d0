package delayproxy

import (
	"context"
	"net"
	"sync"

	"polaris.example/grantd/internal/base/rawsocket"
)

const directBufferBytes = 64 << 10

var closedChannel = func() chan struct{} {
	channel := make(chan struct{})
	close(channel)
	return channel
}()

// forwardWithoutDelay is forwardConnection without the queues. A confirmed check crosses
// this proxy twice, and handing each message to a second goroutine would be part of its latency.
func (p *Proxy) forwardWithoutDelay(ctx context.Context, client net.Conn) {
	context.AfterFunc(ctx, func() { _ = client.Close() })
	server, err := new(net.Dialer).DialContext(ctx, "tcp", p.target)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	client, server = rawsocket.WrapConnection(client), rawsocket.WrapConnection(server)
	var directions sync.WaitGroup
	directions.Go(func() { p.copyStream(ctx, client, server) })
	directions.Go(func() { p.copyStream(ctx, server, client) })
	directions.Wait()
}

// copyStream writes what source sends, and then the end of the stream, whenever the proxy is not blocked.
func (p *Proxy) copyStream(ctx context.Context, source, destination net.Conn) {
	defer func() { _ = destination.(interface{ CloseWrite() error }).CloseWrite() }()
	buffer := make([]byte, directBufferBytes)
	for {
		byteCount, readError := source.Read(buffer)
		if !p.waitUntilUnblocked(ctx.Done()) {
			return
		}
		if _, err := destination.Write(buffer[:byteCount]); err != nil || readError != nil {
			return
		}
	}
}
