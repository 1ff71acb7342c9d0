package manifest

import (
	"cmp"
	"context"
	"maps"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
)

// lostObjects follows the roles, the entitlements and their createdMarkers through the audit events that a data loss has removed.
// The replay repeats the removals, but no creation, so an absent object may keep a marker only if it was removed by hand.
type lostObjects struct {
	// isClaimed has the last state of each marker that has changed. wasReleased has those whose objects a run has removed or created.
	isClaimed, wasReleased map[string]bool
	// wasSuperseded has the markers that a run has released because their declarations have changed.
	wasSuperseded map[string]bool
	// partsByDigest has, by the digest of an object's key, the scopes that were added and not removed. "" stands for the whole object.
	partsByDigest map[string][]string
	// digestsByID has the entitlements that were created or updated, or that a run has revoked.
	digestsByID map[string]string
	// previousEvent is nil before the first.
	previousEvent *pb.AuditEvent
}

func newLostObjects() lostObjects {
	return lostObjects{
		isClaimed: map[string]bool{}, wasReleased: map[string]bool{}, wasSuperseded: map[string]bool{},
		partsByDigest: map[string][]string{}, digestsByID: map[string]string{},
	}
}

func hashRoleKey(binding *pb.RoleBinding) string {
	return hashValues(Item{Kind: Role, Spec: binding}.GetKey())
}

func hashRoleRequest(request *pb.RoleRequest) string {
	return hashRoleKey(&pb.RoleBinding{Role: request.Role, Subject: request.Subject, Group: request.Group})
}

func hashEntitlementKey(name string) string { return hashValues(newNamedKey(Entitlement, name)) }

// listReleasedDigests returns those of the objects whose markers event releases, unless these are only superseded. event can be nil.
// A run sends such a release immediately before the removal of an object.
func listReleasedDigests(event *pb.AuditEvent) (digests []string) {
	request := event.GetWrite().GetSetOwner()
	for _, key := range request.GetItems() {
		if _, digest := parseCreatedKey(key); digest != "" && request.Owner == "" && request.Reason != supersededReason {
			digests = append(digests, digest)
		}
	}
	return digests
}

func (l *lostObjects) addEvent(event *pb.AuditEvent) {
	write, id := event.GetWrite(), event.GetChange().GetEntitlementId()
	definition := cmp.Or(write.GetCreateEntitlement().GetEntitlement(), write.GetUpdateEntitlement().GetEntitlement())
	switch added, removed := write.GetAddRole(), write.GetRemoveRole(); {
	case definition != nil:
		l.digestsByID[id] = cmp.Or(l.digestsByID[id], hashEntitlementKey(definition.Name))
		l.partsByDigest[l.digestsByID[id]] = []string{""}
	case event.GetChange().GetKind() == pb.Change_ENTITLEMENT_REVOKED:
		delete(l.partsByDigest, l.digestsByID[id])
		l.digestsByID[id] = cmp.Or(l.digestsByID[id], cmp.Or(listReleasedDigests(l.previousEvent)...))
	case added != nil && len(added.Scopes) == 0:
		l.partsByDigest[hashRoleRequest(added)] = []string{""}
	case added != nil:
		l.partsByDigest[hashRoleRequest(added)] = append(l.partsByDigest[hashRoleRequest(added)], added.Scopes...)
	case removed != nil && len(removed.Scopes) == 0:
		delete(l.partsByDigest, hashRoleRequest(removed))
	case removed != nil:
		l.partsByDigest[hashRoleRequest(removed)] = omitValues(l.partsByDigest[hashRoleRequest(removed)], removed.Scopes)
	}
	l.previousEvent = event
	request := write.GetSetOwner()
	for _, key := range request.GetItems() {
		if owner, _ := parseCreatedKey(key); owner != "" {
			l.isClaimed[key] = request.Owner != ""
			l.wasReleased[key] = l.wasReleased[key] || request.Owner == "" && request.Reason != supersededReason
			l.wasSuperseded[key] = l.wasSuperseded[key] || request.Reason == supersededReason
		}
	}
}

// readPresentDigests returns those of the roles and the entitlements that cluster has.
func readPresentDigests(ctx context.Context, cluster RecordLister) (map[string]bool, error) {
	isPresent := map[string]bool{}
	roles, err := cluster.ListRoles(ctx, &pb.ListRolesRequest{})
	for _, binding := range slices.Concat(roles.GetBindings(), roles.GetDormantBindings()) {
		isPresent[hashRoleKey(binding)] = true
	}
	return isPresent, cmp.Or(err, visitPages(func(token string) (string, error) {
		page, err := cluster.ListEntitlements(ctx, &pb.ListEntitlementsRequest{PageToken: token, PageSize: pageSize})
		for _, entitlement := range page.GetEntitlements() {
			isPresent[hashEntitlementKey(entitlement.Name)] = true
		}
		return page.GetNextPageToken(), err
	}))
}

// findRemovedDigests returns those of the objects that laterEvents remove by hand, and whose markers they do not release afterwards.
func (l *lostObjects) findRemovedDigests(laterEvents []*pb.AuditEvent) map[string]bool {
	isRemoved := map[string]bool{}
	var releasedDigests []string
	for _, event := range laterEvents {
		var removedDigest string
		if request := event.GetWrite().GetRemoveRole(); request != nil {
			removedDigest = hashRoleRequest(request)
		} else if request := event.GetWrite().GetRevokeEntitlement(); request != nil {
			removedDigest = cmp.Or(l.digestsByID[event.GetChange().GetEntitlementId()], hashEntitlementKey(request.Entitlement))
		}
		isRemoved[removedDigest] = !slices.Contains(releasedDigests, removedDigest)
		releasedDigests = listReleasedDigests(event)
		for _, digest := range releasedDigests {
			delete(isRemoved, digest)
		}
	}
	return isRemoved
}

func (l *lostObjects) listWrites(isPresent map[string]bool, laterEvents []*pb.AuditEvent) (writes []*pb.Write) {
	isRemovedLater := l.findRemovedDigests(laterEvents)
	for _, key := range slices.Sorted(maps.Keys(l.isClaimed)) {
		_, digest := parseCreatedKey(key)
		// An admin can still remove a present object, so that needs the marker of its last lost declaration too.
		needsMarkers, isAbsentInExport := isPresent[digest] || isRemovedLater[digest], len(l.partsByDigest[digest]) == 0
		if l.isClaimed[key] && (needsMarkers || isAbsentInExport) {
			writes = append(writes, newMarkerWrite([]string{key}, "", createdMarker))
		} else if !needsMarkers && (l.wasReleased[key] || l.wasSuperseded[key] && !isAbsentInExport) {
			writes = append(writes, newMarkerWrite([]string{key}, createdMarker, ""))
		}
	}
	return writes
}
