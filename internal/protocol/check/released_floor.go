package check

import (
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
)

// A renewal is judged by the time in its log entry, which a fault can deliver after the old end. Floors never
// decrease, so the floor of a released entry tells which ends no later entry can move. Only those are final.

// maxPendingFloorCount bounds the floors that wait for their release.
const maxPendingFloorCount = 1024

type appliedFloor struct {
	index uint64
	floor model.Time
}

// ReleasedFloor follows the floor as of the released index. The zero value is usable.
type ReleasedFloor struct {
	floor   model.Time
	pending []appliedFloor
}

// ObserveApplied records the floor of the entry at index.
func (r *ReleasedFloor) ObserveApplied(index uint64, floor model.Time) {
	r.pending = append(r.pending[:min(len(r.pending), maxPendingFloorCount-1)], appliedFloor{index, floor})
}

// GetMaxFinalExpiry returns the latest end of a grant or a membership that no entry after releasedIndex can renew.
func (r *ReleasedFloor) GetMaxFinalExpiry(releasedIndex uint64) model.Time {
	for ; len(r.pending) > 0 && r.pending[0].index <= releasedIndex; r.pending = r.pending[1:] {
		r.floor = r.pending[0].floor
	}
	return r.floor.Add(entity.MinRenewalMargin)
}
