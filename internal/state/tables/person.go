package tables

import (
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// A person has an immutable ID and a few subjects. A subject's name key is access.GetAnyCaseKey if all its
// letter cases name the same person, and otherwise the subject itself. journal/decisions/people.md has the alternatives.
//
//	D o person_id    pb.Person, without dormant_rights
//	D n name_key     wire.StoredPersonReference
//	D i external_id  wire.StoredPersonReference: from format 6, under entity.GetExternalIDKey
//	D c digest       wire.StoredSubjects: from format 6, those with that token ID or external ID
//	D l lowercase    wire.StoredSubjects: from format 6, the linked subjects whose name key is exact
//	D t name_key     wire.StoredTokenIDs
//	D d name_key     wire.StoredDormancies
//	D u person_id    empty: the person has an unconfirmed activation
//	D k person_id    pb.Person: it was suspended when its last subject passed to another person
//	D q person_id    wire.StoredPersonReference: the person is undecided
//	D j person_id    wire.StoredSubjects: from format 6, the pairs of its subjects that an admin has linked
//	D r subject      wire.StoredPersonReference: from format 6, the holder of that certificate has no sign-in
const (
	infixPerson              = 'o'
	infixPersonOfSubject     = 'n'
	infixPersonOfExternalID  = 'i'
	infixTokenIDs            = 't'
	infixDormancy            = 'd'
	infixUnconfirmedPerson   = 'u'
	infixSuspendedPerson     = 'k'
	infixUndecidedPerson     = 'q'
	infixSubjectsOfDigest    = 'c'
	infixLinkedSpellings     = 'l'
	infixLinkedPerson        = 'j'
	infixHolderWithoutSignIn = 'r'
)

// MaxPersonSubjectCount bounds the subjects of one person, and so the writes that derive from its suspension.
const MaxPersonSubjectCount = 8

// maxPrefixColonCount bounds the colons of a subject prefix that FindUser can skip.
const maxPrefixColonCount = 8

// PersonTable reads people and their dormant rights.
type PersonTable struct{ view *View }

// GetPersonTable returns the people.
func (v *View) GetPersonTable() PersonTable { return PersonTable{v} }

// ListPersonSubjects returns all subjects of person in a new slice.
func ListPersonSubjects(person *pb.Person) []string {
	return slices.Concat(person.DirectorySubjects, person.LinkedSubjects)
}

// IsNamedByUserName reports whether the subject of user is formed from its userName, which ignores letter case, or from its external ID.
func IsNamedByUserName(user *pb.DirectoryEntry) bool {
	return user.Name != "" && strings.HasSuffix(user.Target, user.Name)
}

// FindUser returns the SCIM user that has subject, also in another letter case of its userName. Its revision is 0 if there is none.
func (t PersonTable) FindUser(subject string) *pb.DirectoryEntry {
	users := t.view.GetUserTable()
	if user := users.GetEntry(pb.DirectoryEntry_TARGET, subject); user.Revision != 0 {
		return user
	}
	// The state does not have the configured subject prefix, which ends in a colon.
	for name, hasName, colonCount := subject, true, 0; hasName && colonCount <= maxPrefixColonCount; colonCount++ {
		user := users.GetEntry(pb.DirectoryEntry_NAME, name)
		if IsNamedByUserName(user) && model.LowercaseASCII(user.Target) == model.LowercaseASCII(subject) {
			return user
		}
		_, name, hasName = strings.Cut(name, ":")
	}
	return &pb.DirectoryEntry{}
}

// findByNameKey reads the value of subject under infix, and returns its name key, or "" if there is none.
func (t PersonTable) findByNameKey(infix byte, subject string, target Message) string {
	for _, nameKey := range []string{subject, access.GetAnyCaseKey(subject)} {
		if t.view.getValue(newProvisioningKey(infix, nameKey), target) {
			return nameKey
		}
	}
	return ""
}

// GetNameKey returns the name key of subject. Letter case is ignored in a SCIM userName, and in an e-mail address that SCIM does not know.
func (t PersonTable) GetNameKey(subject string) string {
	ignoresCase := strings.Contains(subject, "@") || t.view.Summary.Access.FindSuspendedSpelling(subject) != ""
	if user := t.FindUser(subject); user.Revision != 0 {
		ignoresCase = IsNamedByUserName(user)
	} else if nameKey := t.findByNameKey(infixPersonOfSubject, subject, &wire.StoredPersonReference{}); nameKey != "" {
		return nameKey
	}
	if ignoresCase {
		return access.GetAnyCaseKey(subject)
	}
	return subject
}

func (t PersonTable) getPerson(personID string) *pb.Person {
	person := &pb.Person{}
	t.view.getValue(newProvisioningKey(infixPerson, personID), person)
	return person
}

// FindPerson returns the person of subject. If none is stored, the result has no ID, and the subjects that the SCIM directory shows.
func (t PersonTable) FindPerson(subject string) *pb.Person {
	if reference := (&wire.StoredPersonReference{}); t.findByNameKey(infixPersonOfSubject, subject, reference) != "" {
		return t.getPerson(reference.PersonId)
	}
	if user := t.FindUser(subject); user.Revision != 0 {
		return &pb.Person{DirectorySubjects: []string{user.Target}}
	}
	history := t.view.GetSubjectHistory(subject)
	if offboarded := t.view.Summary.Access.FindSuspendedSpelling(subject); offboarded != "" && offboarded != subject {
		subject, history = offboarded, t.view.GetSubjectHistory(offboarded)
	}
	if history.FormerEntryId == "" {
		return &pb.Person{LinkedSubjects: []string{subject}}
	}
	person := &pb.Person{}
	renamed := t.view.GetUserTable().GetEntry(pb.DirectoryEntry_ENTRY_ID, history.FormerEntryId)
	if renamed.Revision != 0 && t.view.GetEntryHistory(renamed).UserGeneration == history.FormerUserGeneration {
		person = t.FindPerson(renamed.Target)
	} else if t.view.HasRule(migration.PeopleAreFoundByEveryKey) {
		person = t.FindPersonByExternalID(&pb.DirectoryEntry{ExternalId: history.FormerExternalId, Target: subject})
	}
	person.DirectorySubjects = slices.Insert(person.DirectorySubjects, 0, subject)
	return person
}

// ListUsers returns the SCIM users that have a subject of person.
func (t PersonTable) ListUsers(person *pb.Person) (users []*pb.DirectoryEntry) {
	for _, subject := range person.DirectorySubjects {
		if user := t.view.GetUserTable().GetEntry(pb.DirectoryEntry_TARGET, subject); user.Revision != 0 {
			users = append(users, user)
		}
	}
	return users
}

func (t PersonTable) findPersonID(user *pb.DirectoryEntry) string {
	for _, name := range t.view.listExternalIDKeys(user.ExternalId, user.Target) {
		var reference wire.StoredPersonReference
		if t.view.getValue(newProvisioningKey(infixPersonOfExternalID, name), &reference) &&
			entity.IdentifiesOnePerson(user.ExternalId, user.Target, reference.Subject) {
			return reference.PersonId
		}
	}
	return ""
}

// listExternalIDKeys returns the names under which a reference to the user with externalID and subject can be stored.
// A write uses the first. The result is empty if no reference is needed.
func (v *View) listExternalIDKeys(externalID, subject string) []string {
	key := externalID
	if v.HasRule(migration.PeopleAreFoundByEveryKey) {
		key = entity.GetExternalIDKey(externalID, subject)
	}
	if key == "" {
		return nil
	}
	return slices.Compact([]string{key, externalID})
}

// FindPersonByExternalID returns the person that the external ID of user identifies. The result has no ID if there is none.
func (t PersonTable) FindPersonByExternalID(user *pb.DirectoryEntry) *pb.Person {
	return t.getPerson(t.findPersonID(user))
}

// IsSuspendedWithoutSubject reports whether the external ID of user identifies a person of RetainSuspension.
func (t PersonTable) IsSuspendedWithoutSubject(user *pb.DirectoryEntry) bool {
	return t.view.getValue(newProvisioningKey(infixSuspendedPerson, t.findPersonID(user)), &pb.Person{})
}

// IsUndecided reports whether an activation that no admin can confirm any more may separate two holders of the subjects of person.
func (t PersonTable) IsUndecided(person *pb.Person) bool {
	return person.PersonId != "" && t.view.getValue(newProvisioningKey(infixUndecidedPerson, person.PersonId), &wire.StoredPersonReference{})
}

// ListUsersWithSharedExternalIDs returns the users of each external ID that several have. It scans the store.
func (t PersonTable) ListUsersWithSharedExternalIDs() (groups [][]*pb.DirectoryEntry) {
	var externalIDs []string
	t.view.scanPrefix(newProvisioningKey(infixSharedExternalID, ""), func(key, value []byte) bool {
		var user pb.DirectoryEntry
		isDecoded := t.view.decodeValue(key, value, &user)
		externalIDs = append(externalIDs, user.ExternalId)
		return isDecoded
	})
	for _, externalID := range entity.SortDistinct(externalIDs) {
		users := t.view.GetUserTable().findEntries(pb.DirectoryEntry_EXTERNAL_ID, []string{externalID})
		groups = append(groups, slices.DeleteFunc(users, func(user *pb.DirectoryEntry) bool { return user.Revision == 0 }))
	}
	return groups
}

// ScanPeople visits, in order, the stored people whose ID is above afterID: all, or only those with an unconfirmed activation.
func (t PersonTable) ScanPeople(afterID string, isUnconfirmedOnly bool, visit func(*pb.Person) bool) {
	prefix := newProvisioningKey(infixPerson, "")
	if isUnconfirmedOnly {
		prefix = newProvisioningKey(infixUnconfirmedPerson, "")
	}
	t.view.scanRange(getKeyAfter(append(slices.Clip(prefix), afterID...)), getPrefixEnd(prefix), func(key, _ []byte) bool {
		return visit(t.getPerson(string(key[len(prefix):])))
	})
}

// PersonWriter changes people and their dormant rights.
type PersonWriter struct {
	PersonTable
	transaction *Transaction
}

// GetPersonWriter returns the people of the transaction.
func (t *Transaction) GetPersonWriter() PersonWriter { return PersonWriter{t.GetPersonTable(), t} }

// PutPerson stores person, which has an ID, or deletes it if it has no subject. None of its subjects may belong to another stored person.
func (w PersonWriter) PutPerson(person *pb.Person) {
	subjects := ListPersonSubjects(person)
	nameKeys := make([]string, len(subjects))
	for index, subject := range subjects {
		nameKeys[index] = w.GetNameKey(subject)
	}
	for _, subject := range ListPersonSubjects(w.getPerson(person.PersonId)) {
		var reference wire.StoredPersonReference
		if nameKey := w.findByNameKey(infixPersonOfSubject, subject, &reference); reference.PersonId == person.PersonId {
			w.transaction.deleteValue(newProvisioningKey(infixPersonOfSubject, nameKey))
		}
	}
	for _, nameKey := range nameKeys {
		w.transaction.putValue(newProvisioningKey(infixPersonOfSubject, nameKey), &wire.StoredPersonReference{PersonId: person.PersonId})
	}
	if key := newProvisioningKey(infixPerson, person.PersonId); len(subjects) == 0 {
		w.transaction.deleteValue(key)
	} else {
		w.transaction.putValue(key, person)
	}
	w.IndexUnconfirmedPerson(person)
	w.indexPerson(person)
}

// MarkUndecided makes IsUndecided true for person, which has an ID.
func (w PersonWriter) MarkUndecided(person *pb.Person) {
	w.transaction.putValue(newProvisioningKey(infixUndecidedPerson, person.PersonId), &wire.StoredPersonReference{PersonId: person.PersonId})
}

// RetainSuspension takes a person that an admin has suspended. If it has no subject left that could carry the suspension, its ID does.
func (w PersonWriter) RetainSuspension(person *pb.Person) {
	if len(ListPersonSubjects(person)) == 0 {
		w.transaction.putValue(newProvisioningKey(infixSuspendedPerson, person.PersonId), person)
	}
}

// PutExternalID lets FindPersonByExternalID find the person with personID by the external ID of user. An empty personID undoes that.
func (w PersonWriter) PutExternalID(user *pb.DirectoryEntry, personID string) {
	reference := &wire.StoredPersonReference{PersonId: personID, Subject: user.Target}
	for index, name := range w.view.listExternalIDKeys(user.ExternalId, user.Target) {
		key, stored := newProvisioningKey(infixPersonOfExternalID, name), &wire.StoredPersonReference{}
		switch {
		case index == 0 && personID != "":
			w.transaction.putValue(key, reference)
		case index == 0, w.view.getValue(key, stored) && entity.IdentifiesOnePerson(user.ExternalId, user.Target, stored.Subject):
			w.transaction.deleteValue(key)
		}
	}
}
