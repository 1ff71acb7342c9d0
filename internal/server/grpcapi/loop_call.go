package grpcapi

import (
	"cmp"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/status"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/wire"
)

const (
	// maxLoopCallBytes limits the headers and the request of a call on a loop, together.
	maxLoopCallBytes = 32 << 10
	// maxBufferedBytes limits the calls of a connection that wait for the client: for their request, or for a window.
	maxBufferedBytes = 1 << 20
	// maxUnchargedLoopBytes of those calls are charged to no caller. TLS buffers as much.
	maxUnchargedLoopBytes = 16 << 10
	// maxTypicalCallBytes of a call that waits for its answer are covered by the charge for a request.
	maxTypicalCallBytes = 4 << 10
	// maxPooledCallBytes keeps a small call from being charged for the buffers of an earlier one.
	maxPooledCallBytes = 3 << 10
	// maxUnusedCallCount limits the free slots in the map of a connection's calls, for which no caller is charged.
	maxUnusedCallCount = 1024
)

// loopCall is one stream of a loopConnection. It keeps its whole request, so that grpc-go can repeat it after a hand-over.
type loopCall struct {
	requestHead
	connection *loopConnection
	streamID   uint32
	method     *loopMethod
	// caller is nil if the loop could not identify it.
	caller                *wire.Caller
	startedAt, deferredAt time.Duration

	fields []hpack.HeaderField
	// request and response start with the header of their message.
	request, response []byte
	batch             protocol.CheckBatch
	hasRequestEnded   bool
	bufferedBytes     int
	addedSendWindow   int
	// The memory of the call is in either unchargedBytes or charge.
	unchargedBytes int
	charge         admission.Request

	// ctx is set while the call waits for a posted function.
	ctx *callContext
}

var loopCallPool = sync.Pool{New: func() any { return &loopCall{} }}

func (c *loopConnection) handleHeaders(frame *http2.HeadersFrame) (isConsumed bool) {
	if !frame.HeadersEnded() || frame.StreamEnded() || frame.StreamID%2 == 0 || frame.StreamID <= c.lastStreamID {
		return false
	}
	call := loopCallPool.Get().(*loopCall)
	fields, listBytes, err := c.headers.decodeBlock(frame.HeaderBlockFragment(), call.fields)
	if err != nil {
		c.Close()
		return true
	}
	head, isPlain := parseRequestHead(fields)
	call.requestHead, call.fields = head, fields
	call.connection, call.streamID = c, frame.StreamID
	call.method, call.startedAt = c.server.loopMethods[head.path], c.GetReadyTime()
	c.calls[call.streamID], c.lastStreamID = call, call.streamID
	c.peakCallCount = max(c.peakCallCount, len(c.calls))
	isServed := isPlain && call.method != nil && listBytes <= maxLoopCallBytes
	if isServed {
		call.caller = authn.Credentials{Connection: c.socket, Authorization: head.authorization}.FindValidCaller()
		// Only grpc-go's path has the limits on anonymous calls.
		isServed = !c.socket.IsAnonymous()
	}
	switch {
	case len(c.calls) > maxCallsPerConnection, c.phase == phaseDraining, c.phase == phaseAnnouncingShutdown && !isServed:
		_ = c.framer.WriteRSTStream(call.streamID, http2.ErrCodeRefusedStream)
		c.endCall(call)
	case isServed:
		c.setBufferedBytes(call, listBytes)
	default:
		c.handOver()
	}
	return true
}

func (c *loopConnection) handleData(frame *http2.DataFrame) (isConsumed bool) {
	call, frameBytes := c.calls[frame.StreamID], int(frame.Length)
	// maxLoopCallBytes is below streamWindowBytes, so no stream needs a WINDOW_UPDATE.
	if call != nil && (call.hasRequestEnded || call.bufferedBytes+frameBytes > maxLoopCallBytes) {
		return false
	}
	c.unacknowledgedBytes += frameBytes
	if c.unacknowledgedBytes >= connectionWindowBytes/4 {
		c.acknowledgeData()
	}
	if call == nil {
		return true
	}
	call.request, call.hasRequestEnded = append(call.request, frame.Data()...), frame.StreamEnded()
	expectedBytes := messageHeaderBytes
	if len(call.request) >= messageHeaderBytes {
		expectedBytes += int(binary.BigEndian.Uint32(call.request[1:]))
	}
	switch {
	case call.hasRequestEnded && len(call.request) == expectedBytes && call.request[0] == 0:
		c.setBufferedBytes(call, 0)
		c.startOrDeferCall(call)
	case !call.hasRequestEnded && len(call.request) <= expectedBytes && expectedBytes <= maxLoopCallBytes:
		c.setBufferedBytes(call, call.bufferedBytes+frameBytes)
	default:
		c.handOver()
	}
	return true
}

func (c *loopConnection) acknowledgeData() {
	if c.unacknowledgedBytes > 0 {
		_ = c.framer.WriteWindowUpdate(0, uint32(c.unacknowledgedBytes))
		c.unacknowledgedBytes = 0
	}
}

// setBufferedBytes can hand the connection over if byteCount is an increase.
func (c *loopConnection) setBufferedBytes(call *loopCall, byteCount int) {
	isIncrease := byteCount > call.bufferedBytes
	c.bufferedBytes += byteCount - call.bufferedBytes
	call.bufferedBytes = byteCount
	if byteCount == 0 {
		c.releaseMemory(call)
	} else if isIncrease && (c.bufferedBytes > maxBufferedBytes || !c.admitMemory(call)) {
		c.handOver()
	}
}

