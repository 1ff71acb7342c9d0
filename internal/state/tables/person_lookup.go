package tables

import (
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// maxTokenSubjectCount bounds the subjects under which one token ID requests or approves access.
const maxTokenSubjectCount = 32

// FindWholePerson returns, without an ID, the union of the person of subject and of the people that a token ID
// shows to be the same. findPerson is FindPerson, or returns the part of its result that the caller may cover.
func (t PersonTable) FindWholePerson(subject string, findPerson func(subject string) *pb.Person) *pb.Person {
	person := findPerson(subject)
	if !t.view.HasRule(migration.PeopleAreFoundByEveryKey) {
		return person
	}
	whole, _ := t.followUserIDs(person, Identity{}, findPerson)
	return whole
}

// followUserIDs adds to identity the subjects and digests of first, and of each person that shares a token ID with an added one.
func (t PersonTable) followUserIDs(first *pb.Person, identity Identity, findPerson func(string) *pb.Person) (*pb.Person, Identity) {
	whole, isAdded, isFollowed := &pb.Person{}, map[string]bool{}, map[string]bool{}
	addNewSubjects := func(target *[]string, person *pb.Person, subjects []string) {
		for _, subject := range subjects {
			if !slices.Contains(ListPersonSubjects(whole), subject) {
				*target, isAdded[t.GetNameKey(subject)] = append(*target, subject), true
				own := t.getSubjectIdentity(person, subject)
				identity.tokenDigests = append(identity.tokenDigests, own.tokenDigests...)
				identity.externalIDDigests = append(identity.externalIDDigests, own.externalIDDigests...)
			}
		}
	}
	addPerson := func(person *pb.Person) {
		addNewSubjects(&whole.DirectorySubjects, person, person.DirectorySubjects)
		addNewSubjects(&whole.LinkedSubjects, person, person.LinkedSubjects)
	}
	addPerson(first)
	for hasNewDigest := true; hasNewDigest; {
		hasNewDigest = false
		externalIDDigests := slices.Clone(identity.externalIDDigests)
		for _, digest := range identity.ListUserIDDigests() {
			if isFollowed[string(digest)] {
				continue
			}
			isFollowed[string(digest)], hasNewDigest = true, true
			isExternalID := SharesDigest(externalIDDigests, [][]byte{digest})
			for _, subject := range t.listSubjectsOfDigest(digest) {
				// Two people can share an external ID only because an admin has separated them.
				if !isAdded[t.GetNameKey(subject)] && (!isExternalID || !t.hasExternalID(t.FindPerson(subject), digest)) {
					addPerson(findPerson(subject))
				}
			}
		}
	}
	identity.subjects = ListPersonSubjects(whole)
	return whole, identity
}

func (t PersonTable) hasExternalID(person *pb.Person, digest []byte) bool {
	return slices.ContainsFunc(person.DirectorySubjects, func(subject string) bool {
		return SharesDigest(hashExternalID(t.view.findExternalID(subject), subject), [][]byte{digest})
	})
}

func (t PersonTable) getIndexedSubjects(infix byte, name string) []string {
	var stored wire.StoredSubjects
	t.view.getValue(newProvisioningKey(infix, name), &stored)
	return stored.Subjects
}

// listSubjectsOfDigest returns the subjects that have digest as a token ID or as their external ID.
func (t PersonTable) listSubjectsOfDigest(digest []byte) []string {
	return slices.DeleteFunc(t.getIndexedSubjects(infixSubjectsOfDigest, string(digest)), func(subject string) bool {
		return !SharesDigest(t.getTokenDigests(subject), [][]byte{digest}) &&
			(t.findByNameKey(infixPersonOfSubject, subject, &wire.StoredPersonReference{}) == "" ||
				!SharesDigest(hashExternalID(t.view.findExternalID(subject), subject), [][]byte{digest}))
	})
}

// ListTokenSubjects returns the subjects whose recorded token has the external ID of user, except those of a person with that ID,
// and those that have since passed to a user with another ID.
func (t PersonTable) ListTokenSubjects(user *pb.DirectoryEntry) (subjects []string) {
	for _, digest := range hashExternalID(user.ExternalId, user.Target) {
		subjects = append(subjects, slices.DeleteFunc(t.listSubjectsOfDigest(digest), func(subject string) bool {
			return t.hasExternalID(t.FindPerson(subject), digest) || t.mayBeEarlierHoldersToken(subject, t.getTokenIDs(subject))
		})...)
	}
	return subjects
}

// IsDigestOfOtherPerson reports whether a stored person other than person has digest.
func (t PersonTable) IsDigestOfOtherPerson(person *pb.Person, digest []byte) bool {
	return slices.ContainsFunc(t.listSubjectsOfDigest(digest), func(subject string) bool {
		otherID := t.FindPerson(subject).PersonId
		return otherID != "" && otherID != person.PersonId
	})
}

// ListPeopleOfSpellings returns the stored people that have linked a letter case of subject while its case mattered.
func (t PersonTable) ListPeopleOfSpellings(subject string) (people []*pb.Person) {
	for _, spelling := range t.listLinkedSpellings(model.LowercaseASCII(subject)) {
		people = append(people, t.FindPerson(spelling))
	}
	return people
}

func (t PersonTable) listLinkedSpellings(lowercase string) []string {
	return slices.DeleteFunc(t.getIndexedSubjects(infixLinkedSpellings, lowercase), func(subject string) bool {
		return !t.view.getValue(newProvisioningKey(infixPersonOfSubject, subject), &wire.StoredPersonReference{})
	})
}

// CheckTokenIDs refuses a caller that RecordTokenIDs cannot add to the subjects of one of its token IDs.
func (t PersonTable) CheckTokenIDs(caller *wire.Caller) *apierror.Error {
	for _, digest := range caller.GetUserIdDigests() {
		subjects := t.listSubjectsOfDigest(digest)
		if len(subjects) >= maxTokenSubjectCount && !t.containsName(subjects, caller.Subject) {
			return apierror.New(apierror.LimitExceeded,
				`the ID in the token of %s already belongs to the limit of %d subjects; an admin must run "grantd person unlink" for one, such as %s`,
				model.Quote(caller.Subject), maxTokenSubjectCount, model.Quote(subjects[0]))
		}
	}
	return nil
}

func (t PersonTable) containsName(subjects []string, subject string) bool {
	return slices.Contains(subjects, subject) || slices.ContainsFunc(subjects, func(other string) bool {
		return strings.EqualFold(other, subject) && t.GetNameKey(other) == t.GetNameKey(subject)
	})
}

// indexDigests lets listSubjectsOfDigest find subject, whose token IDs or external ID are already stored.
func (w PersonWriter) indexDigests(subject string, digests [][]byte) {
	if !w.view.HasRule(migration.PeopleAreFoundByEveryKey) {
		return
	}
	for _, digest := range digests {
		if subjects := w.listSubjectsOfDigest(digest); !w.containsName(subjects, subject) {
			key := newProvisioningKey(infixSubjectsOfDigest, string(digest))
			w.transaction.putValue(key, &wire.StoredSubjects{Subjects: append(subjects, subject)})
		}
	}
}

// indexTokenIDs is indexDigests for the token IDs that were stored under nameKey before Format6.
func (w PersonWriter) indexTokenIDs(nameKey string) {
	subject := strings.TrimSuffix(nameKey, access.GetAnyCaseKey(""))
	w.indexDigests(subject, w.getTokenDigests(subject))
}

// indexPerson follows each change of the subjects of person.
func (w PersonWriter) indexPerson(person *pb.Person) {
	if !w.view.HasRule(migration.PeopleAreFoundByEveryKey) {
		return
	}
	for _, subject := range person.DirectorySubjects {
		user := &pb.DirectoryEntry{ExternalId: w.view.findExternalID(subject), Target: subject}
		w.indexDigests(subject, hashExternalID(user.ExternalId, subject))
		// A merge deletes the person to which the external ID of a deleted user has led.
		if personID := w.findPersonID(user); personID != "" && w.getPerson(personID).PersonId == "" && !w.IsSuspendedWithoutSubject(user) {
			w.PutExternalID(user, person.PersonId)
		}
	}
	for _, subject := range person.LinkedSubjects {
		lowercase := model.LowercaseASCII(subject)
		if spellings := w.listLinkedSpellings(lowercase); w.GetNameKey(subject) == subject && !slices.Contains(spellings, subject) {
			w.transaction.putValue(newProvisioningKey(infixLinkedSpellings, lowercase), &wire.StoredSubjects{Subjects: append(spellings, subject)})
		}
	}
}

// DeleteSharedTokenIDs follows the separation of a person. It deletes the token IDs of remainder that would identify separated.
func (w PersonWriter) DeleteSharedTokenIDs(separated, remainder *pb.Person) {
	if !w.view.HasRule(migration.PeopleAreFoundByEveryKey) {
		return
	}
	for _, subject := range ListPersonSubjects(separated) {
		digests := w.ListSubjectDigests(subject)
		for _, other := range ListPersonSubjects(remainder) {
			if SharesDigest(w.getTokenDigests(other), digests) {
				w.DeleteTokenIDs(other)
			}
		}
	}
}

// DetachEarlierTokenIDs precedes the write in which user takes its subject. It deletes the subject's token IDs if they
// identify a user with another immutable ID. Otherwise, with changesName, it records that they are earlier than user.
func (w PersonWriter) DetachEarlierTokenIDs(user *pb.DirectoryEntry, changesName bool) {
	if !w.view.HasRule(migration.PeopleAreFoundByEveryKey) {
		return
	}
	ownDigests, stored := hashExternalID(user.ExternalId, user.Target), &wire.StoredTokenIDs{}
	nameKey := w.findByNameKey(infixTokenIDs, user.Target, stored)
	switch digests := stored.UserIdDigests; {
	case len(ownDigests) > 0 && !SharesDigest(ownDigests, digests) && slices.ContainsFunc(digests, w.isExternalIDOfUser):
		w.DeleteTokenIDs(user.Target)
	case stored.FollowsUser && changesName:
		w.transaction.putValue(newProvisioningKey(infixTokenIDs, nameKey), &wire.StoredTokenIDs{UserIdDigests: digests})
	}
}
