package cascade

import (
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/auditlog"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/wire"
)

// traversal is the progress through the events of one log entry.
type traversal struct {
	*resolver
	record *pb.AuditRecord
	// selectedGrantees is the argument of ResolveCascades.
	selectedGrantees []string
	// isUncreated has the grants and memberships that the later events create.
	isUncreated map[model.ID]bool
	// isVisited and isListedMembership are needed because a batch can revoke one tree many times, or each of its subtrees.
	isVisited, isListedMembership map[model.ID]bool
	// uncreatedCounts has the size of isUncreated at the last removal of each target.
	uncreatedCounts map[removalTarget]int
	// isRepeated is true if an earlier event has removed the present target, so only the records of this log entry remain.
	isRepeated bool
}

type removalTarget struct{ subject, grantID, entitlementID, group, membershipID string }

// listRecordEnds continues the traversal with the next record of the entry.
func (t *traversal) listRecordEnds(record *pb.AuditRecord) (ends []*wire.CascadeEnd) {
	t.record = record
	for position, event := range slices.Collect(audit.WalkEvents(record)) {
		for _, id := range listCreatedIDs(event) {
			delete(t.isUncreated, id)
		}
		for _, change := range audit.ListChanges(event) {
			if !audit.IsCascade(change) && !audit.IsCascade(event.GetChange()) {
				continue
			}
			for _, end := range t.listEnds(change) {
				ends = append(ends, &wire.CascadeEnd{EventPosition: uint32(position), Change: end})
			}
		}
	}
	return ends
}

// listEnds returns the memberships and grants that change ended, and that no earlier event of the entry has.
func (t *traversal) listEnds(change *pb.Change) []*pb.Change {
	target := removalTarget{change.Subject, change.GrantId, change.EntitlementId, change.Group, strings.Join(change.MembershipIds, " ")}
	uncreatedCount, isRepeated := t.uncreatedCounts[target]
	if isRepeated && uncreatedCount == len(t.isUncreated) {
		return nil
	}
	t.uncreatedCounts[target], t.isRepeated = len(t.isUncreated), isRepeated
	ends := t.listMembershipEnds(change)
	if t.selectedGrantees == nil || t.hasRevokedGrant(t.selectedGrantees, t.record.Index) {
		ends = append(ends, t.listCascadeEnds(change)...)
	}
	return ends
}

// isCandidate reports whether the present event can have ended the grant or the membership with id, by its creation.
func (t *traversal) isCandidate(id model.ID) bool {
	return id.GetIndex() < t.record.Index && !t.isRepeated || id.GetIndex() == t.record.Index && !t.isUncreated[id]
}

// listMembershipEnds returns the memberships that ended with the subject or the group that change removed.
// Of a deleted group's members it returns only grantees, unless that is nil. Within one log entry, a membership's
// own removal takes precedence, and then its member's.
func (t *traversal) listMembershipEnds(change *pb.Change) (ends []*pb.Change) {
	logIndex, floor := t.record.Index, model.TimeFromProto(t.record.TimeFloor)
	addEnds := func(kind keyspace.ListingKind, key string, isEnded func(entity.Grant) bool) {
		for _, id := range t.listAllIDs(keyspace.NewListing(kind, key)) {
			if !t.isCandidate(id) || t.isListedMembership[id] {
				continue
			}
			if m, exists := t.findRecord(id); exists && m.GetValidity().ExpiresAt > floor && isEnded(m) {
				t.isListedMembership[id], ends = true, append(ends, m.ToMembershipChange(pb.Change_MEMBER_REMOVED))
			}
		}
	}
	addEndsOfMember := func(member string) {
		addEnds(keyspace.ListingByMember, member, func(m entity.Grant) bool {
			if m.Subject != member || m.RevokedIndex != 0 || t.view.Grants.GetRevokedIndex(m.ID) != logIndex {
				return false
			}
			deletion := t.deletions.FindDeletion(m)
			return deletion.IsZero() || deletion.GetIndex() >= logIndex
		})
	}
	// A name is reused only after its memberships have ended, so those of an earlier group do not pass this test.
	isEndedByDeletion := func(m entity.Grant) bool {
		revokedIndex := t.view.Grants.GetRevokedIndex(m.ID)
		return m.MemberOf == change.Group && (revokedIndex == 0 || revokedIndex > logIndex)
	}
	switch {
	case audit.IsSubjectRevocation(change.Kind):
		addEndsOfMember(change.Subject)
	case change.Kind == pb.Change_GROUP_DELETED:
		addEndsOfMember(model.GetGroupKey(change.Group))
		if t.selectedGrantees == nil {
			addEnds(keyspace.ListingByGroup, change.Group, isEndedByDeletion)
		}
		for _, grantee := range t.selectedGrantees {
			addEnds(keyspace.ListingByMember, grantee, isEndedByDeletion)
		}
	}
	return ends
}

