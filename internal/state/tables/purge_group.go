package tables

import (
	"bytes"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// Deleting a group revokes none of the memberships in it, because they lead to no grant any more. From format 3 on, the purge
// removes them after what the group held, which releases their quota.

// pushGroupMembers starts to traverse the memberships in a deleted group.
func (p purger) pushGroupMembers(group string) {
	if assignments := newAssignmentKey(group, ""); p.HasRule(migration.AssignmentsArePurgedInSteps) {
		p.pushFrame(&wire.StoredPurgeFrame{AssignedGroup: group, AfterKey: assignments})
	} else {
		sweeper{p.Transaction}.deleteOccupiedRange(assignments, getPrefixEnd(assignments))
	}
	p.pushFrame(&wire.StoredPurgeFrame{MemberOf: group})
}

// advanceAssignmentPurge deletes one assignment for frame, which is the top of the stack.
func (p purger) advanceAssignmentPurge(frame *wire.StoredPurgeFrame) {
	prefix, userID := newAssignmentKey(frame.AssignedGroup, ""), ""
	p.scanRange(getKeyAfter(frame.AfterKey), getPrefixEnd(prefix), func(key, _ []byte) bool {
		frame.AfterKey, userID = bytes.Clone(key), string(key[len(prefix):])
		return false
	})
	if userID == "" {
		p.popFrame()
	} else if !p.Directory.removeUserAssignment(userID, frame.AssignedGroup) {
		p.deleteKey(frame.AfterKey)
	}
}

// scheduleGroupSweep accompanies the rise from format 2, which kept the memberships of its deleted groups.
func (t *Transaction) scheduleGroupSweep() {
	t.schedulePurge(&wire.StoredPurgeFrame{IdKey: model.NewID(t.Summary.Index, 0, [16]byte{}).AppendKey(nil), SweepsGroups: true})
}

// advanceGroupSweep examines one group for frame, which is the top of the stack.
func (p purger) advanceGroupSweep(frame *wire.StoredPurgeFrame) {
	lower := []byte{keyspace.PrefixGroup}
	if frame.AfterKey != nil {
		lower = getKeyAfter(frame.AfterKey)
	}
	group := &pb.Group{}
	p.scanRange(lower, []byte{keyspace.PrefixGroup + 1}, func(key, value []byte) bool {
		frame.AfterKey = bytes.Clone(key)
		p.decodeValue(key, value, group)
		return false
	})
	if group.CreatedIndex == 0 {
		p.popFrame()
	} else if group.DeletedIndex != 0 && group.DeletedIndex < model.IDFromKey(frame.IdKey).GetIndex() {
		p.pushGroupMembers(group.Name)
	}
}
