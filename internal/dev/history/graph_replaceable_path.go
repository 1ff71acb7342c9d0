package history

import (
	"math"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
)

// hasReplaceablePath reports whether elevation may depend on no fixed memberships. A grant with a fixed path lists them.
func (g *graph) hasReplaceablePath(elevation *link) bool {
	return g.elevations.getRequest(elevation.creation).GetStoredGroup() != "" &&
		len(elevation.creation.graphWrite.result.GetGrant().GetMembershipIds()) == 0
}

// resolveReplaceablePaths applies each write that can break a path to the elevations with a replaceable one. An elevation must
// last as long as a path to the entitlement's groups certainly does, and must end once certainly no path remains.
func (g *graph) resolveReplaceablePaths(deletionIndexes map[string]uint64) {
	var removals []*operation
	certainDeletionIndexes := map[string]uint64{}
	for _, op := range g.writes {
		write := op.graphWrite.request
		if write.GetRemoveMember() != nil || write.GetDeleteGroup() != nil || write.GetUpdateEntitlement() != nil {
			removals = append(removals, op)
		}
		if write.GetDeleteGroup() != nil && op.outcome == succeeded {
			certainDeletionIndexes[write.GetDeleteGroup().Group] = op.effect.last
		}
	}
	for entitlementID, definitions := range g.elevations.definitions {
		alwaysListed, everListed := listRequesterGroups(definitions)
		for _, elevation := range g.elevations.grants[entitlementID] {
			if !g.hasReplaceablePath(elevation) {
				continue
			}
			for _, op := range removals {
				mustList, mayList := alwaysListed, everListed
				if update := op.graphWrite.request.GetUpdateEntitlement().GetEntitlement(); update.GetEntitlementId() == entitlementID {
					mustList, mayList = update.GetRequesters().GetStoredGroups(), update.GetRequesters().GetStoredGroups()
					if slices.Contains(update.GetRequesters().GetSubjects(), elevation.grantee.subject) {
						continue
					}
				} else if update != nil {
					continue
				}
				mayList = omitDeletedGroups(mayList, certainDeletionIndexes, op)
				if mayBreakPath(op, elevation) {
					if mustRemain, _ := g.findMembershipBounds(op, elevation, mustList, deletionIndexes); !mustRemain {
						g.addPathRemoval(op, elevation, omitDeletedGroups(mustList, deletionIndexes, op), mayList)
					}
				}
			}
		}
	}
}

// omitDeletedGroups returns the groups that deletionIndexes does not show as deleted by the index of op.
func omitDeletedGroups(groups []string, deletionIndexes map[string]uint64, op *operation) []string {
	return slices.DeleteFunc(slices.Clone(groups), func(group string) bool {
		index, isDeleted := deletionIndexes[group]
		return isDeleted && index <= op.effect.last
	})
}

// listRequesterGroups returns the stored groups that all definitions of one entitlement name, and those that any names.
func listRequesterGroups(definitions []*operation) (alwaysListed, everListed []string) {
	for _, definition := range definitions {
		everListed = append(everListed, getDefinition(definition).GetRequesters().GetStoredGroups()...)
	}
	slices.Sort(everListed)
	everListed = slices.Compact(everListed)
	return slices.DeleteFunc(slices.Clone(everListed), func(group string) bool {
		return slices.ContainsFunc(definitions, func(definition *operation) bool {
			return !slices.Contains(getDefinition(definition).GetRequesters().GetStoredGroups(), group)
		})
	}), everListed
}

// mayBreakPath is false for a write that certainly precedes the creation of elevation, or follows its expiry.
func mayBreakPath(op *operation, elevation *link) bool {
	if op.effect.last < elevation.creation.effect.first {
		return false
	}
	for _, end := range elevation.ends {
		if op.outcome != succeeded || end.write.outcome != succeeded || end.expiresAt > toTime(op.graphWrite.result.GetTimeFloor()) {
			return true
		}
	}
	return false
}

// addPathRemoval records that op shortens elevation to its longest remaining path, or revokes it if none remains.
// The entitlement certainly names certainGroups, and may name possibleGroups.
func (g *graph) addPathRemoval(op *operation, elevation *link, certainGroups, possibleGroups []string) {
	index, floor := op.effect.last, toTime(op.graphWrite.result.GetTimeFloor())
	limit := shortening{write: op, minEnd: elevation.creation.Start, maxEnd: math.MaxInt64}
	mayRevoke := true
	if op.outcome == succeeded {
		limit.maxEnd = g.findPathEnd(elevation.grantee, possibleGroups, floor, graphBound{index: index})
		certainEnd := g.findPathEnd(elevation.grantee, certainGroups, floor,
			graphBound{isLower: true, index: index - 1}, graphBound{isLower: true, index: index})
		limit.minEnd, mayRevoke = certainEnd, certainEnd == floor
	}
	hasPossiblePath := limit.maxEnd > floor
	if hasPossiblePath {
		elevation.shortenings = append(elevation.shortenings, limit)
	}
	if certainIndex := elevation.revoked.last; mayRevoke {
		if elevation.addRemoval(op); hasPossiblePath {
			elevation.revoked.last = certainIndex
		}
	}
}

// mayHavePathUntilExpiry takes an acknowledged write that granted request.
func (g *graph) mayHavePathUntilExpiry(op *operation, request *pb.AccessRequest) bool {
	result, index := op.graphWrite.result, op.effect.last
	_, groups := listRequesterGroups(g.elevations.definitions[request.EntitlementId])
	upper := graphBound{
		graph: g, index: index - 1, lastIndex: index, earliest: toTime(result.GetTimeFloor()), latest: toTime(result.Grant.ExpiresAt) - 1,
	}
	return slices.ContainsFunc(g.appendGroups([]grantee{{subject: request.Requester}}, upper.isValid),
		func(reached grantee) bool { return slices.Contains(groups, reached.group) })
}

// hasBrokenReplaceablePath judges the path that an acknowledged write states for the request that it granted.
func (g *graph) hasBrokenReplaceablePath(op *operation) bool {
	result := op.graphWrite.result
	request, stated := result.GetRequest(), &link{}
	if request.GetStoredGroup() == "" || len(result.Grant.MembershipIds) > 0 {
		return false
	}
	for _, id := range request.MembershipIds {
		membership := g.linksByID[id]
		if membership == nil {
			return false // A write with an unknown outcome has created it.
		}
		stated.path = append(stated.path, membership)
	}
	return !stated.hasPath(request.Requester, grantee{group: request.StoredGroup}) ||
		slices.ContainsFunc(stated.path, func(step *link) bool { return !step.mayLastUntil(toTime(result.Grant.ExpiresAt), op) })
}
