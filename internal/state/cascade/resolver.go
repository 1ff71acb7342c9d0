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
	// recordsByID is the cache of FindRecord. It has the zero value for a record that does not exist.
	recordsByID map[model.ID]entity.Grant
	// idsByEntitlement is the cache of listElevations.
	idsByEntitlement map[string][]model.ID
	// grantees and isRevokedIndex are the cache of hasRevokedGrant.
	grantees       []string
	isRevokedIndex map[uint64]bool
}

// NewResolver returns a resolver that is valid until snapshot is closed.
func NewResolver(snapshot *tables.Snapshot) auditlog.CascadeResolver {
	return &resolver{view: snapshot, idsByListing: map[keyspace.Listing][]model.ID{}, recordsByID: map[model.ID]entity.Grant{}}
}

// ResolveCascades finds the grants and memberships that the records' revocations ended without naming
// them. Apply does not, because it takes time proportional to their number. A grant stays in the
// state for model.RetryWindow after its expiry, so the result is complete for a record younger than that.
//
// Each round descends one level in the trees of all records, and reads that level's listings in one pass.
func (r *resolver) ResolveCascades(records []*wire.SegmentRecord, grantees []string, afterStep func()) error {
	r.afterStep = afterStep
	for incomplete := slices.Clone(records); len(incomplete) > 0; r.missingListings = r.missingListings[:0] {
		incomplete = slices.DeleteFunc(incomplete, func(record *wire.SegmentRecord) bool {
			missingCount := len(r.missingListings)
			r.resolveRecord(record, grantees)
			return len(r.missingListings) == missingCount
		})
		r.view.JoinListings(r.idsByListing, r.missingListings, afterStep)
	}
	return r.view.GetError()
}

