package clock

import (
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/evidence"
)

// Without a decision interval, a replica still has to judge the credentials of its callers. The baselines bound the time
// for that, because they need no witness. A replica copies no bound from another, so no voter's fault can spread.
// journal/decisions/credentials-without-a-clock.md has the design that this replaced.

// GetTimeBounds returns the bounds that follow from the baselines of this replica and of the voters that have recently replied.
func (t *Tracker) GetTimeBounds(now Reading) model.TimeBounds {
	hull := model.Interval{Earliest: model.MaxTime}
	var independent quorumBounds
	addBaseline := func(origin *source, interval model.Interval) {
		hull = model.Interval{Earliest: min(hull.Earliest, interval.Earliest), Latest: max(hull.Latest, interval.Latest)}
		if origin.isVoter && !origin.isProvisional {
			independent.addInterval(interval)
		}
	}
	if t.baseline.isSet {
		addBaseline(&t.local, t.baseline.getInterval(now))
	}
	for index := range t.remotes {
		if other := &t.remotes[index]; other.baseline.isRecent(now) {
			// The lower bound is not advanced, because the local timebases may be the fast ones.
			addBaseline(other, model.Interval{Earliest: other.baseline.interval.Earliest, Latest: other.baseline.getInterval(now).Latest})
		}
	}
	if quorum, hasQuorum := independent.getInterval(); hasQuorum {
		return model.TimeBounds{Interval: model.Interval{Earliest: quorum.Earliest, Latest: hull.Latest}, IsConfirmed: true}
	}
	if hull.Earliest <= hull.Latest {
		return model.TimeBounds{Interval: hull}
	}
	if witnessed, isRecent := t.GetWitnessInterval(now); isRecent {
		return model.TimeBounds{Interval: witnessed}
	}
	return model.TimeBounds{Interval: model.Interval{Latest: model.MaxTime}}
}

// isRecent reports whether the reply that carried another voter's baseline still counts.
func (b baseline) isRecent(now Reading) bool {
	return b.isSet && now.MaxElapsedSince(b.reading) < evidence.Lifetime
}
