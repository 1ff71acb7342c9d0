// Package sublease is the parent's side of an agent's local answers. Package mirror is the agent's.
//
// A replica that holds a lease sends each agent the changes up to its applied index, and a
// sublease: the promise to report no higher index for a short time. No write is released
// before every lease holder has reported it, so until the promise ends the agent has every
// released change. The parent waits for no agent, only for its own clock (Ledger).
//
// The agent measures a sublease from an anchor: a reading of its own clocks that the parent
// received before it sent the round of its lease and of its clock evidence. The parent adds only
// the time that it saw pass since. A delay of either message, or a freeze of the parent's
// machine, therefore shortens the sublease, and the parent needs no trust in its own clocks.
//
// spec/subleases.pml is a model of both sides, and journal/decisions/subleases.md has the alternatives.
package sublease

import (
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/tables"
)

// The difference of the two is the delay that a sublease can suffer without a gap
// before the next. journal/decisions/sublease-durations.md has the measurements.
const (
	// Interval is the time between two offers.
	Interval = 15 * time.Millisecond
	// MaxDuration is the longest promise, and so the most that subleases add to a write.
	MaxDuration = 35 * time.Millisecond
)

// Offer is what a parent can tell all its agents at one moment. It is immutable.
type Offer struct {
	// Refusal is set while the replica has no state to serve. No other field is set then.
	Refusal *apierror.Error

	// Machine has applied at least Summary.
	Machine *state.Machine
	Summary *tables.Summary
	// HasLease is true if the replica could promise a sublease.
	HasLease bool
	// Terms is nil unless it did.
	Terms *Terms
	// TimeBounds is set while the replica has no decision interval, and then judges the credentials of agents.
	TimeBounds *model.TimeBounds
}

// Terms is a promise to report no index above that of the offer's summary.
type Terms struct {
	// The promise runs for Duration from StartedAt, within the parent's own lease.
	StartedAt clock.Reading
	Duration  time.Duration
	// Round is the earliest round of the parent's lease and clock evidence.
	Round         uint64
	ReleasedIndex uint64
	// Interval contains true time from StartedAt to the end of Duration.
	Interval model.Interval
	// MaxFinalExpiry is the latest end that no renewal after ReleasedIndex can move.
	MaxFinalExpiry model.Time
}
