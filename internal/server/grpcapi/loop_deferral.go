package grpcapi

import (
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/eventloop"
)

// maxDeferredCallCount limits how far the reading of a connection precedes its checks, so that endless input does not starve them.
const maxDeferredCallCount = 1024

var errDeferredTimeout = apierror.New(apierror.Overloaded, "the call's grpc-timeout passed while the check waited for a processor")

// startOrDeferCall defers a check of a connection with a backlog, so that the calls and cancellations behind it are
// read first.
func (c *loopConnection) startOrDeferCall(call *loopCall) {
	if !c.HasBacklog() || call.caller == nil || call.method.checkCodec == nil {
		c.startCall(call)
		return
	}
	if c.chargeMemory(call, admission.Deferred, call.countMemoryBytes()) != nil {
		c.releaseMemory(call)
		c.startCall(call)
		return
	}
	c.SetRank(c.socket.GetRank())
	call.deferredAt = eventloop.ReadClock()
	if c.deferredIDs = append(c.deferredIDs, call.streamID); len(c.deferredIDs) == 1 {
		c.SetDeferredStep(c.startDeferredCall)
	}
}

func (c *loopConnection) isDeferralFull() bool { return len(c.deferredIDs) > maxDeferredCallCount }

// startDeferredCall starts the oldest deferred check, unless its caller has stopped waiting.
func (c *loopConnection) startDeferredCall() {
	call := c.calls[c.deferredIDs[0]]
	if c.deferredIDs = c.deferredIDs[1:]; len(c.deferredIDs) == 0 {
		c.deferredIDs = nil
		c.SetDeferredStep(nil)
	}
	switch {
	case call == nil:
	// Unlike deferredAt, startedAt can precede the sending of the call.
	case call.timeout != 0 && !call.method.encodesErrors && eventloop.ReadClock()-call.deferredAt >= call.timeout:
		c.sendError(call, errDeferredTimeout)
	default:
		c.releaseMemory(call)
		c.startCall(call)
	}
}
