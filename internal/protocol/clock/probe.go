package clock

import (
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/wire"
)

// A lease round shows that the other voters' replies are new, but not that the observations in them are. Voters that
// froze together forward observations from before the freeze, which agree with each other and with the local one.
// Each round therefore probes the local witness, and proves the time only once that has answered.
// Each voter probes its own witness before it replies, because the local one can be wrong.
//
// A probe is not forwarded, so that other replicas need not verify a signature for each round.

// probe is what the local witness has answered since the last periodic poll.
type probe struct {
	// answer is the last accepted one, if any.
	answer sample
	// round was closed to new calls before the witness signed answer, or without one the periodic observation.
	round uint64
	// sequence is Poll.Sequence of the same exchange.
	sequence uint64
}

// observeAnswer ignores an answer that contradicts the periodic one. The next periodic poll then tests the step limits.
func (p *probe) observeAnswer(answer, periodic sample, poll Poll) {
	if periodic = periodic.advanceTo(answer.reading); periodic.isLive() && answer.getInterval().Overlaps(periodic.getInterval()) {
		p.answer, p.round, p.sequence = answer, poll.Round, poll.Sequence
	}
}

// coverAnswer raises the upper bound of local to that of the answer, because a freeze can be shorter than their widths.
func (p *probe) coverAnswer(local model.Interval, now Reading) model.Interval {
	if p.answer.observation != nil {
		local.Latest = max(local.Latest, p.answer.advanceTo(now).getInterval().Latest)
	}
	return local
}

// GetProbedEvidence returns GetLocalEvidence for a lease reply. Its age reaches the upper bound of the latest probe.
func (t *Tracker) GetProbedEvidence(now Reading) *wire.Evidence {
	signed := t.GetLocalEvidence(now)
	if signed != nil {
		local := t.local.latest.advanceTo(now).getInterval()
		signed.MaxAgeNanos += int64(t.probe.coverAnswer(local, now).Latest.Sub(local.Latest))
	}
	return signed
}
