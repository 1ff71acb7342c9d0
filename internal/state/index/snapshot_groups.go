package index

import (
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

func (s *Snapshot) hasValidMembership(next edge) bool {
	return !s.reader.arena.walkTree(next.memberships, 0, func(membership *storedGrant) bool { return !s.isValid(membership) })
}

// ListAncestors returns member, a subject or a group key, and then the sorted keys of the groups that it is in, directly or not.
func (s *Snapshot) ListAncestors(member string) []string {
	return s.listGrantees(member, s.hasValidMembership, func(reference) bool { return true })
}

// ListDirectGroupsBelow returns the sorted direct groups of subject that are group or are in it, and how many it has examined.
func (s *Snapshot) ListDirectGroupsBelow(subject, group string) (groups []string, examinedCount int) {
	r := &s.reader
	member, target := r.findName(subject), r.findName(model.GetGroupKey(group))
	if member == 0 {
		return nil, 0
	}
	leadsToTarget := func(start reference) bool {
		decision, _ := r.findPath(start, target, rankAllowed)
		s.changedIndex = max(s.changedIndex, decision.ChangedIndex)
		return decision.Reason == pb.Reason_ALLOWED
	}
	r.arena.getName(member).edges.walkElements(r.arena, func(next *edge) bool {
		examinedCount++
		if s.hasValidMembership(*next) && (next.group == target || leadsToTarget(next.group)) {
			name, _ := model.ParseGroupKey(s.copyName(next.group))
			groups = append(groups, name)
		}
		return true
	})
	slices.Sort(groups)
	return groups, examinedCount
}
