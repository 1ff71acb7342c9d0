package bench

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"net"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/dev/apiclient"
	"polaris.example/grantd/internal/model/apierror"
)

const (
	grpcMessageHeaderBytes = 5
	frameReadBufferBytes   = 32 << 10
	// timeoutResolution is how often a frameChecker looks for calls past their deadline.
	timeoutResolution = 50 * time.Millisecond
)

var (
	errCallTimeout = apierror.New(apierror.Unreachable, "the check got no answer within %s", checkTimeout)
	errNoResponse  = apierror.New(apierror.Unreachable, "the call ended without a valid response message")
)

// frameChecker sends unary gRPC checks on one connection as HTTP/2 frames. A call through grpc-go costs its
// client several times what it costs a replica, so a generator could not overload one with it.
//
// Like grpc-go, it queues the calls beyond maxStreamCount in the order of their arrival. That many requests fit in a
// server's flow-control windows, so it does not track those. It also ignores response headers, and so a failure's reason.
type frameChecker struct {
	socket net.Conn
	// hasWork wakes the writer.
	hasWork chan struct{}

	mutex  sync.Mutex
	queued []queuedCall
	// sent is keyed by stream ID. Its keys are in [oldestStreamID, nextStreamID).
	sent                         map[uint32]queuedCall
	oldestStreamID, nextStreamID uint32
	// framer writes to output.
	framer *http2.Framer
	output bytes.Buffer
	// The first call adds the request headers to the server's table, and later ones refer to them.
	firstHeaderBlock, headerBlock []byte
	// failure is set once the connection has ended.
	failure *apierror.Error
}

func connectFrameChecker(ctx context.Context, address string, tlsConfig *tls.Config) (*frameChecker, error) {
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: connectTimeout}, Config: tlsConfig.Clone()}
	dialer.Config.NextProtos = []string{http2.NextProtoTLS}
	socket, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	c := &frameChecker{socket: socket, hasWork: make(chan struct{}, 1), sent: map[uint32]queuedCall{}, oldestStreamID: 1, nextStreamID: 1}
	c.firstHeaderBlock, c.headerBlock = encodeCheckHeaders(address)
	c.output.WriteString(http2.ClientPreface)
	c.framer = http2.NewFramer(&c.output, nil)
	_ = c.framer.WriteSettings() // No write to a bytes.Buffer fails.
	go c.writeFrames()
	go c.readFrames()
	return c, nil
}

func encodeCheckHeaders(authority string) (firstBlock, laterBlock []byte) {
	var blocks bytes.Buffer
	var firstSize int
	encoder := hpack.NewEncoder(&blocks)
	for range 2 {
		firstSize = blocks.Len()
		for _, field := range [][2]string{
			{":method", "POST"}, {":scheme", "https"}, {":path", pb.PermissionService_Check_FullMethodName}, {":authority", authority},
			{"content-type", "application/grpc"}, {"te", "trailers"}, {"grpc-timeout", "3S"},
		} {
			_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
		}
	}
	return blocks.Bytes()[:firstSize], blocks.Bytes()[firstSize:]
}

func (c *frameChecker) CheckAsync(query client.Query, done func(client.Decision, error)) {
	c.mutex.Lock()
	failure := c.failure
	if failure == nil {
		c.queued = append(c.queued, queuedCall{queuedCheck{query, done}, time.Now().Add(checkTimeout)})
	}
	hasFreeStream := len(c.sent) < maxStreamCount
	c.mutex.Unlock()
	if failure != nil {
		done(client.Decision{}, failure)
	} else if hasFreeStream {
		c.wakeWriter()
	}
}

func (c *frameChecker) Close() error { return c.socket.Close() }

func (c *frameChecker) wakeWriter() {
	select {
	case c.hasWork <- struct{}{}:
	default:
	}
}

func (c *frameChecker) writeFrames() {
	ticks := time.Tick(timeoutResolution)
	var frames []byte
	for failure := (*apierror.Error)(nil); failure == nil; {
		select {
		case <-c.hasWork:
		case <-ticks:
		}
		c.mutex.Lock()
		failure = c.failure
		failed := c.takeFailedCalls()
		c.startQueuedCalls()
		frames = append(frames[:0], c.output.Bytes()...)
		c.output.Reset()
		c.mutex.Unlock()
		for _, call := range failed {
			call.done(client.Decision{}, cmp.Or(failure, errCallTimeout))
		}
		_, _ = c.socket.Write(frames) // readFrames reports a failure of the connection.
	}
}

