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
	if refusal := e.Authorize(access.ConfirmPerson, access.Cluster); refusal != nil {
		return refusal
	}
	if o.Identity == pb.ConfirmPersonRequest_NEW_HIRE && e.Summary.Access.IsQuarantined() {
		if user := e.GetPersonTable().FindUser(o.Subject); user.Revision != 0 && !user.Active {
			return confirmLostNewHire(e, user)
		}
	}
	user, refusal := o.findUnconfirmedUser(e)
	if refusal != nil {
		return refusal
	}
	e.Change.Subject = user.Target
	if latest := getLatestActivation(e.GetEntryHistory(user)); o.ActivationIndex != 0 && o.ActivationIndex != latest.Index {
		return apierror.NewForField(apierror.FailedPrecondition, "activation_index",
			"is %d, and the latest unconfirmed activation of %s has the index %d; read the person again",
			o.ActivationIndex, model.Quote(user.Target), latest.Index)
	}
	if o.Identity == pb.ConfirmPersonRequest_NEW_HIRE {
		return confirmNewHire(e, user)
	}
	confirmReturn(e, user)
	return nil
}

// findUnconfirmedUser returns the user that has o.Subject or, if none has, the only unconfirmed user of its person.
func (o confirmPersonOperation) findUnconfirmedUser(e *execution.Context) (*pb.DirectoryEntry, *apierror.Error) {
	people := e.GetPersonTable()
	users := []*pb.DirectoryEntry{people.FindUser(o.Subject)}
	if users[0].Revision == 0 {
		users = people.ListUsers(people.FindPerson(o.Subject))
	}
	switch users = slices.DeleteFunc(users, func(user *pb.DirectoryEntry) bool { return !people.IsUnconfirmed(user) }); len(users) {
	case 0:
		return nil, apierror.NewForField(apierror.NotFound, "subject",
			`%s has no dormant rights; "grantd person list --unconfirmed" shows the people that have`, model.Quote(o.Subject))
	case 1:
		return users[0], nil
	}
	return nil, apierror.NewForField(apierror.FailedPrecondition, "subject",
		"the person of %s has %d unconfirmed users; confirm each under its own subject, such as %s",
		model.Quote(o.Subject), len(users), model.Quote(users[0].Target))
}

// confirmReturn decides only the latest activation of user. What an earlier one has made dormant may belong to another holder.
func confirmReturn(e *execution.Context, user *pb.DirectoryEntry) {
	people, history := e.GetPersonWriter(), e.GetEntryHistory(user)
	confirmed := getLatestActivation(history)
	dormancies := slices.DeleteFunc(people.ListUserDormancies(user), func(d tables.Dormancy) bool { return d.Rights.Index != confirmed.Index })
	history.UnconfirmedActivations = history.UnconfirmedActivations[:len(history.UnconfirmedActivations)-1]
	if earlier := getLatestActivation(history); earlier != nil {
		earlier.HasEnded = true
	}
	e.Directory.PutEntryHistory(user, history)
	recordLaterSubjects(e, []*pb.DirectoryEntry{user}, confirmed.LaterSubjects)
	people.IndexUnconfirmedPerson(people.FindPerson(user.Target))
	people.DeleteDormancies(dormancies)
	for _, dormancy := range dormancies {
		restoreRights(e, user, dormancy)
	}
	indexDormantGroups(e, user, e.GetAssignments(user.EntryId).DormantGroups)
	holder := findWholeHolder(e, user.Target)
	if confirmed.IsReinstated && !e.IsSuspendedByAdmin(user.Target, "") {
		listNames(e, tables.ListPersonSubjects(holder)).reinstateHolder(e, holder, user.Target)
	}
	if e.Summary.Access.IsSuspended(user.Target) {
		deactivateAssignments(e, user.Target)
	} else if user.Active {
		restoreAfterReinstatement(e, user.Target)
		for _, subject := range listAdmissibleLinks(e, holder, user) {
			reinstateAsProvisioner(e, subject)
		}
	}
}

