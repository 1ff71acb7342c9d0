package index

import (
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/index/allocator"
)

// The height of a group is the number of groups on the longest path of live memberships that ends at it. Each
// group has an upper bound of its height. For each live edge, the nodes above the edge's first link in
// groupNode.subgroups have at least the member's bound. A new membership raises the bounds above it, an
// ended one changes none, and CheckMembership lowers those that would make it refuse.
const (
	// maxHeightBound stands for any height.
	maxHeightBound = model.MaxGroupDepth + 1
	// After maxExactRaiseSteps, a write raises bounds to maxHeightBound, so that it raises none twice.
	maxExactRaiseSteps = 256
)

// raiseHeightBounds restores the bounds above one edge of member.
func (a *arena) raiseHeightBounds(member reference, parent edge, lastExactStep int) {
	a.graphStepCount++
	bound, group := a.getGroup(member).heightBound, a.getGroup(parent.group)
	sequence := a.getLink(a.getFirstLink(parent.memberships)).getGrant().sequence
	for node := a.getNode(reference(group.subgroups.Load())); node != nil; node = a.getNode(node.getChild(a.findChild(node, sequence))) {
		allocator.MarkWritten(&a.Allocator, node).heightBound = max(node.heightBound, bound)
	}
	if group.heightBound > bound || group.heightBound == maxHeightBound {
		return
	}
	allocator.MarkWritten(&a.Allocator, group).heightBound = min(bound+1, maxHeightBound)
	if a.graphStepCount > lastExactStep {
		group.heightBound = maxHeightBound
	}
	a.getName(parent.group).edges.walkElements(a, func(next *edge) bool {
		a.raiseHeightBounds(parent.group, *next, lastExactStep)
		return true
	})
}

// inheritHeightBounds gives the nodes that appendLink has added to a tree of subgroups the bounds of their first children.
func (a *arena) inheritHeightBounds(tree reference) {
	for node := a.getNode(tree); node != nil; node = a.getNode(node.getChild(int(node.childCount) - 1)) {
		if node.heightBound != 0 || node.childCount != 2 {
			continue
		}
		if first := a.getNode(node.getChild(0)); first != nil {
			allocator.MarkWritten(&a.Allocator, node).heightBound = first.heightBound
		} else {
			allocator.MarkWritten(&a.Allocator, node).heightBound = a.getGroup(a.getLink(node.getChild(0)).getGrant().subject).heightBound
		}
	}
}

// nestingSearch finds whether a new membership would close a cycle or exceed a limit.
type nestingSearch struct{ *reader }

// lowerHeightBound returns a bound of a group's height, which is below height unless the group reaches that.
func (s nestingSearch) lowerHeightBound(name reference, height int) int {
	group := s.arena.getGroup(name)
	if height > 1 && int(group.heightBound) >= height {
		bound := 1 + s.lowerTreeBound(reference(group.subgroups.Load()), height-1)
		allocator.MarkWritten(&s.arena.Allocator, group).heightBound = min(group.heightBound, uint8(bound))
	}
	return int(group.heightBound)
}

// lowerTreeBound is lowerHeightBound for the highest of a tree of subgroups.
func (s nestingSearch) lowerTreeBound(tree reference, height int) (bound int) {
	if tree == 0 {
		return 0
	}
	s.meter.countStep()
	node := s.arena.getNode(tree)
	if node == nil {
		membership := s.arena.getLink(tree)
		member := membership.getGrant().subject
		if int(s.arena.getGroup(member).heightBound) >= height && !s.hasLiveLink(s.findMemberships(member, membership.name)) {
			return 0
		}
		return s.lowerHeightBound(member, height)
	}
	if int(node.heightBound) >= height {
		for position := 0; position < int(node.childCount) && bound < height; position++ {
			bound = max(bound, s.lowerTreeBound(node.getChild(position), height))
		}
		if bound < height {
			allocator.MarkWritten(&s.arena.Allocator, node).heightBound = uint8(bound)
		}
	}
	return int(node.heightBound)
}

func (s nestingSearch) checkMembership(member, group string) *apierror.Error {
	memberRef, groupRef := s.findName(member), s.findName(model.GetGroupKey(group))
	memberName, isGroup := model.ParseGroupKey(member)
	if !s.hasLiveLink(s.findMemberships(memberRef, groupRef)) && s.isAtGroupLimit(memberRef, 0) {
		return apierror.NewForField(apierror.LimitExceeded, "group",
			"%s is already a direct member of %d groups, which is the limit", model.Quote(memberName), model.MaxDirectGroups)
	}
	if !isGroup {
		return nil
	}
	space := acquireWorkspace()
	defer space.releaseWorkspace()
	space.ascent.clearStates()
	depth := int(s.measureDepth(groupRef, &space.ascent))
	if _, isUnreached := space.ascent.getState(memberRef); memberName == group || !isUnreached {
		return apierror.NewForField(apierror.FailedPrecondition, "member_group",
			"adding %s to %s would form a cycle: a group cannot contain itself", model.Quote(memberName), model.Quote(group))
	}
	nestedDepth := model.MaxGroupDepth
	for s.reachesHeight(memberRef, nestedDepth+1-depth) {
		nestedDepth++
	}
	if nestedDepth > model.MaxGroupDepth {
		return apierror.NewForField(apierror.LimitExceeded, "member_group", "adding %s to %s would nest groups %d deep; the limit is %d",
			model.Quote(memberName), model.Quote(group), nestedDepth, model.MaxGroupDepth)
	}
	return nil
}

// reachesHeight takes 0 for a group without memberships.
func (s nestingSearch) reachesHeight(group reference, height int) bool {
	return height <= 1 || group != 0 && s.lowerHeightBound(group, height) >= height
}

// measureDepth returns the number of groups on the longest path that starts at group, and
// records it in the state of each group reached. A group of 0 has no memberships.
func (s nestingSearch) measureDepth(group reference, states *groupStates) uint8 {
	if group == 0 {
		return 1
	}
	state, isNew := states.getState(group)
	if !isNew {
		return state.depth
	}
	depth := uint8(1)
	s.walkLiveEdges(&s.arena.getName(group).edges, func(parent *edge, _ rank) bool {
		depth = max(depth, 1+s.measureDepth(parent.group, states))
		return true
	})
	state, _ = states.getState(group)
	state.depth = depth
	return depth
}

// isAtGroupLimit counts addedCount groups that the index does not have yet.
func (s nestingSearch) isAtGroupLimit(member reference, addedCount int) bool {
	groupCount := addedCount
	if member != 0 && s.arena.getName(member).edges.getLength(s.arena)+addedCount >= model.MaxDirectGroups {
		s.walkLiveEdges(&s.arena.getName(member).edges, func(*edge, rank) bool {
			groupCount++
			return true
		})
	}
	return groupCount >= model.MaxDirectGroups
}