// countMemoryBytes counts capacities, because a pooled call can have the buffers of a larger one.
func (call *loopCall) countMemoryBytes() int {
	byteCount := int(unsafe.Sizeof(*call)) + cap(call.request) + cap(call.response) + cap(call.fields)*int(unsafe.Sizeof(hpack.HeaderField{}))
	for _, field := range call.fields {
		byteCount += len(field.Name) + len(field.Value)
	}
	return byteCount
}

// admitMemory reports whether call may wait for its client on the loop. Otherwise its handler refuses it after a hand-over.
func (c *loopConnection) admitMemory(call *loopCall) bool {
	c.releaseMemory(call)
	byteCount := call.countMemoryBytes()
	if c.unchargedBytes+byteCount > maxUnchargedLoopBytes {
		return c.chargeMemory(call, admission.Check, byteCount) == nil
	}
	call.unchargedBytes = byteCount
	c.unchargedBytes += byteCount
	return true
}

// chargeWait charges a call that is about to wait for its answer, if it is unusually large.
func (c *loopConnection) chargeWait(call *loopCall) *apierror.Error {
	if byteCount := call.countMemoryBytes(); byteCount > maxTypicalCallBytes {
		return c.chargeMemory(call, admission.Check, byteCount)
	}
	return nil
}

func (c *loopConnection) chargeMemory(call *loopCall, class admission.Class, byteCount int) (err *apierror.Error) {
	call.charge, err = c.server.api.Admission.StartRequest(cmp.Or(call.caller.GetSubject(), authn.RefusedSubject), class)
	return cmp.Or(err, call.charge.AddMemory(max(byteCount-maxTypicalCallBytes, 0)))
}

func (c *loopConnection) releaseMemory(call *loopCall) {
	c.unchargedBytes -= call.unchargedBytes
	call.unchargedBytes = 0
	call.charge.Finish()
}

// beginResponse returns the buffer to which the response message must be appended.
func (call *loopCall) beginResponse() []byte {
	return append(call.response[:0], make([]byte, messageHeaderBytes)...)
}

// sendResponse ends call with response, which extends the result of beginResponse.
func (c *loopConnection) sendResponse(call *loopCall, response []byte) {
	binary.BigEndian.PutUint32(response[1:], uint32(len(response)-messageHeaderBytes))
	call.response = response
	c.blockedCalls = append(c.blockedCalls, call)
	c.sendBlockedResponses()
	if len(c.blockedCalls) > 0 {
		byteCount := len(call.request) + len(response)
		for _, field := range call.fields {
			byteCount += int(field.Size())
		}
		c.setBufferedBytes(call, byteCount)
	}
}

// sendBlockedResponses sends each response whole or not at all, so that a hand-over finds none that has begun.
func (c *loopConnection) sendBlockedResponses() {
	for len(c.blockedCalls) > 0 {
		call := c.blockedCalls[0]
		if len(call.response) > min(int(c.initialSendWindow)+call.addedSendWindow, maxFrameBytes) {
			c.handOver()
			return
		} else if len(call.response) > c.sendWindow {
			return
		}
		c.sendWindow -= len(call.response)
		_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: call.streamID, BlockFragment: call.responseHeaderBlock, EndHeaders: true})
		_ = c.framer.WriteData(call.streamID, false, call.response)
		c.sendTrailers(call, successTrailerBlock)
	}
}

func (c *loopConnection) sendError(call *loopCall, err error) {
	c.sendTrailers(call, appendStatus(call.responseHeaderBlock, status.Convert(err)))
}

func (c *loopConnection) sendTrailers(call *loopCall, block []byte) {
	writeHeaderBlock(c.framer, call.streamID, block, true)
	c.nextPingAt, c.earlyPingCount = 0, 0
	c.endCall(call)
}

func writeHeaderBlock(framer *http2.Framer, streamID uint32, block []byte, endsStream bool) {
	for start := 0; start == 0 || start < len(block); start += maxFrameBytes {
		end := min(start+maxFrameBytes, len(block))
		fragment, isLast := block[start:end], end == len(block)
		if start == 0 {
			_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: fragment, EndHeaders: isLast, EndStream: endsStream})
		} else {
			_ = framer.WriteContinuation(streamID, isLast, fragment)
		}
	}
}

func (c *loopConnection) endCall(call *loopCall) {
	delete(c.calls, call.streamID)
	if c.peakCallCount > 2*len(c.calls)+maxUnusedCallCount {
		// A map never shrinks, and maps.Clone keeps its capacity.
		c.calls, c.peakCallCount = maps.Collect(maps.All(c.calls)), len(c.calls)
	}
	c.setBufferedBytes(call, 0)
	if index := slices.Index(c.blockedCalls, call); index >= 0 {
		c.blockedCalls = slices.Delete(c.blockedCalls, index, index+1)
	}
	if call.ctx != nil {
		// Another goroutine still uses the call, so it is not pooled.
		call.ctx.endWithError(context.Canceled)
		return
	}
	clear(call.fields)
	clear(call.batch.Checks)
	*call = loopCall{
		fields: call.fields, request: call.request[:0], response: call.response, batch: protocol.CheckBatch{Checks: call.batch.Checks[:0]},
	}
	if call.countMemoryBytes() <= maxPooledCallBytes {
		loopCallPool.Put(call)
	}
}
