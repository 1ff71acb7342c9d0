package provisioning

import (
	"cmp"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/state/validation"
)

const otherSubjectField = "other_subject"

type linkSubjectOperation struct{ *pb.LinkSubjectRequest }

// NewLinkSubject returns the operation of Write.LinkSubject.
func NewLinkSubject(request *pb.LinkSubjectRequest) execution.Operation {
	return linkSubjectOperation{request}
}

func validateLinkedSubject(field, subject string) *apierror.Error {
	return cmp.Or(
		model.ValidateSubject(field, subject), model.ValidateSubjectWildcards(field, subject), validation.ValidateUnpadded(field, subject))
}

func (o linkSubjectOperation) ValidateRequest() *apierror.Error {
	if o.GetHasNoSignIn() {
		if o.OtherSubject != "" {
			return apierror.NewInvalid(otherSubjectField, "cannot be combined with has_no_sign_in")
		}
		return validateLinkedSubject("subject", o.Subject)
	}
	failure := cmp.Or(validateLinkedSubject("subject", o.GetSubject()), validateLinkedSubject(otherSubjectField, o.GetOtherSubject()))
	if failure == nil && o.Subject == o.OtherSubject {
		return apierror.NewInvalid(otherSubjectField, "is %s, expected a subject that differs from subject", model.Quote(o.Subject))
	}
	return failure
}

func (o linkSubjectOperation) FindFormat6Feature() string {
	if o.HasNoSignIn {
		return "has_no_sign_in"
	}
	return ""
}

func (o linkSubjectOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	if refusal := e.Authorize(access.LinkSubjects, access.Cluster); refusal != nil {
		return refusal
	}
	people := e.GetPersonWriter()
	if o.HasNoSignIn {
		if e.HasNoEffect = people.HasNoSignIn(o.Subject); !e.HasNoEffect {
			people.SetHasNoSignIn(o.Subject, true)
		}
		return nil
	}
	person, other := people.FindPerson(o.Subject), people.FindPerson(o.OtherSubject)
	subjects, link := tables.ListPersonSubjects(person), tables.Link{o.Subject, o.OtherSubject}
	if people.GetNameKey(o.Subject) == people.GetNameKey(o.OtherSubject) ||
		slices.ContainsFunc(tables.ListPersonSubjects(other), func(subject string) bool { return slices.Contains(subjects, subject) }) {
		people.AddLinks(person, link)
		e.HasNoEffect = true
		return nil
	}
	if !canMergePeople(e, person, other) {
		return apierror.NewForField(apierror.LimitExceeded, otherSubjectField, "the person would have %d subjects, and the limit is %d",
			countPresentSubjects(e, person)+countPresentSubjects(e, other), tables.MaxPersonSubjectCount)
	}
	holder, otherHolder := findCertainHolder(e, o.Subject), findCertainHolder(e, o.OtherSubject)
	allSubjects := slices.Concat(subjects, tables.ListPersonSubjects(other))
	// During a quarantine, a replay repeats the lost suspensions, but not the reinstatements that preceded this link.
	isQuarantined := e.Summary.Access.IsQuarantined()
	isSuspendedByAdmin := !isQuarantined &&
		hasAdminSuspension(e, append(tables.ListPersonSubjects(holder), tables.ListPersonSubjects(otherHolder)...), "")
	// A link must not end access, because a mistyped subject would lose its grants permanently.
	if !isQuarantined && isPersonSuspended(e, holder) != isPersonSuspended(e, otherHolder) ||
		isSuspendedByAdmin && (!isPersonSuspended(e, person) || !isPersonSuspended(e, other)) {
		isAdmitted := func(subject string) bool { return !e.Summary.Access.IsSuspendedInAnyCase(subject) }
		return apierror.NewForField(apierror.FailedPrecondition, otherSubjectField,
			"of the subjects of %s and %s, only %q are suspended; suspend both or reinstate both before you link them",
			model.Quote(o.Subject), model.Quote(o.OtherSubject), slices.DeleteFunc(allSubjects, isAdmitted))
	}
	recordLaterSubjects(e, people.ListUsers(holder), tables.ListPersonSubjects(otherHolder))
	recordLaterSubjects(e, people.ListUsers(otherHolder), tables.ListPersonSubjects(holder))
	mergePeople(e, person, other)
	putPerson(e, person, newPersonID(e))
	people.AddLinks(person, link)
	if isSuspendedByAdmin {
		listNames(e, allSubjects).extendAdminSuspension(e)
	}
	return nil
}