func restoreRights(e *execution.Context, user *pb.DirectoryEntry, dormancy tables.Dormancy) {
	if previous := dormancy.PreviousHistory; previous != nil {
		// A restore can have lowered the floor since.
		previous.ReusedUnixNanos = min(previous.ReusedUnixNanos, int64(e.Summary.Floor))
		putReuse(e, dormancy.NameKey, previous)
	}
	isRenamed := e.GetPersonTable().GetNameKey(user.Target) != dormancy.NameKey
	for _, binding := range dormancy.Rights.Roles {
		if isRenamed {
			binding.Subject = user.Target
		}
		restoreRole(e, binding)
	}
	if len(dormancy.Rights.AssignedGroups) > 0 {
		restoreAssignments(e, user, dormancy)
	}
}

// restoreRole keeps the scopes that the subject has been given since binding became dormant.
func restoreRole(e *execution.Context, binding *pb.RoleBinding) {
	role, _ := access.ParseRole(binding.Role)
	principal := access.Principal{Name: binding.Subject}
	scopes := slices.Clone(e.Summary.Access.GetScopes(principal, role))
	request := &pb.RoleRequest{Subject: binding.Subject, Role: binding.Role}
	if role.HasOptionalScopes() && len(binding.Scopes) == 0 {
		scopes = nil
	} else if role.HasOptionalScopes() && e.Summary.Access.HasUnscopedBinding(principal, role) {
		return
	}
	for _, scope := range binding.Scopes {
		if !slices.ContainsFunc(scopes, func(other *pb.RoleScope) bool { return other.Resource == scope.Resource }) {
			scopes, request.Scopes = append(scopes, scope), append(request.Scopes, scope.Resource)
			request.NamePrefix = cmp.Or(request.NamePrefix, scope.NamePrefix)
			if scope.MaxTtl.AsDuration() > request.MaxTtl.AsDuration() {
				request.MaxTtl = scope.MaxTtl // The audit event has the longest.
			}
		}
	}
	e.RecordDerivedWrite(&pb.Write{Operation: &pb.Write_AddRole{AddRole: request}}, func() { e.Policy.AddRole(principal, role, scopes...) })
}

// restoreAssignments skips the groups from which the provider has since removed user.
func restoreAssignments(e *execution.Context, user *pb.DirectoryEntry, dormancy tables.Dormancy) {
	assignments := e.GetAssignments(user.EntryId)
	assignedGroups := entity.SortDistinct(assignments.Groups)
	e.CountExpansionSteps(len(dormancy.Rights.AssignedGroups))
	for _, group := range dormancy.Rights.AssignedGroups {
		isOutdated := isDormantGroupOutdated(e, user, dormancy, group, entity.ContainsSorted(assignments.DormantGroups, group))
		if !isOutdated && !entity.ContainsSorted(assignedGroups, group) && len(assignments.Groups) < model.MaxDirectGroups {
			assignments.Groups = append(assignments.Groups, group)
			e.Directory.IndexAssignment(group, user.EntryId)
		}
	}
	assignments.Provisioner = cmp.Or(assignments.Provisioner, dormancy.Provisioner)
	e.Directory.PutAssignments(user.EntryId, assignments)
}

// confirmLostNewHire takes an inactive user whose activation a data loss has removed. The reuse of its subject counts from now.
func confirmLostNewHire(e *execution.Context, user *pb.DirectoryEntry) *apierror.Error {
	people, variants := e.GetPersonWriter(), findCaseVariants(e, user)
	subjects := append([]string{user.Target}, variants.listReusedSubjects(e)...)
	refusal := cmp.Or(e.Summary.CheckNotLastAdmin(subjects...), variants.checkNotRecoverySubject(e))
	for _, subject := range subjects {
		refusal = cmp.Or(refusal, checkReuse(e, subject))
	}
	if refusal != nil {
		return refusal
	}
	people.DeleteDormancies(people.ListUserDormancies(user))
	for _, subject := range subjects {
		resetSubject(e, subject, nil)
	}
	putReuse(e, people.GetNameKey(user.Target), newReuse(e, nil))
	separateNewHire(e, user)
	return nil
}

