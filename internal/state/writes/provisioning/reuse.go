package provisioning

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/state/writes/elevation"
	"polaris.example/grantd/internal/wire"
)

// Roles, groups and entitlements name subjects. A subject is reused when it passes from one user to another, and then loses all of those.
const (
	reuseReason = "SCIM: the subject no longer belongs to the same user"
	// maxReusedEntitlementCount bounds the entitlements that one reuse changes.
	maxReusedEntitlementCount = 1000
	// entitlementsPerStep converts a search of the entitlements, which are in memory, to expansion steps.
	entitlementsPerStep = 32
)

func checkReuse(e *execution.Context, subject string) *apierror.Error {
	if count := len(listEntitlementsOfSubject(e, subject)); count > maxReusedEntitlementCount {
		return apierror.NewForField(apierror.LimitExceeded, "entry.target",
			"%s belonged to another user, whom %d entitlements still name; the limit is %d", model.Quote(subject), count, maxReusedEntitlementCount)
	}
	return nil
}

// resetSubject takes from a suspended subject what its former user left. The groups that it
// administers are too many to search, so GroupTable compares them with the index of the reuse.
func resetSubject(e *execution.Context, subject string, userIDDigest []byte) {
	e.Directory.PutReuse(subject, newReuse(e, userIDDigest))
	people := e.GetPersonWriter()
	people.DeleteDormancies(people.ListSubjectDormancies(subject))
	people.DeleteTokenIDs(subject)
	removeRoles(e, subject)
	for _, source := range listEntitlementsOfSubject(e, subject) {
		removeFromEntitlement(e, findAppointment(e, source, subject), source)
	}
	clearQuotaLimit(e, subject)
}

func clearQuotaLimit(e *execution.Context, subject string) {
	if quota := e.Quotas.GetQuota(subject); quota.Limit != nil {
		request := &pb.SetQuotaRequest{Subject: subject, ClearLimit: true, Reason: reuseReason}
		e.RecordDerivedWrite(&pb.Write{Operation: &pb.Write_SetQuota{SetQuota: request}}, func() {
			quota.Limit = nil
			e.Quotas.PutQuotas([]tables.Quota{quota})
		})
	}
}

func newReuse(e *execution.Context, userIDDigest []byte) *wire.StoredSubjectHistory {
	return &wire.StoredSubjectHistory{
		RefusesByIssueTime: e.HasRule(
			migration.ReuseRefusesEarlierCredentials,
		),
		ReusedIndex:     e.Summary.Index,
		ReusedUnixNanos: int64(e.Summary.Floor),
		UserIdDigest:    userIDDigest,
	}
}

// hashNewUserID returns the digest of the external ID of user, or nil unless the former user of its subject is known to have another.
func hashNewUserID(e *execution.Context, user *pb.DirectoryEntry, changesPerson bool) []byte {
	history := e.GetSubjectHistory(model.LowercaseASCII(user.Target))
	if history.FormerEntryId == "" || !ignoresLetterCase(e, user) {
		history = e.GetSubjectHistory(user.Target)
	}
	formerID := cmp.Or(history.FormerExternalId, e.GetUserTable().GetEntry(pb.DirectoryEntry_ENTRY_ID, history.FormerEntryId).ExternalId)
	if !e.HasRule(migration.ReuseRefusesEarlierCredentials) || user.ExternalId == "" ||
		!changesPerson && (formerID == "" || formerID == user.ExternalId) {
		return nil
	}
	return model.HashUserID(user.ExternalId)
}

// checkAmbiguousReuse refuses a reuse that would take more than credentials from the subject, if its only evidence is an admin's suspension
// from before Format4. That can be the suspension of user itself, or all that remains of a user that format 2 deleted.
func checkAmbiguousReuse(e *execution.Context, user *pb.DirectoryEntry, userGeneration uint64) *apierror.Error {
	subject := user.Target
	if !e.HasRule(migration.AmbiguousReuseIsRefused) || e.Summary.GetDataLossTime() != 0 || e.Summary.Access.IsQuarantined() ||
		!e.IsSuspendedByAdmin(subject, "") || e.GetSubjectHistory(subject).FormerEntryId != "" ||
		hasFormerUserInAnyCase(e, user, userGeneration) {
		return nil
	}
	if !isAnySubjectReferenced(e, append(findCaseVariants(e, user).listReusedSubjects(e), subject)) {
		return nil
	}
	return apierror.NewForField(apierror.FailedPrecondition, "entry.target",
		"an admin suspended %s before the upgrade, so it may have belonged to another user; if this is the same person, "+
			"reinstate it first, and otherwise first remove its roles, its own quota and its administration of groups, "+
			"and take it out of the entitlements that name it, in any letter case", model.Quote(subject))
}

