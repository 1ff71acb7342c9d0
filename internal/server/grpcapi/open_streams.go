package grpcapi

import (
	"context"
	"encoding/binary"
	"math"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/tap"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/server/eventloop"
)

const (
	// maxUnchargedBytes bounds what grpc-go holds for the calls of a connection while no admission.Request is charged for it.
	maxUnchargedBytes = 64 << 10
	// unchargedTimeout is how long a connection stays unread beyond that bound. It covers the wait for an identity provider's keys.
	unchargedTimeout = authn.HandshakeTimeout
	// streamBytes is grpc-go's state of a stream, without its headers.
	streamBytes = 1 << 10
	// maxTypicalHeadBytes are covered by the charge for a request.
	maxTypicalHeadBytes = 2 << 10
	// writeQuotaBytes is how much grpc-go queues for a stream before the next message must wait.
	writeQuotaBytes      = 64 << 10
	transferPollInterval = 5 * time.Second
)

// openStreams follows the streams of a connection on grpc-go by their frames. grpc-go keeps the input and
// the response of a stream until it has sent the trailers, which the client can delay indefinitely, and reports no such event.
type openStreams struct {
	// input and lastStreamID belong to the reader, and output to the writer.
	input, output frameScanner
	lastStreamID  uint32

	mutex sync.Mutex
	// streams is nil once the connection is closed.
	streams        map[uint32]*openStream
	unchargedBytes int
	// released, unless nil, is closed once unchargedBytes is within its bound.
	released chan struct{}
	// The writer drops the response of a reset stream, so resetStreamIDs stay open while isWriting.
	isWriting      bool
	resetStreamIDs []uint32
}

// openStream is the memory of one stream. Its methods do nothing if it is nil, as for a call on an event loop.
type openStream struct {
	owner     *openStreams
	headBytes int
	// consumedBytes changes under the owner's mutex, because a session's receiver can outlive its handler.
	// Like the other counts, it includes headBytes.
	consumedBytes int
	// queuedBytes, which belongs to the handler too, bounds the responses of a streaming call that grpc-go may still hold.
	queuedBytes int

	// The owner's mutex guards the remaining fields. An admission.Request is charged for the first chargedBytes of receivedBytes.
	receivedBytes, chargedBytes, unchargedBytes int
	request                                     admission.Request
	hasRequest, isReset, isClosed               bool
	// transferDeadline, unless 0, is when the client must have sent the request or read the response, by eventloop.ReadClock.
	transferDeadline time.Duration
	isLastTransfer   bool
	output           outputCharges
}

type openStreamKey struct{}

