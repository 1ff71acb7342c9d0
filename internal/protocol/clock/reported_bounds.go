package clock

import (
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/evidence"
	"polaris.example/grantd/internal/wire"
)

// One voter can have the only correct lower bound, after the others were down or frozen. Its lead then shows
// in its first reply, or as a step. A lead that grows gradually comes from fast timebases, unless a second voter has it too.
// So does a long series of steps.
//
// The invariant: the lower bound of two correct voters counts at once, whatever the rest report. One voter
// whose timebases stay fast adds at most one step to its first reply. Two can raise the lower bound by any amount.

const (
	// minBoundStep is the gain between two replies above which a voter's lower bound has stepped.
	minBoundStep = time.Second
	// minSteadyDuration is how long a voter's lower bound must gain nothing to end a series of steps.
	minSteadyDuration = 100 * time.Millisecond
	// maxSeriesStepCount is the longest series of steps that counts in full. It lets a voter adopt the bound of each other voter in turn.
	maxSeriesStepCount = 4
)

// reportedBound follows the lower bound in one voter's lease replies.
type reportedBound struct {
	// latest is the bound in the latest reply, widened by that reply's round trip.
	latest baseline
	// limit is the bound in the first reply, advanced by the local timebases and by the steps since. Its lower bound is unused.
	limit  baseline
	series stepSeries
	// isGaining is true if latest gained on the local timebases since the reply before it.
	isGaining bool
}

// stepSeries is the steps of a voter's lower bound since that last advanced at the local rate.
type stepSeries struct {
	stepCount int
	// deferredGain is the sum of the steps after the first.
	deferredGain time.Duration
	// lastGain is the bound in the last reply that gained on the local timebases.
	lastGain baseline
}

// recordStep returns the part of gain that counts at once.
func (s *stepSeries) recordStep(bound baseline, gain time.Duration) time.Duration {
	s.stepCount++
	s.lastGain = bound
	if s.stepCount == 1 {
		return gain
	}
	s.deferredGain = model.AddSaturating(s.deferredGain, gain)
	return 0
}

// recordProgress takes a bound that is no step. It returns deferredGain if that ends a series of at most maxSeriesStepCount steps, or 0.
func (s *stepSeries) recordProgress(bound baseline) (gain time.Duration) {
	now, roundTrip := bound.reading, bound.interval.GetWidth()
	switch {
	case s.stepCount == 0:
	case getOffset(bound.interval, s.lastGain.getInterval(now)) > 0:
		s.lastGain = bound
	case now.MaxElapsedSince(s.lastGain.reading)-roundTrip >= minSteadyDuration:
		if s.stepCount <= maxSeriesStepCount {
			gain = s.deferredGain
		}
		*s = stepSeries{}
	}
	return gain
}

// recordReply returns the part of lowerBound that needs no second voter.
func (r *reportedBound) recordReply(lowerBound model.Time, roundTrip time.Duration, now Reading) model.Time {
	next := newBaseline(model.Interval{Earliest: lowerBound, Latest: lowerBound.Add(roundTrip)}, now)
	expected := r.latest.getInterval(now)
	offset := getOffset(next.interval, expected)
	switch {
	case !r.latest.isSet:
		r.limit = next
	case offset <= minBoundStep:
		r.limit.interval = r.limit.interval.Advance(0, r.series.recordProgress(next))
	case r.isGaining && now.MinElapsedSince(r.latest.reading) >= evidence.Lifetime:
		// The gain from before the interruption of the replies has continued.
	default:
		r.limit.interval = r.limit.interval.Advance(0, r.series.recordStep(next, lowerBound.Sub(expected.Earliest)))
	}
	r.isGaining = r.latest.isSet && offset > 0
	r.latest = next
	return min(lowerBound, r.limit.getInterval(now).Latest)
}

// ObserveLowerBound raises the saved lower bound to that in node's reply to the lease round sent at roundSentAt.
// That makes up for a lost disk, a stop or a slow timebase, and outlasts the voters that still have a baseline.
func (t *Tracker) ObserveLowerBound(node string, reply *wire.LeaseReply, roundSentAt, now Reading) {
	origin := t.findSource(node)
	if origin == nil || !origin.isVoter {
		return
	}
	lowerBound := model.Time(reply.GetLowerBoundUnixNanos())
	if sent := reply.GetBaseline(); sent != nil && !sent.GetProvisional() {
		lowerBound = decodeBaseline(sent).Earliest
	}
	if lowerBound == 0 {
		origin.reportedBound = reportedBound{}
		return
	}
	lowerBound = origin.reportedBound.recordReply(lowerBound, now.MaxElapsedSince(roundSentAt), now)
	if t.baseline.isSet && !t.local.isProvisional {
		// GetLowerBound uses the recorded reply, if a second voter confirms it.
		return
	}
	lowerBound = max(lowerBound, t.getConfirmedLowerBound(now))
	t.LoadLowerBound(now)
	if lowerBound > t.GetSavedLowerBound(now) {
		t.savedLowerBound = newBaseline(model.Interval{Earliest: lowerBound, Latest: lowerBound}, now)
	}
}

// getConfirmedLowerBound returns the highest lower bound that the recent replies of narrowingVoterCount voters imply, or 0.
func (t *Tracker) getConfirmedLowerBound(now Reading) model.Time {
	var bounds quorumBounds
	for index := range t.remotes {
		latest := &t.remotes[index].reportedBound.latest
		if t.remotes[index].isVoter && latest.isSet && now.MaxElapsedSince(latest.reading) < evidence.Lifetime {
			bounds.addInterval(latest.getInterval(now))
		}
	}
	return bounds.lowerBounds[narrowingVoterCount-1]
}

// AdvanceLowerBound is GetLowerBound, but keeps a correction by other voters after their replies have expired.
// A witnessed time or a replacement of the baseline ends that correction.
func (t *Tracker) AdvanceLowerBound(now Reading) model.Time {
	lowerBound := t.GetLowerBound(now)
	if !t.baseline.isSet || t.local.isProvisional {
		t.correctedLowerBound = baseline{}
		return lowerBound
	}
	if t.correctedLowerBound.isSet {
		if corrected := t.correctedLowerBound.getInterval(now).Earliest; corrected >= lowerBound {
			return corrected
		}
	}
	if lowerBound > t.baseline.getInterval(now).Earliest {
		t.correctedLowerBound = newBaseline(model.Interval{Earliest: lowerBound, Latest: lowerBound}, now)
	}
	return lowerBound
}
