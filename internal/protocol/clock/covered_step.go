package clock

import (
	"time"

	"polaris.example/grantd/internal/model"
)

// The drift bound would widen a baseline until it reaches the stepped witnesses, which is no correction.
// So while they run at the right rate, they measure the elapsed time, and the baseline keeps its offset from them.

// offsetMargin is how far the drift bound widens a baseline on each side before a coveredStep narrows it.
const offsetMargin = 25 * time.Millisecond

// coveredStep relates the baseline to the witnesses that contradict it.
type coveredStep struct {
	// witnessTime is a baseline of the stepped time.
	witnessTime baseline
	// minOffset and maxOffset bound true time less the stepped time.
	minOffset, maxOffset time.Duration
}

func newCoveredStep(expected, witnessed model.Interval, now Reading) coveredStep {
	return coveredStep{
		witnessTime: newBaseline(witnessed, now),
		minOffset:   expected.Earliest.Sub(witnessed.Latest) - offsetMargin,
		maxOffset:   expected.Latest.Sub(witnessed.Earliest) + offsetMargin,
	}
}

func intersectIntervals(a, b model.Interval) model.Interval {
	return model.Interval{Earliest: max(a.Earliest, b.Earliest), Latest: min(a.Latest, b.Latest)}
}

// narrowByCoveredStep measures the offset anew after another step, or a fault of a timebase.
// A step that no other voters see is a freeze of this machine, which the drift bound may absorb.
func (t *Tracker) narrowByCoveredStep(witnessed model.Interval, now Reading) {
	step, expected := &t.coveredStep, t.baseline.getInterval(now)
	continued := intersectIntervals(step.witnessTime.getInterval(now), witnessed)
	narrowed := intersectIntervals(expected, continued.Advance(step.minOffset, step.maxOffset))
	if !step.witnessTime.isSet || min(continued.GetWidth(), narrowed.GetWidth()) < 0 || now.HasDisagreementSince(step.witnessTime.reading) {
		*step = newCoveredStep(expected, witnessed, now)
		return
	}
	step.witnessTime = newBaseline(continued, now)
	if t.countSteppedVoters(witnessed, now) >= narrowingVoterCount {
		t.baseline = newBaseline(narrowed, now)
	}
}