// isPersonSuspended reports whether every subject of person is suspended.
func isPersonSuspended(e *execution.Context, person *pb.Person) bool {
	isAdmitted := func(subject string) bool { return !e.Summary.Access.IsSuspendedInAnyCase(subject) }
	return !slices.ContainsFunc(tables.ListPersonSubjects(person), isAdmitted)
}

type unlinkSubjectOperation struct{ *pb.UnlinkSubjectRequest }

// NewUnlinkSubject returns the operation of Write.UnlinkSubject.
func NewUnlinkSubject(request *pb.UnlinkSubjectRequest) execution.Operation {
	return unlinkSubjectOperation{request}
}

func (o unlinkSubjectOperation) ValidateRequest() *apierror.Error {
	return model.ValidateSubject("subject", o.GetSubject())
}

// ExecuteWrite ends no suspension, but that of the subject no longer refuses tokens under other subjects.
func (o unlinkSubjectOperation) ExecuteWrite(e *execution.Context) *apierror.Error {
	if refusal := e.Authorize(access.UnlinkSubject, access.Cluster); refusal != nil {
		return refusal
	}
	people := e.GetPersonWriter()
	if people.HasNoSignIn(o.Subject) {
		people.SetHasNoSignIn(o.Subject, false)
	} else if len(tables.ListPersonSubjects(people.FindPerson(o.Subject))) == 1 && len(people.ListSubjectDigests(o.Subject)) == 0 {
		return apierror.NewForField(apierror.FailedPrecondition, "subject", "%s is linked to no other subject", model.Quote(o.Subject))
	}
	separated, remainder := splitPerson(e, people.FindPerson(o.Subject), []string{o.Subject})
	separatePeople(e, separated, remainder, o.Subject)
	people.SetRefusedUserIDs(cmp.Or(e.Summary.Access.FindSuspendedSpelling(o.Subject), o.Subject), nil)
	return nil
}

// separatePeople stores the results of splitPerson. The tokens that subject has presented no longer identify it.
func separatePeople(e *execution.Context, separated, remainder *pb.Person, subject string) {
	people := e.GetPersonWriter()
	links := slices.Concat(people.ListLinks(separated), people.ListLinks(remainder))
	for _, person := range []*pb.Person{separated, remainder} {
		putPerson(e, person, newPersonID(e))
		e.AdvancePosition()
		// No confirmation reaches the dormant rights of a former name that is separated from its user.
		users := people.ListUsers(person)
		for _, name := range person.DirectorySubjects {
			people.DeleteDormancies(slices.DeleteFunc(people.ListSubjectDormancies(name), func(dormancy tables.Dormancy) bool {
				return slices.ContainsFunc(users, func(user *pb.DirectoryEntry) bool { return user.EntryId == dormancy.EntryId })
			}))
		}
	}
	splitLinks(e, links, separated, remainder)
	people.DeleteTokenIDs(subject)
	people.DeleteSharedTokenIDs(separated, remainder)
}

// splitLinks gives to each of two stored parts of a person those of its former links that name no subject of the other part.
func splitLinks(e *execution.Context, links []tables.Link, first, second *pb.Person) {
	for _, parts := range [][2]*pb.Person{{first, second}, {second, first}} {
		e.GetPersonWriter().PutLinks(parts[0], slices.DeleteFunc(slices.Clone(links), func(link tables.Link) bool {
			return len(tables.ListPersonSubjects(parts[0])) < 2 || hasSubject(e, parts[1], link[0]) || hasSubject(e, parts[1], link[1])
		}))
	}
}
