// Package confirmation decides which replicas of a site to ask for a confirmation, and combines their replies.
// It is pure: the caller passes the time to each call, and receives the requests through a Sender.
//
// A replica whose machine may freeze cannot trust its own lease. After a call has arrived, it therefore asks
// confirmer_count other replicas, the confirmers, for their read index and decision interval under their own leases.
// The call is decided at the highest index and over all intervals, so it is right if any one of the machines is not faulty.
// journal/decisions/confirmation.md has the argument, the alternatives and the measurements.
package confirmation

import (
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/clock"
)

// maxWidening is how much the confirmers' intervals may add to that of the asking replica. More shows that one
// of the machines has been frozen. A quorum round then gives a decision where the wide interval would give none.
const maxWidening = 150 * time.Millisecond

// Reply is what one confirmer, or several together, stated after a request had arrived. The zero value is a refusal.
type Reply struct {
	// ReadIndex is at least every index that was released when the request arrived, unless the confirmer is faulty.
	ReadIndex uint64
	// HistoryID identifies the log that ReadIndex refers to. An accepted data loss changes it.
	HistoryID uint64
	// Interval contained true time after the request had arrived, unless the confirmer is faulty.
	Interval model.Interval
}

// IsRefusal reports whether r confirms nothing.
func (r *Reply) IsRefusal() bool { return r.ReadIndex == 0 }

// CoverInterval returns the smallest interval that contains both interval and that of r, raised to floor.
func (r *Reply) CoverInterval(interval model.Interval, floor model.Time) model.Interval {
	return model.Interval{Earliest: max(floor, min(interval.Earliest, r.Interval.Earliest)), Latest: max(interval.Latest, r.Interval.Latest)}
}

// IsNearEstimate reports whether estimate has an interval at now, and CoverInterval keeps that narrow enough to decide with.
func (r *Reply) IsNearEstimate(estimate *clock.Estimate, now clock.Reading, floor model.Time) bool {
	own, failure := estimate.GetInterval(now, 0, floor)
	return failure == nil && r.CoverInterval(own, floor).GetWidth() <= min(own.GetWidth()+maxWidening, estimate.GetMaxUncertainty())
}

// IsAheadOf reports whether the interval of r begins after interval ends. No freeze raises a lower
// bound, so interval then rests on evidence from before a freeze, even if a quorum round has carried that.
func (r *Reply) IsAheadOf(interval model.Interval) bool {
	return !r.IsRefusal() && r.Interval.Earliest > interval.Latest
}

// Result is what an Asker has established. The zero value confirms nothing.
type Result struct {
	// Reply serves every call that has joined Round or an earlier round.
	Round uint64
	Reply
	// HasConfirmers is false while too few confirmers are live, so that a waiting call needs a quorum round.
	HasConfirmers bool
}
