package protocol

import (
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/exchange"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

const (
	// receiptInterval is how often the leader tells the origin of an unreleased proposal that it has it. The origin
	// would otherwise send a second copy, and could then no longer report a refusal of the first as final.
	receiptInterval = 250 / clock.MillisecondsPerTick
	// maxReceiptCount bounds the receipts in one message. The origin of any further proposal sends it again.
	maxReceiptCount = 10_000
)

// scheduledReceipt is due for the member raftID at dueAt, unless its proposal is released by then.
type scheduledReceipt struct {
	raftID, originIncarnation, requestID uint64
	dueAt                                clock.Ticks
}

func (l *leadership) handleProposal(from exchange.Identity, proposal *wire.Proposal) {
	if l.sequencer.IsAdmitted(proposal.OriginIncarnation, proposal.RequestId) {
		return
	}
	l.sequencer.SetNextRounds(l.requestEvidence(proposal))
	if arrival := int64(l.getLatestArrivalTime()); arrival != proposal.LatestArrivalUnixNanos {
		// The leader's own proposal can still wait in the transport's queue for an earlier leader, so it must not change.
		proposal = &wire.Proposal{
			OriginIncarnation: proposal.OriginIncarnation, RequestId: proposal.RequestId, Caller: proposal.Caller, Writes: proposal.Writes,
			Format: proposal.Format, OrderConstraints: proposal.OrderConstraints, LatestArrivalUnixNanos: arrival,
		}
	}
	if !l.sequencer.AdmitProposal(proposal) {
		refusal := &wire.ProposalRefusal{OriginIncarnation: proposal.OriginIncarnation, RequestId: proposal.RequestId}
		l.member.sendTo(from.Node, from.RaftID, &wire.Envelope{Body: &wire.Envelope_ProposalRefusal{ProposalRefusal: refusal}})
		return
	}
	l.scheduleReceipt(scheduledReceipt{raftID: from.RaftID, originIncarnation: proposal.OriginIncarnation, requestID: proposal.RequestId})
}

func (l *leadership) scheduleReceipt(receipt scheduledReceipt) {
	receipt.dueAt = l.node.tick + receiptInterval
	l.scheduledReceipts = append(l.scheduledReceipts, receipt)
}

// collectReceipts fills dueReceipts. They need no message of their own, because every member gets a lease reply in each round.
func (l *leadership) collectReceipts() {
	for len(l.scheduledReceipts) > 0 && l.scheduledReceipts[0].dueAt <= l.node.tick {
		due := l.scheduledReceipts[0]
		l.scheduledReceipts = l.scheduledReceipts[1:]
		if !l.sequencer.IsAdmitted(due.originIncarnation, due.requestID) {
			continue
		}
		if receipts := l.dueReceipts[due.raftID]; len(receipts) < maxReceiptCount {
			l.dueReceipts[due.raftID] = append(receipts, &wire.ProposalReceipt{OriginIncarnation: due.originIncarnation, RequestId: due.requestID})
		}
		l.scheduleReceipt(due)
	}
}

func (l *leadership) takeReceipts(raftID uint64) []*wire.ProposalReceipt {
	receipts := l.dueReceipts[raftID]
	delete(l.dueReceipts, raftID)
	return receipts
}

// getLatestArrivalTime returns 0 unless the leader lacks a clock. The report of a removal then counts the grants that outlast the result.
func (l *leadership) getLatestArrivalTime() model.Time {
	n := l.node
	if bounds := n.GetTimeBounds(); bounds.IsConfirmed && n.summary.GetClusterFormat() >= migration.Format6 &&
		n.clocks.getClockFailure() != nil {
		return bounds.Latest
	}
	return 0
}