// takeFailedCalls removes the calls that have timed out, or all after a failure. It needs the mutex.
func (c *frameChecker) takeFailedCalls() (failed []queuedCall) {
	now := time.Now()
	hasFailed := func(call queuedCall) bool { return c.failure != nil || now.After(call.deadline) }
	for ; c.oldestStreamID < c.nextStreamID; c.oldestStreamID += 2 {
		call, isOpen := c.sent[c.oldestStreamID]
		if !isOpen {
			continue
		} else if !hasFailed(call) {
			break
		}
		delete(c.sent, c.oldestStreamID)
		_ = c.framer.WriteRSTStream(c.oldestStreamID, http2.ErrCodeCancel)
		failed = append(failed, call)
	}
	for ; len(c.queued) > 0 && hasFailed(c.queued[0]); c.queued = c.queued[1:] {
		failed = append(failed, c.queued[0])
	}
	return failed
}

// startQueuedCalls needs the mutex.
func (c *frameChecker) startQueuedCalls() {
	var message []byte
	for ; len(c.queued) > 0 && len(c.sent) < maxStreamCount; c.queued = c.queued[1:] {
		request := apiclient.ToCheckRequest(c.queued[0].query)
		size := request.SizeVT()
		message = append(message[:0], make([]byte, grpcMessageHeaderBytes+size)...)
		binary.BigEndian.PutUint32(message[1:], uint32(size))
		_, _ = request.MarshalToSizedBufferVT(message[grpcMessageHeaderBytes:]) // It fails only for a nested message.
		block := c.headerBlock
		if c.nextStreamID == 1 {
			block = c.firstHeaderBlock
		}
		_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: c.nextStreamID, BlockFragment: block, EndHeaders: true})
		_ = c.framer.WriteData(c.nextStreamID, true, message)
		c.sent[c.nextStreamID] = c.queued[0]
		c.nextStreamID += 2
	}
}

func (c *frameChecker) readFrames() {
	framer := http2.NewFramer(nil, bufio.NewReaderSize(c.socket, frameReadBufferBytes))
	framer.SetReuseFrames()
	c.sendControlFrame(func() error { return c.framer.WriteWindowUpdate(0, windowSize) })
	var unacknowledgedBytes uint32
	for {
		frame, err := framer.ReadFrame()
		if err != nil {
			c.mutex.Lock()
			c.failure = apierror.New(apierror.Unreachable, "%v", err)
			c.mutex.Unlock()
			return
		}
		c.handleFrame(frame)
		if frame.Header().Type == http2.FrameData {
			unacknowledgedBytes += frame.Header().Length
		}
		if unacknowledgedBytes >= windowSize/4 {
			c.sendControlFrame(func() error { return c.framer.WriteWindowUpdate(0, unacknowledgedBytes) })
			unacknowledgedBytes = 0
		}
	}
}

func (c *frameChecker) handleFrame(frame http2.Frame) {
	switch frame := frame.(type) {
	case *http2.DataFrame:
		c.finishCall(frame.StreamID, frame.Data())
	case *http2.HeadersFrame:
		if frame.StreamEnded() {
			c.finishCall(frame.StreamID, nil)
		}
	case *http2.RSTStreamFrame:
		c.finishCall(frame.StreamID, nil)
	case *http2.SettingsFrame:
		if !frame.IsAck() {
			c.sendControlFrame(c.framer.WriteSettingsAck)
		}
	case *http2.PingFrame:
		c.sendControlFrame(func() error { return c.framer.WritePing(true, frame.Data) })
	}
}

func (c *frameChecker) sendControlFrame(writeFrame func() error) {
	c.mutex.Lock()
	_ = writeFrame() // No write to a bytes.Buffer fails.
	c.mutex.Unlock()
	c.wakeWriter()
}

// finishCall ends the call of streamID, unless it has ended. It fails unless message is a whole response.
func (c *frameChecker) finishCall(streamID uint32, message []byte) {
	c.mutex.Lock()
	call, isOpen := c.sent[streamID]
	delete(c.sent, streamID)
	hasQueuedCalls := len(c.queued) > 0
	c.mutex.Unlock()
	if !isOpen {
		return
	}
	if hasQueuedCalls {
		c.wakeWriter()
	}
	var response pb.CheckResponse
	size := len(message) - grpcMessageHeaderBytes
	if size < 0 || binary.BigEndian.Uint32(message[1:]) != uint32(size) || response.UnmarshalVT(message[grpcMessageHeaderBytes:]) != nil {
		call.done(client.Decision{}, errNoResponse)
	} else {
		call.done(apiclient.ToDecision(&response), nil)
	}
}