// confirmNewHire decides every unconfirmed activation of user. It completes the reuse of each subject, as of the latest one.
func confirmNewHire(e *execution.Context, user *pb.DirectoryEntry) *apierror.Error {
	people := e.GetPersonWriter()
	dormancies := people.ListUserDormancies(user)
	var appointments []appointment
	for _, dormancy := range dormancies {
		appointments = append(appointments, listDormantAppointments(e, dormancy)...)
	}
	slices.SortStableFunc(appointments, func(a, b appointment) int { return cmp.Compare(a.entitlementID, b.entitlementID) })
	if appointments = slices.Compact(appointments); len(appointments) > maxReusedEntitlementCount {
		return apierror.NewForField(apierror.LimitExceeded, "subject",
			"%d entitlements still name the earlier holder, and the limit is %d; first remove it from some",
			len(appointments), maxReusedEntitlementCount)
	}
	people.DeleteDormancies(dormancies)
	slices.SortStableFunc(dormancies, func(a, b tables.Dormancy) int { return cmp.Compare(a.LastIndex, b.LastIndex) })
	for _, dormancy := range dormancies {
		if dormancy.NameKey == people.GetNameKey(user.Target) {
			clearQuotaLimit(e, user.Target)
		}
		putReuse(e, dormancy.NameKey, &wire.StoredSubjectHistory{
			RefusesByIssueTime: true, ReusedIndex: dormancy.LastIndex, UserIdDigest: e.GetSubjectHistory(dormancy.NameKey).UserIdDigest,
			ReusedUnixNanos: int64(min(model.TimeFromProto(dormancy.Rights.Time), e.Summary.Floor)),
		})
	}
	for _, removed := range appointments {
		if source, exists := e.Summary.FindEntitlement(removed.entitlementID); exists {
			removeFromEntitlement(e, removed, source)
		}
	}
	separateNewHire(e, user)
	return nil
}

// separateNewHire makes a new person of the holder that user has had since its latest activation.
func separateNewHire(e *execution.Context, user *pb.DirectoryEntry) {
	people, history := e.GetPersonWriter(), e.GetEntryHistory(user)
	activations := history.UnconfirmedActivations
	present, earlier := splitAtActivation(e, people.FindPerson(user.Target), user, getLatestActivation(history))
	history.UserGeneration++
	history.UnconfirmedActivations, history.OffboardedSubject = nil, ""
	e.Directory.PutEntryHistory(user, history)
	indexDormantGroups(e, user, nil)
	separatePeople(e, present, earlier, user.Target)
	// Without a merge, the earlier holder may have had the external ID of any deleted user.
	if slices.ContainsFunc(activations, (*wire.StoredActivation).GetJoinsEarlierHolder) {
		moveFormerExternalIDs(e, present.DirectorySubjects, earlier.PersonId, present.PersonId)
	}
	if len(activations) > 1 {
		people.MarkUndecided(earlier)
	}
	if e.IsSuspendedByAdmin(user.Target, "") || slices.ContainsFunc(activations, (*wire.StoredActivation).GetIsReinstated) {
		people.RetainSuspension(earlier)
	}
}

// listDormantAppointments returns those of dormancy that the entitlements still have.
func listDormantAppointments(e *execution.Context, dormancy tables.Dormancy) (appointments []appointment) {
	if len(dormancy.ListEntitlementIDs()) == 0 {
		return nil
	}
	name := listNames(e, []string{dormancy.Rights.Subject})[0]
	if user := e.GetPersonTable().FindUser(name.subject); user.Revision != 0 {
		name = personName{user.Target, findCaseVariants(e, user)}
	}
	for _, subject := range append([]string{name.subject}, name.variants.listReusedSubjects(e)...) {
		for _, source := range listEntitlementsOfSubject(e, subject) {
			dormant := findAppointment(e, source, subject)
			dormant.isRequester = dormant.isRequester && entity.ContainsSorted(dormancy.RequesterEntitlementIds, source.EntitlementId)
			dormant.isApprover = dormant.isApprover && entity.ContainsSorted(dormancy.ApproverEntitlementIds, source.EntitlementId)
			dormant.isIssuer = dormant.isIssuer && entity.ContainsSorted(dormancy.IssuerEntitlementIds, source.EntitlementId)
			dormant.isDelegate = dormant.isDelegate && entity.ContainsSorted(dormancy.DelegateEntitlementIds, source.EntitlementId)
			if dormant.hasRight() {
				appointments = append(appointments, dormant)
			}
		}
	}
	return appointments
}
