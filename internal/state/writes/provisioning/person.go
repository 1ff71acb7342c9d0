package provisioning

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/execution"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/tables"
)

func newPersonID(e *execution.Context) string { return entity.PersonIDKind.FormatID(e.NewGrantID()) }

func getUser(e *execution.Context, subject string) *pb.DirectoryEntry {
	return e.GetUserTable().GetEntry(pb.DirectoryEntry_TARGET, subject)
}

func findWholePerson(e *execution.Context, subject string) *pb.Person {
	people := e.GetPersonTable()
	return people.FindWholePerson(subject, people.FindPerson)
}

// findPersonOfExternalID returns the person that the external ID of user identifies. The result has no ID if there is none.
// A subject that is formed from a generated ID hides that ID from entity.GetExternalIDKey, and leads to the person itself.
func findPersonOfExternalID(e *execution.Context, user *pb.DirectoryEntry) *pb.Person {
	people := e.GetPersonTable()
	if e.HasRule(migration.SubjectsFromIDsIdentifyPeople) && entity.IsGeneratedID(user.ExternalId, user.Name) &&
		!entity.IsGeneratedID(user.ExternalId, user.Target) && hasFormerUserWithSameID(e, user) {
		if person := people.FindPerson(user.Target); person.PersonId != "" {
			return person
		}
	}
	return people.FindPersonByExternalID(user)
}

// hasFormerUserWithSameID takes a user whose subject is formed from its external ID. It reports whether the last user
// of that subject was deleted or passed to another person. It is false after a correction, whose former ID may be another person's.
func hasFormerUserWithSameID(e *execution.Context, user *pb.DirectoryEntry) bool {
	released := e.GetSubjectHistory(user.Target)
	if former := e.GetUserTable().GetEntry(pb.DirectoryEntry_ENTRY_ID, released.FormerEntryId); former.Revision != 0 {
		return isOtherUser(released, former, e.GetEntryHistory(former).UserGeneration)
	}
	return released.FormerExternalId == user.ExternalId
}

// countPresentSubjects omits the former subjects of SCIM users, which putPerson can drop.
func countPresentSubjects(e *execution.Context, person *pb.Person) int {
	return len(e.GetPersonTable().ListUsers(person)) + len(person.LinkedSubjects)
}

// isReinstatedFormerName reports whether subject, which no user has, can hold access and must therefore stay with its person.
func isReinstatedFormerName(e *execution.Context, subject string) bool {
	return e.HasRule(migration.PeopleAreFoundByEveryKey) && !e.Summary.Access.IsSuspendedInAnyCase(subject)
}

// putPerson stores person, under newID if it has no ID. Beyond tables.MaxPersonSubjectCount it drops the oldest former subjects,
// those without dormant rights first. The history of a dropped subject still leads to its renamed user.
func putPerson(e *execution.Context, person *pb.Person, newID string) {
	people := e.GetPersonWriter()
	for _, dropsDormant := range []bool{false, true} {
		excessCount := len(tables.ListPersonSubjects(person)) - tables.MaxPersonSubjectCount
		person.DirectorySubjects = slices.DeleteFunc(person.DirectorySubjects, func(subject string) bool {
			if excessCount <= 0 || getUser(e, subject).Revision != 0 || isReinstatedFormerName(e, subject) {
				return false
			}
			dormancies := people.ListSubjectDormancies(subject)
			if len(dormancies) > 0 && !dropsDormant {
				return false
			}
			people.DeleteDormancies(dormancies)
			excessCount--
			return true
		})
	}
	person.PersonId = cmp.Or(person.PersonId, newID)
	people.PutPerson(person)
	for _, user := range e.GetPersonTable().ListUsers(person) {
		people.PutExternalID(user, person.PersonId)
	}
}

