package tables

import (
	"slices"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/wire"
)

// A suspension can start to cover a letter case or the grants to everyone without an audit event, as in an upgrade.
// Past lookups therefore undo the stored changes from the present state instead of replaying the audit log.

// maxSuspensionChangeCount bounds the stored history of one subject.
const maxSuspensionChangeCount = 128

func newSuspensionHistoryKey(subject string) []byte {
	return []byte(string(keyspace.PrefixSuspensionHistory) + model.LowercaseASCII(subject))
}

// saveSuspension adds the state that the current entry replaces to the history of its subject.
func (w PolicyWriter) saveSuspension(previous model.SubjectSuspension) {
	t, key, history := w.transaction, newSuspensionHistoryKey(previous.Subject), &wire.StoredSuspensionHistory{}
	t.getValue(key, history)
	history.Changes = append(history.Changes, &wire.StoredSuspensionHistory_Change{
		Index: t.Summary.Index, FloorUnixNanos: int64(t.Summary.Floor),
		Subject: previous.Subject, WasSuspended: previous.IsSuspended, CoveredAllCases: previous.CoversAllCases,
	})
	if len(history.Changes) > maxSuspensionChangeCount {
		history.Changes, history.IsTruncated = history.Changes[1:], true
	}
	t.putValue(key, history)
}

// listLaterSuspensionChanges returns the changes after the time at. isComplete is false if some of them were dropped.
func listLaterSuspensionChanges(v *View, subject string, at model.Time) (_ []*wire.StoredSuspensionHistory_Change, isComplete bool) {
	var history wire.StoredSuspensionHistory
	v.getValue(newSuspensionHistoryKey(subject), &history)
	// A restore can lower the floor, and no lookup is answered for a time before it.
	position := slices.IndexFunc(history.Changes, func(change *wire.StoredSuspensionHistory_Change) bool {
		return change.Index > v.Summary.GetSuspensionChangedIndex() && model.Time(change.FloorUnixNanos) > at
	})
	if position < 0 {
		return nil, true
	}
	return history.Changes[position:], position > 0 || !history.IsTruncated
}

// FindPastSuspension reports whether the grants to everyone excluded subject at the time at, which follows the last data loss.
func FindPastSuspension(v *View, subject string, at model.Time) (isSuspended, isKnown bool) {
	if upgrade, _ := listLaterSuspensionChanges(v, "", at); len(upgrade) > 0 || v.Summary.subjectSuspensionIndex == 0 {
		return false, true
	}
	past := v.Summary.describeSuspension(subject)
	changes, isComplete := listLaterSuspensionChanges(v, subject, at)
	for _, change := range slices.Backward(changes) {
		if past.CoversAllCases = change.CoveredAllCases; change.Subject == subject {
			past.IsSuspended = change.WasSuspended
		}
	}
	return past.IsSuspended || past.CoversAllCases, isComplete
}
