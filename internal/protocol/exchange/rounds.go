package exchange

import (
	"time"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/lease"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/sublease"
	"polaris.example/grantd/internal/wire"
)

// SendRound adds the round, the durations and the progress to request, sends it to every voter, and returns the round.
func (e *Exchange) SendRound(now clock.Reading, request *wire.LeaseRequest) uint64 {
	request.Round = e.holder.StartRound(now)
	request.ExitGraceNanos = int64(sublease.MaxDuration)
	request.HonoredNanos = int64(e.durations.Honored)
	request.Progress = e.getProgress()
	request.CommitTiming = e.timing.commit
	body := &wire.Envelope_LeaseRequest{LeaseRequest: request}
	for _, member := range e.applied.Membership.Members {
		if member.Role != wire.Member_LEARNER {
			e.effects.Send(member.Node, member.RaftId, &wire.Envelope{Body: body})
		}
	}
	return request.Round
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
	if request.LeaseRequested && membership.FindMember(e.applied.Membership, from.RaftID) != nil {
		decoded.HonoredDuration = time.Duration(request.HonoredNanos)
	}
	reply := e.grantor.HandleRequest(now, from.HolderID, decoded)
	return &wire.LeaseReply{
		HolderIncarnation: from.Incarnation,
		Round:             reply.Round,
		BarrierIndex:      reply.BarrierIndex,
		Granted:           reply.Granted,
		Progress:          e.getProgress(),
	}
}

// HandleReply returns when the round of reply was sent, or false unless that is a recent round of this holder.
func (e *Exchange) HandleReply(now time.Duration, from Identity, reply *wire.LeaseReply) (sentAt clock.Reading, isRecent bool) {
	e.HandleProgress(now, from, reply.Progress)
	sentAt, isRecent = e.holder.GetSentAt(reply.Round)
	if !isRecent || reply.HolderIncarnation != e.self.Incarnation {
		return clock.Reading{}, false
	}
	e.holder.ObserveReply(from.RaftID, lease.Reply{
		Round: reply.Round, BarrierIndex: reply.BarrierIndex, Granted: reply.Granted, Endorsement: from.Read,
	})
	// A refused renewal means that writes wait for this replica. Returning the
	// lease ends their wait now instead of at its expiry.
	if !reply.Granted && e.holder.HasLease(from.RaftID) {
		e.returnLease(from.Node, from.RaftID)
	}
	return sentAt, true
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
	round, isHonored := e.holder.ReturnLease(raftID)
	if isHonored {
		// Checks here stop counting the lease at once, but agents rely on it until their subleases end.
		e.effects.SendAfterSubleases(node, raftID, &wire.Envelope{Body: &wire.Envelope_LeaseReturn{LeaseReturn: &wire.LeaseReturn{Round: round}}})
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
