package provisioning

import (
	"cmp"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// makeRightsDormant adds the rights of name, which is a subject of user, to its dormant ones. assignments may be nil.
//
// Roles leave the access policy, so no authorization needs to know about dormancy. Entitlements keep
// naming the subject, because removing it would revoke the pending requests of everyone else.
func makeRightsDormant(
	e *execution.Context,
	user *pb.DirectoryEntry,
	name personName,
	cause uncertainty,
	assignments *wire.StoredAssignments,
) {
	people := e.GetPersonWriter()
	dormancy, exists := people.FindDormancy(name.subject)
	if !exists {
		dormancy.NameKey, dormancy.Rights = people.GetNameKey(name.subject), &pb.DormantRights{}
	}
	rights := dormancy.Rights
	dormancy.EntryId, rights.Subject, rights.Index, rights.Time = user.EntryId, name.subject, e.Summary.Index, e.Summary.Floor.ToProto()
	for _, subject := range append([]string{name.subject}, name.variants.listReusedSubjects(e)...) {
		rights.Roles = append(rights.Roles, e.Summary.Access.ListBindings(subject)...)
		removeRoles(e, subject)
		for _, source := range listEntitlementsOfSubject(e, subject) {
			rights.EntitlementIds = append(rights.EntitlementIds, source.EntitlementId)
		}
	}
	rights.EntitlementIds = entity.SortDistinct(rights.EntitlementIds)
	if len(assignments.GetGroups()) > 0 {
		groups := entity.SortDistinct(append(rights.AssignedGroups, assignments.Groups...))
		rights.AssignedGroups = groups[:min(len(groups), model.MaxDirectGroups)]
		dormancy.Provisioner, dormancy.AssignmentsIndex = assignments.Provisioner, cmp.Or(dormancy.AssignmentsIndex, e.Summary.Index)
	}
	if cause.refusesEarlierCredentials() {
		if !rights.RefusesEarlierCredentials {
			rights.RefusesEarlierCredentials, dormancy.PreviousHistory = true, e.GetSubjectHistory(dormancy.NameKey)
		}
		putReuse(e, dormancy.NameKey, newReuse(e, hashNewUserID(e, user, cause == changedNickname)))
	}
	people.PutDormancy(dormancy)
}

// putReuse sets the last reuse of nameKey, and keeps the record of the user that has released it.
func putReuse(e *execution.Context, nameKey string, reuse *wire.StoredSubjectHistory) {
	released := e.GetSubjectHistory(nameKey)
	reuse.FormerEntryId, reuse.FormerUserGeneration = released.FormerEntryId, released.FormerUserGeneration
	reuse.FormerExternalId, reuse.ReleasedIndex = released.FormerExternalId, released.ReleasedIndex
	e.PutReuse(nameKey, reuse)
}

// deleteDormancies accompanies the deletion of user.
func deleteDormancies(e *execution.Context, user *pb.DirectoryEntry) {
	people := e.GetPersonWriter()
	for _, dormancy := range people.ListDormancies(people.FindPerson(user.Target)) {
		if dormancy.EntryId == user.EntryId {
			people.DeleteDormancy(dormancy.Rights.Subject)
		}
	}
}

type confirmPersonOperation struct{ *pb.ConfirmPersonRequest }

// NewConfirmPerson returns the operation of Write.ConfirmPerson.
func NewConfirmPerson(request *pb.ConfirmPersonRequest) execution.Operation {
	return confirmPersonOperation{request}
}

func (o confirmPersonOperation) ValidateRequest() *apierror.Error {
	if identity := o.GetIdentity(); identity != pb.ConfirmPersonRequest_RETURNING && identity != pb.ConfirmPersonRequest_NEW_HIRE {
		return apierror.NewInvalid("identity", "is %s, expected RETURNING or NEW_HIRE", identity)
	}
	return model.ValidateSubject("subject", o.GetSubject())
}

func (o confirmPersonOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	if refusal := e.Summary.Access.RequireRole(e.Caller, access.RoleAdmin, "confirm a person"); refusal != nil {
		return refusal
	}
	people := e.GetPersonWriter()
	person := people.FindPerson(o.Subject)
	dormancies := people.ListDormancies(person)
	if len(dormancies) == 0 {
		return apierror.NewForField(apierror.FailedPrecondition, "subject",
			`%s has no dormant rights; "grantd person list --unconfirmed" shows the people that have`, model.Quote(o.Subject))
	}
	if o.Identity == pb.ConfirmPersonRequest_NEW_HIRE {
		return confirmNewHire(e, dormancies)
	}
	for _, dormancy := range dormancies {
		people.DeleteDormancy(dormancy.Rights.Subject)
		restoreRights(e, person, dormancy)
	}
	return nil
}

func restoreRights(e *execution.Context, person *pb.Person, dormancy tables.Dormancy) {
	rights, user := dormancy.Rights, e.GetUserTable().GetEntry(pb.DirectoryEntry_ENTRY_ID, dormancy.EntryId)
	if previous := dormancy.PreviousHistory; previous != nil {
		// A restore can have lowered the floor since.
		previous.ReusedUnixNanos = min(previous.ReusedUnixNanos, int64(e.Summary.Floor))
		putReuse(e, dormancy.NameKey, previous)
	}
	isRenamed := user.Revision != 0 && e.GetPersonTable().GetNameKey(user.Target) != dormancy.NameKey
	for _, binding := range rights.Roles {
		if isRenamed {
			binding.Subject = user.Target
		}
		restoreRole(e, binding)
	}
	if user.Revision != 0 && len(rights.AssignedGroups) > 0 {
		restoreAssignments(e, user, dormancy)
	}
	if e.Summary.Access.IsSuspended(user.Target) {
		deactivateAssignments(e, user.Target)
	} else if user.Active {
		restoreAfterReinstatement(e, user.Target)
		for _, subject := range person.LinkedSubjects {
			reinstateAsProvisioner(e, subject)
		}
	}
}

// restoreRole keeps the scopes that the subject has been given since binding became dormant.
func restoreRole(e *execution.Context, binding *pb.RoleBinding) {
	role, _ := access.ParseRole(binding.Role)
	principal := access.Principal{Name: binding.Subject}
	scopes := slices.Clone(e.Summary.Access.GetScopes(principal, role))
	request := &pb.RoleRequest{Subject: binding.Subject, Role: binding.Role}
	for _, scope := range binding.Scopes {
		if !slices.ContainsFunc(scopes, func(other *pb.RoleScope) bool { return other.Resource == scope.Resource }) {
			scopes, request.Scopes = append(scopes, scope), append(request.Scopes, scope.Resource)
			if scope.MaxTtl.AsDuration() > request.MaxTtl.AsDuration() {
				request.MaxTtl = scope.MaxTtl // The audit event has the longest.
			}
		}
	}
	e.RecordDerivedWrite(&pb.Write{Operation: &pb.Write_AddRole{AddRole: request}}, func() { e.AddRole(principal, role, scopes...) })
}

// restoreAssignments skips the groups from which the provider has since removed user, or whose members it has replaced.
func restoreAssignments(e *execution.Context, user *pb.DirectoryEntry, dormancy tables.Dormancy) {
	assignments, readIndex := e.GetAssignments(user.EntryId), dormancy.AssignmentsIndex-1
	assignedGroups := entity.SortDistinct(assignments.Groups)
	e.CountExpansionSteps(len(dormancy.Rights.AssignedGroups))
	for _, group := range dormancy.Rights.AssignedGroups {
		entry := e.GetEntryTable(pb.DirectoryEntry_GROUP).GetEntry(pb.DirectoryEntry_TARGET, group)
		isOutdated := entry.Revision == 0 || e.CheckNoLaterRemoval(user, group, readIndex) != nil ||
			e.CheckNoLaterReplacement(&pb.DirectoryMemberRequest{GroupId: entry.EntryId, ReadIndex: readIndex}) != nil
		if !isOutdated && !entity.ContainsSorted(assignedGroups, group) && len(assignments.Groups) < model.MaxDirectGroups {
			assignments.Groups = append(assignments.Groups, group)
			e.IndexAssignment(group, user.EntryId)
		}
	}
	assignments.Provisioner = cmp.Or(assignments.Provisioner, dormancy.Provisioner)
	e.PutAssignments(user.EntryId, assignments)
}

// confirmNewHire completes the reuse of each subject, as of the activation that made its rights dormant.
func confirmNewHire(e *execution.Context, dormancies []tables.Dormancy) *apierror.Error {
	entitlementCount := 0
	for _, dormancy := range dormancies {
		entitlementCount += len(listDormantAppointments(e, dormancy))
	}
	if entitlementCount > maxReusedEntitlementCount {
		return apierror.NewForField(apierror.LimitExceeded, "subject",
			"%d entitlements still name the earlier holder, and the limit is %d; first remove it from some",
			entitlementCount, maxReusedEntitlementCount)
	}
	for _, dormancy := range dormancies {
		rights := dormancy.Rights
		e.GetPersonWriter().DeleteDormancy(rights.Subject)
		if user := e.GetPersonTable().FindUser(rights.Subject); user.Revision != 0 {
			clearQuotaLimit(e, user.Target)
		}
		putReuse(e, dormancy.NameKey, &wire.StoredSubjectHistory{
			RefusesByIssueTime: true, ReusedIndex: rights.Index, ReusedUnixNanos: int64(min(model.TimeFromProto(rights.Time), e.Summary.Floor)),
			UserIdDigest: e.GetSubjectHistory(dormancy.NameKey).UserIdDigest,
		})
		for _, appointment := range listDormantAppointments(e, dormancy) {
			if source, exists := e.Summary.FindEntitlement(appointment.entitlementID); exists {
				removeFromEntitlement(e, appointment.subject, source)
			}
		}
		if user := e.GetUserTable().GetEntry(pb.DirectoryEntry_ENTRY_ID, dormancy.EntryId); user.Revision != 0 {
			separateSubject(e, user.Target)
			history := e.GetEntryHistory(user)
			history.UserGeneration++
			e.PutEntryHistory(user, history)
		}
	}
	return nil
}

// appointment is a subject that an entitlement names as a requester, an approver or its issuer.
type appointment struct{ entitlementID, subject string }

func listDormantAppointments(e *execution.Context, dormancy tables.Dormancy) (appointments []appointment) {
	name := listNames(e, []string{dormancy.Rights.Subject})[0]
	if user := e.GetPersonTable().FindUser(name.subject); user.Revision != 0 {
		name = personName{user.Target, findCaseVariants(e, user)}
	}
	for _, subject := range append([]string{name.subject}, name.variants.listReusedSubjects(e)...) {
		for _, source := range listEntitlementsOfSubject(e, subject) {
			if entity.ContainsSorted(dormancy.Rights.EntitlementIds, source.EntitlementId) {
				appointments = append(appointments, appointment{source.EntitlementId, subject})
			}
		}
	}
	return appointments
}