// listCascadeEnds traverses the grants that change revoked, except for those in isVisited.
func (t *traversal) listCascadeEnds(change *pb.Change) (ends []*pb.Change) {
	for pending := t.listCascadeRoots(change); len(pending) > 0; pending = pending[1:] {
		id := pending[0]
		if !t.isCandidate(id) || t.isVisited[id] || t.view.Grants.GetRevokedIndex(id) != t.record.Index {
			continue
		}
		t.isVisited[id] = true
		dependents := keyspace.NewListing(keyspace.ListingByParent, id.String())
		if id.String() == change.GrantId {
			pending = append(pending, t.listAllIDs(dependents)...)
			continue
		}
		ended, exists := t.findRecord(id)
		if !exists || ended.GetValidity().ExpiresAt <= model.TimeFromProto(t.record.TimeFloor) {
			continue
		}
		if ended.MemberOf == "" {
			ends = append(ends, ended.FillChange(&pb.Change{}, pb.Change_GRANT_REVOKED))
		}
		if ended.DelegationDepth > 0 || ended.MemberOf != "" {
			pending = append(pending, t.listAllIDs(dependents)...)
		}
	}
	return ends
}

// listCascadeRoots returns the grants that change may have revoked directly.
func (t *traversal) listCascadeRoots(change *pb.Change) (roots []model.ID) {
	switch change.Kind {
	case pb.Change_GRANT_REVOKED, pb.Change_MEMBER_REMOVED:
		return auditlog.ListRecordIDs(change)
	case pb.Change_SUBJECT_REVOKED, pb.Change_SUBJECT_SUSPENDED:
		return t.listAllIDs(keyspace.NewListing(keyspace.ListingBySubject, change.Subject))
	case pb.Change_GROUP_DELETED:
		// The reuse of the name detaches the group's root, which stays listed among the revoked roots.
		for _, id := range t.listAllIDs(keyspace.NewListing(keyspace.ListingBySubject, entity.EntitlementRootSubject)) {
			if t.view.Grants.GetRevokedIndex(id) != t.record.Index {
				continue
			}
			if root, exists := t.view.Grants.FindStoredRecord(id); exists && root.RootOfGroup == change.Group {
				roots = append(roots, t.listAllIDs(keyspace.NewListing(keyspace.ListingByParent, id.String()))...)
			}
		}
		return append(roots, t.listAllIDs(keyspace.NewListing(keyspace.ListingBySubject, model.GetGroupKey(change.Group)))...)
	case pb.Change_ENTITLEMENT_REVOKED:
		return t.listElevations(change.EntitlementId)
	}
	return nil
}

// listCreatedIDs returns the grants and memberships that event creates.
func listCreatedIDs(event *pb.AuditEvent) (ids []model.ID) {
	for _, change := range audit.ListChanges(event) {
		if kind := change.GetKind(); kind == pb.Change_GRANT_CREATED || kind == pb.Change_MEMBER_ADDED {
			ids = append(ids, auditlog.ListRecordIDs(change)...)
		}
	}
	return ids
}
