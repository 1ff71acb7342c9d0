package history

import "slices"

// resolveRequesterRemovals applies each update of an entitlement to the elevations through a stored group that it omits.
// From format 4, they end unless their requester is in a remaining group. It must follow the resolution of the memberships.
func (g *graph) resolveRequesterRemovals() {
	deletionIndexes := map[string]uint64{}
	for _, op := range g.writes {
		if deletion := op.graphWrite.request.GetDeleteGroup(); deletion != nil {
			if index, exists := deletionIndexes[deletion.Group]; !exists || op.effect.first < index {
				deletionIndexes[deletion.Group] = op.effect.first
			}
		}
	}
	for _, op := range g.writes {
		definition := op.graphWrite.request.GetUpdateEntitlement().GetEntitlement()
		if definition == nil || !(graphBound{graph: g, isLower: true}).isInFormat4(op) {
			continue
		}
		remaining := definition.GetRequesters().GetStoredGroups()
		for _, l := range g.elevations.grants[definition.EntitlementId] {
			if group := g.elevations.getRequest(l.creation).GetStoredGroup(); group == "" || slices.Contains(remaining, group) ||
				slices.Contains(definition.GetRequesters().GetSubjects(), l.grantee.subject) {
				continue
			}
			mustRemain, mayRemain := g.findMembershipBounds(op, l.grantee, remaining, deletionIndexes)
			if mustRemain {
				continue
			}
			certainIndex := l.revoked.last
			if l.addRemoval(op); mayRemain || !(graphBound{graph: g}).isInFormat4(op) {
				l.revoked.last = certainIndex
			}
		}
	}
}

// findMembershipBounds reports whether member is certainly, and whether it is possibly, in one of groups when op takes effect.
// deletionIndexes has the first index at which each group may be deleted.
func (g *graph) findMembershipBounds(
	op *operation, member grantee, groups []string, deletionIndexes map[string]uint64,
) (isCertain, isPossible bool) {
	if op.outcome != succeeded {
		return false, true
	}
	index, floor := op.effect.last, toTime(op.graphWrite.result.GetTimeFloor())
	before := graphBound{graph: g, isLower: true, index: index - 1, earliest: floor, latest: floor}
	after, upper := before, before
	after.index, upper.isLower, upper.lastIndex = index, false, index
	isListed := func(reached grantee) bool { return slices.Contains(groups, reached.group) }
	isValidThroughout := func(l *link) bool { return before.isValid(l) && after.isValid(l) }
	isCertain = slices.ContainsFunc(g.appendGroups([]grantee{member}, isValidThroughout), func(reached grantee) bool {
		deletionIndex, mayBeDeleted := deletionIndexes[reached.group]
		return isListed(reached) && (!mayBeDeleted || deletionIndex > index)
	})
	return isCertain, slices.ContainsFunc(g.appendGroups([]grantee{member}, upper.isValid), isListed)
}
