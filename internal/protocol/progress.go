package protocol

import (
	"slices"
	"time"

	"polaris.example/grantd/internal/protocol/lease"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/relay"
	"polaris.example/grantd/internal/wire"
)

// maxPromisedHolderCount bounds the size of a progress message. With more holders a release takes two hops.
const maxPromisedHolderCount = 64

func (l *leaseExchange) getProgress() *wire.Progress {
	return &wire.Progress{
		ReportedIndex: l.reportedIndex, AppliedIndex: l.node.summary.Index, ClearedIndex: l.clearedIndex, ReleasedIndex: l.releasedIndex,
		PromisedIndex: l.promise.Index, HonoredIncarnations: l.promise.Incarnations, AppliedHash: truncateHash(l.node.summary.Hash),
		MaxRoundTripNanos: int64(l.timing.maxRoundTrip), Holding: l.holding, SubleaseDelayNanos: int64(l.timing.subleaseDelay),
	}
}

func (l *leaseExchange) handleProgress(from sender, progress *wire.Progress) {
	now, peer := l.node.getLeaseClock(), l.node.peers.GetPeer(from.Node)
	peer.AppliedIndex, peer.MaxRoundTrip = progress.GetAppliedIndex(), time.Duration(progress.GetMaxRoundTripNanos())
	peer.SubleaseDelay = time.Duration(progress.GetSubleaseDelayNanos())
	l.lag.observeApplied(from.raftID, peer.AppliedIndex)
	l.grantor.ObserveApplied(from.HolderID, peer.AppliedIndex)
	l.observeReport(now, from.HolderID, progress.GetReportedIndex(), progress.GetHolding(), peer)
	promise := lease.Promise{Index: progress.GetPromisedIndex(), Incarnations: progress.GetHonoredIncarnations()}
	l.release.ObserveGrantor(from.raftID, promise, progress.GetClearedIndex())
	l.release.ObserveReleased(progress.GetReleasedIndex())
	for _, holder := range progress.GetForwarded() {
		l.observeReport(now, lease.HolderID{Node: holder.Node, Incarnation: holder.Incarnation}, holder.ReportedIndex, false, peer)
	}
	if progress.GetForwardingRequested() {
		l.relayed.AddForwarded(&wire.ForwardedProgress{Node: from.Node, Incarnation: from.Incarnation, ReportedIndex: progress.ReportedIndex})
	}
}

// advanceRelease recomputes the indexes and the round that follow from the cores' inputs.
func (l *leaseExchange) advanceRelease(now time.Duration) {
	l.advanceReport(now)
	if membership.IsGrantor(l.member.self) {
		l.clearedIndex, l.promise = l.grantor.AdvanceCleared(now), l.grantor.GetPromise(now)
		if len(l.promise.Incarnations) > maxPromisedHolderCount {
			l.promise = lease.Promise{}
		}
		l.release.ObserveGrantor(l.member.raftID, l.promise, l.clearedIndex)
	}
	l.releasedIndex = l.release.AdvanceReleased(l.member.quorum, l.node.summary.Index)
	l.advanceAcknowledged(now)
	round := l.holder.GetConfirmedRound(l.member.quorum)
	if round > l.confirmedRound {
		l.confirmedAt = l.node.tick
		l.node.isDiskProved = true
		l.node.links.ObserveConfirmedRound(round)
	}
	l.confirmedRound = round
	l.member.restoreTrust()
}

// getReadIndex returns the index as of which checks are decided. It includes the membership whose majority they count.
func (l *leaseExchange) getReadIndex() uint64 {
	return max(l.reportedIndex, l.releasedIndex, l.holder.GetBarrierIndex(), l.node.loadedIndex, l.member.membership.Index)
}

// isProgressDue reports whether the voters need a progress message now. Rounds repeat all of its content.
func (l *leaseExchange) isProgressDue(now time.Duration) bool {
	sent := l.sentProgress
	if l.member.isCheckReplica() {
		return l.reportedIndex != sent.GetReportedIndex() && l.hasIntervalPassed(now, l.sentAt, relay.GetProgressInterval(len(l.node.nodes)))
	}
	if l.reportedIndex != sent.GetReportedIndex() || l.holding != sent.GetHolding() ||
		!slices.Equal(l.promise.Incarnations, sent.GetHonoredIncarnations()) {
		return true
	}
	isClearedNeeded := l.clearedIndex != sent.GetClearedIndex() && l.promise.Index == 0
	return (isClearedNeeded || l.relayed.HasForwarded()) && l.hasIntervalPassed(now, l.sentAt, FlushInterval)
}

// hasIntervalPassed requests a wakeup for the end of the interval if it has not.
func (l *leaseExchange) hasIntervalPassed(now, start, interval time.Duration) bool {
	if now >= start+interval || !l.timing.isEnabled {
		return true
	}
	l.node.requestWakeup(now, start+interval)
	return false
}

func (l *leaseExchange) reportToVoters(now time.Duration) {
	if !l.isProgressDue(now) {
		return
	}
	progress, relayRaftID := l.getProgress(), l.member.selectRelay()
	progress.ForwardingRequested, progress.Forwarded = relayRaftID != 0, l.relayed.TakeForwarded()
	l.sentProgress, l.sentAt = progress, now
	l.sendProgress(progress, func(member *wire.Member) bool {
		return member.Role != wire.Member_LEARNER && (relayRaftID == 0 || member.RaftId == relayRaftID)
	})
}

// reportToCheckReplicas sends the released index to those that this voter relays for, and to
// those without a relay. Only their own writes and racing checks wait for it.
func (l *leaseExchange) reportToCheckReplicas(now time.Duration) {
	if !membership.IsGrantor(l.member.self) || l.releasedIndex == l.relayedIndex ||
		!l.hasIntervalPassed(now, l.relayedAt, relay.GetProgressInterval(len(l.node.nodes))) {
		return
	}
	l.relayedIndex, l.relayedAt = l.releasedIndex, now
	l.sendProgress(l.getProgress(), func(member *wire.Member) bool {
		relayRaftID := l.node.peers.GetPeer(member.Node).RelayRaftID
		return member.Role == wire.Member_LEARNER && (relayRaftID == 0 || relayRaftID == l.member.raftID)
	})
}

func (l *leaseExchange) sendProgress(progress *wire.Progress, isRecipient func(*wire.Member) bool) {
	body := &wire.Envelope_Progress{Progress: progress}
	for _, member := range l.member.membership.Members {
		if member.RaftId != l.member.raftID && isRecipient(member) {
			l.member.sendTo(member.Node, member.RaftId, &wire.Envelope{Body: body})
		}
	}
}