// removeSubject removes subject from person in memory, also in another letter case if that names the same person.
func removeSubject(e *execution.Context, person *pb.Person, subject string) {
	ignoresCase := e.GetPersonTable().GetNameKey(subject) != subject
	isMatch := func(other string) bool {
		return other == subject || ignoresCase && model.LowercaseASCII(other) == model.LowercaseASCII(subject)
	}
	person.DirectorySubjects = slices.DeleteFunc(person.DirectorySubjects, isMatch)
	person.LinkedSubjects = slices.DeleteFunc(person.LinkedSubjects, isMatch)
}

// splitPerson returns the part of person that has subjects, without an ID, and the remainder.
func splitPerson(e *execution.Context, person *pb.Person, subjects []string) (selected, remainder *pb.Person) {
	selected, remainder = proto.CloneOf(person), proto.CloneOf(person)
	for _, subject := range subjects {
		removeSubject(e, remainder, subject)
	}
	isRemaining := func(subject string) bool { return slices.Contains(tables.ListPersonSubjects(remainder), subject) }
	return &pb.Person{
		DirectorySubjects: slices.DeleteFunc(selected.DirectorySubjects, isRemaining),
		LinkedSubjects:    slices.DeleteFunc(selected.LinkedSubjects, isRemaining),
	}, remainder
}

func hasSubject(e *execution.Context, person *pb.Person, subject string) bool {
	selected, _ := splitPerson(e, person, []string{subject})
	return len(tables.ListPersonSubjects(selected)) > 0
}

// hasAdminSuspension reports whether one of subjects has a suspension that provisioner cannot end.
func hasAdminSuspension(e *execution.Context, subjects []string, provisioner string) bool {
	return slices.ContainsFunc(subjects, func(subject string) bool { return e.IsSuspendedByAdmin(subject, provisioner) })
}

func canMergePeople(e *execution.Context, person, other *pb.Person) bool {
	return countPresentSubjects(e, person)+countPresentSubjects(e, other) <= tables.MaxPersonSubjectCount
}

// mergePeople deletes other and adds its subjects to person, which takes its ID if it has none. putPerson must follow.
func mergePeople(e *execution.Context, person, other *pb.Person) {
	person.PersonId = cmp.Or(person.PersonId, other.PersonId)
	person.DirectorySubjects = append(person.DirectorySubjects, other.DirectorySubjects...)
	person.LinkedSubjects = append(person.LinkedSubjects, other.LinkedSubjects...)
	if e.GetPersonTable().IsUndecided(other) {
		e.GetPersonWriter().MarkUndecided(person)
	}
	e.GetPersonWriter().AddLinks(person, e.GetPersonTable().ListLinks(other)...)
	if other.PersonId != "" && other.PersonId != person.PersonId {
		moveFormerExternalIDs(e, other.DirectorySubjects, other.PersonId, person.PersonId)
		e.GetPersonWriter().PutPerson(&pb.Person{PersonId: other.PersonId})
		e.GetPersonWriter().PutLinks(other, nil)
	}
}

// moveFormerExternalIDs takes the external IDs of the deleted users of subjects that no present user has.
// Those that identify the person with sourceID then identify the one with targetID.
func moveFormerExternalIDs(e *execution.Context, subjects []string, sourceID, targetID string) {
	if !e.HasRule(migration.LinksOutlastUncertainty) {
		return
	}
	people := e.GetPersonWriter()
	for _, subject := range subjects {
		deleted := &pb.DirectoryEntry{ExternalId: e.GetSubjectHistory(subject).FormerExternalId, Target: subject}
		if deleted.ExternalId != "" && getUser(e, subject).Revision == 0 &&
			e.GetUserTable().GetEntry(pb.DirectoryEntry_EXTERNAL_ID, deleted.ExternalId).Revision == 0 &&
			people.FindPersonByExternalID(deleted).PersonId == sourceID {
			people.PutExternalID(deleted, targetID)
		}
	}
}

// personName is one subject of a person, and its other letter cases.
type personName struct {
	subject  string
	variants caseVariants
}

type personNames []personName

