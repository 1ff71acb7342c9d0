package tables

import (
	"slices"
	"strconv"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// maxRemovalCount bounds the removals in the history of one entry.
const maxRemovalCount = 128

func newEntryHistoryKey(entry *pb.DirectoryEntry) []byte {
	return newProvisioningKey(infixEntryHistory, string(rune(entry.Kind))+entry.EntryId)
}

// GetEntryHistory returns an empty value for an entry without one.
func (v *View) GetEntryHistory(entry *pb.DirectoryEntry) *wire.StoredEntryHistory {
	history := &wire.StoredEntryHistory{}
	if v.HasRule(migration.EntriesHaveHistory) {
		v.getValue(newEntryHistoryKey(entry), history)
	}
	return history
}

// PutEntryHistory does nothing before Format4.
func (w DirectoryWriter) PutEntryHistory(entry *pb.DirectoryEntry, history *wire.StoredEntryHistory) {
	if w.transaction.HasRule(migration.EntriesHaveHistory) {
		w.transaction.putValue(newEntryHistoryKey(entry), history)
	}
}

// RecordMemberRemoval accompanies every removal of a member, whether or not it had a membership.
func (w DirectoryWriter) RecordMemberRemoval(request entity.MemberRequest) {
	if !w.transaction.HasRule(migration.EntriesHaveHistory) {
		return
	}
	kind, target := pb.DirectoryEntry_USER, request.GetSubject()
	if request.GetMemberGroup() != "" {
		kind, target = pb.DirectoryEntry_GROUP, request.GetMemberGroup()
	}
	if entry := w.transaction.GetEntryTable(kind).GetEntry(pb.DirectoryEntry_TARGET, target); entry.Revision != 0 {
		w.RecordEntryRemoval(entry, request.GetGroup())
	}
}

// RecordEntryRemoval records that entry leaves group, or is deactivated if group is empty.
func (w DirectoryWriter) RecordEntryRemoval(entry *pb.DirectoryEntry, group string) {
	history := w.transaction.GetEntryHistory(entry)
	history.Removals = slices.DeleteFunc(
		history.Removals,
		func(removal *wire.StoredEntryHistory_Removal) bool { return removal.Group == group },
	)
	if len(history.Removals) == maxRemovalCount {
		history.DroppedIndex, history.Removals = history.Removals[0].Index, history.Removals[1:]
	}
	history.Removals = append(history.Removals, &wire.StoredEntryHistory_Removal{Group: group, Index: w.transaction.Summary.Index})
	w.PutEntryHistory(entry, history)
}

// CheckNoLaterRemoval refuses a write that would undo a RecordEntryRemoval after readIndex, unless that is 0.
func (v *View) CheckNoLaterRemoval(entry *pb.DirectoryEntry, group string, readIndex uint64) *apierror.Error {
	if readIndex == 0 {
		return nil
	}
	history := v.GetEntryHistory(entry)
	for _, removal := range history.Removals {
		if removal.Group == group && removal.Index > readIndex {
			refusal := apierror.NewForField(apierror.FailedPrecondition, "read_index",
				"is %d, and %s was deactivated or removed at index %d", readIndex, model.Quote(entry.Name), removal.Index)
			refusal.Metadata[apierror.RemovalIndexKey] = strconv.FormatUint(removal.Index, 10)
			return refusal
		}
	}
	if history.DroppedIndex > readIndex {
		return apierror.New(apierror.FailedPrecondition, "%s has left more than %d groups since read_index %d; repeat the request",
			model.Quote(entry.Name), maxRemovalCount, readIndex)
	}
	return nil
}

// CheckNoLaterRelease refuses a new user whose subject another entry has given up after readIndex, unless that is 0.
func (v *View) CheckNoLaterRelease(subject string, readIndex uint64) *apierror.Error {
	if releasedIndex := v.GetSubjectHistory(subject).ReleasedIndex; readIndex != 0 && releasedIndex > readIndex {
		return apierror.NewForField(apierror.FailedPrecondition, "read_index",
			"is %d, and the user with the subject %s was deleted or renamed at index %d", readIndex, model.Quote(subject), releasedIndex)
	}
	return nil
}

// RecordReplacement records that the members of group are being replaced.
func (w DirectoryWriter) RecordReplacement(group *pb.DirectoryEntry) {
	history := w.transaction.GetEntryHistory(group)
	history.PreviousReplacementIndex, history.ReplacementIndex = history.ReplacementIndex, w.transaction.Summary.Index
	w.PutEntryHistory(group, history)
}

// CheckNoLaterReplacement refuses an addition if another caller's RecordReplacement has followed its read_index.
func (v *View) CheckNoLaterReplacement(addition *pb.DirectoryMemberRequest) *apierror.Error {
	history := v.GetEntryHistory(&pb.DirectoryEntry{Kind: pb.DirectoryEntry_GROUP, EntryId: addition.GroupId})
	index := history.ReplacementIndex
	if addition.InReplacement {
		index = history.PreviousReplacementIndex
	}
	if index <= addition.ReadIndex {
		return nil
	}
	return apierror.NewForField(apierror.FailedPrecondition, "read_index",
		"is %d, and another request has replaced the group's members since", addition.ReadIndex)
}
