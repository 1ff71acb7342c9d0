package provisioning

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/removals"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/state/writes/elevation"
	"polaris.example/grantd/internal/state/writes/grants"
	"polaris.example/grantd/internal/wire"
)

const otherSpellingReason = "the user was suspended under another spelling"

// suspensionOperation is what suspending and reinstating have in common.
type suspensionOperation struct{ *pb.SuspensionRequest }

func (o suspensionOperation) ValidateRequest() *apierror.Error {
	return model.ValidateSubject("subject", o.GetSubject())
}

func (o suspensionOperation) FindFormat5Feature() string {
	if o.OmitsOtherSubjects {
		return "omits_other_subjects"
	}
	return ""
}

func (o suspensionOperation) FindFormat6Feature() string {
	if o.OverridesOffboarding {
		return "overrides_offboarding"
	}
	return ""
}

type suspendSubjectOperation struct{ suspensionOperation }

// NewSuspendSubject returns the operation of Write.SuspendSubject.
func NewSuspendSubject(request *pb.SuspensionRequest) execution.Operation {
	return suspendSubjectOperation{suspensionOperation{request}}
}

// ExecuteWrite revokes the subject's grants permanently, so only the grants to everyone depend on the suspension itself.
func (o suspendSubjectOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	if refusal := e.Authorize(access.SuspendSubject, access.Cluster); refusal != nil {
		return refusal
	}
	names := o.listSuspendedNames(e)
	isByAdmin := e.IsAuthorized(access.ReinstateSubject, access.Cluster)
	refusedSubjects := append([]string{o.Subject}, names.listSubjects()...)
	userIDDigests := make([][][]byte, len(names))
	for index, name := range names {
		// A replay repeats SCIM's suspension of a former name as an admin. That must not refuse the user's tokens under its present one.
		if isByAdmin && e.HasRule(migration.PeopleHaveIDs) && (o.followsPerson(e) || o.Reason != provisioningReason) {
			userIDDigests[index] = e.GetPersonTable().ListSubjectDigests(name.subject)
		}
		if tables.SharesDigest(userIDDigests[index], e.Caller.GetUserIdDigests()) {
			refusedSubjects = append(refusedSubjects, e.Caller.GetSubject())
		}
	}
	refusal := cmp.Or(e.Summary.CheckNotLastAdmin(refusedSubjects...), names.checkNotRecoverySubject(e), names.checkPositions(e))
	if refusal != nil {
		return refusal
	}
	suspendSubject(e, o.SuspensionRequest, !isByAdmin, e.Caller.GetSubject())
	for index, name := range names {
		if name.subject != o.Subject && !e.IsSuspendedByAdmin(name.subject, e.GetSuspension(name.subject).Provisioner) {
			recordSuspension(e, name.subject, "the same person was suspended as "+o.Subject, !isByAdmin, e.Caller.GetSubject())
		}
		name.variants.endAccessWithReason(e, otherSpellingReason)
		if len(userIDDigests[index]) > 0 {
			e.GetPersonWriter().SetRefusedUserIDs(name.subject, userIDDigests[index])
		}
	}
	if e.HasRule(migration.UncertainHolderHasDormantRights) {
		cancelReinstatements(e, findWholePerson(e, o.Subject))
	}
	o.recordCoverage(e, names)
	return nil
}

func (o suspensionOperation) followsPerson(e *execution.Context) bool {
	return e.HasRule(migration.PeopleHaveIDs) && !o.OmitsOtherSubjects
}

// listSuspendedNames returns the names that the suspension covers.
func (o suspendSubjectOperation) listSuspendedNames(e *execution.Context) personNames {
	switch {
	case o.followsPerson(e):
		return listNames(e, tables.ListPersonSubjects(findWholePerson(e, o.Subject)))
	case e.HasRule(migration.PeopleHaveIDs) && e.GetPersonTable().FindUser(o.Subject).Revision == 0:
		return listNames(e, []string{o.Subject})
	}
	// The suspension of a user's former letter case must not reach the present one.
	return personNames{{o.Subject, findCaseVariants(e, getUser(e, o.Subject))}}
}

