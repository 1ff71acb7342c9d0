package cascade

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// resolver implements auditlog.CascadeResolver.
type resolver struct {
	view      *tables.Snapshot
	afterStep func()
	// idsByListing has the listings that were read, and missingListings those that a traversal needed and that were not read yet.
	idsByListing    map[keyspace.Listing][]model.ID
	missingListings []keyspace.Listing
	// recordsByID is the cache of findRecord. It has the zero value for a record that does not exist.
	recordsByID map[model.ID]entity.Grant
	// idsByEntitlement is the cache of listElevations.
	idsByEntitlement map[string][]model.ID
	// grantees and isRevokedIndex are the cache of hasRevokedGrant.
	grantees       []string
	isRevokedIndex map[uint64]bool
	deletions      *tables.GroupDeletionFinder
	// lastEntry is complete. It serves a search, which resolves one record at a time.
	lastEntry *logEntry
}

// logEntry has the audit records of one log index. They are resolved together, because the state knows only the index of an end.
type logEntry struct {
	index          uint64
	records        []*pb.AuditRecord
	grantees       []string
	endsBySequence map[uint64][]*wire.CascadeEnd
}

// NewResolver returns a resolver that is valid until snapshot is closed.
func NewResolver(snapshot *tables.Snapshot) auditlog.CascadeResolver {
	return &resolver{
		view: snapshot, idsByListing: map[keyspace.Listing][]model.ID{}, recordsByID: map[model.ID]entity.Grant{},
		deletions: tables.NewGroupDeletionFinder(snapshot.View),
	}
}

// ResolveCascades finds the grants and memberships that the records' revocations ended without naming
// them. Apply does not, because it takes time proportional to their number. A grant stays in the
// state for model.RetryWindow after its expiry, so the result is complete for a record younger than that.
// After a jump of the floor, that age counts from the earlier floor while the reclamation pauses.
//
// Each round descends one level in the trees of all records, and reads that level's listings in one pass.
func (r *resolver) ResolveCascades(records []*wire.SegmentRecord, grantees []string, afterStep func()) error {
	r.afterStep = afterStep
	log, entriesByIndex := r.view.NewAuditReader(nil), map[uint64]*logEntry{}
	if last := r.lastEntry; last != nil && slices.Equal(last.grantees, grantees) && (last.grantees == nil) == (grantees == nil) {
		entriesByIndex[last.index] = last
	}
	var incomplete []*logEntry
	for _, result := range records {
		if index := result.Record.Index; entriesByIndex[index] == nil && audit.HasChange(result.Record, audit.IsCascade) {
			r.lastEntry = &logEntry{index: index, records: log.ReadEntryRecords(result.Record, afterStep), grantees: grantees}
			entriesByIndex[index], incomplete = r.lastEntry, append(incomplete, r.lastEntry)
		}
	}
	r.view.SetError(log.GetError())
	for ; len(incomplete) > 0; r.missingListings = r.missingListings[:0] {
		incomplete = slices.DeleteFunc(incomplete, func(entry *logEntry) bool {
			missingCount := len(r.missingListings)
			r.resolveEntry(entry)
			return len(r.missingListings) == missingCount
		})
		r.view.JoinListings(r.idsByListing, r.missingListings, afterStep)
	}
	for _, result := range records {
		if result.CascadeEnds = nil; audit.HasChange(result.Record, audit.IsCascade) {
			result.CascadeEnds = entriesByIndex[result.Record.Index].endsBySequence[result.Record.Sequence]
			result.HasUnknownCascade = r.mayLackEnds(model.TimeFromProto(result.Record.TimeFloor))
		}
	}
	return r.view.GetError()
}

// mayLackEnds reports whether a grant that was live at recordFloor may have left the state, also under a floor that a restore has lowered.
func (r *resolver) mayLackEnds(recordFloor model.Time) bool {
	lowering := r.view.Summary.Access.Tokens.GetFloorLowering()
	precedesLowering := recordFloor <= model.Time(lowering.LoweredUnixNanos) || recordFloor > r.view.Summary.Floor
	return recordFloor <= r.view.Grants.GetCompleteExpiry() ||
		precedesLowering && recordFloor <= model.Time(lowering.WrongFloorUnixNanos).Add(-model.RetryWindow)
}

// resolveEntry sets the cascades of entry as far as idsByListing has their listings.
func (r *resolver) resolveEntry(entry *logEntry) {
	entry.endsBySequence = map[uint64][]*wire.CascadeEnd{}
	t := traversal{
		resolver: r, selectedGrantees: entry.grantees, isUncreated: map[model.ID]bool{},
		isVisited: map[model.ID]bool{}, isListedMembership: map[model.ID]bool{}, uncreatedCounts: map[removalTarget]int{},
	}
	for _, record := range entry.records {
		for event := range audit.WalkEvents(record) {
			for _, id := range listCreatedIDs(event) {
				t.isUncreated[id] = true
			}
		}
	}
	for _, record := range entry.records {
		entry.endsBySequence[record.Sequence] = t.listRecordEnds(record)
	}
}

// hasRevokedGrant reports whether revokedIndex ended a grant of one of grantees. If not, a search for them skips that record's traversal.
func (r *resolver) hasRevokedGrant(grantees []string, revokedIndex uint64) bool {
	if !slices.Equal(r.grantees, grantees) {
		r.grantees, r.isRevokedIndex = grantees, map[uint64]bool{}
		listings := keyspace.NewListings(keyspace.ListingBySubject, grantees)
		r.view.JoinListings(r.idsByListing, listings, r.afterStep)
		for _, held := range listings {
			for _, id := range r.idsByListing[held] {
				r.isRevokedIndex[r.view.Grants.GetRevokedIndex(id)] = true
			}
		}
	}
	return r.isRevokedIndex[revokedIndex]
}

// listElevations scans the requests, because the grants from format 1 are not listed under their entitlement.
// Its result is like that of listAllIDs.
func (r *resolver) listElevations(entitlementID string) []model.ID {
	if r.idsByEntitlement == nil {
		r.idsByEntitlement = map[string][]model.ID{}
		r.view.Requests.ScanStoredRequests(func(q entity.Request) {
			r.idsByEntitlement[q.EntitlementId] = append(r.idsByEntitlement[q.EntitlementId], q.ListGrantIDs()...)
		})
	}
	return slices.Clip(r.idsByEntitlement[entitlementID])
}

func (r *resolver) findRecord(id model.ID) (entity.Grant, bool) {
	record, isCached := r.recordsByID[id]
	if !isCached {
		if found, exists := r.view.Grants.FindStoredRecord(id); exists && found.Subject != entity.EntitlementRootSubject &&
			found.GetValidity().ExpiresAt > r.view.Grants.GetCompleteExpiry() {
			record = found
		}
		r.recordsByID[id] = record
	}
	r.afterStep()
	return record, record.StoredGrant != nil
}

// listAllIDs returns a slice without spare capacity, which the caller must not modify.
// If l has not been read, it returns nil and adds l to missingListings.
func (r *resolver) listAllIDs(l keyspace.Listing) []model.ID {
	ids, isRead := r.idsByListing[l]
	if !isRead {
		r.missingListings = append(r.missingListings, l)
	}
	return slices.Clip(ids)
}
