package clock

import (
	"slices"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/evidence"
	"polaris.example/grantd/internal/wire"
)

// NewRecord returns the decision interval at now and its evidence, for a log entry.
// It counts all live evidence from minRound onward, which gives the narrowest interval.
func (t *Tracker) NewRecord(now Reading, floor model.Time, minRound uint64) (*wire.ClockRecord, *apierror.Error) {
	t.inheritBaseline(now)
	votes := t.collectVotes(now, evidence.Lifetime)
	estimate := t.combineAllVotes(votes, now, floor)
	// If all the evidence does not suffice, its error names the cause best.
	if count := slices.IndexFunc(votes, func(v vote) bool { return v.origin.round < minRound }); count >= 0 && estimate.err == nil {
		votes = votes[:count]
		estimate = t.combineAllVotes(votes, now, floor)
	}
	t.backwardStep.coverTrueTime(&estimate)
	interval, err := estimate.GetInterval(now, 0, floor)
	if err != nil {
		return nil, err
	}
	items := append(make([]*wire.Evidence, 0, 1+len(votes)), t.GetLocalEvidence(now))
	for _, remote := range votes {
		items = append(items, remote.origin.latest.advanceTo(now).toEvidence())
	}
	return &wire.ClockRecord{
		EarliestUnixNanos: int64(interval.Earliest),
		LatestUnixNanos:   int64(interval.Latest),
		Evidence:          items,
	}, nil
}
