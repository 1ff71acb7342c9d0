package index

import (
	"slices"

	"polaris.example/grantd/internal/model"
)

// HasSeveralPaths reports whether more than one sequence of groups leads from subject to any of groups.
// A sequence ends at the first of groups that it reaches. The search visits each group above subject at most once.
func (s *Snapshot) HasSeveralPaths(subject string, groups []string) bool {
	const several = 2
	r := &s.reader
	targets := make([]reference, len(groups))
	for index, group := range groups {
		targets[index] = r.findName(model.GetGroupKey(group))
	}
	pathCounts := map[reference]int{}
	var countPaths func(member reference) int
	countPaths = func(member reference) int {
		if slices.Contains(targets, member) {
			return 1
		}
		count, isVisited := pathCounts[member]
		if isVisited {
			return count
		}
		pathCounts[member] = 0
		r.arena.getName(member).edges.walkElements(r.arena, func(next *edge) bool {
			r.meter.countSteps(1)
			if s.hasValidMembership(*next) {
				count += countPaths(next.group)
			}
			return count < several
		})
		pathCounts[member] = count
		return count
	}
	member := r.findName(subject)
	return member != 0 && countPaths(member) >= several
}