// isAnySubjectReferenced reports whether a role, an entitlement, a quota or a group's administrators name one of subjects.
// No index has the administrators, so it examines at most MaxExpansionStepCount groups.
func isAnySubjectReferenced(e *execution.Context, subjects []string) bool {
	for _, subject := range subjects {
		if len(e.Summary.Access.ListBindings(subject))+len(listEntitlementsOfSubject(e, subject)) > 0 || e.Quotas.GetQuota(subject).Limit != nil {
			return true
		}
	}
	isAdministrator, groupCount := false, 0
	e.Groups.ScanGroupsBeforeEntry(func(group *pb.Group) bool {
		isAdministrator = group.DeletedIndex == 0 && slices.ContainsFunc(subjects, func(subject string) bool {
			return e.Groups.IsListedAdministrator(&wire.Caller{Subject: subject}, group)
		})
		groupCount++
		return !isAdministrator && groupCount < execution.MaxExpansionStepCount
	})
	e.CountExpansionSteps(groupCount)
	return isAdministrator
}

func removeRoles(e *execution.Context, subject string) {
	for _, binding := range e.Summary.Access.ListBindings(subject) {
		request := &pb.RoleRequest{Subject: subject, Role: binding.Role}
		e.RecordDerivedWrite(&pb.Write{Operation: &pb.Write_RemoveRole{RemoveRole: request}}, func() {
			role, _ := access.ParseRole(binding.Role)
			e.Policy.RemoveRole(access.Principal{Name: subject}, role)
		})
	}
}

// appointment is the ways in which one entitlement names subject.
type appointment struct {
	entitlementID, subject                        string
	isRequester, isApprover, isIssuer, isDelegate bool
}

func findAppointment(e *execution.Context, source entity.Entitlement, subject string) appointment {
	return appointment{
		entitlementID: source.EntitlementId, subject: subject, isIssuer: source.IsIssuedBy(subject),
		isRequester: entity.ContainsSorted(source.GetRequesters().GetSubjects(), subject),
		isApprover:  entity.ContainsSorted(source.GetApprovers().GetSubjects(), subject),
		isDelegate:  e.HasRule(migration.DormancyCoversEveryAppointment) && slices.Contains(source.Delegates, subject),
	}
}

func (a appointment) hasRight() bool {
	return a.isRequester || a.isApprover || a.isIssuer || a.isDelegate
}

// listEntitlementsOfSubject returns, in creation order, those that name subject as a requester, an approver, a delegate or their issuer.
func listEntitlementsOfSubject(e *execution.Context, subject string) (matches []entity.Entitlement) {
	e.CountExpansionSteps(e.Summary.GetEntitlementCount() / entitlementsPerStep)
	for candidate := range e.Summary.WalkEntitlements() {
		if findAppointment(e, candidate, subject).hasRight() {
			matches = append(matches, candidate)
		}
	}
	slices.SortFunc(matches, func(a, b entity.Entitlement) int { return a.ID.Compare(b.ID) })
	return matches
}

func removeFromEntitlement(e *execution.Context, removed appointment, source entity.Entitlement) {
	e.CountExpansionSteps(1)
	if removed.isIssuer {
		elevation.RecordEntitlementRevocation(e, source, reuseReason)
		return
	}
	narrowed := proto.CloneOf(source.Entitlement)
	removePrincipal := func(principals *pb.Principals, isRemoved bool) {
		if index := slices.Index(principals.GetSubjects(), removed.subject); index >= 0 && isRemoved {
			principals.Subjects = slices.Delete(principals.Subjects, index, index+1)
		}
	}
	removePrincipal(narrowed.Requesters, removed.isRequester)
	removePrincipal(narrowed.Approvers, removed.isApprover)
	narrowed.Delegates = slices.DeleteFunc(narrowed.Delegates, func(name string) bool { return removed.isDelegate && name == removed.subject })
	narrowed.Revision++
	narrowed.NarrowedRevision = narrowed.Revision
	request := &pb.UpdateEntitlementRequest{Entitlement: narrowed, Reason: reuseReason}
	e.RecordDerivedWrite(&pb.Write{Operation: &pb.Write_UpdateEntitlement{UpdateEntitlement: request}}, func() {
		e.Entitlements.PutEntitlement(narrowed)
		e.DescribeBundle(entity.NewEntitlementChange(pb.Change_ENTITLEMENT_NARROWED, narrowed), source)
	})
}
