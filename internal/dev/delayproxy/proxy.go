// Package delayproxy forwards TCP connections with a fixed delay in each
// direction, and can block them like a network partition. It needs no privileges.
//
// A proxy cannot drop bytes from a stream without corrupting it. A blocked proxy
// therefore does what TCP does on a link that loses every packet: it delivers
// nothing, reports nothing, and delivers the backlog in order once it is unblocked.
// Its buffers are bounded, so a sender eventually stalls.
//
// The TCP handshake is not delayed. The TLS handshake is.
package delayproxy

import (
	"context"
	"net"
	"sync"
	"time"

	"polaris.example/grantd/internal/base/rawsocket"
	"polaris.example/grantd/internal/base/wait"
)

// acceptRetryDelay follows a failed accept, such as one at the file descriptor limit.
const acceptRetryDelay = 50 * time.Millisecond

// Proxy forwards the connections of one listener to one target.
type Proxy struct {
	listener net.Listener
	target   string
	delay    time.Duration
	cancel   context.CancelFunc
	workers  sync.WaitGroup

	mutex sync.Mutex
	// unblocked is a closed channel while traffic flows, and an open one while it is blocked.
	unblocked chan struct{}
}

// Listen starts a proxy at address that adds half of roundTrip in each direction.
func Listen(address, target string, roundTrip time.Duration) (*Proxy, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return Serve(listener, target, roundTrip), nil
}

// Serve is like Listen for a TCP or Unix listener, which the proxy then owns.
func Serve(listener net.Listener, target string, roundTrip time.Duration) *Proxy {
	ctx, cancel := context.WithCancel(context.Background())
	proxy := &Proxy{listener: listener, target: target, delay: roundTrip / 2, cancel: cancel, unblocked: make(chan struct{})}
	close(proxy.unblocked)
	proxy.workers.Go(func() { proxy.acceptConnections(ctx) })
	return proxy
}

// GetAddress returns the address that the proxy listens at.
func (p *Proxy) GetAddress() string { return p.listener.Addr().String() }

// SetBlocked stops or resumes delivery in both directions, on present and future connections.
func (p *Proxy) SetBlocked(isBlocked bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	select {
	case <-p.unblocked:
		if isBlocked {
			p.unblocked = make(chan struct{})
		}
	default:
		if !isBlocked {
			close(p.unblocked)
		}
	}
}

// Close closes the listener and every connection, and waits for the proxy's goroutines.
func (p *Proxy) Close() error {
	p.cancel()
	err := p.listener.Close()
	p.workers.Wait()
	return err
}

// waitUntilUnblocked returns false if the proxy is blocked and cancelled is closed.
func (p *Proxy) waitUntilUnblocked(cancelled <-chan struct{}) bool {
	p.mutex.Lock()
	unblocked := p.unblocked
	p.mutex.Unlock()
	select {
	case <-unblocked:
		return true
	default:
	}
	select {
	case <-unblocked:
		return true
	case <-cancelled:
		return false
	}
}

func (p *Proxy) acceptConnections(ctx context.Context) {
	for ctx.Err() == nil {
		connection, err := p.listener.Accept()
		if err != nil {
			_ = wait.Sleep(ctx, acceptRetryDelay)
			continue
		}
		p.workers.Go(func() { p.forwardConnection(ctx, connection) })
	}
}

// forwardConnection returns once both directions have ended.
func (p *Proxy) forwardConnection(ctx context.Context, client net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if p.delay == 0 && p.waitUntilUnblocked(closedChannel) {
		p.forwardWithoutDelay(ctx, client)
		return
	}
	requests := p.startReading(ctx, client)

	// A dialer that gives up during a partition never reaches the target.
	if !p.waitUntilUnblocked(requests.ended) {
		return
	}
	server, err := new(net.Dialer).DialContext(ctx, "tcp", p.target)
	if err != nil {
		return
	}
	responses := p.startReading(ctx, server)

	var directions sync.WaitGroup
	directions.Go(func() { p.deliverChunks(ctx, requests, rawsocket.WrapConnection(server)) })
	directions.Go(func() { p.deliverChunks(ctx, responses, rawsocket.WrapConnection(client)) })
	directions.Wait()
}

// startReading queues what source sends. It closes source when ctx ends.
func (p *Proxy) startReading(ctx context.Context, source net.Conn) *delayQueue {
	queue := newDelayQueue(p.delay)
	context.AfterFunc(ctx, func() {
		_ = source.Close()
		queue.discardChunks()
	})
	p.workers.Go(func() { queue.fillFromSource(source) })
	return queue
}

// deliverChunks writes each chunk of queue when it is due, and then the end of the stream.
func (p *Proxy) deliverChunks(ctx context.Context, queue *delayQueue, destination net.Conn) {
	defer func() { _ = destination.(interface{ CloseWrite() error }).CloseWrite() }()
	for {
		due, found := queue.waitForChunk()
		if !found || !sleepUntil(ctx, due) || !p.waitUntilUnblocked(ctx.Done()) {
			return
		}
		buffers, isLast := queue.takeDueChunks()
		var err error
		if len(buffers) == 1 {
			_, err = destination.Write(buffers[0]) // Unlike WriteTo, this makes a raw system call.
		} else {
			_, err = buffers.WriteTo(destination)
		}
		if err != nil || isLast {
			return
		}
	}
}
