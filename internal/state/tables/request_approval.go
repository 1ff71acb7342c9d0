package tables

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

func newReinstatementsKey(subject string) []byte {
	return []byte(string(keyspace.PrefixReinstatements) + subject)
}

// GetReinstatementCount returns how many suspensions of subject have ended since Format4.
// One that covers all spellings counts from its start.
func (v *View) GetReinstatementCount(subject string) uint64 {
	return v.getStoredReinstatements(subject) + v.getStoredReinstatements(access.GetAnyCaseKey(subject))
}

// MayBeReinstatedByAdmin reports whether more suspensions of user have ended than its last activation by SCIM explains.
func (v *View) MayBeReinstatedByAdmin(user *pb.DirectoryEntry) bool {
	count := v.getStoredReinstatements(user.Target)
	return count > 1 || count == 1 && v.GetEntryHistory(user).ReactivatedUnixNanos == 0
}

func (v *View) getStoredReinstatements(subject string) uint64 {
	var stored wire.StoredReinstatements
	v.getValue(newReinstatementsKey(subject), &stored)
	return stored.Count
}

func (w RequestWriter) countReinstatement(subject string) {
	t := w.transaction
	if t.HasRule(migration.VoidApprovalsStayVoid) {
		t.putValue(newReinstatementsKey(subject), &wire.StoredReinstatements{Count: t.getStoredReinstatements(subject) + 1})
	}
}

// DropVoidApprovals removes from the pending request q, in memory, the approvals of withdrawn certificates,
// and those of subjects that have since been suspended or reused, or have left the approvers' stored group.
// An approval is also void if its subject has since been linked to the requester or to an earlier approver.
func (t RequestTable) DropVoidApprovals(q entity.Request) {
	policy, isDuplicate := t.view.Summary.Access, t.findDuplicateApprovals(q)
	for position := len(q.Approvals) - 1; position >= 0; position-- {
		approval := q.Approvals[position]
		hasSubject := func(stored *wire.StoredApproval) bool { return stored.Subject == approval.Subject }
		stored := findStoredApproval(q, approval)
		if isDuplicate[position] || t.hasApproverLeftGroup(approval, stored) || !t.IsApprovedBy(q, approval.Subject) ||
			policy.IsSuspendedInAnyCase(approval.Subject) ||
			t.IsCertificateWithdrawn(q, q.Stored.ApproverSerials[position], stored.GetCredential()) ||
			t.view.GetReinstatementCount(approval.Subject) != stored.GetReinstatementCount() {
			q.Approvals = slices.Delete(q.Approvals, position, position+1)
			q.Stored.ApproverSerials = slices.Delete(q.Stored.ApproverSerials, position, position+1)
			q.Stored.Approvals = slices.DeleteFunc(q.Stored.Approvals, hasSubject)
		}
	}
}

// findStoredApproval returns nil for an approval from before Format4.
func findStoredApproval(q entity.Request, approval *pb.Review) *wire.StoredApproval {
	index := slices.IndexFunc(q.Stored.Approvals, func(stored *wire.StoredApproval) bool { return stored.Subject == approval.Subject })
	if index < 0 {
		return nil
	}
	return q.Stored.Approvals[index]
}

// hasApproverLeftGroup takes a nil stored for an approval from before Format4.
func (t RequestTable) hasApproverLeftGroup(approval *pb.Review, stored *wire.StoredApproval) bool {
	if approval.StoredGroup == "" {
		return false
	}
	present, isMember := t.view.Groups.FindPathAtFloor(approval.Subject, approval.StoredGroup)
	if !isMember || t.view.Groups.GetGroup(approval.StoredGroup).DeletedIndex != 0 {
		return true
	}
	if stored == nil {
		return false
	}
	// The present path must have been valid at the approval, or continue the one that was without a gap.
	createdAt, newest := model.Time(0), slices.MaxFunc(present.Memberships, model.ID.Compare)
	for _, id := range present.Memberships {
		membership, _ := t.view.Grants.FindMembership(id)
		createdAt = max(createdAt, t.getCreationTime(membership))
	}
	start := max(present.NotBefore, createdAt)
	if start <= model.TimeFromProto(approval.Time) && newest.GetSequence() < stored.Sequence {
		return false
	}
	return slices.ContainsFunc(stored.PathKeys, func(key []byte) bool {
		earlier, exists := t.view.Grants.FindMembership(entity.ParseOptionalID(key))
		if !exists || earlier.GetValidity().ExpiresAt < start {
			return true
		}
		revokedIndex := t.view.Grants.GetRevokedIndex(earlier.ID)
		revokedAt := model.Time(earlier.Revocation.GetFloorUnixNanos())
		if t.view.HasRule(migration.GroupDeletionsKeepApprovals) {
			// The deletion of a group records no time in its memberships, but it is not earlier than the writes that precede it.
			revokedAt = max(revokedAt, createdAt)
		}
		return revokedIndex != 0 && (revokedIndex <= newest.GetIndex() || revokedAt < start)
	})
}

// getCreationTime returns the floor at which membership was created, or 0 if that is unknown and not after its start.
func (t RequestTable) getCreationTime(membership entity.Grant) model.Time {
	if membership.CreatedUnixNanos == 0 && t.view.HasRule(migration.GroupDeletionsKeepApprovals) &&
		membership.ID.GetIndex() > t.view.Summary.format6Index {
		return membership.GetValidity().NotBefore
	}
	return model.Time(membership.CreatedUnixNanos)
}

// isSameName reports whether two subjects are equal or, from Format4, differ only in
// ASCII letter case, which a provider's tokens can vary. Two provisioned users are always distinct.
func (t RequestTable) isSameName(subject, other string) bool {
	if subject == other || !t.view.HasRule(migration.ApproversAreComparedInAnyCase) ||
		model.LowercaseASCII(subject) != model.LowercaseASCII(other) {
		return subject == other
	}
	users := t.view.GetUserTable()
	return users.GetEntry(pb.DirectoryEntry_TARGET, subject).Revision == 0 || users.GetEntry(pb.DirectoryEntry_TARGET, other).Revision == 0
}

// MayBeSamePerson reports whether subject and caller count as one requester or approver.
func (t RequestTable) MayBeSamePerson(subject string, caller *wire.Caller) bool {
	people := t.view.GetPersonTable()
	return t.isSameName(subject, caller.GetSubject()) ||
		people.GetIdentity(subject).IsSamePerson(people.GetIdentity(caller.GetSubject(), caller.GetUserIdDigests()...))
}

// IsApprovedByPerson is IsApprovedBy for every subject that MayBeSamePerson as caller.
func (t RequestTable) IsApprovedByPerson(q entity.Request, caller *wire.Caller) bool {
	return slices.ContainsFunc(q.Approvals, func(approval *pb.Review) bool {
		return t.MayBeSamePerson(approval.Subject, caller) && t.IsApprovedBy(q, approval.Subject)
	})
}

// findDuplicateApprovals reports for each approval of q whether its person is the requester or an earlier approver.
func (t RequestTable) findDuplicateApprovals(q entity.Request) (isDuplicate []bool) {
	if len(q.Approvals) == 0 {
		return nil
	}
	people := t.view.GetPersonTable()
	earlier := []Identity{people.GetIdentity(q.Requester)}
	for _, approval := range q.Approvals {
		identity := people.GetIdentity(approval.Subject)
		isDuplicate, earlier = append(isDuplicate, slices.ContainsFunc(earlier, identity.IsSamePerson)), append(earlier, identity)
	}
	return isDuplicate
}
