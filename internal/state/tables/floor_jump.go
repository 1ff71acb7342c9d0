package tables

import (
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// maxFloorJumpCount bounds the stored jumps. The times that a dropped one skipped count as times that the floor has had.
const maxFloorJumpCount = 32

var floorJumpsKey = []byte{keyspace.PrefixMetadata, 'j'}

// recordFloorJump precedes the advance of the floor to next.
func (t *Transaction) recordFloorJump(next model.Time) {
	if floor := t.Summary.Floor; floor != 0 && next > floor.Add(model.RetryWindow) && t.HasRule(migration.EveryClockStepClosesIDs) {
		var stored wire.StoredFloorJumps
		t.getValue(floorJumpsKey, &stored)
		stored.Jumps = append(stored.Jumps[max(0, len(stored.Jumps)+1-maxFloorJumpCount):],
			&wire.StoredFloorJumps_Jump{FromUnixNanos: int64(floor), ToUnixNanos: int64(next)})
		t.putValue(floorJumpsKey, &stored)
	}
}

// TakeFloorPeriods returns ascending periods that contain every floor since start, and deletes the jumps between them.
// The floor must be lowered to start afterwards.
func (w RestoreWriter) TakeFloorPeriods(start model.Time) (periods []model.Interval) {
	t := w.transaction
	var stored wire.StoredFloorJumps
	t.getValue(floorJumpsKey, &stored)
	t.deleteValue(floorJumpsKey)
	for _, jump := range stored.Jumps {
		if from := model.Time(jump.FromUnixNanos); from >= start {
			periods = append(periods, model.Interval{Earliest: start, Latest: from})
		}
		start = max(start, model.Time(jump.ToUnixNanos))
	}
	return append(periods, model.Interval{Earliest: start, Latest: t.Summary.Floor})
}
