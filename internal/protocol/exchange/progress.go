package exchange

import (
	"slices"
	"time"

	"polaris.example/grantd/internal/protocol/lease"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/relay"
	"polaris.example/grantd/internal/wire"
)

const (
	// maxPromisedHolderCount bounds the size of a progress message. With more holders a release takes two hops.
	maxPromisedHolderCount = 64
	// minProgressInterval limits the rate of the messages that only pass on the progress of other holders.
	minProgressInterval = 8 * time.Millisecond
	// minAppliedInterval does the same for those that only announce an apply. A report usually comes first, and carries it.
	minAppliedInterval = 24 * time.Millisecond
)

func (e *Exchange) getProgress(now time.Duration) *wire.Progress {
	return &wire.Progress{
		ReportedIndex: e.reportedIndex, AppliedIndex: e.applied.Index, ClearedIndex: e.clearedIndex, ReleasedIndex: e.releasedIndex,
		PromisedIndex: e.promise.Index, HonoredIncarnations: e.promise.Incarnations, AppliedHash: e.applied.Hash,
		OutcomeHash: e.applied.OutcomeHash, PropagationNanos: int64(e.propagation.GetRemainingDelay(now, e.releasedIndex)),
		MaxRoundTripNanos: int64(e.timing.maxRoundTrip), Holding: e.isHoldingReport, SubleaseDelayNanos: int64(e.timing.subleaseDelay),
	}
}

// HandleProgress records the indexes and the promise of a peer.
func (e *Exchange) HandleProgress(now time.Duration, from Identity, progress *wire.Progress) {
	peer := e.peers.GetPeer(from.Node)
	peer.AppliedIndex, peer.MaxRoundTrip = progress.GetAppliedIndex(), time.Duration(progress.GetMaxRoundTripNanos())
	peer.SubleaseDelay = time.Duration(progress.GetSubleaseDelayNanos())
	e.lag.observeApplied(from.RaftID, peer.AppliedIndex)
	e.grantor.ObserveApplied(from.HolderID, peer.AppliedIndex)
	e.observeReport(now, from.HolderID, progress.GetReportedIndex(), progress.GetHolding(), peer)
	promise := lease.Promise{Index: progress.GetPromisedIndex(), Incarnations: progress.GetHonoredIncarnations(), Endorsement: from.Release}
	e.release.ObserveGrantor(from.RaftID, promise, progress.GetClearedIndex())
	e.observeAnnouncement(now, progress, peer)
	e.release.ObserveReleased(progress.GetReleasedIndex())
	for _, holder := range progress.GetForwarded() {
		e.observeReport(now, lease.HolderID{Node: holder.Node, Incarnation: holder.Incarnation}, holder.ReportedIndex, false, peer)
	}
	if progress.GetForwardingRequested() {
		e.relayed.AddForwarded(&wire.ForwardedProgress{Node: from.Node, Incarnation: from.Incarnation, ReportedIndex: progress.ReportedIndex})
	}
}

// advanceRelease recomputes the promise and the cleared and released indexes.
func (e *Exchange) advanceRelease(now time.Duration, endorsement membership.Endorsement) {
	if e.applied.IsGrantor {
		e.clearedIndex, e.promise = e.grantor.AdvanceCleared(now), e.grantor.GetPromise(now)
		if len(e.promise.Incarnations) > maxPromisedHolderCount {
			e.promise = lease.Promise{}
		}
		e.promise.Endorsement = endorsement
		e.release.ObserveGrantor(e.self.RaftID, e.promise, e.clearedIndex)
	}
	e.releasedIndex = e.release.AdvanceReleased(e.applied.Quorum, e.applied.Index)
}

// isProgressDue reports whether the voters need a progress message now. Rounds repeat all of its content.
func (e *Exchange) isProgressDue(now time.Duration, local Local) bool {
	sent := e.sentProgress
	if local.IsCheckReplica {
		return e.reportedIndex != sent.GetReportedIndex() && e.HasIntervalPassed(now, e.sentAt, relay.GetProgressInterval(local.NodeCount))
	}
	if e.reportedIndex != sent.GetReportedIndex() || e.isHoldingReport != sent.GetHolding() ||
		!slices.Equal(e.promise.Incarnations, sent.GetHonoredIncarnations()) {
		return true
	}
	if e.timing.isBulkLoad && e.applied.Index != sent.GetAppliedIndex() && e.HasIntervalPassed(now, e.sentAt, minAppliedInterval) {
		return true
	}
	isClearedNeeded := e.clearedIndex != sent.GetClearedIndex() && e.promise.Index == 0
	return (isClearedNeeded || e.relayed.HasForwarded()) && e.HasIntervalPassed(now, e.sentAt, minProgressInterval)
}

// HasIntervalPassed reports whether interval has passed since start, and otherwise requests a wakeup for
// its end. It is always true while timing is disabled, because the lease clock may then stand still.
func (e *Exchange) HasIntervalPassed(now, start, interval time.Duration) bool {
	if now >= start+interval || !e.timing.isEnabled {
		return true
	}
	e.effects.RequestWakeup(now, start+interval)
	return false
}

func (e *Exchange) reportToVoters(now time.Duration, local Local) {
	if !e.isProgressDue(now, local) {
		return
	}
	progress, relayRaftID := e.getProgress(now), local.RelayRaftID
	progress.ForwardingRequested, progress.Forwarded = relayRaftID != 0, e.relayed.TakeForwarded()
	e.sentProgress, e.sentAt = progress, now
	e.sendProgress(progress, func(member *wire.Member) bool {
		return member.Role != wire.Member_LEARNER && (relayRaftID == 0 || member.RaftId == relayRaftID)
	})
}

// reportToCheckReplicas sends the released index to those that this voter relays for, and to
// those without a relay. Only their own writes and racing checks wait for it.
func (e *Exchange) reportToCheckReplicas(now time.Duration, nodeCount int) {
	if !e.applied.IsGrantor || e.releasedIndex == e.relayedIndex ||
		!e.HasIntervalPassed(now, e.relayedAt, relay.GetProgressInterval(nodeCount)) {
		return
	}
	e.relayedIndex, e.relayedAt = e.releasedIndex, now
	e.sendProgress(e.getProgress(now), func(member *wire.Member) bool {
		relayRaftID := e.peers.GetPeer(member.Node).RelayRaftID
		return member.Role == wire.Member_LEARNER && (relayRaftID == 0 || relayRaftID == e.self.RaftID)
	})
}

func (e *Exchange) sendProgress(progress *wire.Progress, isRecipient func(*wire.Member) bool) {
	body := &wire.Envelope_Progress{Progress: progress}
	for _, member := range e.applied.Membership.Members {
		if member.RaftId != e.self.RaftID && isRecipient(member) {
			e.effects.Send(member.Node, member.RaftId, &wire.Envelope{Body: body})
		}
	}
}