// recordCoverage marks the stored outcome for DescribeRemoval. A subject that the cluster does not know gets no mark, and so no match.
func (o suspendSubjectOperation) recordCoverage(e *execution.Context, names personNames) {
	// The variants include the lowercase subject whether or not that is known.
	isKnownVariant := func(subject string) bool { return subject != o.Subject && subject != model.LowercaseASCII(subject) }
	switch removal, first := e.Outcome.Result.GetRemoval(), names[0]; {
	case removal == nil:
	case len(names) > 1:
		removals.DescribeMatch(removal, wholePersonDescription)
	case first.variants.target != "" && getUser(e, first.subject).Revision != 0, slices.ContainsFunc(first.variants.subjects, isKnownVariant):
		removals.DescribeMatch(removal, anyCaseDescription)
	}
}

func suspendSubject(e *execution.Context, request *pb.SuspensionRequest, isByProvisioner bool, provisioner string) {
	migrateAssignments(e, request.Subject)
	deactivateAssignments(e, request.Subject)
	endGrantsAndRequests(e, request.Subject, request.Reason)
	e.Policy.PutSuspension(request.Subject, isByProvisioner, provisioner)
	e.Change.Kind, e.Change.ExcludesFromEveryone = pb.Change_SUBJECT_SUSPENDED, e.HasRule(migration.SuspensionsExcludeFromEveryone)
}

func endGrantsAndRequests(e *execution.Context, subject, reason string) {
	grants.RevokeSubject(e, subject)
	elevation.EndAccessUnderAuthor(e, subject)
	pending := e.Requests.ListPendingRequests(subject)
	e.RecordRemoval(&pb.Removal{Matched: len(pending) > 0, RequestCount: uint32(len(pending))})
	for _, q := range pending {
		elevation.CloseRequest(e, q, pb.AccessRequest_REVOKED, reason)
		e.Requests.PutRequest(q)
	}
}

type reinstateSubjectOperation struct{ suspensionOperation }

// NewReinstateSubject returns the operation of Write.ReinstateSubject.
func NewReinstateSubject(request *pb.SuspensionRequest) execution.Operation {
	return reinstateSubjectOperation{suspensionOperation{request}}
}

func (o reinstateSubjectOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	if refusal := e.Authorize(access.ReinstateSubject, access.Cluster); refusal != nil {
		return refusal
	}
	if !e.Summary.Access.IsSuspended(o.Subject) {
		return apierror.NewForField(apierror.FailedPrecondition, "subject", "%s is not suspended", model.Quote(o.Subject))
	}
	if refusal := o.checkNotOffboarded(e); refusal != nil {
		return refusal
	}
	holder := &pb.Person{}
	if o.followsPerson(e) && e.IsSuspendedByAdmin(o.Subject, "") {
		holder = findWholeHolder(e, o.Subject)
	}
	names := listNames(e, tables.ListPersonSubjects(holder))
	reinstateSubject(e, o.Subject)
	names.reinstateHolder(e, holder, o.Subject)
	restoreAfterReinstatement(e, o.Subject)
	return nil
}

// checkNotOffboarded refuses a subject that SCIM has offboarded, unless the request overrides that.
func (o reinstateSubjectOperation) checkNotOffboarded(e *execution.Context) *apierror.Error {
	if !e.HasRule(migration.ReinstatementsKeepOffboarding) || o.OverridesOffboarding {
		return nil
	}
	subject := cmp.Or(e.GetPersonTable().FindUser(o.Subject).Target, o.Subject)
	if !isOffboarded(e, findWholeHolder(e, subject), subject) {
		return nil
	}
	return apierror.NewForField(apierror.FailedPrecondition, "subject",
		"SCIM has offboarded %s; name an active subject of the person, first activate the user, or set overrides_offboarding "+
			`("grantd reinstate-subject --override-offboarding")`, model.Quote(o.Subject))
}

