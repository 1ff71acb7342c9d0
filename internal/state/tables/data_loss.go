package tables

import (
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// dataLoss is the consequence of cold starts that may have lost acknowledged
// writes. A lost revoke must not leave its grant usable, so grants are
// suspended. A lost outcome must not let its operation run twice, so the
// watermark is raised. journal/decisions/operation-ids.md has the reasoning.
type dataLoss struct {
	// Grants created before suspendedBeforeIndex are suspended. It is 0 if none are.
	suspendedBeforeIndex   uint64
	suspensionChangedIndex uint64
	// latestTime is at or after the true time of the last loss, or 0 if there was none.
	latestTime model.Time
	// timePending is true while latestTime does not yet cover the last loss. The
	// surviving floor can be arbitrarily old, so only a new interval can.
	timePending bool
}

func (d *dataLoss) observeInterval(interval model.Interval) {
	if d.timePending {
		d.latestTime, d.timePending = max(d.latestTime, interval.Latest), false
	}
}

// IsSuspendedByDataLoss reports whether the record with id precedes a data loss whose grants no admin has accepted.
func (s *Summary) IsSuspendedByDataLoss(id model.ID) bool {
	return id.GetIndex() < s.dataLoss.suspendedBeforeIndex
}

// GetSuspensionChangedIndex returns the index of the last data loss or acceptance of the grants.
func (s *Summary) GetSuspensionChangedIndex() uint64 { return s.dataLoss.suspensionChangedIndex }

// GetDataLossTime returns a time at or after the last data loss, or 0 if there was none.
func (s *Summary) GetDataLossTime() model.Time { return s.dataLoss.latestTime }

func (d *dataLoss) publishSuspension(index indexWriter) {
	var through model.ID
	if d.suspendedBeforeIndex != 0 {
		through = model.NewID(d.suspendedBeforeIndex, 0, keyspace.OperationID{})
	}
	index.SetSuspension(through, d.suspensionChangedIndex)
}

// RecordDataLoss suspends every grant that precedes the current entry.
func (w ClusterWriter) RecordDataLoss() {
	t := w.transaction
	if t.HasRule(migration.DataLossesRecordTheirFloor) {
		t.putValue(completeHistoryKey, &wire.StoredCompleteHistory{EndUnixNanos: int64(min(t.GetCompleteHistoryEnd(), t.Summary.Floor))})
	}
	t.Summary.dataLoss.timePending = true
	w.SuspendGrantsBefore(t.Summary.Index)
}

var completeHistoryKey = []byte{keyspace.PrefixMetadata, 'L'}

// GetCompleteHistoryEnd returns the time before which no data loss has removed a write. It is 0 after a loss before Format6.
func (v *View) GetCompleteHistoryEnd() model.Time {
	if v.Summary.GetSuspensionChangedIndex() == 0 {
		return model.MaxTime
	}
	var stored wire.StoredCompleteHistory
	v.getValue(completeHistoryKey, &stored)
	return model.Time(stored.EndUnixNanos)
}

// SuspendGrantsBefore ends the suspension if index is 0.
func (w ClusterWriter) SuspendGrantsBefore(index uint64) {
	t := w.transaction
	t.Summary.GrantsSuspended = index != 0
	t.Summary.dataLoss.suspendedBeforeIndex = index
	t.Summary.dataLoss.suspensionChangedIndex = t.Summary.Index
	t.Summary.dataLoss.publishSuspension(t.index)
}
