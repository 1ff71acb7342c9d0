package index

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

// maxPathSearches bounds the attempts of FindPath to find a path that ends later than the last.
const maxPathSearches = 32

// FindPath returns memberships that lead from subject, which may be a group key, to group and are valid throughout
// interval. It prefers the path that ends last. Every index with the same content at the horizon chooses the same one.
func (x *Index) FindPath(subject, group string, at model.Horizon, interval model.Interval) (path model.Path, isFound bool) {
	defer x.leaveEpoch(x.enterEpoch())
	r := newReader(x, at, interval)
	member, target := r.findName(subject), r.findName(model.GetGroupKey(group))
	for range maxPathSearches {
		decision, memberships := r.findPath(member, target, rankAllowed)
		if decision.Reason != pb.Reason_ALLOWED {
			break
		}
		slices.Reverse(memberships)
		path = model.Path{Memberships: memberships, NotBefore: decision.NotBefore, ExpiresAt: decision.ExpiresAt}
		isFound, r.interval.Latest = true, path.ExpiresAt
	}
	return path, isFound
}

// findPath returns what the best path from member to target answers, if it has at least minRank, and its memberships, last first.
func (r *reader) findPath(member, target reference, minRank rank) (decision model.Decision, memberships []model.ID) {
	if member != 0 && target != 0 {
		search := groupSearch{
			reader: r, target: target, candidates: newSingleCandidate(r.arena, target), path: &memberships,
			decision: model.Decision{Reason: pb.Reason_ALLOWED, NotBefore: model.MinTime, ExpiresAt: model.MaxTime},
		}
		switch search.findBestPath(member, minRank) {
		case rankNone:
		case rankAllowed:
			return search.decision, memberships
		default:
			search.decision.ChangedIndex = search.changedIndex
			return search.decision, memberships
		}
	}
	return model.Decision{Reason: pb.Reason_NO_GRANT}, nil
}

// ListMemberships returns the direct memberships in group of member, a subject or
// a group key, that are neither revoked nor expired at the floor, oldest first.
func (x *Index) ListMemberships(member, group string, at model.Horizon) (ids []model.ID) {
	defer x.leaveEpoch(x.enterEpoch())
	r := newReader(x, at, model.Interval{})
	r.arena.walkTree(r.findMemberships(r.findName(member), r.findName(model.GetGroupKey(group))), 0, func(membership *storedGrant) bool {
		if r.isLive(membership) {
			ids = append(ids, membership.getID())
		}
		return true
	})
	return ids
}

// CheckMembership refuses a new membership in group of member, a subject or a group key,
// if it would close a cycle or exceed a limit. Its cost does not depend on any number of subjects.
func (x *Index) CheckMembership(member, group string, at model.Horizon) *apierror.Error {
	defer x.leaveEpoch(x.enterEpoch())
	r := newReader(x, at, model.Interval{})
	memberRef, groupRef := r.findName(member), r.findName(model.GetGroupKey(group))
	memberName, isGroup := model.ParseGroupKey(member)
	if r.isAtGroupLimit(memberRef) && !r.hasLiveLink(r.findMemberships(memberRef, groupRef)) {
		return apierror.NewForField(apierror.LimitExceeded, "group",
			"%s is already a direct member of %d groups, which is the limit", model.Quote(memberName), model.MaxDirectGroups)
	}
	if !isGroup {
		return nil
	}
	ancestors := map[reference]int{}
	depth := measureDepth(groupRef, ancestors, r.visitLiveParents)
	if memberName == group || ancestors[memberRef] != 0 {
		return apierror.NewForField(apierror.FailedPrecondition, "member_group",
			"adding %s to %s would form a cycle: a group cannot contain itself", model.Quote(memberName), model.Quote(group))
	}
	if depth += measureDepth(memberRef, map[reference]int{}, r.visitLiveSubgroups); depth > model.MaxGroupDepth {
		return apierror.NewForField(apierror.LimitExceeded, "member_group",
			"adding %s to %s would nest groups %d deep; the limit is %d", model.Quote(memberName), model.Quote(group), depth, model.MaxGroupDepth)
	}
	return nil
}

// measureDepth returns the number of groups on the longest path that starts at group, and
// records it in depths for each group reached. A group of 0 has no memberships.
func measureDepth(group reference, depths map[reference]int, visitNext func(reference, func(reference))) int {
	if group == 0 {
		return 1
	}
	if depths[group] == 0 {
		depths[group] = 1
		visitNext(group, func(next reference) { depths[group] = max(1+measureDepth(next, depths, visitNext), depths[group]) })
	}
	return depths[group]
}

// isLive reports whether a record can allow at some time after the floor. A suspended one can.
func (r *reader) isLive(grant *storedGrant) bool {
	expiresAt, _, _ := r.getExpiry(grant)
	return expiresAt > r.horizon.Floor && r.getRevokedIndex(grant) == 0
}

func (r *reader) hasLiveLink(tree reference) bool {
	return !r.arena.walkTree(tree, 0, func(grant *storedGrant) bool { return !r.isLive(grant) })
}

func (r *reader) findMemberships(member, group reference) reference {
	if member != 0 && group != 0 {
		edges := r.arena.getName(member).edges.getElements(r.arena)
		if position, isFound := findEdge(r.arena, edges, group); isFound {
			return edges[position].memberships
		}
	}
	return 0
}

func (r *reader) isAtGroupLimit(member reference) bool {
	groupCount := 0
	if member != 0 && len(r.arena.getName(member).edges.getElements(r.arena)) >= model.MaxDirectGroups {
		r.visitLiveParents(member, func(reference) { groupCount++ })
	}
	return groupCount >= model.MaxDirectGroups
}

func (r *reader) visitLiveParents(member reference, visit func(group reference)) {
	for _, parent := range r.arena.getName(member).edges.getElements(r.arena) {
		if r.hasLiveLink(parent.memberships) {
			visit(parent.group)
		}
	}
}

func (r *reader) visitLiveSubgroups(group reference, visit func(subgroup reference)) {
	r.arena.walkTree(reference(r.arena.getGroup(group).subgroups.Load()), 0, func(membership *storedGrant) bool {
		switch {
		case !r.isLive(membership):
		case r.arena.getGroup(membership.subject).subgroups.Load() == 0:
			visit(0) // Most groups are leaves, which measureDepth need not record.
		default:
			visit(membership.subject)
		}
		return true
	})
}
