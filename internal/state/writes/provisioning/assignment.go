package provisioning

import (
	"fmt"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/validation"
	"polaris.example/grantd/internal/state/writes/groups"
	"polaris.example/grantd/internal/state/writes/quota"
	"polaris.example/grantd/internal/wire"
)

// newProvisionedAddition sets the latest possible end. A provider sends only changes, so it would never renew a membership.
func newProvisionedAddition(targets entity.MemberRequest) *pb.AddMemberRequest {
	return &pb.AddMemberRequest{
		Group: targets.GetGroup(), Subject: targets.GetSubject(), MemberGroup: targets.GetMemberGroup(),
		ExpiresAt: entity.MaxGrantTime.ToProto(), Reason: provisioningReason,
	}
}

func addAssignment(e *execution.Context, user *pb.DirectoryEntry, addition *pb.AddMemberRequest) *apierror.Error {
	assignments := e.GetAssignments(user.EntryId)
	isAssigned := slices.Contains(assignments.Groups, addition.Group)
	if !isAssigned && len(assignments.Groups) >= model.MaxDirectGroups {
		dropDeletedGroups(e, assignments)
		if len(assignments.Groups) >= model.MaxDirectGroups {
			return apierror.NewForField(apierror.LimitExceeded, "member_id",
				"%s is already assigned to %d groups, which is the limit", model.Quote(user.Name), model.MaxDirectGroups)
		}
	}
	isActive := user.Active && !e.Summary.Access.IsSuspended(user.Target)
	if !isAssigned && e.HasRule(migration.InactiveAssignmentsAreCharged) {
		if refusal := checkAssignmentQuota(e); refusal != nil {
			return refusal
		}
	}
	needsMembership := isActive && !hasProvisionedMembership(e, addition)
	if needsMembership {
		if refusal := groups.NewAddMember(addition).ExecuteWrite(e); refusal != nil {
			return refusal
		}
	}
	if !isAssigned {
		assignments.Groups = append(assignments.Groups, addition.Group)
		assignments.Provisioner = e.Caller.GetSubject()
		if !isActive {
			e.Directory.CountInactiveAssignments(assignments, len(assignments.Groups))
		}
		e.Directory.PutAssignments(user.EntryId, assignments)
		e.Directory.IndexAssignment(addition.Group, user.EntryId)
	}
	e.HasNoEffect = isAssigned && !needsMembership
	return nil
}

// checkAssignmentQuota counts the assignments of inactive users as the memberships that their activation would create.
func checkAssignmentQuota(e *execution.Context) *apierror.Error {
	inactiveCount := e.GetUserTable().GetSize().InactiveAssignmentCount
	refusal := quota.CheckQuotaHeadroom(e, int(inactiveCount)+1)
	if refusal != nil && inactiveCount > 0 {
		refusal.Message += fmt.Sprintf("; the usage includes %d assignments of inactive users", inactiveCount)
	}
	return refusal
}

// deactivateAssignments accompanies a suspension of subject.
func deactivateAssignments(e *execution.Context, subject string) {
	user := e.GetUserTable().GetEntry(pb.DirectoryEntry_TARGET, subject)
	if assignments := e.GetAssignments(user.EntryId); e.Directory.CountInactiveAssignments(assignments, len(assignments.Groups)) {
		e.Directory.PutAssignments(user.EntryId, assignments)
	}
}

// dropDeletedGroups does what the deletion of a group omits, because that must not visit its members.
func dropDeletedGroups(e *execution.Context, assignments *wire.StoredAssignments) {
	e.CountExpansionSteps(len(assignments.Groups))
	assignments.Groups = slices.DeleteFunc(assignments.Groups, func(group string) bool { return e.Groups.GetGroup(group).DeletedIndex != 0 })
}

