package clock

import (
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/evidence"
)

// The upper bound of remote evidence includes its whole round trip, so a delayed reply is less precise than an
// earlier one. A check under a lease needs no recent round, and may therefore use the earlier evidence while that is live.
// See journal/decisions/time-model.md.

// minNarrowing is the least gain for which earlier evidence is retained.
const minNarrowing = 10 * time.Millisecond

// upperBound is what an Estimate knows from retained evidence, as of its reading. round is 0 if that gains nothing.
type upperBound struct {
	latest model.Time
	maxAge time.Duration
	round  uint64
	// reportedLatest is the result of findReportedLatest.
	reportedLatest model.Time
}

// updateRetained replaces the retained sample by the latest one, unless it is more precise and consistent with that.
func (s *source) updateRetained() {
	retained := s.retained.advanceTo(s.latest.reading)
	earlier, later := retained.getInterval(), s.latest.getInterval()
	isUsable := retained.isLive() && retained.maxAge < preferredAgeLimit && earlier.Overlaps(later)
	if !isUsable || earlier.Latest.Add(minNarrowing) >= later.Latest {
		s.retained, s.retainedRound = s.latest, s.round
	}
}

// findUpperBound returns the upper bound of estimate with each remote voter's retained evidence in place of its latest.
// A witness that contradicts its own baseline confirms no other, as in combineVotes.
func (t *Tracker) findUpperBound(estimate *Estimate) upperBound {
	var bounds quorumBounds
	local := t.local.latest.advanceTo(estimate.reading)
	if t.local.isVoter {
		bounds.addInterval(local.getInterval())
	}
	result := upperBound{maxAge: local.maxAge, round: t.probe.round}
	for index := range t.remotes {
		origin := &t.remotes[index]
		retained := origin.retained.advanceTo(estimate.reading)
		if origin.isVoter && !origin.hasStep && retained.isLive() && retained.maxAge < preferredAgeLimit {
			bounds.addInterval(retained.getInterval())
			result.maxAge, result.round = max(result.maxAge, retained.maxAge), min(result.round, origin.retainedRound)
		}
	}
	quorum, hasQuorum := bounds.getInterval()
	result.latest = max(estimate.localLatest, quorum.Latest)
	if !hasQuorum || result.latest.Add(minNarrowing) >= estimate.hull.Latest {
		return upperBound{}
	}
	result.reportedLatest = estimate.findReportedLatest(t.remotes)
	return result
}

// findReportedLatest returns the highest upper bound among the evidence that e counts, each with the age that its
// latest reply gives it. That reply is as reliable as one with a new observation, whatever delayed an earlier reply.
func (e *Estimate) findReportedLatest(remotes []source) model.Time {
	latest := e.localLatest
	for index := range remotes {
		switch origin := &remotes[index]; {
		case !origin.isVoter || origin.round < e.round:
		case origin.hasStep:
			return e.hull.Latest
		default:
			counted := origin.latest.advanceTo(e.reading)
			latest = max(latest, counted.getInterval().Latest.Add(-origin.inheritedAge))
		}
	}
	return latest
}

// GetReportedLatest returns an upper bound of the time at now that rests only on the rounds from GetRound on.
// interval is a result of GetInterval at now.
func (e *Estimate) GetReportedLatest(interval model.Interval, now Reading) model.Time {
	if e.retained.round == 0 {
		return interval.Latest
	}
	return min(interval.Latest, e.retained.reportedLatest.Add(now.MaxElapsedSince(e.reading)))
}

// NarrowInterval lowers the upper bound of a result of GetInterval at now, for a check under a lease. If mayFreeze,
// or if stamp has an anchor before the lease's anchorRound, the caller's clock must also cover the time since the retained evidence.
func (e *Estimate) NarrowInterval(interval model.Interval, now Reading, stamp *Stamp, anchorRound uint64, mayFreeze bool) model.Interval {
	if e.retained.round == 0 {
		return interval
	}
	unobserved := stamp.GetUnobserved(now, anchorRound)
	caller := stamp.GetUnobserved(now, e.retained.round)
	if (mayFreeze || unobserved.IsMeasured) && (!caller.IsMeasured || caller.MaxHidden >= maxAnchorAge) {
		return interval
	}
	maxElapsed := model.AddSaturating(now.MaxElapsedSince(e.reading), max(caller.Duration, unobserved.Duration))
	latest := e.retained.latest.Add(maxElapsed)
	if model.AddSaturating(e.retained.maxAge, maxElapsed) < evidence.Lifetime && interval.Contains(latest) {
		interval.Latest = latest
	}
	return interval
}