func listNames(e *execution.Context, subjects []string) (names personNames) {
	for _, subject := range subjects {
		name := personName{subject: subject}
		if user := getUser(e, subject); user.Revision != 0 {
			name.variants = findCaseVariants(e, user)
		} else if e.GetPersonTable().GetNameKey(subject) != subject {
			name.variants = findCaseVariants(e, &pb.DirectoryEntry{Name: subject, Target: subject})
		}
		names = append(names, name)
	}
	return names
}

// listOffboardedLinks returns the linked subjects that are suspended together with user: none if its person has another
// active user that is confirmed.
func listOffboardedLinks(e *execution.Context, user *pb.DirectoryEntry) personNames {
	if !e.HasRule(migration.PeopleHaveIDs) {
		return nil
	}
	people := e.GetPersonTable()
	// An active user that only a token ID connects to the person does not keep its linked subjects.
	scopes := []*pb.Person{people.FindWholePerson(user.Target, people.FindPerson), people.FindPerson(user.Target)}
	if e.HasRule(migration.LinksOutlastUncertainty) {
		// Nor does one that an unconfirmed activation separates from user.
		scopes = append(scopes, findCertainHolder(e, user.Target))
	}
	for _, person := range scopes {
		if len(person.LinkedSubjects) > 0 && !hasOtherActiveUser(e, person, user) {
			return listNames(e, person.LinkedSubjects)
		}
	}
	return nil
}

// hasOtherActiveUser reports whether person has a confirmed, active user besides user.
func hasOtherActiveUser(e *execution.Context, person *pb.Person, user *pb.DirectoryEntry) bool {
	people := e.GetPersonTable()
	return slices.ContainsFunc(people.ListUsers(person), func(other *pb.DirectoryEntry) bool {
		return other.Active && other.EntryId != user.EntryId && !people.IsUnconfirmed(other)
	})
}

// listSubjects includes the case variants.
func (names personNames) listSubjects() (subjects []string) {
	for _, name := range names {
		subjects = append(append(subjects, name.subject), name.variants.subjects...)
	}
	return subjects
}

func (names personNames) checkNotRecoverySubject(e *execution.Context) (refusal *apierror.Error) {
	for _, name := range names {
		refusal = cmp.Or(refusal, name.variants.checkNotRecoverySubject(e))
	}
	return refusal
}

// checkPositions refuses the suspension of names if the log entry cannot give an ID to each revocation.
// Only many subjects that token IDs connect, each with many letter cases, need more than a write has reserved.
func (names personNames) checkPositions(e *execution.Context) *apierror.Error {
	// The remainder is for the letter cases and the roles of one SCIM user.
	const reservedCount = 2048
	if count := len(names.listSubjects()); e.HasRule(migration.EverySpellingIsRecorded) &&
		e.GetPosition()+count+reservedCount > model.MaxPosition {
		return apierror.New(apierror.LimitExceeded,
			`the person has %d subjects and letter cases, which one write cannot suspend; first separate some with "grantd person unlink"`, count)
	}
	return nil
}

func (names personNames) suspendAsProvisioner(e *execution.Context) {
	for _, name := range names {
		suspendAsProvisioner(e, name.subject)
		name.variants.endAccess(e)
	}
}

// extendAdminSuspension takes the names of a merged person, of which an admin has suspended at least one.
func (names personNames) extendAdminSuspension(e *execution.Context) {
	people := e.GetPersonWriter()
	for _, name := range names {
		if !e.IsSuspendedByAdmin(name.subject, e.GetSuspension(name.subject).Provisioner) {
			recordSuspension(e, name.subject, "the same person is suspended under another subject", false, "")
			name.variants.endAccessWithReason(e, otherSpellingReason)
			people.SetRefusedUserIDs(name.subject, people.ListSubjectDigests(name.subject))
		}
	}
	if len(names) > 0 {
		cancelReinstatements(e, people.FindPerson(names[0].subject))
	}
}
