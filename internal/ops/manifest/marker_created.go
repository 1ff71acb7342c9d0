package manifest

import (
	"slices"
	"strings"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/entity"
)

// The cluster keeps no record of a removed role, and none with an owner of a revoked entitlement. A createdMarker therefore
// says that the object has existed under a declaration. A run stores it in the batch that creates the object, and releases it in
// the batch that removes it. A batch is one log entry, so a killed run cannot separate the two writes.
// During a change, an object has the markers of both its declarations.

// supersededReason is the reason of a release after which the object still exists, under another declaration.
const supersededReason = "the declaration has changed"

// creationTracker reads and plans those markers.
type creationTracker struct{ *planner }

func (k *Kind) hasCreatedMarker() bool { return k == Role || k == Entitlement }

func newCreatedKey(owner string, item Item) string {
	declaration := hashValues(listDifferences(nil, flattenSpec(item.Spec)))
	return entity.NewMarkerKey(owner, createdMarker, hashValues(item.GetKey())+" "+declaration)
}

// parseCreatedKey returns the owner of a createdMarker, and the digest of its item's key. Both are empty for any other key.
func parseCreatedKey(key string) (owner, keyDigest string) {
	if parts := strings.Fields(key); strings.HasPrefix(key, entity.MarkerKeyPrefix) && len(parts) == 5 && parts[2] == createdMarker {
		return parts[1], parts[3]
	}
	return "", ""
}

// hasExisted reports whether the owner, or the one from which the plan takes the name, has the marker of the declaration of key.
func (p creationTracker) hasExisted(key string) bool {
	return slices.ContainsFunc([]string{p.Owner, p.state.ownersByKey[key]}, func(owner string) bool {
		return p.state.ownersByKey[newCreatedKey(owner, p.itemsByKey[key][0])] != ""
	})
}

// withholdRemovedObject takes a role or an entitlement that does not exist, and reports its omission if anything but a plan has removed it.
func (p creationTracker) withholdRemovedObject(item Item) (isWithheld bool) {
	if p.Owner == "" || !item.Kind.hasCreatedMarker() || p.RestoreRevoked || revocationFinder(p).isRestoredByReuse(item) ||
		!p.hasExisted(item.GetKey()) {
		return false
	}
	p.Withheld = append(p.Withheld, formatOmission(item, item.GetKey(), revokedCause))
	return true
}

// objectLifecycle has what a plan does to one role or entitlement.
type objectLifecycle struct {
	// removal is the write after which the object is absent, and addition the first that adds to it. Each can be nil.
	removal, addition *plannedWrite
	// markerKeys has the owner's stored markers.
	markerKeys []string
}

// listLifecycles returns, by the digest of its key, one for each object that has a marker or a write.
func (p creationTracker) listLifecycles() map[string]objectLifecycle {
	lifecycles := map[string]objectLifecycle{}
	for key := range p.state.ownersByKey {
		if owner, digest := parseCreatedKey(key); owner == p.Owner {
			lifecycles[digest] = objectLifecycle{markerKeys: append(lifecycles[digest].markerKeys, key)}
		}
	}
	for _, current := range []phase{phaseClear, phaseReservePrefix, phaseAuthorize, phaseRemoveRole} {
		for index, planned := range p.writesByPhase[current] {
			write, digest := planned.write, hashValues(planned.change.Key)
			switch lifecycle := lifecycles[digest]; {
			case write.GetRevokeEntitlement() != nil || p.removesWholeRole(planned):
				lifecycle.removal = &p.writesByPhase[current][index]
				lifecycles[digest] = lifecycle
			case lifecycle.addition == nil && (write.GetAddRole() != nil || write.GetCreateEntitlement() != nil):
				lifecycle.addition = &p.writesByPhase[current][index]
				lifecycles[digest] = lifecycle
			}
		}
	}
	return lifecycles
}

func (p creationTracker) removesWholeRole(planned plannedWrite) bool {
	request := planned.write.GetRemoveRole()
	return request != nil &&
		(len(request.Scopes) == 0 || len(request.Scopes) == len(p.state.recordsByKey[planned.change.Key][0].Spec.(*pb.RoleBinding).Scopes))
}

// planMarkerReleases is planCreatedMarkers for a cluster without a clock, which can store no marker.
func (p creationTracker) planMarkerReleases() {
	for _, lifecycle := range p.listLifecycles() {
		if lifecycle.removal != nil {
			lifecycle.removal.marker = newMarkerWrite(lifecycle.markerKeys, createdMarker, "")
		}
	}
}

// planCreatedMarkers must follow the planning of all objects.
func (p creationTracker) planCreatedMarkers() {
	lifecycles := p.listLifecycles()
	for _, lifecycle := range lifecycles {
		for _, key := range lifecycle.markerKeys {
			p.markers[key] = createdMarker // planMarkers must not release it.
		}
	}
	var claims, releases, superseded []string
	for key, items := range p.itemsByKey {
		if !items[0].Kind.hasCreatedMarker() {
			continue
		}
		digest, markerKey, exists := hashValues(key), newCreatedKey(p.Owner, items[0]), len(p.state.recordsByKey[key]) > 0
		lifecycle := lifecycles[digest]
		delete(lifecycles, digest)
		if !exists && lifecycle.addition != nil {
			releases = append(releases, lifecycle.markerKeys...)
		} else if p.state.ownersByKey[markerKey] == "" && (exists || p.hasExisted(key)) {
			claims = append(claims, markerKey)
		}
		otherKeys := omitValues(lifecycle.markerKeys, []string{markerKey})
		if lifecycle.removal != nil {
			lifecycle.removal.marker = newMarkerWrite(append(otherKeys, markerKey), createdMarker, "")
		} else if exists {
			superseded = append(superseded, otherKeys...)
		}
		if lifecycle.addition != nil && (!exists || lifecycle.removal != nil) {
			lifecycle.addition.marker = newMarkerWrite([]string{markerKey}, "", createdMarker)
		}
	}
	for key, records := range p.state.recordsByKey {
		if records[0].Kind.hasCreatedMarker() && p.isUndeclared(key) {
			if lifecycle := lifecycles[hashValues(key)]; lifecycle.removal != nil {
				lifecycle.removal.marker = newMarkerWrite(lifecycle.markerKeys, createdMarker, "")
			}
			delete(lifecycles, hashValues(key))
		}
	}
	for _, lifecycle := range lifecycles {
		releases = append(releases, lifecycle.markerKeys...)
	}
	p.addOwnerWrites(phaseClaim, map[ownerChange][]string{{"", createdMarker}: claims, {createdMarker, ""}: releases})
	firstIndex := len(p.writesByPhase[phaseRelease])
	p.addOwnerWrites(phaseRelease, map[ownerChange][]string{{createdMarker, ""}: superseded})
	for _, planned := range p.writesByPhase[phaseRelease][firstIndex:] {
		planned.write.GetSetOwner().Reason = supersededReason
	}
}

// newMarkerWrite returns nil if keys is empty.
func newMarkerWrite(keys []string, previous, next string) *pb.Write {
	if len(keys) == 0 {
		return nil
	}
	request := &pb.SetOwnerRequest{Items: slices.Sorted(slices.Values(keys)), PreviousOwner: previous, Owner: next}
	return &pb.Write{Operation: &pb.Write_SetOwner{SetOwner: request}}
}
