package provisioning

import (
	"cmp"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// makeRightsDormant adds the rights of name, which is a subject of user, to its dormant ones. assignments may be nil.
//
// Roles leave the access policy, so no authorization needs to know about dormancy. Entitlements keep
// naming the subject, because removing it would revoke the pending requests of everyone else.
func makeRightsDormant(e *execution.Context, user *pb.DirectoryEntry, name dormantName, assignments *wire.StoredAssignments) {
	people, cause := e.GetPersonWriter(), name.cause
	dormancy := tables.Dormancy{NameKey: people.GetNameKey(name.subject), StoredDormancy: &wire.StoredDormancy{
		Rights: &pb.DormantRights{Index: name.activation.Index},
	}}
	for _, stored := range people.ListSubjectDormancies(name.subject) {
		if stored.Rights.Index == name.activation.Index {
			dormancy = stored
		}
	}
	rights := dormancy.Rights
	dormancy.EntryId, dormancy.LastIndex, rights.Subject, rights.Time = user.EntryId, e.Summary.Index, name.subject, e.Summary.Floor.ToProto()
	for _, subject := range append([]string{name.subject}, name.variants.listReusedSubjects(e)...) {
		rights.Roles = append(rights.Roles, e.Summary.Access.ListBindings(subject)...)
		removeRoles(e, subject)
		addDormantAppointments(e, dormancy, subject)
	}
	if cause.makesGroupsDormant(e) && len(assignments.GetGroups()) > 0 {
		groups := entity.SortDistinct(append(rights.AssignedGroups, assignments.Groups...))
		rights.AssignedGroups = groups[:min(len(groups), model.MaxDirectGroups)]
		dormancy.Provisioner, dormancy.AssignmentsIndex = assignments.Provisioner, cmp.Or(dormancy.AssignmentsIndex, e.Summary.Index)
	}
	if cause.refusesEarlierCredentials(e) {
		if !rights.RefusesEarlierCredentials {
			rights.RefusesEarlierCredentials, dormancy.PreviousHistory = true, e.GetSubjectHistory(dormancy.NameKey)
		}
		putReuse(e, dormancy.NameKey, newReuse(e, hashNewUserID(e, user, cause == changedNickname)))
	}
	people.PutDormancy(dormancy)
}

func addDormantAppointments(e *execution.Context, dormancy tables.Dormancy, subject string) {
	for _, source := range listEntitlementsOfSubject(e, subject) {
		addID := func(ids *[]string, isAppointed bool) {
			if index, exists := slices.BinarySearch(*ids, source.EntitlementId); isAppointed && !exists {
				*ids = slices.Insert(*ids, index, source.EntitlementId)
			}
		}
		present := findAppointment(e, source, subject)
		addID(&dormancy.RequesterEntitlementIds, present.isRequester)
		addID(&dormancy.ApproverEntitlementIds, present.isApprover)
		addID(&dormancy.IssuerEntitlementIds, present.isIssuer)
		addID(&dormancy.DelegateEntitlementIds, present.isDelegate)
	}
}

// putReuse sets the last reuse of nameKey, and keeps the record of the user that has released it.
func putReuse(e *execution.Context, nameKey string, reuse *wire.StoredSubjectHistory) {
	released := e.GetSubjectHistory(nameKey)
	reuse.FormerEntryId, reuse.FormerUserGeneration = released.FormerEntryId, released.FormerUserGeneration
	reuse.FormerExternalId, reuse.ReleasedIndex = released.FormerExternalId, released.ReleasedIndex
	e.Directory.PutReuse(nameKey, reuse)
}

// listDormantGroups returns, sorted, the groups in the dormant rights of user for which isListed is true.
func listDormantGroups(e *execution.Context, user *pb.DirectoryEntry, isListed func(tables.Dormancy, string) bool) (groups []string) {
	for _, dormancy := range e.GetPersonTable().ListUserDormancies(user) {
		for _, group := range dormancy.Rights.AssignedGroups {
			if isListed(dormancy, group) {
				groups = append(groups, group)
			}
		}
	}
	return entity.SortDistinct(groups)
}

// indexDormantGroups follows a change of the dormant rights of user. listedGroups are those whose reads listed user before the change.
func indexDormantGroups(e *execution.Context, user *pb.DirectoryEntry, listedGroups []string) {
	if e.HasRule(migration.DormantMembersAreListed) {
		listedGroups = entity.SortDistinct(listedGroups)
		e.Directory.PutDormantGroups(user.EntryId,
			listDormantGroups(e, user, func(_ tables.Dormancy, group string) bool { return entity.ContainsSorted(listedGroups, group) }))
	}
}

// isDormantMember reports whether the provider's only assignment of the user with userID to group is dormant.
func isDormantMember(e *execution.Context, userID, group string) bool {
	assignments := e.GetAssignments(userID)
	return entity.ContainsSorted(assignments.DormantGroups, group) && !slices.Contains(assignments.Groups, group)
}

// isDormantGroupOutdated reports whether the provider has removed user from group since dormancy began.
// A replacement of the members counts as a removal if its read of the group did not list user.
func isDormantGroupOutdated(e *execution.Context, user *pb.DirectoryEntry, dormancy tables.Dormancy, group string, isListed bool) bool {
	entry, readIndex := e.GetEntryTable(pb.DirectoryEntry_GROUP).GetEntry(pb.DirectoryEntry_TARGET, group), dormancy.AssignmentsIndex-1
	return entry.Revision == 0 || e.CheckNoLaterRemoval(user, group, readIndex) != nil ||
		!isListed && e.CheckNoLaterReplacement(&pb.DirectoryMemberRequest{GroupId: entry.EntryId, ReadIndex: readIndex}) != nil
}

// mergeOldestActivations moves the dormant rights of the oldest unconfirmed activation of user to the next one.
func mergeOldestActivations(e *execution.Context, user *pb.DirectoryEntry) {
	people, history := e.GetPersonWriter(), e.GetEntryHistory(user)
	oldest, next := history.UnconfirmedActivations[0], history.UnconfirmedActivations[1]
	dormancies := people.ListUserDormancies(user)
	for _, merged := range dormancies {
		if merged.Rights.Index != oldest.Index {
			continue
		}
		people.DeleteDormancies([]tables.Dormancy{merged})
		for _, later := range dormancies {
			if later.NameKey == merged.NameKey && later.Rights.Index == next.Index {
				addLaterDormancy(merged, later)
			}
		}
		merged.Rights.Index = next.Index
		people.PutDormancy(merged)
	}
	next.JoinsEarlierHolder = next.JoinsEarlierHolder || oldest.JoinsEarlierHolder
	next.IsReinstated = next.IsReinstated && oldest.IsReinstated
	history.UnconfirmedActivations = history.UnconfirmedActivations[1:]
	e.Directory.PutEntryHistory(user, history)
}

// addLaterDormancy adds the rights of later to merged. Of two bindings of one role and subject, it keeps the later.
func addLaterDormancy(merged, later tables.Dormancy) {
	mergeNames := func(target *[]string, names []string) { *target = entity.SortDistinct(append(*target, names...)) }
	mergeNames(&merged.RequesterEntitlementIds, later.RequesterEntitlementIds)
	mergeNames(&merged.ApproverEntitlementIds, later.ApproverEntitlementIds)
	mergeNames(&merged.IssuerEntitlementIds, later.IssuerEntitlementIds)
	mergeNames(&merged.DelegateEntitlementIds, later.DelegateEntitlementIds)
	rights := merged.Rights
	mergeNames(&rights.AssignedGroups, later.Rights.AssignedGroups)
	rights.AssignedGroups = rights.AssignedGroups[:min(len(rights.AssignedGroups), model.MaxDirectGroups)]
	rights.Roles = append(slices.DeleteFunc(rights.Roles, func(binding *pb.RoleBinding) bool {
		return slices.ContainsFunc(later.Rights.Roles, func(other *pb.RoleBinding) bool {
			return other.Role == binding.Role && other.Subject == binding.Subject
		})
	}), later.Rights.Roles...)
	if !rights.RefusesEarlierCredentials {
		rights.RefusesEarlierCredentials, merged.PreviousHistory = later.Rights.RefusesEarlierCredentials, later.PreviousHistory
	}
	rights.Time, merged.LastIndex = later.Rights.Time, later.LastIndex
	merged.Provisioner = cmp.Or(later.Provisioner, merged.Provisioner)
	merged.AssignmentsIndex = cmp.Or(merged.AssignmentsIndex, later.AssignmentsIndex)
}