// migrateAssignments must precede a suspension of subject. In format 2, the memberships that it ends were the only record of assignments.
// It reads the check index and one membership, so the first suspension of a user costs little more than any other.
func migrateAssignments(e *execution.Context, subject string) {
	user := e.GetUserTable().GetEntry(pb.DirectoryEntry_TARGET, subject)
	assignments := e.GetAssignments(user.EntryId)
	if !e.HasRule(migration.AssignmentsAreStored) || user.Revision == 0 || assignments.Migrated {
		return
	}
	horizon := e.Summary.GetHorizon()
	groups := e.Directory.ListPermanentGroups(subject)
	for _, group := range groups {
		e.Directory.IndexAssignment(group, user.EntryId)
		if assignments.Provisioner == "" {
			assignments.Provisioner = findProvisioner(e, e.Graph.ListMemberships(subject, group, horizon))
		}
	}
	assignments.Groups = entity.SortDistinct(append(assignments.Groups, groups...))
	assignments.Migrated = true
	e.Directory.PutAssignments(user.EntryId, assignments)
}

// findProvisioner returns the issuer of the first of the memberships that SCIM added, or "".
func findProvisioner(e *execution.Context, membershipIDs []model.ID) string {
	for _, id := range slices.SortedFunc(slices.Values(membershipIDs), model.ID.Compare) {
		if membership, _ := e.Grants.FindMembership(id); membership.Reason == provisioningReason {
			return membership.Issuer
		}
	}
	return ""
}

// restoreAfterReinstatement follows an admin's reinstatement of subject. The provider still lists the user in its groups, so it
// would never add it again. The assignments of a provisioner that has been shut out are stale, and restore nothing.
func restoreAfterReinstatement(e *execution.Context, subject string) {
	user := e.GetUserTable().GetEntry(pb.DirectoryEntry_TARGET, subject)
	if user.Active {
		// The user may have been offboarded under another spelling, which its activation could not admit during this suspension.
		e.Spellings.AdmitCaseVariants(subject)
	}
	provisioner := &wire.Caller{Subject: e.GetAssignments(user.EntryId).Provisioner}
	if policy := e.Summary.Access; user.Active && policy.IsAuthorized(provisioner, access.ChangeDirectory, access.Cluster) &&
		!policy.IsSuspended(provisioner.Subject) {
		restoreMemberships(e, user, provisioner)
	}
}

// restoreMemberships adds user to each assigned group that provisioner still administers. It charges the quota, and is never refused by it.
func restoreMemberships(e *execution.Context, user *pb.DirectoryEntry, provisioner *wire.Caller) {
	assignments := e.GetAssignments(user.EntryId)
	if !e.Summary.Access.IsSuspended(user.Target) && e.Directory.CountInactiveAssignments(assignments, 0) {
		e.Directory.PutAssignments(user.EntryId, assignments)
	}
	e.CountExpansionSteps(len(assignments.Groups))
	for _, group := range assignments.Groups {
		// A log entry from before ExpansionsReservePositions can run out of positions, and a membership needs one as its ID.
		if e.GetPosition() >= model.MaxPosition {
			return
		}
		addition := newProvisionedAddition(&pb.Membership{Group: group, Subject: user.Target})
		if e.Groups.RequireAdministrator(provisioner, validation.GroupField, group) != nil ||
			hasProvisionedMembership(e, addition) || groups.CheckMember(e, addition) != nil {
			continue
		}
		e.RecordDerivedWrite(&pb.Write{Operation: &pb.Write_AddMember{AddMember: addition}}, func() {
			created := groups.NewMembership(e, addition, provisioner.Subject,
				entity.Validity{NotBefore: e.Summary.Floor, ExpiresAt: entity.MaxGrantTime})
			quota.ChargeWithoutLimit(e.Transaction, created)
			groups.AddMembership(e, created)
		})
	}
}

// hasProvisionedMembership reports whether the member has a membership in the group that has started and never expires.
func hasProvisionedMembership(e *execution.Context, targets entity.MemberRequest) bool {
	return slices.ContainsFunc(
		e.Graph.ListMemberships(entity.GetMember(targets), targets.GetGroup(), e.Summary.GetHorizon()),
		func(id model.ID) bool {
			membership, exists := e.Grants.FindMembership(id)
			return exists && membership.GetValidity().NotBefore <= e.Summary.Floor && membership.GetValidity().ExpiresAt == entity.MaxGrantTime
		},
	)
}
