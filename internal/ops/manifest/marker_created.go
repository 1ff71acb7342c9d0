package manifest

import (
	"strings"

	"polaris.example/grantd/internal/state/entity"
)

// The cluster keeps no record of a removed role, and none with an owner of a revoked entitlement. A createdMarker therefore
// says that the object has existed as declared. A run stores it after the creation, and releases it before its own removal.

// creationTracker reads and plans those markers.
type creationTracker struct{ *planner }

func (k *Kind) hasCreatedMarker() bool { return k == Role || k == Entitlement }

func (p creationTracker) getCreatedKey(item Item) string {
	return entity.NewMarkerKey(p.Owner, createdMarker, hashValues(item.GetKey()))
}

func hashDeclaration(item Item) string {
	return hashValues(listDifferences(nil, flattenSpec(item.Spec)))
}

// withholdRemovedObject takes a role or an entitlement that does not exist, and reports its omission if anything but a plan has removed it.
func (p creationTracker) withholdRemovedObject(item Item) (isWithheld bool) {
	if p.Owner == "" || !item.Kind.hasCreatedMarker() || p.RestoreRevoked || revocationFinder(p).isRestoredByReuse(item) ||
		p.state.ownersByKey[p.getCreatedKey(item)] != hashDeclaration(p.itemsByKey[item.GetKey()][0]) {
		return false
	}
	p.Withheld = append(p.Withheld, formatOmission(item, item.GetKey(), revokedCause))
	return true
}

// planCreatedMarkers must follow the planning of all objects.
func (p creationTracker) planCreatedMarkers() {
	isRemoved, isAdded := map[string]bool{}, map[string]bool{}
	for _, planned := range p.listWrites(phaseClear, phaseReservePrefix, phaseAuthorize) {
		write, key := planned.write, planned.change.Key
		isRemoved[key] = isRemoved[key] || write.GetRemoveRole() != nil || write.GetRevokeEntitlement() != nil
		isAdded[key] = isAdded[key] || write.GetAddRole() != nil || write.GetCreateEntitlement() != nil
	}
	kept, next := map[string]string{}, map[string]string{}
	for key, items := range p.itemsByKey {
		if !items[0].Kind.hasCreatedMarker() {
			continue
		}
		markerKey, exists := p.getCreatedKey(items[0]), len(p.state.recordsByKey[key]) > 0
		if !isRemoved[key] && (exists || !isAdded[key]) {
			kept[markerKey] = p.state.ownersByKey[markerKey]
		}
		if isAdded[key] || exists && (!isRemoved[key] || items[0].Kind == Role) {
			next[markerKey] = hashDeclaration(items[0])
		}
	}
	for key, records := range p.state.recordsByKey {
		if object := records[0].Item; object.Kind.hasCreatedMarker() && p.isUndeclared(key) && !p.Prune {
			kept[p.getCreatedKey(object)] = p.state.ownersByKey[p.getCreatedKey(object)]
		}
	}
	releases, claims := map[ownerChange][]string{}, map[ownerChange][]string{}
	prefix := entity.NewMarkerKey(p.Owner, createdMarker, "")
	for key, value := range p.state.ownersByKey {
		if !strings.HasPrefix(key, prefix) {
			continue
		}
		if p.markers[key] = value; kept[key] == "" { // planMarkers must not release it again.
			releases[ownerChange{value, ""}] = append(releases[ownerChange{value, ""}], key)
		}
	}
	for key, value := range next {
		if change := (ownerChange{kept[key], value}); change.previous != value {
			claims[change] = append(claims[change], key)
		}
	}
	p.addOwnerWrites(phaseClaim, releases)
	p.addOwnerWrites(phaseRelease, claims)
}
