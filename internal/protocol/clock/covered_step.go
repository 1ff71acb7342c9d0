package clock

import (
	"time"

	"polaris.example/grantd/internal/model"
)

// The drift bound would widen a baseline until it reaches the stepped witnesses, which is no correction.
// So while they run at the right rate, they measure the elapsed time, and the baseline keeps its offset from them.

// offsetMargin is how far the drift bound widens a baseline on each side before a coveredStep narrows it.
const offsetMargin = 25 * time.Millisecond

// stepOffset bounds true time less the time of stepped witnesses. The zero value is no step.
type stepOffset struct{ lower, upper time.Duration }

func (o stepOffset) isStep() bool { return o.lower > 0 || o.upper < 0 }

// getTrueTime returns the part of expected that is true time if witnessed has this offset. Its width is negative if there is none.
func (o stepOffset) getTrueTime(witnessed, expected model.Interval) model.Interval {
	return intersectIntervals(expected, witnessed.Advance(o.lower, o.upper))
}

// mayPersist reports whether witnessed can still have this step. The baseline expected contains true time however far
// a faulty timebase has widened it, so a step has been undone only if that leaves no possible true time.
func (o stepOffset) mayPersist(witnessed, expected model.Interval) bool {
	return o.isStep() && o.getTrueTime(witnessed, expected).GetWidth() >= 0
}

// coveredStep relates the baseline to the witnesses that contradict it.
type coveredStep struct {
	// witnessTime is a baseline of the stepped time.
	witnessTime baseline
	offset      stepOffset
	// isCommon is true once other voters have seen the step too. Any other is a freeze of this machine, which the drift bound may absorb.
	isCommon bool
	// timebaseError is how far the two local timebases have diverged beyond their drift bounds since offset was measured. The local
	// witness can have moved that far with a faulty one, and taken the quorum interval with it, which continueWitnessTime
	// does not see. pendingError is the part since the last estimate, which counts unless isWitnessTimeShared.
	timebaseError, pendingError time.Duration
	// isWitnessTimeShared is true if two other witnesses have shown witnessTime ever since the timebases last agreed.
	isWitnessTimeShared bool
}

func newCoveredStep(expected, witnessed model.Interval, now Reading) coveredStep {
	return coveredStep{
		witnessTime: newBaseline(witnessed, now),
		offset: stepOffset{
			lower: expected.Earliest.Sub(witnessed.Latest) - offsetMargin,
			upper: expected.Latest.Sub(witnessed.Earliest) + offsetMargin,
		},
	}
}

func intersectIntervals(a, b model.Interval) model.Interval {
	return model.Interval{Earliest: max(a.Earliest, b.Earliest), Latest: min(a.Latest, b.Latest)}
}

func joinIntervals(a, b model.Interval) model.Interval {
	return model.Interval{Earliest: min(a.Earliest, b.Earliest), Latest: max(a.Latest, b.Latest)}
}

// addTimebaseError takes the progress of the two timebases between two polls. The sum keeps the sign, so that jitter cancels.
func (s *coveredStep) addTimebaseError(host, counter time.Duration) {
	tolerance := 2 * (max(host, counter) / driftDivisor)
	s.pendingError = model.AddSaturating(s.pendingError, max(0, host-counter-tolerance)+min(0, host-counter+tolerance))
}

// getPresentOffset returns offset, widened by timebaseError.
func (s *coveredStep) getPresentOffset() stepOffset {
	margin := s.timebaseError.Abs()
	return stepOffset{lower: model.SubtractSaturating(s.offset.lower, margin), upper: model.AddSaturating(s.offset.upper, margin)}
}

// continueWitnessTime returns the part of witnessed that continues the stepped time, or false if the witnesses have
// moved again. The counter must show that too, because a faulty host clock would hide such a move.
func (s *coveredStep) continueWitnessTime(witnessed model.Interval, now Reading) (model.Interval, bool) {
	continued := intersectIntervals(s.witnessTime.getInterval(now), witnessed)
	byCounter := Reading{Host: s.witnessTime.reading.Host + now.Counter - s.witnessTime.reading.Counter, Counter: now.Counter}
	return continued, s.witnessTime.isSet && continued.GetWidth() >= 0 && continued.Overlaps(s.witnessTime.getInterval(byCounter))
}

// isInForce reports whether witnessed still has a common step, even if a faulty host clock has widened the baseline up to it.
func (s *coveredStep) isInForce(witnessed model.Interval, now Reading) bool {
	_, isContinued := s.continueWitnessTime(witnessed, now)
	return s.isCommon && s.offset.isStep() && isContinued
}

// hasCommonStep reports whether the witnesses of several voters have stepped to witnessed. Seeing a step takes two other
// voters. Keeping it takes one, because faulty counters can make the rest lose track of the stepped time.
func (t *Tracker) hasCommonStep(witnessed, expected model.Interval, now Reading) bool {
	steppedCount := t.countSteppedVoters(witnessed, now)
	return steppedCount >= narrowingVoterCount || t.coveredStep.isInForce(witnessed, now) ||
		steppedCount > 0 && t.commonStep.mayPersist(witnessed, expected)
}

// chargeTimebaseError adds pendingError to timebaseError, unless the sharingCount other witnesses
// that overlap witnessTime show that it has not moved.
func (s *coveredStep) chargeTimebaseError(sharingCount int, haveTimebasesAgreed bool) {
	s.isWitnessTimeShared = sharingCount >= narrowingVoterCount && (s.isWitnessTimeShared || haveTimebasesAgreed)
	if !s.isWitnessTimeShared {
		s.timebaseError = model.AddSaturating(s.timebaseError, s.pendingError)
	}
	s.pendingError = 0
}

// narrowByCoveredStep measures the offset anew once the witnesses have moved again.
func (t *Tracker) narrowByCoveredStep(witnessed model.Interval, now Reading) {
	step, expected := &t.coveredStep, t.baseline.getInterval(now)
	continued, isContinued := step.continueWitnessTime(witnessed, now)
	sharingCount := t.countVoters(func(voter *source) bool { return voter.hasLiveTimeIn(continued, now) })
	step.chargeTimebaseError(sharingCount, t.timebaseError < disagreementTolerance && !now.HasDisagreementSince(t.answeredAt))
	// An offset from while the quorum interval contained both times bounds nothing.
	if remeasured := newCoveredStep(expected, continued, now).offset; isContinued && remeasured.isStep() && !step.getPresentOffset().isStep() {
		step.offset, step.timebaseError = remeasured, 0
	}
	narrowed := step.getPresentOffset().getTrueTime(continued, expected)
	if !isContinued || narrowed.GetWidth() < 0 {
		*step = newCoveredStep(expected, witnessed, now)
		return
	}
	step.witnessTime = newBaseline(continued, now)
	step.isCommon = step.isCommon || t.countSteppedVoters(witnessed, now) >= narrowingVoterCount
	if step.isCommon {
		t.baseline = newBaseline(narrowed, now)
		if step.offset.isStep() {
			t.commonStep = step.offset
		}
	}
}
