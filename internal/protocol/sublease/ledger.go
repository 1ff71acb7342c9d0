package sublease

import (
	"math"
	"time"

	"polaris.example/grantd/internal/model"
)

type promise struct {
	index uint64
	// The promise has ended once the lease clock reads endsAt, or true time is past latestEnd.
	endsAt    time.Duration
	latestEnd model.Time
	deferred  []func()
}

// Ledger holds the promises of a parent's running subleases. Its times are readings of a
// clock that runs no faster than real time (clock.Timebases.Advance). The zero value is usable.
type Ledger struct {
	// promises ascend in index.
	promises []promise
}

// AddPromise records terms, promised for the applied index until the clock reads endsAt.
func (l *Ledger) AddPromise(endsAt time.Duration, index uint64, terms *Terms) {
	l.promises = append(l.promises, promise{index: index, endsAt: endsAt, latestEnd: terms.Interval.Latest})
}

// DeferAction runs action once every promise made so far has ended, which may be at once.
func (l *Ledger) DeferAction(action func()) {
	if l.IsEmpty() {
		action()
		return
	}
	last := &l.promises[len(l.promises)-1]
	last.deferred = append(last.deferred, action)
}

// ExpirePromises drops the promises that have ended. earliest is a lower bound on true time, or model.MinTime.
func (l *Ledger) ExpirePromises(now time.Duration, earliest model.Time) {
	for !l.IsEmpty() && (now >= l.promises[0].endsAt || earliest > l.promises[0].latestEnd) {
		deferred := l.promises[0].deferred
		l.promises = l.promises[1:]
		for _, action := range deferred {
			action()
		}
	}
}

// IsEmpty reports whether no promise runs.
func (l *Ledger) IsEmpty() bool { return len(l.promises) == 0 }

// GetReportLimit returns the highest index that the parent may report.
func (l *Ledger) GetReportLimit() uint64 {
	if l.IsEmpty() {
		return math.MaxUint64
	}
	return l.promises[0].index
}
