package clock

import "polaris.example/grantd/internal/model"

// NewExactEstimate returns the estimate, at the zero Reading, of a test server, whose own clock defines true time.
func NewExactEstimate(now model.Time, round uint64) *Estimate {
	interval := model.Interval{Earliest: now, Latest: now}
	return &Estimate{
		witnessed: interval, hull: interval, localLatest: now, round: round, localRound: round, maxUncertainty: DefaultMaxUncertainty,
	}
}
