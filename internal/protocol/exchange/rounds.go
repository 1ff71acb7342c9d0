package exchange

import (
	"cmp"
	"time"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/lease"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/sublease"
	"polaris.example/grantd/internal/wire"
)

// SendRound adds the round ID, the durations and the progress to request, sends it, and returns the round.
// recipients has the Raft IDs of the voters that get it, or is nil for all voters.
func (e *Exchange) SendRound(
	now clock.Reading,
	nonce uint64,
	durations lease.Durations,
	recipients membership.Values,
	request *wire.LeaseRequest,
) (round uint64) {
	round, request.Round = e.holder.StartRound(now, nonce, durations)
	request.Nonce = nonce
	request.ExitGraceNanos = int64(sublease.MaxDuration)
	request.HonoredNanos = int64(durations.Honored)
	request.Progress = e.getProgress(e.flushedAt)
	request.QuorumRoundTripNanos = int64(e.roundPlan.quorumRoundTrip)
	request.CommitTiming = e.timing.commit
	body := &wire.Envelope_LeaseRequest{LeaseRequest: request}
	for _, member := range e.applied.Membership.Members {
		if member.Role != wire.Member_LEARNER && (recipients == nil || recipients[member.RaftId] != 0) {
			e.effects.Send(member.Node, member.RaftId, &wire.Envelope{Body: body})
		}
	}
	return round
}

// HandleRequest returns the reply for the caller to complete and send, or nil if this replica is no grantor.
func (e *Exchange) HandleRequest(now time.Duration, from Identity, request *wire.LeaseRequest) *wire.LeaseReply {
	e.HandleProgress(now, from, request.Progress)
	if !e.applied.IsGrantor {
		return nil
	}
	decoded := lease.Request{
		Round: request.Round, ReportedIndex: request.Progress.GetReportedIndex(), AppliedIndex: request.Progress.GetAppliedIndex(),
		ExitGrace: time.Duration(request.ExitGraceNanos), IsBulkLoad: e.timing.isBulkLoad,
	}
	holder := membership.FindMember(e.applied.Membership, from.RaftID)
	var commitTiming *wire.CommitTiming
	if holder.GetRole() == wire.Member_LEARNER && e.timing.commit.GetPairCommitNanos() != 0 {
		commitTiming = e.timing.commit
	}
	if request.LeaseRequested && holder != nil {
		decoded.HonoredDuration = time.Duration(request.HonoredNanos)
	}
	reply := e.grantor.HandleRequest(now, from.HolderID, decoded)
	if e.applied.Quorum.GetFaultModel().GetQuorumOverlap() > 1 {
		// This reply has no endorsement, so it must not count in an earlier membership, which may have had five voters.
		reply.BarrierIndex = max(reply.BarrierIndex, e.applied.Membership.Index)
	}
	return &wire.LeaseReply{
		HolderIncarnation: from.Incarnation,
		Round:             reply.Round,
		Nonce:             request.Nonce,
		BarrierIndex:      reply.BarrierIndex,
		RoundBarrierIndex: e.grantor.GetBarrier(e.self.HolderID),
		Granted:           reply.Granted,
		CommitTiming:      commitTiming,
		Progress:          e.getProgress(now),
	}
}

// FindRound returns the round with the ID roundID, or 0 unless it is a recent round of this holder.
func (e *Exchange) FindRound(roundID uint64) uint64 {
	round, _ := e.holder.FindRound(roundID, 0)
	return round
}

// HandleReply returns the round of reply and when that was sent, or round 0 unless it is a recent round of this holder.
func (e *Exchange) HandleReply(now time.Duration, from Identity, reply *wire.LeaseReply) (round uint64, sentAt clock.Reading) {
	e.HandleProgress(now, from, reply.Progress)
	round, sentAt = e.holder.FindRound(reply.Round, reply.Nonce)
	if round == 0 || reply.HolderIncarnation != e.self.Incarnation {
		return 0, clock.Reading{}
	}
	if !e.applied.IsGrantor {
		e.peers.GetPeer(from.Node).CommitTiming = reply.CommitTiming
	}
	e.holder.ObserveReply(from.RaftID, lease.Reply{
		Round: round, BarrierIndex: reply.BarrierIndex, Granted: reply.Granted, Endorsement: from.Read,
		// Version 0.4.0 sends no round barrier. No grantor has cleared more than it has applied.
		RoundBarrierIndex: cmp.Or(reply.RoundBarrierIndex, reply.Progress.GetAppliedIndex()),
	})
	// A refused renewal means that writes wait for this replica. Returning the
	// lease ends their wait now instead of at its expiry.
	if !reply.Granted && e.holder.HasLease(from.RaftID) {
		e.returnLease(from.Node, from.RaftID)
	}
	return round, sentAt
}

// DiscardReplies forgets the replies of the voter raftID.
func (e *Exchange) DiscardReplies(raftID uint64) { e.holder.DiscardReplies(raftID) }

// HandleReturn ends the lease that its holder has returned.
func (e *Exchange) HandleReturn(from Identity, returned *wire.LeaseReturn) {
	e.grantor.HandleReturn(from.HolderID, returned.Round)
}

// HandleExit shortens the lease of a holder whose process has ended, and reports whether that was not known before.
func (e *Exchange) HandleExit(now time.Duration, holder lease.HolderID) bool {
	return e.grantor.HandleExit(now, holder)
}

// ReturnLeases stops using every lease, and tells the voters that honor one.
func (e *Exchange) ReturnLeases() {
	for _, member := range e.applied.Membership.Members {
		e.returnLease(member.Node, member.RaftId)
	}
}

func (e *Exchange) returnLease(node string, raftID uint64) {
	roundID, isHonored := e.holder.ReturnLease(raftID)
	if isHonored {
		// Checks here stop counting the lease at once, but agents rely on it until their subleases end.
		body := &wire.Envelope_LeaseReturn{LeaseReturn: &wire.LeaseReturn{Round: roundID}}
		e.effects.SendAfterSubleases(node, raftID, &wire.Envelope{Body: body})
	}
}

// advanceConfirmedRound reports whether the round rose. It can also fall, with the membership or after DiscardReplies.
func (e *Exchange) advanceConfirmedRound(tick clock.Ticks) bool {
	previousRound := e.confirmedRound
	e.confirmedRound = e.holder.GetConfirmedRound(e.applied.Quorum)
	if e.confirmedRound <= previousRound {
		return false
	}
	e.confirmedAt = tick
	return true
}
