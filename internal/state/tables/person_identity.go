package tables

import (
	"bytes"
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// minNumericUserIDLength keeps an external ID that is an employee number from matching another person's numeric "sub" claim.
const minNumericUserIDLength = 16

// Identity is what the state knows about the person behind one subject. It is empty without the rule PeopleHaveIDs.
type Identity struct {
	personID string
	subjects []string
	// tokenDigests are those of the immutable claims of its tokens. externalIDDigests has that of its external ID, if that is immutable.
	tokenDigests, externalIDDigests [][]byte
}

// GetIdentity returns the identity of subject. tokenDigests are those of the token that it presents, if any.
func (t PersonTable) GetIdentity(subject string, tokenDigests ...[]byte) Identity {
	if !t.view.HasRule(migration.PeopleHaveIDs) {
		return Identity{}
	}
	person := t.FindPerson(subject)
	identity := t.getSubjectIdentity(person, subject)
	if len(tokenDigests) == 0 {
		// The recorded token has made the subject's pending requests and approvals, whoever held the subject then.
		identity.tokenDigests = t.getTokenIDs(subject).UserIdDigests
	}
	identity.tokenDigests = append(identity.tokenDigests, tokenDigests...)
	if t.view.HasRule(migration.PeopleAreFoundByEveryKey) {
		_, identity = t.followUserIDs(person, identity, t.FindPerson)
	}
	return identity
}

// getSubjectIdentity has only the digests of subject, which is one of person.
func (t PersonTable) getSubjectIdentity(person *pb.Person, subject string) Identity {
	return Identity{
		personID: person.PersonId, subjects: ListPersonSubjects(person), tokenDigests: t.getTokenDigests(subject),
		externalIDDigests: hashExternalID(t.findExternalID(person, subject), subject),
	}
}

// ListSubjectDigests returns the digests that identify subject itself, without those of the other subjects of its person.
func (t PersonTable) ListSubjectDigests(subject string) [][]byte {
	if !t.view.HasRule(migration.PeopleHaveIDs) {
		return nil
	}
	return t.getSubjectIdentity(t.FindPerson(subject), subject).ListUserIDDigests()
}

func (t PersonTable) getTokenIDs(subject string) *wire.StoredTokenIDs {
	stored := &wire.StoredTokenIDs{}
	t.findByNameKey(infixTokenIDs, subject, stored)
	return stored
}

// getTokenDigests returns the recorded token IDs of subject, or none if they are those of an earlier holder of that name.
func (t PersonTable) getTokenDigests(subject string) [][]byte {
	stored := t.getTokenIDs(subject)
	if t.mayBeEarlierHoldersToken(subject, stored) && slices.ContainsFunc(stored.UserIdDigests, t.isExternalIDOfUser) {
		return nil
	}
	return stored.UserIdDigests
}

// mayBeEarlierHoldersToken reports whether the SCIM user of subject has an immutable ID that
// the stored token lacks, and that token is not known to be later than the user.
func (t PersonTable) mayBeEarlierHoldersToken(subject string, stored *wire.StoredTokenIDs) bool {
	if len(stored.UserIdDigests) == 0 || stored.FollowsUser || !t.view.HasRule(migration.PeopleAreFoundByEveryKey) {
		return false
	}
	ownDigests := hashExternalID(t.findExternalID(t.FindPerson(subject), subject), subject)
	return len(ownDigests) > 0 && !SharesDigest(ownDigests, stored.UserIdDigests)
}

// isExternalIDOfUser reports whether digest is that of the external ID of a present or a former SCIM user.
func (t PersonTable) isExternalIDOfUser(digest []byte) bool {
	return slices.ContainsFunc(t.getIndexedSubjects(infixSubjectsOfDigest, string(digest)), func(subject string) bool {
		return t.hasExternalID(t.FindPerson(subject), digest)
	})
}

// hashExternalID returns the digest of externalID, or none unless that is immutable.
func hashExternalID(externalID, subject string) [][]byte {
	if entity.IsGeneratedID(externalID, subject) &&
		(len(externalID) >= minNumericUserIDLength || strings.Trim(externalID, "0123456789") != "") {
		return [][]byte{model.HashUserID(externalID)}
	}
	return nil
}

func (t PersonTable) findExternalID(person *pb.Person, subject string) string {
	for _, candidate := range person.DirectorySubjects {
		if model.LowercaseASCII(candidate) == model.LowercaseASCII(subject) {
			return t.view.findExternalID(candidate)
		}
	}
	return ""
}

// ListUserIDDigests returns the digests that a token of this person can have in wire.Caller.UserIdDigests.
func (i Identity) ListUserIDDigests() [][]byte {
	return slices.Concat(i.tokenDigests, i.externalIDDigests)
}

// IsSamePerson reports whether i and other share a subject or an immutable ID.
func (i Identity) IsSamePerson(other Identity) bool {
	// Two stored people can share an external ID only because an admin has unlinked them.
	comparesExternalIDs := i.personID == "" || other.personID == ""
	return slices.ContainsFunc(i.subjects, func(subject string) bool { return slices.Contains(other.subjects, subject) }) ||
		SharesDigest(i.tokenDigests, other.ListUserIDDigests()) || SharesDigest(i.externalIDDigests, other.tokenDigests) ||
		comparesExternalIDs && SharesDigest(i.externalIDDigests, other.externalIDDigests)
}

// SharesDigest reports whether digests and others have a common element.
func SharesDigest(digests, others [][]byte) bool {
	return slices.ContainsFunc(digests, func(digest []byte) bool {
		return slices.ContainsFunc(others, func(other []byte) bool { return bytes.Equal(digest, other) })
	})
}

// RecordTokenIDs stores the immutable IDs of the token of caller, by which its person is recognized under another subject.
func (w PersonWriter) RecordTokenIDs(caller *wire.Caller) {
	if len(caller.GetUserIdDigests()) > 0 && w.view.HasRule(migration.PeopleHaveIDs) {
		key := newProvisioningKey(infixTokenIDs, w.GetNameKey(caller.Subject))
		followsUser := w.view.HasRule(migration.PeopleAreFoundByEveryKey) && w.FindUser(caller.Subject).Revision != 0
		w.transaction.putValue(key, &wire.StoredTokenIDs{UserIdDigests: caller.UserIdDigests, FollowsUser: followsUser})
		w.indexDigests(caller.Subject, caller.UserIdDigests)
	}
}

// RecordTokenIDsWithinLimit is RecordTokenIDs for a write that CheckTokenIDs must not refuse, such as a revocation.
func (w PersonWriter) RecordTokenIDsWithinLimit(caller *wire.Caller) {
	if w.CheckTokenIDs(caller) == nil {
		w.RecordTokenIDs(caller)
	}
}

// DeleteTokenIDs undoes RecordTokenIDs for a subject that passes to another person.
func (w PersonWriter) DeleteTokenIDs(subject string) {
	if nameKey := w.findByNameKey(infixTokenIDs, subject, &wire.StoredTokenIDs{}); nameKey != "" {
		w.transaction.deleteValue(newProvisioningKey(infixTokenIDs, nameKey))
	}
}

// SetRefusedUserIDs makes the suspension of subject, if there is one, refuse the tokens that have one of digests under any subject.
func (w PersonWriter) SetRefusedUserIDs(subject string, digests [][]byte) {
	if !w.view.Summary.Access.IsSuspended(subject) || !w.view.HasRule(migration.PeopleHaveIDs) {
		return
	}
	if suspension := w.view.GetSuspension(subject); len(suspension.UserIdDigests)+len(digests) > 0 {
		policy := w.transaction.Policy.getMutableAccess()
		policy.SetUserIDsRefused(subject, suspension.UserIdDigests, false)
		policy.SetUserIDsRefused(subject, digests, true)
		suspension.UserIdDigests = digests
		w.transaction.putValue(newSuspensionKey(subject), suspension)
	}
}
