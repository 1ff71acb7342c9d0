package grpcapi

import (
	"bytes"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/net/http2"

	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/server/eventloop"
	"polaris.example/grantd/internal/server/rpc"
)

// These values are fixed by RFC 9113.
const (
	frameHeaderBytes   = 9
	maxFrameBytes      = 16 << 10
	defaultWindowBytes = 65535
	headerTableBytes   = 4096
)

const (
	// minHeaderListBytes is the least that a client on a loop must accept. It holds the trailers of any failed check.
	minHeaderListBytes = 8 << 10
	// maxEarlyPingCount is grpc-go's limit on pings that follow another within minPingInterval, with no response between.
	maxEarlyPingCount = 2
)

var shutdownPingData = [8]byte{'s', 'h', 'u', 't', 'd', 'o', 'w', 'n'}

type connectionPhase uint8

const (
	phaseNew connectionPhase = iota
	phaseAwaitingPreface
	phaseAwaitingSettings
	phaseServing
	// phaseAnnouncingShutdown lasts from the first GOAWAY until the client has confirmed that it starts no further call.
	phaseAnnouncingShutdown
	phaseDraining
	phaseEnded
)

// loopConnection is the eventloop.Handler with which every connection starts. It serves the part of HTTP/2 that small
// unary calls need. It leaves any other frame, whether valid or not, unconsumed and hands the connection to grpc-go.
type loopConnection struct {
	*eventloop.Connection
	server *Server
	socket *authn.Connection
	phase  connectionPhase

	// framer reads from frameInput, and writes to the output of the turn.
	framer     *http2.Framer
	frameInput bytes.Reader
	headers    *headerDecoder

	calls        map[uint32]*loopCall
	lastStreamID uint32
	// callLimit is the last limit that was sent. Only maxCallsPerConnection is enforced, because a client learns of a change late.
	callLimit int
	// peakCallCount is the largest length of calls since its allocation.
	peakCallCount int
	// deferredIDs are the streams of checks that are read but not started, the oldest first. Some may have been canceled.
	deferredIDs []uint32
	// blockedCalls have a response that waits for sendWindow.
	blockedCalls []*loopCall
	// bufferedBytes and unchargedBytes are the sums of those fields of calls. handlerCount is the number of goroutines that run a handler.
	bufferedBytes, unchargedBytes, handlerCount int

	// initialSendWindow and maxHeaderListBytes are the client's settings.
	initialSendWindow, maxHeaderListBytes uint32
	sendWindow                            int
	// unacknowledgedBytes of DATA have been received since the last WINDOW_UPDATE.
	unacknowledgedBytes int

	keepaliveTimer *time.Timer
	// lastFrameAt and nextPingAt are by eventloop.ReadClock. A ping before nextPingAt is early.
	lastFrameAt, nextPingAt time.Duration
	earlyPingCount          int
}

func (s *Server) newLoopConnection(onLoop *eventloop.Connection, socket *authn.Connection) *loopConnection {
	c := &loopConnection{
		Connection: onLoop, server: s, socket: socket, headers: newHeaderDecoder(), calls: map[uint32]*loopCall{},
		initialSendWindow: defaultWindowBytes, maxHeaderListBytes: math.MaxUint32, sendWindow: defaultWindowBytes,
		callLimit: initialCallLimit,
	}
	c.framer = http2.NewFramer(c, &c.frameInput)
	c.framer.SetReuseFrames()
	c.SetMultiplexed()
	return c
}

// Write never fails, and so neither does a write of framer.
func (c *loopConnection) Write(frame []byte) (int, error) {
	c.AppendOutput(func(output []byte) []byte { return append(output, frame...) })
	return len(frame), nil
}

func (c *loopConnection) HandleInput(input []byte) (consumedCount int) {
	switch {
	case c.phase == phaseNew:
		c.sendPreface()
		c.RepeatStep()
	case c.phase == phaseAwaitingPreface:
		return c.consumePreface(input)
	case c.phase == phaseServing && c.server.api.Checks.GetShutdownError() != nil:
		c.phase = phaseAnnouncingShutdown
		_ = c.framer.WriteGoAway(math.MaxInt32, http2.ErrCodeNo, nil)
		_ = c.framer.WritePing(false, shutdownPingData)
		c.RepeatStep()
	case c.phase == phaseDraining && len(c.calls) == 0:
		c.Close()
	case c.isDeferralFull():
		c.startDeferredCall()
		c.RepeatStep()
	default:
		return c.consumeFrame(input)
	}
	return 0
}

// sendPreface sends what grpc-go would with the options of newGRPCServer.
func (c *loopConnection) sendPreface() {
	c.phase = phaseAwaitingPreface
	c.SetTimeout(authn.HandshakeTimeout)
	c.keepaliveTimer = time.AfterFunc(keepaliveInterval, func() { c.Post(c.pingIfIdle) })
	_ = c.framer.WriteSettings(
		http2.Setting{ID: http2.SettingMaxFrameSize, Val: maxFrameBytes},
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: initialCallLimit},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: streamWindowBytes},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: rpc.MaxHeaderBytes},
	)
	_ = c.framer.WriteWindowUpdate(0, connectionWindowBytes-defaultWindowBytes)
}

