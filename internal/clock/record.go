package clock

import (
	"polaris.example/grantd/internal/apierror"
	"polaris.example/grantd/internal/wire"
)

// NewRecord returns the decision interval at now and its evidence, for a log entry.
// It counts all live evidence, which gives the narrowest interval.
func (t *Tracker) NewRecord(now Reading, floor Time) (*wire.ClockRecord, *apierror.Error) {
	votes := t.collectVotes(now, EvidenceLifetime)
	estimate := t.combineVotes(votes, now, floor)
	interval, err := estimate.GetInterval(now, 0, floor)
	if err != nil {
		return nil, err
	}
	evidence := append(make([]*wire.Evidence, 0, 1+len(votes)), t.GetLocalEvidence(now))
	for _, remote := range votes {
		evidence = append(evidence, remote.origin.latest.advanceTo(now).toEvidence())
	}
	return &wire.ClockRecord{
		EarliestUnixNanos: int64(interval.Earliest),
		LatestUnixNanos:   int64(interval.Latest),
		Evidence:          evidence,
	}, nil
}

// ValidateRecord returns record's interval with its lower bound raised to floor. It depends
// on its arguments alone, so every replica reaches the same verdict. It does not compare
// boot IDs or sequences between entries: a new leader may hold older evidence than its predecessor.
func ValidateRecord(record *wire.ClockRecord, floor Time) (Interval, *apierror.Error) {
	if len(record.GetEvidence()) == 0 {
		return Interval{}, errRecordMissing
	}
	for _, evidence := range record.GetEvidence() {
		recorded, isWellFormed := parseEvidence(evidence)
		if !isWellFormed {
			return Interval{}, errMalformed
		}
		if !recorded.isLive() {
			return Interval{}, errStale
		}
	}
	interval := Interval{Earliest: Time(record.GetEarliestUnixNanos()), Latest: Time(record.GetLatestUnixNanos())}
	switch {
	case interval.GetWidth() < 0:
		return Interval{}, errMalformed
	case interval.Latest < floor:
		return Interval{}, errBelowFloor
	}
	interval.Earliest = max(interval.Earliest, floor)
	return interval, nil
}