// trackStream is the tap.ServerInHandle, which grpc-go's reader calls directly after it has read the headers of a stream.
func trackStream(ctx context.Context, info *tap.Info) (context.Context, error) {
	c := getConnection(ctx)
	o := &c.streams
	s := &openStream{owner: o, headBytes: streamBytes}
	for name, values := range info.Header {
		for _, value := range values {
			s.headBytes += int(hpack.HeaderField{Name: name, Value: value}.Size())
		}
	}
	s.receivedBytes, s.consumedBytes = s.headBytes, s.headBytes
	if !c.socket.IsAnonymous() {
		s.chargedBytes = math.MaxInt // The handler is about to admit or refuse the call.
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if s.isClosed = o.streams == nil; !s.isClosed {
		o.streams[o.lastStreamID] = s
	}
	s.updateUnchargedBytes()
	return context.WithValue(ctx, openStreamKey{}, s), nil
}

func findOpenStream(ctx context.Context) *openStream {
	s, _ := ctx.Value(openStreamKey{}).(*openStream)
	return s
}

// updateUnchargedBytes needs the mutex.
func (s *openStream) updateUnchargedBytes() {
	o, byteCount := s.owner, 0
	if !s.isClosed {
		// One stream alone never stops the reader, because receivedBytes includes padding, which nobody consumes.
		byteCount = min(max(s.receivedBytes-s.chargedBytes, 0), maxUnchargedBytes)
	}
	o.unchargedBytes += byteCount - s.unchargedBytes
	s.unchargedBytes = byteCount
	if o.released != nil && o.unchargedBytes <= maxUnchargedBytes {
		close(o.released)
		o.released = nil
	}
}

func (s *openStream) setChargedBytes(byteCount int) {
	if s == nil {
		return
	}
	s.owner.mutex.Lock()
	defer s.owner.mutex.Unlock()
	if !s.hasRequest {
		s.chargedBytes = byteCount
		s.updateUnchargedBytes()
	}
}

// chargeHead charges request for unusually large headers, and declares that its handler reserves memory for the next input.
func (s *openStream) chargeHead(request *admission.Request) *apierror.Error {
	s.setChargedBytes(math.MaxInt)
	if s == nil || s.headBytes+s.queuedBytes <= maxTypicalHeadBytes {
		return nil
	}
	return request.AddMemory(s.headBytes + s.queuedBytes)
}

// chargeResponse charges request for the next response of a streaming call.
func (s *openStream) chargeResponse(request *admission.Request, byteCount int) *apierror.Error {
	previousBytes := s.queuedBytes
	s.queuedBytes = min(s.queuedBytes, writeQuotaBytes) + byteCount
	return request.AddMemory(max(s.queuedBytes-previousBytes, 0))
}

// startTransfer limits how long the client can keep a call charged, which would otherwise outlast its credential.
func (s *openStream) startTransfer() { s.setTransferDeadline(eventloop.ReadClock() + uploadTimeout) }

func (s *openStream) setTransferDeadline(deadline time.Duration) {
	if s == nil {
		return
	}
	s.owner.mutex.Lock()
	defer s.owner.mutex.Unlock()
	if !s.isLastTransfer {
		s.transferDeadline = deadline
	}
}

// startLastTransfer is startTransfer for the trailers of a call whose handler may still be running.
func (s *openStream) startLastTransfer() {
	s.owner.mutex.Lock()
	defer s.owner.mutex.Unlock()
	s.transferDeadline, s.isLastTransfer = eventloop.ReadClock()+uploadTimeout, true
}

// watchTransfers calls closeConnection once a transfer is overdue, unless the connection closes first.
func (o *openStreams) watchTransfers(closeConnection func()) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	now := eventloop.ReadClock()
	for _, s := range o.streams {
		if s.transferDeadline != 0 && s.transferDeadline < now || s.output.isOverdue(now) {
			go closeConnection()
			return
		}
	}
	if o.streams != nil {
		time.AfterFunc(transferPollInterval, func() { o.watchTransfers(closeConnection) })
	}
}

func (s *openStream) consumeMessage(byteCount int) {
	if s != nil {
		s.owner.mutex.Lock()
		defer s.owner.mutex.Unlock()
		s.consumedBytes += messageHeaderBytes + byteCount
	}
}

// limitCharge declares that the handler has reserved no memory for the input after the consumed messages.
func (s *openStream) limitCharge() {
	if s != nil {
		s.setChargedBytes(s.consumedBytes)
		s.setTransferDeadline(0)
	}
}

// takeRequest moves the charge of a handler that has returned err to s, which finishes it when the stream closes.
func (s *openStream) takeRequest(request *admission.Request, err *apierror.Error) {
	if s == nil || *request == (admission.Request{}) || err != nil && err.Reason == apierror.Overloaded {
		return
	}
	request.EndStep()
	s.owner.mutex.Lock()
	defer s.owner.mutex.Unlock()
	if !s.isClosed {
		s.request, s.hasRequest, *request = *request, true, admission.Request{}
		s.chargedBytes = s.consumedBytes
		s.updateUnchargedBytes()
	}
}

