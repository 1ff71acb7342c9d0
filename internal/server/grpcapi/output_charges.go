package grpcapi

import (
	"math"
	"time"

	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/eventloop"
)

// outputCharges keeps the requests of a session stream charged until the connection has taken their confirmations.
// SendMsg returns once grpc-go has queued a response, however large it is. The mutex of the stream's owner guards all fields.
type outputCharges struct {
	// queuedBytes counts the responses that were passed to grpc-go, and sentBytes the part that it has written.
	queuedBytes, sentBytes int
	// Each request gets one confirmation, in order.
	requestCount, confirmationCount int
	held                            []heldCharge
	// progressAt is when the stream last had nothing queued or sent some of it, by eventloop.ReadClock.
	progressAt time.Duration
}

type heldCharge struct {
	charge admission.Request
	// requestNumber counts from 1. endOffset is the value of queuedBytes after that request's confirmation, and math.MaxInt before it.
	requestNumber, endOffset int
}

// countRequest precedes the handling of a request. If isHeld, it takes over charge.
func (s *openStream) countRequest(charge *admission.Request, isHeld bool) {
	s.owner.mutex.Lock()
	defer s.owner.mutex.Unlock()
	o := &s.output
	if o.requestCount++; isHeld && !s.isClosed {
		o.held, *charge = append(o.held, heldCharge{*charge, o.requestCount, math.MaxInt}), admission.Request{}
	}
}

// countResponse precedes the sending of byteCount bytes. It returns how many of the earlier ones the client has not taken yet.
func (s *openStream) countResponse(byteCount int, isConfirmation bool) (backlogBytes int) {
	s.owner.mutex.Lock()
	defer s.owner.mutex.Unlock()
	o := &s.output
	if backlogBytes = o.queuedBytes - o.sentBytes; backlogBytes == 0 {
		o.progressAt = eventloop.ReadClock()
	}
	o.queuedBytes += messageHeaderBytes + byteCount
	if isConfirmation {
		o.confirmationCount++
		for index := range o.held {
			if o.held[index].requestNumber == o.confirmationCount {
				o.held[index].endOffset = o.queuedBytes
			}
		}
	}
	return backlogBytes
}

func (o *outputCharges) observeSentBytes(byteCount int) {
	o.sentBytes += byteCount
	if o.queuedBytes > 0 {
		o.progressAt = eventloop.ReadClock()
		o.finishCharges(o.sentBytes)
	}
}

// finishCharges releases the requests whose confirmations end at or before offset.
func (o *outputCharges) finishCharges(offset int) {
	for ; len(o.held) > 0 && o.held[0].endOffset <= offset; o.held = o.held[1:] {
		o.held[0].charge.Finish()
	}
}

// isOverdue reports whether the client keeps a request charged by reading nothing for uploadTimeout.
func (o *outputCharges) isOverdue(now time.Duration) bool {
	return len(o.held) > 0 && o.queuedBytes > o.sentBytes && now-o.progressAt > uploadTimeout
}