// resolveRecord sets the cascades of result as far as idsByListing has their listings.
func (r *resolver) resolveRecord(result *wire.SegmentRecord, grantees []string) {
	record := result.Record
	result.CascadeEnds = nil
	// A batch can revoke one tree many times, or each of its subtrees.
	isVisited, isResolved := map[model.ID]bool{}, map[[5]string]bool{}
	var position uint32
	for _, call := range record.Calls {
		for _, event := range call.Events {
			change := event.GetChange()
			target := [5]string{change.GetSubject(), change.GetGrantId(), change.GetEntitlementId(), change.GetGroup(), change.GetMemberGroup()}
			if audit.IsCascade(change) && !isResolved[target] {
				isResolved[target] = true
				result.HasUnknownCascade = model.TimeFromProto(record.TimeFloor) <= r.view.Summary.Floor.Add(-model.RetryWindow)
				ends := r.listMembershipEnds(change, record, grantees)
				if grantees == nil || r.hasRevokedGrant(grantees, record.Index) {
					ends = append(ends, r.listCascadeEnds(change, record, isVisited)...)
				}
				for _, end := range ends {
					result.CascadeEnds = append(result.CascadeEnds, &wire.CascadeEnd{EventPosition: position, Change: end})
				}
			}
			position++
		}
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

// listMembershipEnds returns the memberships that ended with the subject or the group that change removed.
// Of a deleted group's members it returns only grantees, unless that is nil. Within one log entry, a membership's
// own removal takes precedence, and then its member's.
func (r *resolver) listMembershipEnds(change *pb.Change, record *pb.AuditRecord, grantees []string) (ends []*pb.Change) {
	addEnds := func(kind keyspace.ListingKind, key string, isEnded func(entity.Grant) bool) {
		for _, id := range r.listAllIDs(keyspace.NewListing(kind, key)) {
			if m, exists := r.findRecord(id); exists && m.GetValidity().ExpiresAt > model.TimeFromProto(record.TimeFloor) && isEnded(m) {
				ends = append(ends, m.ToMembershipChange(pb.Change_MEMBER_REMOVED))
			}
		}
	}
	addEndsOfMember := func(member string) {
		addEnds(keyspace.ListingByMember, member, func(m entity.Grant) bool {
			deletedIndex := r.view.Groups.GetGroup(m.MemberOf).DeletedIndex
			return m.Subject == member && m.RevokedIndex == 0 && r.view.Grants.GetRevokedIndex(m.ID) == record.Index &&
				(deletedIndex == 0 || deletedIndex >= record.Index)
		})
	}
	isEndedByDeletion := func(m entity.Grant) bool {
		revokedIndex := r.view.Grants.GetRevokedIndex(m.ID)
		return m.MemberOf == change.Group && (revokedIndex == 0 || revokedIndex > record.Index)
	}
	switch {
	case change.Kind == pb.Change_SUBJECT_REVOKED, change.Kind == pb.Change_SUBJECT_SUSPENDED:
		addEndsOfMember(change.Subject)
	case change.Kind == pb.Change_GROUP_DELETED && r.view.Groups.GetGroup(change.Group).DeletedIndex == record.Index:
		addEndsOfMember(model.GetGroupKey(change.Group))
		if grantees == nil {
			addEnds(keyspace.ListingByGroup, change.Group, isEndedByDeletion)
		}
		for _, grantee := range grantees {
			addEnds(keyspace.ListingByMember, grantee, isEndedByDeletion)
		}
	}
	return ends
}

// listCascadeEnds traverses the grants that change revoked, except for those in isVisited.
func (r *resolver) listCascadeEnds(change *pb.Change, record *pb.AuditRecord, isVisited map[model.ID]bool) (ends []*pb.Change) {
	for pending := r.listCascadeRoots(change); len(pending) > 0; pending = pending[1:] {
		id := pending[0]
		if isVisited[id] || r.view.Grants.GetRevokedIndex(id) != record.Index {
			continue
		}
		isVisited[id] = true
		dependents := keyspace.NewListing(keyspace.ListingByParent, id.String())
		if id.String() == change.GrantId {
			pending = append(pending, r.listAllIDs(dependents)...)
			continue
		}
		ended, exists := r.findRecord(id)
		if !exists || ended.GetValidity().ExpiresAt <= model.TimeFromProto(record.TimeFloor) {
			continue
		}
		isNamed := change.GrantId == "" && change.Group == "" && ended.Subject == change.Subject
		if ended.MemberOf == "" && !isNamed {
			ends = append(ends, ended.FillChange(&pb.Change{}, pb.Change_GRANT_REVOKED))
		}
		if ended.DelegationDepth > 0 || ended.MemberOf != "" {
			pending = append(pending, r.listAllIDs(dependents)...)
		}
	}
	return ends
}

// listCascadeRoots returns the grants that change may have revoked directly.
func (r *resolver) listCascadeRoots(change *pb.Change) (roots []model.ID) {
	switch change.Kind {
	case pb.Change_GRANT_REVOKED:
		id, _ := model.ParseID(change.GrantId)
		return []model.ID{id}
	case pb.Change_SUBJECT_REVOKED, pb.Change_SUBJECT_SUSPENDED:
		return r.listAllIDs(keyspace.NewListing(keyspace.ListingBySubject, change.Subject))
	case pb.Change_GROUP_DELETED:
		if root := r.view.Groups.GetRootID(change.Group); !root.IsZero() {
			roots = r.listAllIDs(keyspace.NewListing(keyspace.ListingByParent, root.String()))
		}
		return append(roots, r.listAllIDs(keyspace.NewListing(keyspace.ListingBySubject, model.GetGroupKey(change.Group)))...)
	case pb.Change_MEMBER_REMOVED:
		for _, text := range change.MembershipIds {
			id, _ := entity.MembershipIDKind.ParseID(text)
			roots = append(roots, id)
		}
	case pb.Change_ENTITLEMENT_REVOKED:
		return r.listElevations(change.EntitlementId)
	}
	return roots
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
		if found, exists := r.view.Grants.FindRecord(id); exists {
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