// endHandler makes the headers and the unconsumed input of s uncharged, unless it has taken a request.
func (s *openStream) endHandler() {
	if s != nil {
		s.owner.mutex.Lock()
		consumedBytes := s.consumedBytes
		s.owner.mutex.Unlock()
		s.setChargedBytes(consumedBytes - s.headBytes)
	}
}

// closeStream needs the mutex.
func (o *openStreams) closeStream(streamID uint32) {
	if s := o.streams[streamID]; s != nil {
		delete(o.streams, streamID)
		s.isClosed = true
		s.updateUnchargedBytes()
		s.request.Finish()
		s.output.finishCharges(math.MaxInt)
	}
}

func (o *openStreams) closeAllStreams() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for streamID := range o.streams {
		o.closeStream(streamID)
	}
	o.streams = nil
}

// waitForCapacity returns once the reader may continue. After an error, the connection must close.
func (o *openStreams) waitForCapacity(ctx context.Context) error {
	o.mutex.Lock()
	if o.unchargedBytes <= maxUnchargedBytes {
		o.mutex.Unlock()
		return nil
	}
	released := make(chan struct{})
	o.released = released
	o.mutex.Unlock()
	select {
	case <-released:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(unchargedTimeout):
		return apierror.New(apierror.LimitExceeded, "calls that are not admitted exceed the limit of %d bytes", maxUnchargedBytes)
	}
}

func (o *openStreams) observeInput(data []byte) {
	o.input.scanFrames(data, func(header http2.FrameHeader) {
		if header.Type == http2.FrameHeaders {
			o.lastStreamID = header.StreamID
			return
		}
		o.mutex.Lock()
		defer o.mutex.Unlock()
		switch s := o.streams[header.StreamID]; {
		case s == nil || s.isReset:
		case header.Type == http2.FrameData:
			s.receivedBytes += int(header.Length)
			s.updateUnchargedBytes()
		case header.Type == http2.FrameRSTStream && o.isWriting:
			s.isReset, o.resetStreamIDs = true, append(o.resetStreamIDs, header.StreamID)
		case header.Type == http2.FrameRSTStream:
			o.closeStream(header.StreamID)
		}
	})
}

func (o *openStreams) startWrite() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.isWriting = true
}

func (o *openStreams) finishWrite(data []byte) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, streamID := range o.resetStreamIDs {
		o.closeStream(streamID)
	}
	o.isWriting, o.resetStreamIDs = false, nil
	o.output.scanFrames(data, func(header http2.FrameHeader) {
		if header.Type == http2.FrameRSTStream || header.Type == http2.FrameHeaders && header.Flags.Has(http2.FlagHeadersEndStream) {
			o.closeStream(header.StreamID)
		} else if s := o.streams[header.StreamID]; s != nil && header.Type == http2.FrameData {
			s.output.observeSentBytes(int(header.Length))
		}
	})
}

// frameScanner finds the frame headers in one direction of a connection, however its bytes are split.
type frameScanner struct {
	// skippedBytes precede the next header, of which headerLength bytes are in header.
	skippedBytes, headerLength int
	header                     [frameHeaderBytes]byte
}

func (s *frameScanner) scanFrames(data []byte, visitHeader func(http2.FrameHeader)) {
	for len(data) > s.skippedBytes {
		data = data[s.skippedBytes:]
		byteCount := copy(s.header[s.headerLength:], data)
		data, s.skippedBytes, s.headerLength = data[byteCount:], 0, s.headerLength+byteCount
		if s.headerLength == frameHeaderBytes {
			s.skippedBytes, s.headerLength = getFrameSize(s.header[:])-frameHeaderBytes, 0
			visitHeader(http2.FrameHeader{
				Length: uint32(s.skippedBytes), Type: http2.FrameType(s.header[3]), Flags: http2.Flags(s.header[4]),
				StreamID: binary.BigEndian.Uint32(s.header[5:]) & math.MaxInt32,
			})
		}
	}
	s.skippedBytes -= len(data)
}
