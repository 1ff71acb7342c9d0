package protocol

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

// releasedFloor follows the floor as of the released index. The zero value is usable.
type releasedFloor struct {
	floor   model.Time
	pending []appliedFloor
}

func (r *releasedFloor) observeApplied(index uint64, floor model.Time) {
	r.pending = append(r.pending[:min(len(r.pending), maxPendingFloorCount-1)], appliedFloor{index, floor})
}

// getMaxFinalExpiry returns the latest end of a grant or a membership that no entry after releasedIndex can renew.
func (r *releasedFloor) getMaxFinalExpiry(releasedIndex uint64) model.Time {
	for ; len(r.pending) > 0 && r.pending[0].index <= releasedIndex; r.pending = r.pending[1:] {
		r.floor = r.pending[0].floor
	}
	return r.floor.Add(entity.MinRenewalMargin)
}