func (c *loopConnection) consumePreface(input []byte) (consumedCount int) {
	if len(input) < len(http2.ClientPreface) {
		return 0
	}
	if !bytes.HasPrefix(input, []byte(http2.ClientPreface)) {
		c.Close()
	}
	c.phase = phaseAwaitingSettings
	return len(http2.ClientPreface)
}

// getFrameSize returns the size, with its header, of the frame with whose header data starts.
func getFrameSize(data []byte) int {
	return frameHeaderBytes + int(data[0])<<16 + int(data[1])<<8 + int(data[2])
}

func (c *loopConnection) consumeFrame(input []byte) (consumedCount int) {
	if len(input) < frameHeaderBytes {
		return 0
	}
	frameSize := getFrameSize(input)
	if frameSize > frameHeaderBytes+maxFrameBytes {
		c.handOver()
		return 0
	} else if frameSize > len(input) {
		return 0
	}
	c.frameInput.Reset(input[:frameSize])
	frame, err := c.framer.ReadFrame()
	c.frameInput.Reset(nil)
	if err != nil || !c.handleFrame(frame) {
		c.handOver()
		return 0
	}
	c.lastFrameAt = c.GetReadyTime()
	c.SetTimeout(keepaliveInterval + keepaliveTimeout)
	return frameSize
}

// handleFrame returns false, and has no effect, if grpc-go must handle frame.
func (c *loopConnection) handleFrame(frame http2.Frame) (isConsumed bool) {
	if c.phase == phaseAwaitingSettings {
		if frame.Header().Type != http2.FrameSettings {
			return false
		}
		c.phase = phaseServing
	}
	switch frame := frame.(type) {
	case *http2.HeadersFrame:
		return c.handleHeaders(frame)
	case *http2.DataFrame:
		return c.handleData(frame)
	case *http2.SettingsFrame:
		return frame.IsAck() || c.handleSettings(frame)
	case *http2.WindowUpdateFrame:
		return c.handleWindowUpdate(frame)
	case *http2.PingFrame:
		c.handlePing(frame)
	case *http2.RSTStreamFrame:
		if call := c.calls[frame.StreamID]; call != nil {
			c.endCall(call)
		}
	case *http2.PriorityFrame, *http2.GoAwayFrame:
	default:
		return false
	}
	return true
}

func (c *loopConnection) handleSettings(frame *http2.SettingsFrame) (isConsumed bool) {
	initialSendWindow, maxHeaderListBytes := c.initialSendWindow, c.maxHeaderListBytes
	for index := range frame.NumSettings() {
		switch setting := frame.Setting(index); {
		case setting.Valid() != nil,
			// The next response would have to confirm a smaller table.
			setting.ID == http2.SettingHeaderTableSize && setting.Val < headerTableBytes,
			setting.ID == http2.SettingMaxHeaderListSize && setting.Val < minHeaderListBytes:
			return false
		case setting.ID == http2.SettingMaxHeaderListSize:
			maxHeaderListBytes = setting.Val
		case setting.ID == http2.SettingInitialWindowSize:
			initialSendWindow = setting.Val
		}
	}
	c.initialSendWindow, c.maxHeaderListBytes = initialSendWindow, maxHeaderListBytes
	_ = c.framer.WriteSettingsAck()
	return true
}

func (c *loopConnection) handleWindowUpdate(frame *http2.WindowUpdateFrame) (isConsumed bool) {
	window := &c.sendWindow
	if call := c.calls[frame.StreamID]; call != nil {
		window = &call.addedSendWindow
	} else if frame.StreamID != 0 {
		return true
	}
	if *window+int(frame.Increment) > math.MaxInt32 {
		return false
	}
	*window += int(frame.Increment)
	c.sendBlockedResponses()
	return true
}

func (c *loopConnection) handlePing(frame *http2.PingFrame) {
	if frame.IsAck() {
		if c.phase == phaseAnnouncingShutdown && frame.Data == shutdownPingData {
			c.phase = phaseDraining
			_ = c.framer.WriteGoAway(c.lastStreamID, http2.ErrCodeNo, nil)
		}
		return
	}
	_ = c.framer.WritePing(true, frame.Data)
	now := eventloop.ReadClock()
	if now < c.nextPingAt {
		c.earlyPingCount++
	}
	c.nextPingAt = now + minPingInterval
	if c.earlyPingCount > maxEarlyPingCount {
		// gRPC's clients recognize this text, and then ping less often.
		_ = c.framer.WriteGoAway(c.lastStreamID, http2.ErrCodeEnhanceYourCalm, []byte("too_many_pings"))
		c.Close()
	}
}

func (c *loopConnection) pingIfIdle() {
	if c.phase == phaseEnded {
		return
	}
	for _, call := range c.calls {
		if call.bufferedBytes > 0 && eventloop.ReadClock()-call.startedAt > uploadTimeout {
			// As on grpc-go, a stalled call must not keep its charge.
			c.Close()
			return
		}
	}
	delay := c.lastFrameAt + keepaliveInterval - eventloop.ReadClock()
	if delay <= 0 {
		_ = c.framer.WritePing(false, [8]byte{})
		delay = keepaliveInterval
	}
	c.keepaliveTimer.Reset(delay)
}

func (c *loopConnection) HandleEnd() {
	c.phase, c.blockedCalls = phaseEnded, nil
	if c.keepaliveTimer != nil {
		c.keepaliveTimer.Stop()
	}
	for _, call := range slices.Collect(maps.Values(c.calls)) {
		c.endCall(call)
	}
}
