package grpcapi

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"golang.org/x/net/http2"

	"polaris.example/grantd/internal/server/eventloop"
)

// replayResponseFrameTypes are the first frames of grpc-go, which the client must not see:
// its SETTINGS and WINDOW_UPDATE, the acknowledgement of the replayed SETTINGS, and the RST_STREAM of the table's block.
var replayResponseFrameTypes = []http2.FrameType{http2.FrameSettings, http2.FrameWindowUpdate, http2.FrameSettings, http2.FrameRSTStream}

// handOver passes the connection to grpc-go permanently, once the present step has ended. grpc-go first reads frames that
// bring it to the connection's state. They repeat the unanswered calls, so the next call waits for none of those.
func (c *loopConnection) handOver() {
	if c.phase != phaseServing {
		// The preface is invalid, or grpc-go is stopping.
		c.HandleEnd()
		c.Close()
		return
	}
	replay := bytes.NewBufferString(http2.ClientPreface)
	framer := http2.NewFramer(replay, nil)
	c.replayConnectionState(framer)
	for _, streamID := range slices.Sorted(maps.Keys(c.calls)) {
		call := c.calls[streamID]
		call.replayFrames(framer)
		c.unacknowledgedBytes -= len(call.request)
	}
	c.acknowledgeData()
	c.setCallLimit(maxCallsPerConnection)
	c.HandleEnd()
	c.server.handOverCount.Add(1)
	c.HandOver(func(stream *eventloop.ResumedStream) {
		stream.Unread = append(replay.Bytes(), stream.Unread...)
		c.server.addLibraryConnection(stream, replayResponseFrameTypes)
	})
}

func (c *loopConnection) replayConnectionState(framer *http2.Framer) {
	_ = framer.WriteSettings(
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: c.initialSendWindow},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: c.maxHeaderListBytes},
	)
	// No frame lowers the window of a connection. grpc-go adds increments modulo 2^32, so large ones have that effect.
	// TestHandOverKeepsSendWindow fails if a new version does otherwise.
	for difference := uint32(c.sendWindow - defaultWindowBytes); difference > 0; {
		increment := min(difference, math.MaxInt32)
		_ = framer.WriteWindowUpdate(0, increment)
		difference -= increment
	}
	// A block with an invalid name opens no stream, but does update the dynamic table.
	writeHeaderBlock(framer, 1, c.headers.appendTable(appendField(nil, "Invalid", "")), true)
}

func (call *loopCall) replayFrames(framer *http2.Framer) {
	var block []byte
	for _, field := range call.fields {
		if field.Name == "grpc-timeout" && call.timeout > 0 && call.timeout < maxTimeout {
			// Milliseconds keep the value within its 8 digits.
			field.Value = fmt.Sprintf("%dm", max(call.startedAt+call.timeout-eventloop.ReadClock(), time.Millisecond).Milliseconds())
		}
		block = appendField(block, field.Name, field.Value)
	}
	writeHeaderBlock(framer, call.streamID, block, false)
	if call.addedSendWindow > 0 {
		_ = framer.WriteWindowUpdate(call.streamID, uint32(call.addedSendWindow))
	}
	for start := 0; start == 0 || start < len(call.request); start += maxFrameBytes {
		end := min(start+maxFrameBytes, len(call.request))
		_ = framer.WriteData(call.streamID, call.hasRequestEnded && end == len(call.request), call.request[start:end])
	}
}
