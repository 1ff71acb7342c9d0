package tables

import (
	"bytes"
	"maps"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// An assignment is the provider's statement that a user, by its entry_id, belongs to a stored group. It gives no access and outlasts
// suspensions and renames. Apply cannot scan, so it reads each user's list; queries scan the keys of a group.

func newAssignmentKey(group, userID string) []byte {
	return newProvisioningKey(infixAssignment, group+"\x00"+userID)
}

// GetAssignments returns an empty value for a user without assignments.
func (v *View) GetAssignments(userID string) *wire.StoredAssignments {
	assignments := &wire.StoredAssignments{}
	v.getValue(newProvisioningKey(infixAssignments, userID), assignments)
	return assignments
}

// PutAssignments replaces the list of a user. A new element also needs IndexAssignment.
func (w DirectoryWriter) PutAssignments(userID string, assignments *wire.StoredAssignments) {
	w.transaction.putValue(newProvisioningKey(infixAssignments, userID), assignments)
}

// CountInactiveAssignments sets how many of assignments no membership charges to a quota. If that is a change, PutAssignments must follow.
func (w DirectoryWriter) CountInactiveAssignments(assignments *wire.StoredAssignments, inactiveCount int) (isChanged bool) {
	t := w.transaction
	if !t.HasRule(migration.InactiveAssignmentsAreCharged) || inactiveCount == int(assignments.InactiveCount) {
		return false
	}
	size := t.GetUserTable().GetSize()
	size.InactiveAssignmentCount = size.InactiveAssignmentCount + uint64(inactiveCount) - uint64(assignments.InactiveCount)
	t.putValue(newEntryCountKey(pb.DirectoryEntry_USER), size)
	assignments.InactiveCount = uint32(inactiveCount)
	return true
}

// IndexAssignment lets queries find a user by group. It accompanies PutAssignments.
func (w DirectoryWriter) IndexAssignment(group, userID string) {
	w.transaction.putKey(newAssignmentKey(group, userID))
}

// isListedIn reports whether a read of group lists the user that has assignments.
func isListedIn(assignments *wire.StoredAssignments, group string) bool {
	return slices.Contains(assignments.Groups, group) || slices.Contains(assignments.DormantGroups, group)
}

// PutDormantGroups replaces the dormant groups of a user by the sorted groups, and lets queries find the user by each.
func (w DirectoryWriter) PutDormantGroups(userID string, groups []string) {
	assignments := w.transaction.GetAssignments(userID)
	if slices.Equal(assignments.DormantGroups, groups) {
		return
	}
	assignedGroups := entity.SortDistinct(assignments.Groups)
	for _, group := range assignments.DormantGroups {
		if !entity.ContainsSorted(groups, group) && !entity.ContainsSorted(assignedGroups, group) {
			w.transaction.deleteKey(newAssignmentKey(group, userID))
		}
	}
	for _, group := range groups {
		w.IndexAssignment(group, userID)
	}
	assignments.DormantGroups = groups
	w.PutAssignments(userID, assignments)
}

// HasAssignments reports whether any user is assigned to group, given the changes of this transaction.
func (w DirectoryWriter) HasAssignments(group string) (exists bool) {
	t, prefix := w.transaction, newAssignmentKey(group, "")
	isDeletedByKey := map[string]bool{}
	for _, c := range t.changes {
		if bytes.HasPrefix(c.key, prefix) {
			isDeletedByKey[string(c.key)] = c.isDelete
		}
	}
	t.scanPrefix(prefix, func(key, _ []byte) bool {
		exists = !isDeletedByKey[string(key)]
		return !exists
	})
	return exists || slices.Contains(slices.Collect(maps.Values(isDeletedByKey)), false)
}

// RemoveAssignment accompanies every removal of a member, so that no later activation undoes it.
func (w DirectoryWriter) RemoveAssignment(subject, group string) (isRemoved bool) {
	user := w.transaction.GetUserTable().GetEntry(pb.DirectoryEntry_TARGET, subject)
	return user.Revision != 0 && w.removeUserAssignment(user.EntryId, group)
}

func (w DirectoryWriter) removeUserAssignment(userID, group string) (isRemoved bool) {
	assignments := w.transaction.GetAssignments(userID)
	if !isListedIn(assignments, group) {
		return false
	}
	isGroup := func(other string) bool { return other == group }
	assignments.Groups = slices.DeleteFunc(assignments.Groups, isGroup)
	assignments.DormantGroups = slices.DeleteFunc(assignments.DormantGroups, isGroup)
	w.CountInactiveAssignments(assignments, min(int(assignments.InactiveCount), len(assignments.Groups)))
	w.PutAssignments(userID, assignments)
	w.transaction.deleteKey(newAssignmentKey(group, userID))
	return true
}

// DeleteAssignments removes every assignment of a user.
func (w DirectoryWriter) DeleteAssignments(userID string) {
	t := w.transaction
	if !t.HasRule(migration.AssignmentsAreStored) {
		return
	}
	assignments := t.GetAssignments(userID)
	w.CountInactiveAssignments(assignments, 0)
	for _, group := range slices.Concat(assignments.Groups, assignments.DormantGroups) {
		t.deleteKey(newAssignmentKey(group, userID))
	}
	t.deleteValue(newProvisioningKey(infixAssignments, userID))
}

// ListPermanentGroups returns the groups in which subject has a membership that never expires. It reads only the check index.
func (w DirectoryWriter) ListPermanentGroups(subject string) []string {
	return w.transaction.index.ListGroupsByExpiry(subject, entity.MaxGrantTime, w.transaction.Summary.GetHorizon())
}
