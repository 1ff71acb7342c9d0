package manifest

import (
	"cmp"
	"maps"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
)

// lostObjects follows the roles, the entitlements and their createdMarkers through the audit events that a data loss has removed.
// The replay repeats the removals, but no creation, so only a marker whose object was removed by hand may stay.
type lostObjects struct {
	// isClaimed has the last state of each marker that has changed. wasReleased has those whose objects a run has removed or created.
	isClaimed, wasReleased map[string]bool
	// wasSuperseded has the markers that a run has released because their declarations have changed.
	wasSuperseded map[string]bool
	// wasNarrowed has, by digest, the entitlements whose update the replay repeats as a revocation.
	wasNarrowed map[string]bool
	// partsByDigest has, by the digest of an object's key, the scopes that were added and not removed. "" stands for the whole object.
	partsByDigest map[string][]string
	// digestsByID has the entitlements that were created or updated.
	digestsByID map[string]string
}

func newLostObjects() lostObjects {
	return lostObjects{
		isClaimed: map[string]bool{}, wasReleased: map[string]bool{}, wasSuperseded: map[string]bool{}, wasNarrowed: map[string]bool{},
		partsByDigest: map[string][]string{}, digestsByID: map[string]string{},
	}
}

func hashRoleKey(request *pb.RoleRequest) string {
	return hashValues(Item{Kind: Role, Spec: &pb.RoleBinding{Role: request.Role, Subject: request.Subject, Group: request.Group}}.GetKey())
}

func (l lostObjects) addEvent(event *pb.AuditEvent) {
	write, id := event.GetWrite(), event.GetChange().GetEntitlementId()
	definition := cmp.Or(write.GetCreateEntitlement().GetEntitlement(), write.GetUpdateEntitlement().GetEntitlement())
	switch added, removed := write.GetAddRole(), write.GetRemoveRole(); {
	case definition != nil:
		l.digestsByID[id] = cmp.Or(l.digestsByID[id], hashValues(newNamedKey(Entitlement, definition.Name)))
		l.partsByDigest[l.digestsByID[id]] = []string{""}
		if event.GetChange().GetKind() == pb.Change_ENTITLEMENT_NARROWED {
			l.wasNarrowed[l.digestsByID[id]] = true
		}
	case event.GetChange().GetKind() == pb.Change_ENTITLEMENT_REVOKED:
		delete(l.partsByDigest, l.digestsByID[id])
		delete(l.wasNarrowed, l.digestsByID[id])
	case added != nil && len(added.Scopes) == 0:
		l.partsByDigest[hashRoleKey(added)] = []string{""}
	case added != nil:
		l.partsByDigest[hashRoleKey(added)] = append(l.partsByDigest[hashRoleKey(added)], added.Scopes...)
	case removed != nil && len(removed.Scopes) == 0:
		delete(l.partsByDigest, hashRoleKey(removed))
	case removed != nil:
		l.partsByDigest[hashRoleKey(removed)] = omitValues(l.partsByDigest[hashRoleKey(removed)], removed.Scopes)
	}
	request := write.GetSetOwner()
	for _, key := range request.GetItems() {
		if owner, _ := parseCreatedKey(key); owner != "" {
			l.isClaimed[key] = request.Owner != ""
			l.wasReleased[key] = l.wasReleased[key] || request.Owner == "" && request.Reason != supersededReason
			l.wasSuperseded[key] = l.wasSuperseded[key] || request.Reason == supersededReason
		}
	}
}

func (l lostObjects) listWrites() (writes []*pb.Write) {
	for _, key := range slices.Sorted(maps.Keys(l.isClaimed)) {
		if _, digest := parseCreatedKey(key); l.isClaimed[key] && len(l.partsByDigest[digest]) == 0 {
			writes = append(writes, newMarkerWrite([]string{key}, "", createdMarker))
		} else if l.wasReleased[key] || l.wasSuperseded[key] && l.wasNarrowed[digest] {
			writes = append(writes, newMarkerWrite([]string{key}, createdMarker, ""))
		}
	}
	return writes
}
