package protocol

import (
	"math"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/sequencer"
	"polaris.example/grantd/internal/wire"
)

// A freeze makes both bounds of the leader's interval too low. The lower bound is then still a bound, so an entry is
// right once its upper bound is at least a true time after its writes arrived. A lease round or a confirmation supplies one.

// witnessSilenceTimeout exceeds two polls of the witness.
const witnessSilenceTimeout = 250 / clock.MillisecondsPerTick

// hasClockForWrites is false as soon as writes wait for a silent witness to answer a probe,
// so that the handover need not wait for stale evidence.
func (l *leadership) hasClockForWrites() bool {
	n := l.node
	awaitsProbe := n.clocks.mayFreeze() && n.tick-n.clocks.polledAt >= witnessSilenceTimeout && !n.environment.GetConfirmation().HasConfirmers
	return !awaitsProbe && n.clocks.getClockFailure() == nil
}

// requestEvidence starts the round that proposal needs, and returns the first rounds after its arrival.
func (l *leadership) requestEvidence(proposal *wire.Proposal) sequencer.Rounds {
	n := l.node
	rounds := sequencer.Rounds{Lease: n.sentRound + 1, Confirmation: math.MaxUint64}
	if !n.clocks.mayFreeze() || writekind.AreRevocations(proposal.Writes) {
		return rounds
	}
	if n.environment.GetConfirmation().HasConfirmers {
		rounds.Confirmation = n.environment.JoinConfirmation()
	} else {
		n.RequestRound(rounds.Lease)
	}
	return rounds
}

// updateEvidenceRounds tells the sequencer which writes the clock evidence postdates. The next
// entry must count only evidence from minRound onward, and its interval must reach confirmedTime.
func (l *leadership) updateEvidenceRounds() (minRound uint64, confirmedTime model.Time) {
	n := l.node
	if !n.clocks.mayFreeze() {
		l.sequencer.SetEvidenceRounds(sequencer.Rounds{Lease: math.MaxUint64})
		return 0, model.MinTime
	}
	estimate, confirmed := n.clocks.getEstimate(), n.environment.GetConfirmation()
	rounds, confirmedTime := sequencer.Rounds{Lease: estimate.GetRound()}, model.MinTime
	now := n.environment.ReadClocks()
	if !confirmed.IsRefusal() && confirmed.IsNearEstimate(estimate, now, n.summary.Floor) {
		rounds.Confirmation, confirmedTime = confirmed.Round, confirmed.Interval.Latest
	} else if own, failure := estimate.GetInterval(now, 0, n.summary.Floor); failure == nil && confirmed.IsAheadOf(own) {
		confirmedTime = confirmed.Interval.Latest
	}
	l.sequencer.SetEvidenceRounds(rounds)
	return rounds.Lease, confirmedTime
}
