package evidence

import (
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

const (
	// MaxAcceptedTimeBelowFloor is how far an accepted time may be before the floor. Apply depends on it.
	MaxAcceptedTimeBelowFloor = time.Minute
	// acceptedTimeLead and acceptedTimeLag are how far a witness may be behind, and ahead of, a time
	// that an operator has accepted. The lag includes the time until the leader has the request.
	acceptedTimeLead, acceptedTimeLag = 100 * time.Millisecond, 500 * time.Millisecond
)

// IsWellFormed reports whether item has an observation and a valid range of ages.
func IsWellFormed(item *wire.Evidence) bool {
	return item.GetObservation() != nil && 0 <= item.GetMinAgeNanos() && item.GetMinAgeNanos() <= item.GetMaxAgeNanos()
}

// ValidateRecord returns record's interval with its lower bound raised to floor. It depends
// on its arguments alone, so every replica reaches the same result. It does not compare
// boot IDs or sequences between entries: a new leader may hold older evidence than its predecessor.
func ValidateRecord(record *wire.ClockRecord, floor model.Time) (model.Interval, *apierror.Error) {
	if len(record.GetEvidence()) == 0 {
		return model.Interval{}, ErrRecordMissing
	}
	for _, item := range record.GetEvidence() {
		if !IsWellFormed(item) {
			return model.Interval{}, ErrMalformed
		}
		if time.Duration(item.GetMaxAgeNanos()) >= Lifetime {
			return model.Interval{}, ErrStale
		}
	}
	interval := model.Interval{Earliest: model.Time(record.GetEarliestUnixNanos()), Latest: model.Time(record.GetLatestUnixNanos())}
	switch {
	case interval.GetWidth() < 0:
		return model.Interval{}, ErrMalformed
	case interval.Latest < floor:
		return model.Interval{}, ErrBelowFloor
	}
	interval.Earliest = max(interval.Earliest, floor)
	return interval, nil
}

// GetAcceptedInterval returns the witness times that an operator's acceptance of acceptedTime admits.
func GetAcceptedInterval(acceptedTime model.Time) model.Interval {
	return model.Interval{Earliest: acceptedTime.Add(-acceptedTimeLead), Latest: acceptedTime.Add(acceptedTimeLag)}
}
