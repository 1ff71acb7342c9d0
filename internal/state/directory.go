package state

import (
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/wire"
)

// The directory holds what an identity provider has sent. Beside the entries, format 3 stores the keys below.
// journal/scim.md has the alternatives.
//
//	D a group                  wire.StoredAdminsChange
//	D g entry_id               wire.StoredAssignments
//	D m group 0x00 entry_id    empty: an assignment
//	D s subject                wire.StoredSubjectHistory
//	D x external_id            wire.StoredSuspendedUser
const (
	infixAdminsChange   = 'a'
	infixAssignments    = 'g'
	infixAssignment     = 'm'
	infixSubjectHistory = 's'
	infixSuspendedUser  = 'x'
)

// maxDirectoryEntryCount applies to each kind. It also bounds the keys that one page skips.
const maxDirectoryEntryCount = 250_000

func newDirectoryInfixKey(infix byte, name string) []byte {
	return append([]byte{prefixDirectory, infix}, name...)
}

// requireAdminOrProvisioner names only the admin role, which is the one for people. action completes the error message.
func requireAdminOrProvisioner(e *execution, action string) *apierror.Error {
	if e.summary.Access.HasRole(e.caller, access.RoleProvisioner) {
		return nil
	}
	return e.summary.Access.RequireRole(e.caller, access.RoleAdmin, action)
}

func newDirectorySizeKey(kind pb.DirectoryEntry_Kind) []byte {
	return []byte{prefixDirectory, byte(kind)}
}

func newDirectoryKey(kind pb.DirectoryEntry_Kind, attribute pb.DirectoryEntry_Attribute, value string) []byte {
	if attribute == pb.DirectoryEntry_NAME {
		value = lowercaseASCII(value)
	}
	return append([]byte{prefixDirectory, byte(kind), byte(attribute)}, value...)
}

// lowercaseASCII does not depend on the Unicode tables, which can differ between the releases in one cluster.
func lowercaseASCII(text string) string {
	return strings.Map(func(character rune) rune {
		if 'A' <= character && character <= 'Z' {
			return character - 'A' + 'a'
		}
		return character
	}, text)
}

// listDirectoryKeys returns the keys that each hold a copy of entry.
func listDirectoryKeys(entry *pb.DirectoryEntry) (keys [][]byte) {
	for attribute, value := range []string{
		pb.DirectoryEntry_ENTRY_ID: entry.EntryId, pb.DirectoryEntry_NAME: entry.Name,
		pb.DirectoryEntry_EXTERNAL_ID: entry.ExternalId, pb.DirectoryEntry_TARGET: entry.Target,
	} {
		if value != "" {
			keys = append(keys, newDirectoryKey(entry.Kind, pb.DirectoryEntry_Attribute(attribute), value))
		}
	}
	return keys
}

func validateDirectoryKind(field string, kind pb.DirectoryEntry_Kind) *apierror.Error {
	if kind != pb.DirectoryEntry_USER && kind != pb.DirectoryEntry_GROUP {
		return apierror.NewInvalid(field, "is %s, expected USER or GROUP", kind)
	}
	return nil
}

// directoryTable reads the entries of one kind.
type directoryTable struct {
	*storeReader
	kind pb.DirectoryEntry_Kind
}

func (r *storeReader) getUserTable() directoryTable { return directoryTable{r, pb.DirectoryEntry_USER} }

// getEntry returns an empty value, whose revision is 0, if none matches.
func (t directoryTable) getEntry(attribute pb.DirectoryEntry_Attribute, value string) *pb.DirectoryEntry {
	entry := &pb.DirectoryEntry{}
	t.getValue(newDirectoryKey(t.kind, attribute, value), entry)
	return entry
}

func (t directoryTable) getEntryCount() uint32 {
	var size wire.StoredDirectorySize
	t.getValue(newDirectorySizeKey(t.kind), &size)
	return size.EntryCount
}

// findEntry returns a refusal if there is no entry with the ID that the request's field holds.
func (t directoryTable) findEntry(field, id string) (*pb.DirectoryEntry, *apierror.Error) {
	entry := t.getEntry(pb.DirectoryEntry_ENTRY_ID, id)
	if entry.Revision == 0 {
		return entry, apierror.NewForField(apierror.NotFound, field, "the directory has no %s with the entry_id %s", t.kind, model.Quote(id))
	}
	return entry, nil
}

// storeDirectoryEntry replaces previous, whose revision is 0 for a new entry, and sets the revision of entry.
func (t *transaction) storeDirectoryEntry(previous, entry *pb.DirectoryEntry) {
	if previous.Revision == 0 {
		entryCount := directoryTable{t.storeReader, entry.Kind}.getEntryCount()
		t.putValue(newDirectorySizeKey(entry.Kind), &wire.StoredDirectorySize{EntryCount: entryCount + 1})
	}
	entry.Revision = previous.Revision + 1
	for _, key := range listDirectoryKeys(previous) {
		t.deleteValue(key)
	}
	for _, key := range listDirectoryKeys(entry) {
		t.putValue(key, entry)
	}
}

func (e *execution) deleteDirectoryEntry(entry *pb.DirectoryEntry) {
	for _, key := range listDirectoryKeys(entry) {
		e.deleteValue(key)
	}
	entryCount := directoryTable{e.storeReader, entry.Kind}.getEntryCount()
	e.putValue(newDirectorySizeKey(entry.Kind), &wire.StoredDirectorySize{EntryCount: entryCount - 1})
	if entry.Kind == pb.DirectoryEntry_USER {
		assignmentWriter{e}.deleteAssignments(entry.EntryId)
		userWriter{e}.recordDeletion(entry)
	}
}

func describeDirectoryEntry(change *pb.Change, entry *pb.DirectoryEntry) {
	if entry.Kind == pb.DirectoryEntry_USER {
		change.Subject = entry.Target
	} else {
		change.Group = entry.Target
	}
}

// checkEntry refuses a lost update, a duplicate attribute, and an entry beyond the limit.
func (t directoryTable) checkEntry(previous, entry *pb.DirectoryEntry) *apierror.Error {
	if entry.Revision != previous.Revision {
		return apierror.NewForField(apierror.FailedPrecondition, "entry.revision",
			"is %d, expected %d; read the entry again and repeat the change", entry.Revision, previous.Revision)
	}
	for _, key := range listDirectoryKeys(entry) {
		if other := (&pb.DirectoryEntry{}); t.getValue(key, other) && other.EntryId != entry.EntryId {
			return apierror.NewForField(apierror.FailedPrecondition, "entry",
				"has the name, external_id or target of %s, whose entry_id is %s", model.Quote(other.Name), model.Quote(other.EntryId))
		}
	}
	if previous.Revision == 0 && t.getEntryCount() >= maxDirectoryEntryCount {
		return apierror.NewForField(apierror.LimitExceeded, "entry", "the directory has the limit of %d of its kind", maxDirectoryEntryCount)
	}
	return nil
}
