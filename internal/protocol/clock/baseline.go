package clock

import (
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/wire"
)

// With at most two falsetickers the quorum interval makes the baseline redundant. It protects
// against a step of many witnesses at once, such as a bad upstream server causes.
//
// The invariant: no witness moves a baseline, and every decision interval overlaps or covers it. Witnesses
// only narrow it. It moves by an admin's acceptance (acceptance.go), or by other voters' timebases (voter_baselines.go, short_freeze.go).

// maxCoveredWidth bounds a decision interval that covers a step. The drift bound doubles a step before the baseline reaches it.
const maxCoveredWidth = 2 * (maxForwardStep + maxBackwardStep)

// baseline is the time that follows from earlier decision intervals and the timebases alone.
type baseline struct {
	isSet    bool
	interval model.Interval
	reading  Reading
}

func newBaseline(interval model.Interval, now Reading) baseline {
	return baseline{isSet: true, interval: interval, reading: now}
}

// getInterval accepts a now that precedes b.reading, as that of a poll that waited in a queue.
func (b baseline) getInterval(now Reading) model.Interval {
	return b.interval.Advance(now.MinElapsedSince(b.reading)-b.reading.MaxElapsedSince(now), now.MaxElapsedSince(b.reading))
}

// getOffset returns how far interval is ahead of reference: a negative duration if it is behind, and 0 if they overlap.
func getOffset(interval, reference model.Interval) time.Duration {
	return max(0, interval.Earliest.Sub(reference.Latest)) + min(0, interval.Latest.Sub(reference.Earliest))
}

// coverBaseline widens estimate after an admitted step, so that it is right if either the witnesses or the timebases are.
// needsSteppedVoters says that the quorum interval depends on such witnesses, whatever their time.
func (t *Tracker) coverBaseline(estimate *Estimate, local model.Interval, needsSteppedVoters bool) {
	now, witnessed := estimate.reading, estimate.quorumHull
	// Otherwise a fast timebase would hide the step until a third voter has replied.
	expected := t.lowerUpperBound(t.baseline.getInterval(now), narrowingVoterCount, now)
	hasCommonStep := needsSteppedVoters || t.hasCommonStep(witnessed, expected, now)
	if !t.baseline.isSet || local.Overlaps(expected) && !hasCommonStep {
		return
	}
	estimate.hasStep = true
	estimate.coverInterval(expected.Advance(0, t.maxWitnessLead), t.config.MaxUncertainty)
	// Two falsetickers widen the quorum interval while the other witnesses are missing. That is no step of the local time.
	if local.Overlaps(expected) && !t.commonStep.isStep() && t.countSteppedVoters(local, now) < narrowingVoterCount {
		estimate.maxUncertainty = t.config.MaxUncertainty
	}
}

// coverInterval widens e to contain interval. maxUncertainty then bounds only the width of e.quorumHull.
func (e *Estimate) coverInterval(interval model.Interval, maxUncertainty time.Duration) {
	e.hull = joinIntervals(e.hull, interval)
	e.maxUncertainty = maxUncertainty + max(0, min(e.hull.GetWidth(), maxCoveredWidth)-e.quorumHull.GetWidth())
}

// countSteppedVoters returns the number of other voters whose witness overlaps witnessed, and contradicts their own
// baseline. No fault of a local timebase changes that.
func (t *Tracker) countSteppedVoters(witnessed model.Interval, now Reading) int {
	return t.countVoters(func(voter *source) bool { return voter.hasStep && voter.hasLiveTimeIn(witnessed, now) })
}

// hasLiveTimeIn reports whether the evidence of s is live at now, and overlaps interval.
func (s *source) hasLiveTimeIn(interval model.Interval, now Reading) bool {
	latest := s.latest.advanceTo(now)
	return latest.isLive() && latest.getInterval().Overlaps(interval)
}

