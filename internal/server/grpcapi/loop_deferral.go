package grpcapi

import (
	"golang.org/x/net/http2"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/eventloop"
)

var errDeferredTimeout = apierror.New(apierror.Overloaded, "the call's grpc-timeout passed while the check waited for a processor")

// startOrDeferCall defers a check of a connection with a backlog, so that the calls and cancellations behind it are
// read first. That input ends, because the limit on calls stops a client whose checks are not answered.
func (c *loopConnection) startOrDeferCall(call *loopCall) {
	defer c.updateCallLimit()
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

func (c *loopConnection) isDeferralFull() bool {
	return len(c.deferredIDs) >= initialCallLimit || len(c.deferredIDs) > 0 && len(c.calls) >= c.callLimit
}

// updateCallLimit raises the limit if the calls that reach it need no processor, so that a revocation gets a stream.
// It lowers the limit under a backlog, because reading the excess would take the time of the checks that can be answered.
func (c *loopConnection) updateCallLimit() {
	switch {
	case c.phase == phaseEnded:
	case len(c.deferredIDs) >= initialCallLimit:
		c.setCallLimit(initialCallLimit)
	case len(c.deferredIDs) == 0 && len(c.calls) >= initialCallLimit:
		c.setCallLimit(maxCallsPerConnection)
	}
}

func (c *loopConnection) setCallLimit(limit int) {
	if limit != c.callLimit {
		c.callLimit = limit
		_ = c.framer.WriteSettings(http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: uint32(limit)})
	}
}

// startDeferredCall starts the oldest deferred check, unless its caller has stopped waiting.
func (c *loopConnection) startDeferredCall() {
	defer c.updateCallLimit()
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