// isOffboarded reports whether SCIM has deactivated, deleted or renamed subject, or has offboarded the holder to which it is linked.
func isOffboarded(e *execution.Context, holder *pb.Person, subject string) bool {
	people := e.GetPersonTable()
	if slices.Contains(holder.LinkedSubjects, subject) {
		hasUser := len(people.FindPerson(subject).DirectorySubjects) > 0 ||
			e.HasRule(migration.PeopleAreFoundByEveryKey) && len(holder.DirectorySubjects) > 0
		return hasUser && !slices.ContainsFunc(people.ListUsers(holder), (*pb.DirectoryEntry).GetActive) ||
			slices.Contains(listDisconnectedLinks(e, people.FindPerson(subject)), subject)
	}
	user := getUser(e, subject)
	return !user.Active && (user.Revision != 0 || e.GetSubjectHistory(subject).FormerEntryId != "")
}

// reinstateHolder ends the admin's suspension of names, which are those of a result of findWholeHolder.
func (names personNames) reinstateHolder(e *execution.Context, holder *pb.Person, reinstatedSubject string) {
	for _, name := range names {
		reinstateName(e, holder, name, "the same person was reinstated as "+reinstatedSubject)
	}
	updateLatestActivations(
		e,
		e.GetPersonTable().ListUsers(holder),
		func(activation *wire.StoredActivation) { activation.IsReinstated = true },
	)
}

// reinstateName ends the admin's suspension of one name of holder. One that SCIM has offboarded stays so.
func reinstateName(e *execution.Context, holder *pb.Person, name personName, reason string) {
	staysSuspended := isOffboarded(e, holder, name.subject)
	for _, subject := range append(name.variants.subjects, name.subject) {
		if !e.IsSuspendedByAdmin(subject, "") {
			continue
		}
		recordReinstatement(e, subject, reason)
		if staysSuspended && subject == name.subject {
			personNames{name}.suspendAsProvisioner(e)
		} else {
			restoreAfterReinstatement(e, subject)
		}
	}
}

func reinstateSubject(e *execution.Context, subject string) {
	e.Policy.DeleteSuspension(subject)
	e.Change.Kind, e.IsSecurityEvent = pb.Change_SUBJECT_REINSTATED, true
}

// anyCaseDescription marks the stored outcome of a suspension that covers the case variants. It is part of Format4.
const anyCaseDescription = "suspended every letter case"

// wholePersonDescription marks that of a suspension that covers other names of the person.
const wholePersonDescription = "suspended every subject of the person"

// coverageTexts completes the description of a suspension with one of these marks.
var coverageTexts = map[string]string{anyCaseDescription: "its other letter cases", wholePersonDescription: "the person's other subjects"}

// suspensionRemainder ends the description of a suspension.
const suspensionRemainder = "; the root grants that it issued, the members that it added, its roles and its group administration remain"

func (o suspendSubjectOperation) DescribeRemoval(r *removals.Reporter, result *pb.WriteResult) *pb.Removal {
	removal := proto.CloneOf(result.GetRemoval())
	if removal == nil {
		return nil
	}
	r.CountRevokedGrants(o.Subject, o.OperationId, result, removal)
	if coverage := coverageTexts[removal.Description]; coverage != "" {
		return removals.DescribeMatch(removal,
			"suspended %q, and ended %s and %s, and any grant that it delegated, as well as those of %s"+suspensionRemainder,
			o.Subject, removals.FormatGrantCount(removal), removals.FormatCount(removal.RequestCount, "pending request"), coverage)
	}
	if lowercase := model.LowercaseASCII(o.Subject); lowercase != o.Subject && r.HasRule(migration.PeopleHaveIDs) {
		r.CountRevokedGrants(lowercase, o.OperationId, result, removal)
	}
	if !removals.HasEndedAccess(removal) && removal.RequestCount == 0 {
		return removals.DescribeNoMatch("%q is suspended, but had no active grant or pending request; subjects are matched exactly"+
			suspensionRemainder, o.Subject)
	}
	return removals.DescribeMatch(removal, "suspended %q, and ended %s and %s, and any grant that it delegated"+suspensionRemainder,
		o.Subject, removals.FormatGrantCount(removal), removals.FormatCount(removal.RequestCount, "pending request"))
}
