package history

import (
	"cmp"
	"slices"
)

// resolveRequesterRemovals applies each update of an entitlement to the elevations through a stored group that it omits.
// They end unless their requester is in a remaining group. It must follow the resolution of the memberships.
func (g *graph) resolveRequesterRemovals() {
	deletionIndexes := map[string]uint64{}
	for _, op := range g.writes {
		if deletion := op.graphWrite.request.GetDeleteGroup(); deletion != nil {
			if index, exists := deletionIndexes[deletion.Group]; !exists || op.effect.first < index {
				deletionIndexes[deletion.Group] = op.effect.first
			}
		}
	}
	g.resolveReplaceablePaths(deletionIndexes)
	for _, op := range g.writes {
		definition := op.graphWrite.request.GetUpdateEntitlement().GetEntitlement()
		if definition == nil {
			continue
		}
		remaining := definition.GetRequesters().GetStoredGroups()
		for _, l := range g.elevations.grants[definition.EntitlementId] {
			if group := g.elevations.getRequest(l.creation).GetStoredGroup(); group == "" || slices.Contains(remaining, group) ||
				slices.Contains(definition.GetRequesters().GetSubjects(), l.grantee.subject) || g.hasReplaceablePath(l) {
				continue
			}
			mustRemain, mayRemain := g.findMembershipBounds(op, l, remaining, deletionIndexes)
			if mustRemain {
				g.resolveLaterRemovals(op, l, remaining)
				continue
			}
			certainIndex := l.revoked.last
			if l.addRemoval(op); mayRemain {
				l.revoked.last = certainIndex
			}
		}
	}
}

// resolveLaterRemovals takes an elevation that update has kept through one of groups. The history does not show by which path.
// So the elevation may end with any removal on one, and must end with a removal that is on all.
func (g *graph) resolveLaterRemovals(update *operation, elevation *link, groups []string) {
	index, floor := update.effect.last, toTime(update.graphWrite.result.GetTimeFloor())
	upper := graphBound{graph: g, index: index - 1, lastIndex: index, earliest: floor, latest: floor}
	reachesGroups := func(origin grantee, isUsable linkFilter) bool {
		return slices.ContainsFunc(g.appendGroups([]grantee{origin}, isUsable), func(r grantee) bool { return slices.Contains(groups, r.group) })
	}
	reached := g.appendGroups([]grantee{elevation.grantee}, upper.isValid)
	for _, op := range g.writes {
		removal := op.graphWrite.request.GetRemoveMember()
		group := grantee{group: cmp.Or(removal.GetGroup(), op.graphWrite.request.GetDeleteGroup().GetGroup())}
		member := grantee{subject: removal.GetSubject(), group: removal.GetMemberGroup()}
		if op.effect.last < index || !slices.Contains(reached, group) || removal != nil && !slices.Contains(reached, member) ||
			!reachesGroups(group, upper.isValid) {
			continue
		}
		hasOtherPath := reachesGroups(elevation.grantee, func(l *link) bool {
			return upper.isValid(l) && (l.group != group.group || removal != nil && l.grantee != member)
		})
		isCertain := !hasOtherPath && op.effect.first > index && elevation.creation.effect.last < update.effect.first
		certainIndex := elevation.revoked.last
		if elevation.addRemoval(op); !isCertain {
			elevation.revoked.last = certainIndex
		}
	}
}

// findMembershipBounds reports whether the requester of elevation is certainly in one of groups from op until the elevation's last end,
// and whether it is possibly in one from op until the last end that certainly precedes op.
// deletionIndexes has the first index at which each group may be deleted.
func (g *graph) findMembershipBounds(
	op *operation, elevation *link, groups []string, deletionIndexes map[string]uint64,
) (isCertain, isPossible bool) {
	if op.outcome != succeeded {
		return false, true
	}
	index, floor := op.effect.last, toTime(op.graphWrite.result.GetTimeFloor())
	before := graphBound{graph: g, isLower: true, index: index - 1, earliest: floor, latest: floor}
	after, upper := before, before
	after.index, upper.isLower, upper.lastIndex = index, false, index
	isListed := func(reached grantee) bool { return slices.Contains(groups, reached.group) }
	member := elevation.grantee
	for _, end := range elevation.ends {
		before.latest = max(before.latest, end.expiresAt-1)
		if end.write.outcome == succeeded && end.write.effect.last < op.effect.first {
			upper.latest = max(upper.latest, end.expiresAt-1)
		}
	}
	isValidThroughout := func(l *link) bool { return before.isValid(l) && after.isValid(l) }
	isCertain = slices.ContainsFunc(g.appendGroups([]grantee{member}, isValidThroughout), func(reached grantee) bool {
		deletionIndex, mayBeDeleted := deletionIndexes[reached.group]
		return isListed(reached) && (!mayBeDeleted || deletionIndex > index)
	})
	return isCertain, slices.ContainsFunc(g.appendGroups([]grantee{member}, upper.isValid), isListed)
}
