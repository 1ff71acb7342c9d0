package manifest

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/entity"
)

// LostRevocations follows the audit events that a data loss has removed, and finds the items of files that were revoked by hand.
// The recovered cluster lacks the records that those events created or renewed, so the next run would create such items again.
type LostRevocations struct {
	// tombstonesByID has one for each grant and membership that has an owner and is not revoked.
	tombstonesByID map[string]entity.Tombstone
	idsBySubject   map[string][]string
	// revokedKeys has the keys of the tombstones of the revoked records, by their owner and their access digest.
	revokedKeys map[[2]string][]string
	// markers has, by key, the values of the markers that the lost history has stored for revoked items.
	markers map[string]string
	// releasedKeys has the revokedMarkers that it has released.
	releasedKeys map[string]bool
	objects      lostObjects
}

// NewLostRevocations returns a LostRevocations that knows no record.
func NewLostRevocations() *LostRevocations {
	return &LostRevocations{
		map[string]entity.Tombstone{}, map[string][]string{}, map[[2]string][]string{}, map[string]string{}, map[string]bool{}, newLostObjects(),
	}
}

// RecordLister is the part of a client that lists the records and the objects of owners.
type RecordLister interface {
	ListOwnedItems(context.Context, *pb.ListOwnedItemsRequest) (*pb.ListOwnedItemsResponse, error)
	ListGrants(context.Context, *pb.ListGrantsRequest) (*pb.ListGrantsResponse, error)
	ListMemberships(context.Context, *pb.ListMembershipsRequest) (*pb.ListMembershipsResponse, error)
	ListRoles(context.Context, *pb.ListRolesRequest) (*pb.ListRolesResponse, error)
	ListEntitlements(context.Context, *pb.ListEntitlementsRequest) (*pb.ListEntitlementsResponse, error)
}

// putRecord takes the creation or a renewal of a grant or a membership. For a renewal, creation is nil and owner can be empty.
func (l *LostRevocations) putRecord(id, owner string, change *pb.Change, creation entity.ValidityRequest) {
	previous, exists := l.tombstonesByID[id]
	if owner = cmp.Or(previous.Owner, owner); owner == "" || IsTerraformLabel(owner) {
		return
	}
	tombstone := entity.NewTombstone(owner, change, 0)
	if grant, _ := creation.(*pb.GrantRequest); creation != nil {
		tombstone.NotBefore, tombstone.DelegationDepth = model.TimeFromProto(creation.GetNotBefore()), int(grant.GetDelegationDepth())
	} else if exists {
		tombstone.NotBefore, tombstone.DelegationDepth = previous.NotBefore, previous.DelegationDepth
	}
	l.tombstonesByID[id] = tombstone
	if !exists && change.Subject != "" {
		l.idsBySubject[change.Subject] = append(l.idsBySubject[change.Subject], id)
	}
}

// visitPages calls readPage with each page token that it returns.
func visitPages(readPage func(token string) (nextToken string, _ error)) error {
	token, err := readPage("")
	for err == nil && token != "" {
		token, err = readPage(token)
	}
	return err
}

// ReadLoweredRecords precedes the first event, whose log index is firstLostIndex. It adds the records that the lowering of the
// time floor has ended, because a repeated revocation leaves no trace in them.
func (l *LostRevocations) ReadLoweredRecords(ctx context.Context, cluster RecordLister, firstLostIndex uint64) error {
	owners := map[string]bool{}
	err := visitPages(func(token string) (string, error) {
		page, err := cluster.ListOwnedItems(ctx, &pb.ListOwnedItemsRequest{PageToken: token, PageSize: pageSize})
		for _, owned := range page.GetItems() {
			if name, isLock := strings.CutPrefix(owned.Item, entity.LockKeyPrefix); isLock {
				owner, _, _ := strings.Cut(name, " ")
				owners[owner] = true
			} else if !isBookkeepingKey(owned.Item) {
				owners[owned.Owner] = true
			}
		}
		return page.GetNextPageToken(), err
	})
	addIfLowered := func(record Record) {
		if record.revocationCause == pb.RevocationCause_REVOCATION_CAUSE_LOWERED_FLOOR && record.createdIndex < firstLostIndex {
			change := describeAccess(record.Item)
			change.ExpiresAt = timestamppb.New(record.getEnd())
			l.putRecord(record.ID, record.owner, change, record.Spec.(entity.ValidityRequest))
		}
	}
	for owner := range owners {
		err = cmp.Or(err, visitPages(func(token string) (string, error) {
			page, err := cluster.ListGrants(ctx, &pb.ListGrantsRequest{Owner: owner, IncludeInactive: true, PageToken: token, PageSize: pageSize})
			for _, grant := range page.GetGrants() {
				addIfLowered(newGrantRecord(grant))
			}
			return page.GetNextPageToken(), err
		}), visitPages(func(token string) (string, error) {
			page, err := cluster.ListMemberships(ctx,
				&pb.ListMembershipsRequest{Owner: owner, IncludeInactive: true, PageToken: token, PageSize: pageSize})
			for _, membership := range page.GetMemberships() {
				addIfLowered(newMembershipRecord(membership))
			}
			return page.GetNextPageToken(), err
		}))
	}
	return err
}

