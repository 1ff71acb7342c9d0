package state

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/wire"
)

// An assignment is the provider's statement that a user, by its entry_id, belongs to a stored group. It gives no access and outlasts
// suspensions and renames. Apply cannot scan, so it reads each user's list; queries scan the keys of a group.

func newAssignmentKey(group, userID string) []byte {
	return newDirectoryInfixKey(infixAssignment, group+"\x00"+userID)
}

func (r *storeReader) getAssignments(userID string) *wire.StoredAssignments {
	assignments := &wire.StoredAssignments{}
	r.getValue(newDirectoryInfixKey(infixAssignments, userID), assignments)
	return assignments
}

// newProvisionedAddition sets the latest possible end. A provider sends only changes, so it would never renew a membership.
func newProvisionedAddition(targets memberRequest) addMemberOperation {
	return addMemberOperation{&pb.AddMemberRequest{
		Group: targets.GetGroup(), Subject: targets.GetSubject(), MemberGroup: targets.GetMemberGroup(),
		ExpiresAt: maxGrantTime.ToProto(), Reason: directoryReason,
	}}
}

func (t groupTable) hasProvisionedMembership(targets memberRequest) bool {
	return slices.ContainsFunc(
		t.graph.ListMemberships(getMember(targets), targets.GetGroup(), t.summary.getHorizon()),
		func(id model.ID) bool {
			membership, exists := t.grants.findMembership(id)
			return exists && membership.getValidity().notBefore <= t.summary.Floor && membership.getValidity().expiresAt == maxGrantTime
		},
	)
}

// assignmentWriter changes assignments, and creates the memberships that follow from them.
type assignmentWriter struct{ *execution }

func (w assignmentWriter) putAssignments(userID string, assignments *wire.StoredAssignments) {
	w.putValue(newDirectoryInfixKey(infixAssignments, userID), assignments)
}

func (w assignmentWriter) addAssignment(user *pb.DirectoryEntry, addition addMemberOperation) *apierror.Error {
	assignments := w.getAssignments(user.EntryId)
	isAssigned := slices.Contains(assignments.Groups, addition.Group)
	if !isAssigned && len(assignments.Groups) >= model.MaxDirectGroups {
		w.dropDeletedGroups(assignments)
		if len(assignments.Groups) >= model.MaxDirectGroups {
			return apierror.NewForField(apierror.LimitExceeded, "member_id",
				"%s is already assigned to %d groups, which is the limit", model.Quote(user.Name), model.MaxDirectGroups)
		}
	}
	needsMembership := user.Active && !w.summary.Access.IsSuspended(user.Target) && !w.groups.hasProvisionedMembership(addition)
	if needsMembership {
		if refusal := addition.execute(w.execution); refusal != nil {
			return refusal
		}
	}
	if !isAssigned {
		assignments.Groups = append(assignments.Groups, addition.Group)
		assignments.Provisioner = w.caller.GetSubject()
		w.putAssignments(user.EntryId, assignments)
		w.putKey(newAssignmentKey(addition.Group, user.EntryId))
	}
	w.hasNoEffect = isAssigned && !needsMembership
	return nil
}

// dropDeletedGroups does what the deletion of a group omits, because that must not visit its members.
func (w assignmentWriter) dropDeletedGroups(assignments *wire.StoredAssignments) {
	w.expansionStepCount += len(assignments.Groups)
	assignments.Groups = slices.DeleteFunc(assignments.Groups, func(group string) bool { return w.groups.getGroup(group).DeletedIndex != 0 })
}

// removeAssignment accompanies every removal of a member, so that no later activation undoes it.
func (w assignmentWriter) removeAssignment(subject, group string) (isRemoved bool) {
	user := w.getUserTable().getEntry(pb.DirectoryEntry_TARGET, subject)
	if user.Revision == 0 {
		return false
	}
	assignments := w.getAssignments(user.EntryId)
	index := slices.Index(assignments.Groups, group)
	if index < 0 {
		return false
	}
	assignments.Groups = slices.Delete(assignments.Groups, index, index+1)
	w.putAssignments(user.EntryId, assignments)
	w.deleteKey(newAssignmentKey(group, user.EntryId))
	return true
}

func (w assignmentWriter) deleteAssignments(userID string) {
	if !w.hasFormat3() {
		return
	}
	for _, group := range w.getAssignments(userID).Groups {
		w.deleteKey(newAssignmentKey(group, userID))
	}
	w.deleteValue(newDirectoryInfixKey(infixAssignments, userID))
}

// migrateAssignments must precede a suspension of subject. In format 2, the memberships that it ends were the only record of assignments.
// It reads the check index and one membership, so the first suspension of a user costs little more than any other.
func (w assignmentWriter) migrateAssignments(subject string) {
	user := w.getUserTable().getEntry(pb.DirectoryEntry_TARGET, subject)
	assignments := w.getAssignments(user.EntryId)
	if !w.hasFormat3() || user.Revision == 0 || assignments.Migrated {
		return
	}
	horizon := w.summary.getHorizon()
	groups := w.index.ListGroupsByExpiry(subject, maxGrantTime, horizon)
	for _, group := range groups {
		w.putKey(newAssignmentKey(group, user.EntryId))
		if assignments.Provisioner == "" {
			assignments.Provisioner = w.findProvisioner(w.graph.ListMemberships(subject, group, horizon))
		}
	}
	assignments.Groups = sortDistinct(append(assignments.Groups, groups...))
	assignments.Migrated = true
	w.putAssignments(user.EntryId, assignments)
}

// findProvisioner returns the issuer of the first of the memberships that SCIM added, or "".
func (w assignmentWriter) findProvisioner(membershipIDs []model.ID) string {
	for _, id := range slices.SortedFunc(slices.Values(membershipIDs), model.ID.Compare) {
		if membership, _ := w.grants.findMembership(id); membership.Reason == directoryReason {
			return membership.Issuer
		}
	}
	return ""
}

// restoreAfterReinstatement follows an admin's reinstatement of subject. The provider still lists the user in its groups, so it
// would never add it again. The assignments of a provisioner that has been shut out are stale, and restore nothing.
func (w assignmentWriter) restoreAfterReinstatement(subject string) {
	user := w.getUserTable().getEntry(pb.DirectoryEntry_TARGET, subject)
	provisioner := &wire.Caller{Subject: w.getAssignments(user.EntryId).Provisioner}
	if policy := w.summary.Access; user.Active && policy.HasRole(provisioner, access.RoleProvisioner) &&
		!policy.IsSuspended(provisioner.Subject) {
		w.restoreMemberships(user, provisioner)
	}
}

// restoreMemberships adds user to each assigned group that provisioner still administers. It charges the quota, and is never refused by it.
func (w assignmentWriter) restoreMemberships(user *pb.DirectoryEntry, provisioner *wire.Caller) {
	groups := w.getAssignments(user.EntryId).Groups
	w.expansionStepCount += len(groups)
	for _, group := range groups {
		addition := newProvisionedAddition(&pb.Membership{Group: group, Subject: user.Target})
		if w.groups.requireAdministrator(provisioner, groupField, group) != nil ||
			w.groups.hasProvisionedMembership(addition) || addition.checkMember(w.execution) != nil {
			continue
		}
		w.recordDerivedWrite(&pb.Write{Operation: &pb.Write_AddMember{AddMember: addition.AddMemberRequest}}, func() {
			created := addition.newMembership(w.execution, provisioner.Subject, validity{w.summary.Floor, maxGrantTime})
			w.chargeWithoutLimit(created)
			addMembership(w.execution, created)
		})
	}
}