// getCorrectedLatest returns the upper bound of v, plus the time by which the voter's witness is behind its own baseline.
// The evidence of two frozen voters looks fresh and agrees with such a witness, so only that baseline shows the freeze.
func (v vote) getCorrectedLatest(now Reading) model.Time {
	if other := v.origin.baseline; other.isSet {
		expected := other.getInterval(now)
		if lag := expected.Earliest.Sub(v.interval.Earliest); lag > getSignedInterval(v.origin.latest.observation).GetWidth() {
			// The baseline's upper bound counts only so far, because a faulty timebase can have raised it.
			return min(max(expected.Latest, v.interval.Latest), v.interval.Latest.Add(lag).Add(lag))
		}
	}
	return v.interval.Latest
}

// narrowBaseline intersects the baseline with the witnesses' interval in a valid estimate. After an admitted
// step the two are disjoint, until the step is undone or accepted (covered_step.go).
func (t *Tracker) narrowBaseline(estimate *Estimate) {
	now, witnessed := estimate.reading, estimate.witnessed
	expected := t.baseline.getInterval(now)
	t.isCoveringStep = estimate.hasStep && estimate.hull.GetWidth()-estimate.quorumHull.GetWidth() > widthTolerance
	switch {
	case !t.baseline.isSet || estimate.isAccepted:
		t.appliedAcceptance = appliedAcceptance{isSet: estimate.isAccepted, appliedAt: now}
		t.acceptance, t.refusal, t.tickedTime = baseline{}, stepRefusal{}, 0
		t.backwardStep, t.sharedBound = backwardStep{}, sharedBound{latest: witnessed.Latest, reading: now}
	case estimate.hasStep:
		t.maxWitnessLead = max(t.maxWitnessLead, estimate.localLatest.Sub(expected.Latest))
		t.narrowByCoveredStep(estimate.quorumHull, now)
		return
	default:
		// A witness whose counter has just failed can be wrong by as much as that counter.
		witnessed = intersectIntervals(witnessed.Advance(-t.timebaseError, t.timebaseError), expected)
	}
	t.baseline, t.maxWitnessLead, t.narrowedWidth = newBaseline(witnessed, now), 0, witnessed.GetWidth()
	t.coveredStep, t.commonStep, t.local.isProvisional = coveredStep{}, stepOffset{}, false
}

// minTickDuration is the least true duration of a tick. A time daemon can speed up the timer's clock by a tenth.
const minTickDuration = TickInterval * 9 / 10

// Tick must be called every TickInterval. A timer can be late but not early, so the ticks
// advance the baseline's lower bound while a slow timebase holds it back.
func (t *Tracker) Tick(now Reading) {
	if !t.baseline.isSet {
		return
	}
	t.updateIsolatedStep(now)
	expected := t.baseline.getInterval(now)
	t.tickedTime = min(max(t.tickedTime.Add(minTickDuration), expected.Earliest), expected.Latest)
	if earliest := t.tickedTime.Add(-maxTickLead); earliest > expected.Earliest {
		t.baseline = newBaseline(model.Interval{Earliest: earliest, Latest: expected.Latest}, now)
	}
}

// GetBaseline returns the baseline for a lease reply, or nil. A replica that refuses has one too.
func (t *Tracker) GetBaseline(now Reading) *wire.Baseline {
	if !t.baseline.isSet {
		return nil
	}
	message := encodeBaseline(t.baseline.getInterval(now))
	message.Provisional, message.BackwardStep = t.local.isProvisional, t.backwardStep.encodeStep(now)
	message.SharedLatestUnixNanos = int64(t.sharedBound.getSentLatest(t.baseline, now))
	return message
}

func encodeBaseline(interval model.Interval) *wire.Baseline {
	return &wire.Baseline{EarliestUnixNanos: int64(interval.Earliest), LatestUnixNanos: int64(interval.Latest)}
}

// decodeBaseline orders the bounds, which an earlier release can have exchanged.
func decodeBaseline(message *wire.Baseline) model.Interval {
	earliest, latest := model.Time(message.GetEarliestUnixNanos()), model.Time(message.GetLatestUnixNanos())
	return model.Interval{Earliest: min(earliest, latest), Latest: max(earliest, latest)}
}