// AddEvent takes the successful events in order.
func (l *LostRevocations) AddEvent(event *pb.AuditEvent) {
	l.objects.addEvent(event)
	write, change := event.GetWrite(), event.GetChange()
	switch id := cmp.Or(change.GetGrantId(), cmp.Or(change.GetMembershipIds()...)); change.GetKind() {
	case pb.Change_GRANT_CREATED, pb.Change_MEMBER_ADDED:
		if grant, member := write.GetGrant(), write.GetAddMember(); grant != nil {
			l.putRecord(id, grant.Owner, change, grant)
		} else if member != nil {
			l.putRecord(id, member.Owner, change, member)
		}
		// That run was allowed to restore the item, or has stored a marker for it.
		delete(l.revokedKeys, [2]string{l.tombstonesByID[id].Owner, l.tombstonesByID[id].AccessDigest})
	case pb.Change_GRANT_RENEWED, pb.Change_MEMBERSHIP_RENEWED:
		l.putRecord(id, entity.ParseOwnerReason(write.GetRenew().GetReason()), change, nil)
	case pb.Change_GRANT_REVOKED:
		l.endRecords(write.GetRevoke().GetReason(), change.GrantId)
	case pb.Change_MEMBER_REMOVED:
		l.endRecords(write.GetRemoveMember().GetReason(), change.MembershipIds...)
	case pb.Change_SUBJECT_REVOKED, pb.Change_SUBJECT_SUSPENDED:
		l.endRecords("", l.idsBySubject[change.Subject]...)
		delete(l.idsBySubject, change.Subject)
	default:
		l.trackMarkers(write.GetSetOwner())
	}
}

// endRecords takes the reason of a revocation.
func (l *LostRevocations) endRecords(reason string, ids ...string) {
	for _, id := range ids {
		if tombstone, exists := l.tombstonesByID[id]; exists && tombstone.Owner != entity.ParseOwnerReason(reason) {
			access := [2]string{tombstone.Owner, tombstone.AccessDigest}
			l.revokedKeys[access] = append(l.revokedKeys[access], tombstone.GetKey())
		}
		delete(l.tombstonesByID, id)
	}
}

// trackMarkers keeps what the runs, and the replays, of the lost history have noted as revoked or as ended. request can be nil.
func (l *LostRevocations) trackMarkers(request *pb.SetOwnerRequest) {
	for _, key := range request.GetItems() {
		switch kind := request.Owner; {
		case l.markers[key] == entity.EndedMarker:
			// The lost history releases it after the purge, but the replay revokes the record again.
		case kind == "":
			delete(l.markers, key)
			if request.PreviousOwner == revokedMarker && strings.HasPrefix(key, entity.MarkerKeyPrefix) {
				l.releasedKeys[key] = true
			}
		case strings.HasPrefix(key, entity.MarkerKeyPrefix) &&
			slices.Contains([]string{revokedMarker, entity.TombstoneMarker, entity.EndedMarker}, kind):
			l.markers[key] = kind
		}
	}
}

// ListWrites follows the repetition of the removals. It returns one write for each marker, so that a later replay of a longer export
// can skip it. readLaterEvents returns the cluster's successful changes of owners since the data loss, and in order with them
// its removals of roles and entitlements, without those that are known to be a replay's.
func (l *LostRevocations) ListWrites(
	ctx context.Context, cluster RecordLister, readLaterEvents func() ([]*pb.AuditEvent, error),
) (writes []*pb.Write, err error) {
	var isPresent map[string]bool
	if len(l.objects.isClaimed) > 0 {
		if isPresent, err = readPresentDigests(ctx, cluster); err != nil {
			return nil, err
		}
	}
	// In this order, each object that is no longer present has the event of its removal.
	laterEvents, err := readLaterEvents()
	if err != nil {
		return nil, err
	}
	markers := maps.Clone(l.markers)
	for _, keys := range l.revokedKeys {
		for _, key := range keys {
			markers[key] = entity.TombstoneMarker
		}
	}
	for _, key := range slices.Sorted(maps.Keys(markers)) {
		writes = append(writes, newMarkerWrite([]string{key}, "", markers[key]))
	}
	return slices.Concat(writes, l.listReleases(laterEvents), l.objects.listWrites(isPresent, laterEvents)), nil
}

// listReleases returns those of the revokedMarkers that nothing has claimed again, in the lost history or in laterEvents.
func (l *LostRevocations) listReleases(laterEvents []*pb.AuditEvent) (writes []*pb.Write) {
	releasedKeys := maps.Clone(l.releasedKeys)
	for _, event := range laterEvents {
		for _, key := range event.GetWrite().GetSetOwner().GetItems() {
			delete(releasedKeys, key)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(releasedKeys)) {
		if l.markers[key] == "" {
			writes = append(writes, newMarkerWrite([]string{key}, revokedMarker, ""))
		}
	}
	return writes
}
