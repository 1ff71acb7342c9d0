package tables

import (
	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// Provisioned entries hold what an identity provider has sent. Beside the entries, formats 3 and 4 store the keys below.
// journal/decisions/scim.md has the alternatives.
//
//	D a group                  wire.StoredAdminsChange
//	D a group 0x00 subject     wire.StoredAdminsChange: from format 5, the appointment of one subject
//	D p group                  wire.StoredCreatorAppointment
//	D e external_id 0x00 id    pb.DirectoryEntry: a user whose external ID another one had first
//	D f prefix 0x00 pattern    empty: from format 6, a scope that a binding with that name prefix has lost
//	D h kind entry_id          wire.StoredEntryHistory
//	D g entry_id               wire.StoredAssignments
//	D m group 0x00 entry_id    empty: an assignment
//	D s subject                wire.StoredSubjectHistory
//	D x external_id            wire.StoredSuspendedUser
const (
	infixAdminsChange       = 'a'
	infixSharedExternalID   = 'e'
	infixFormerScope        = 'f'
	infixAssignments        = 'g'
	infixEntryHistory       = 'h'
	infixAssignment         = 'm'
	infixCreatorAppointment = 'p'
	infixNameCounts         = 'w'
	infixSubjectHistory     = 's'
	infixSuspendedUser      = 'x'
)

// maxEntryCount applies to each kind. It also bounds the keys that one page skips.
const maxEntryCount = 250_000

func newProvisioningKey(infix byte, name string) []byte {
	return append([]byte{keyspace.PrefixProvisioning, infix}, name...)
}

func newEntryCountKey(kind pb.DirectoryEntry_Kind) []byte {
	return []byte{keyspace.PrefixProvisioning, byte(kind)}
}

func newEntryKey(kind pb.DirectoryEntry_Kind, attribute pb.DirectoryEntry_Attribute, value string) []byte {
	if attribute == pb.DirectoryEntry_NAME {
		value = model.LowercaseASCII(value)
	}
	return append([]byte{keyspace.PrefixProvisioning, byte(kind), byte(attribute)}, value...)
}

func newSharedExternalIDKey(externalID, userID string) []byte {
	return newProvisioningKey(infixSharedExternalID, externalID+"\x00"+userID)
}

// sharesExternalID reports whether entry is, or would be, filed under newSharedExternalIDKey.
func (v *View) sharesExternalID(entry *pb.DirectoryEntry) bool {
	if !v.HasRule(migration.UsersShareExternalIDs) || entry.Kind != pb.DirectoryEntry_USER {
		return false
	}
	if first := v.GetUserTable().GetEntry(pb.DirectoryEntry_EXTERNAL_ID, entry.ExternalId); first.Revision != 0 {
		return first.EntryId != entry.EntryId
	}
	return v.getValue(newSharedExternalIDKey(entry.ExternalId, entry.EntryId), &pb.DirectoryEntry{})
}

// listEntryKeys returns the keys that each hold a copy of entry.
func (v *View) listEntryKeys(entry *pb.DirectoryEntry) (keys [][]byte) {
	for attribute, value := range []string{
		pb.DirectoryEntry_ENTRY_ID: entry.EntryId, pb.DirectoryEntry_NAME: entry.Name,
		pb.DirectoryEntry_EXTERNAL_ID: entry.ExternalId, pb.DirectoryEntry_TARGET: entry.Target,
	} {
		if value != "" && attribute == int(pb.DirectoryEntry_EXTERNAL_ID) && v.sharesExternalID(entry) {
			keys = append(keys, newSharedExternalIDKey(value, entry.EntryId))
		} else if value != "" {
			keys = append(keys, newEntryKey(entry.Kind, pb.DirectoryEntry_Attribute(attribute), value))
		}
	}
	return keys
}

// EntryTable reads the entries of one kind.
type EntryTable struct {
	view *View
	kind pb.DirectoryEntry_Kind
}

// GetEntryTable returns the provisioned entries of kind.
func (v *View) GetEntryTable(kind pb.DirectoryEntry_Kind) EntryTable {
	return EntryTable{v, kind}
}

// GetUserTable returns the provisioned users.
func (v *View) GetUserTable() EntryTable { return EntryTable{v, pb.DirectoryEntry_USER} }

// GetEntry returns an empty value, whose revision is 0, if none matches.
func (t EntryTable) GetEntry(attribute pb.DirectoryEntry_Attribute, value string) *pb.DirectoryEntry {
	entry := &pb.DirectoryEntry{}
	t.view.getValue(newEntryKey(t.kind, attribute, value), entry)
	return entry
}

// GetSize returns the counters of the table.
func (t EntryTable) GetSize() *wire.StoredDirectorySize {
	size := &wire.StoredDirectorySize{}
	if !t.view.getValue(newEntryCountKey(t.kind), size) {
		size.BeganInFormat4 = t.view.HasRule(migration.NewDirectoriesHaveFullHistory)
	}
	return size
}

func (t EntryTable) getEntryCount() uint32 { return t.GetSize().EntryCount }

// FindEntry returns a refusal if there is no entry with the ID that the request's field holds.
func (t EntryTable) FindEntry(field, id string) (*pb.DirectoryEntry, *apierror.Error) {
	entry := t.GetEntry(pb.DirectoryEntry_ENTRY_ID, id)
	if entry.Revision == 0 {
		return entry, apierror.NewForField(apierror.NotFound, field, "the directory has no %s with the entry_id %s", t.kind, model.Quote(id))
	}
	return entry, nil
}

// DirectoryWriter changes provisioned entries, their assignments and their history.
type DirectoryWriter struct{ transaction *Transaction }

// PutProvisionedEntry replaces previous, whose revision is 0 for a new entry, and sets the revision of entry.
func (w DirectoryWriter) PutProvisionedEntry(previous, entry *pb.DirectoryEntry) {
	t := w.transaction
	if previous.Revision == 0 {
		size := t.GetEntryTable(entry.Kind).GetSize()
		size.EntryCount++
		t.putValue(newEntryCountKey(entry.Kind), size)
	}
	entry.Revision = previous.Revision + 1
	for _, key := range t.listEntryKeys(previous) {
		t.deleteValue(key)
	}
	for _, key := range t.listEntryKeys(entry) {
		t.putValue(key, entry)
	}
}

// DeleteProvisionedEntry also deletes a user's assignments, and records that its subject is free.
func (w DirectoryWriter) DeleteProvisionedEntry(entry *pb.DirectoryEntry) {
	t := w.transaction
	for _, key := range t.listEntryKeys(entry) {
		t.deleteValue(key)
	}
	size := t.GetEntryTable(entry.Kind).GetSize()
	size.EntryCount--
	t.putValue(newEntryCountKey(entry.Kind), size)
	if t.HasRule(migration.EntriesHaveHistory) {
		t.deleteValue(newEntryHistoryKey(entry))
	}
	if entry.Kind == pb.DirectoryEntry_USER {
		w.DeleteAssignments(entry.EntryId)
		w.recordDeletion(entry)
	}
}

// CheckEntry refuses a lost update, a duplicate attribute, and an entry beyond the limit.
func (t EntryTable) CheckEntry(previous, entry *pb.DirectoryEntry) *apierror.Error {
	if entry.Revision != previous.Revision {
		return apierror.NewForField(apierror.FailedPrecondition, "entry.revision",
			"is %d, expected %d; read the entry again and repeat the change", entry.Revision, previous.Revision)
	}
	for _, key := range t.view.listEntryKeys(entry) {
		if other := (&pb.DirectoryEntry{}); t.view.getValue(key, other) && other.EntryId != entry.EntryId {
			return apierror.NewForField(apierror.FailedPrecondition, "entry",
				"has the name, external_id or target of %s, whose entry_id is %s", model.Quote(other.Name), model.Quote(other.EntryId))
		}
	}
	if previous.Revision == 0 && t.getEntryCount() >= maxEntryCount {
		return apierror.NewForField(apierror.LimitExceeded, "entry", "the directory has the limit of %d of its kind", maxEntryCount)
	}
	return nil
}

// ListAllEntries returns one page of all entries, sorted by entry_id.
func (t EntryTable) ListAllEntries(request *pb.ListDirectoryEntriesRequest, pageSize int) *pb.ListDirectoryEntriesResponse {
	response := &pb.ListDirectoryEntriesResponse{TotalCount: t.getEntryCount()}
	var skippedCount uint32
	t.view.scanPrefix(newEntryKey(t.kind, pb.DirectoryEntry_ENTRY_ID, ""), func(key, value []byte) bool {
		if skippedCount < request.Offset {
			skippedCount++
			return true
		}
		entry := &pb.DirectoryEntry{}
		t.view.decodeValue(key, value, entry)
		response.Entries = append(response.Entries, entry)
		return len(response.Entries) < pageSize
	})
	return response
}

// ListEntriesByValue returns one page of the entries that have one of the request's values, in the order of those.
func (t EntryTable) ListEntriesByValue(request *pb.ListDirectoryEntriesRequest, pageSize int) *pb.ListDirectoryEntriesResponse {
	response := &pb.ListDirectoryEntriesResponse{}
	for _, entry := range t.findEntries(request.Attribute, request.Values) {
		if entry.Revision == 0 ||
			request.AssignedGroup != "" && !isListedIn(t.view.GetAssignments(entry.EntryId), request.AssignedGroup) {
			continue
		}
		response.TotalCount++
		if response.TotalCount > request.Offset && len(response.Entries) < pageSize {
			response.Entries = append(response.Entries, entry)
		}
	}
	return response
}

// findEntries returns the result of GetEntry for each value, and up to maxSharedMatchCount users that share one as their external ID.
func (t EntryTable) findEntries(attribute pb.DirectoryEntry_Attribute, values []string) (entries []*pb.DirectoryEntry) {
	const maxSharedMatchCount = 1000
	for _, value := range values {
		entries = append(entries, t.GetEntry(attribute, value))
		if t.kind != pb.DirectoryEntry_USER || attribute != pb.DirectoryEntry_EXTERNAL_ID {
			continue
		}
		t.view.scanPrefix(newSharedExternalIDKey(value, ""), func(key, encoded []byte) bool {
			if entry := (&pb.DirectoryEntry{}); t.view.decodeValue(key, encoded, entry) && entry.ExternalId == value {
				entries = append(entries, entry)
			}
			return len(entries) < len(values)+maxSharedMatchCount
		})
	}
	return entries
}

// ListAssignedEntries returns one page of the users that are assigned to the request's group, sorted by entry_id.
func (t EntryTable) ListAssignedEntries(request *pb.ListDirectoryEntriesRequest, pageSize int) *pb.ListDirectoryEntriesResponse {
	response := &pb.ListDirectoryEntriesResponse{}
	prefix := newAssignmentKey(request.AssignedGroup, "")
	t.view.scanRange(
		getKeyAfter(newAssignmentKey(request.AssignedGroup, request.AfterEntryId)),
		getPrefixEnd(prefix),
		func(key, _ []byte) bool {
			// The keys of a deleted group remain until its purge, and can outlast their users.
			if entry := t.GetEntry(pb.DirectoryEntry_ENTRY_ID, string(key[len(prefix):])); entry.Revision != 0 {
				response.Entries = append(response.Entries, entry)
				response.TotalCount++
			}
			return len(response.Entries) < pageSize
		},
	)
	return response
}
