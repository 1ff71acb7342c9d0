package index

import (
	"cmp"
	"math"
	"slices"
)

// A descent searches from the other side: it collects the groups below the grantees, and runs the same passes on those alone.
// Neither side's size is known in advance. So a search that has taken firstDescentSteps gives a descent as many
// steps, and both then alternate with doubling limits. The total is a small multiple of the smaller side.
const firstDescentSteps = 128

// subgraphEdge is an edge that leads to a grantee.
type subgraphEdge struct {
	member reference
	edge
}

// tryDescent settles the search if a descent ends within twice the steps of the last attempt.
func (s *groupSearch) tryDescent() {
	meter := &s.reader.meter
	s.descentLimit = max(2*s.descentLimit, firstDescentSteps)
	descent := groupSearch{
		reader: s.reader, space: s.space, probe: s.probe, grantees: s.grantees, subject: s.subject, target: s.target,
		lowestRank: s.lowestRank, directSequence: s.directSequence, recordsPath: s.recordsPath, isDescent: true,
	}
	lacksGrantees := s.target == 0 && !s.grantees.isComplete
	if lacksGrantees {
		descent.grantees = &s.space.allGrantees
	}
	s.isSettled = meter.runAttempt(s.descentLimit, func() {
		if lacksGrantees {
			descent.grantees.findPatterns(s.reader, s.probe, math.MaxInt)
			descent.grantees.findTrees(s.reader, s.probe)
			descent.changedIndex = descent.grantees.removedIndex
		}
		descent.pathRank = descent.searchFromGrantees()
	})
	if s.isSettled {
		s.searchResult, s.space.ascent.path = descent.searchResult, s.space.descent.path
	}
	s.descentStep = meter.stepCount + s.descentLimit
	if s.descentLimit >= StepsPerSlice/2 {
		// The check is beyond its first slice by now, so a lower total matters more than an early end.
		s.descentStep += 3 * s.descentLimit
	}
}

func (s *groupSearch) searchFromGrantees() rank {
	s.clearSubgraph()
	if s.target != 0 {
		s.collectSubgraph(s.target, false)
	} else {
		s.collectLiveGrantees()
	}
	s.sortSubgraph()
	if pathRank := s.runPasses(max(s.lowestRank, rankNotYetValid)); pathRank != rankNone || s.lowestRank > rankEnded {
		return pathRank
	}

	grantee, grant := s.target, candidate{}
	if s.target == 0 {
		grantee, grant = s.findNewestGrantee()
	}
	if grantee == 0 {
		return rankNone
	}
	s.clearSubgraph()
	s.addGrantee(grantee, grant, true)
	s.sortSubgraph()
	s.minRank = rankEnded
	if s.searchEdges(s.subject) {
		return rankEnded
	}
	return rankNone
}

func (s *groupSearch) clearSubgraph() {
	s.space.descent.clearStates()
	s.space.subgraph = s.space.subgraph[:0]
}

// collectLiveGrantees skips the ended grants without finding out whose they are, so a denial depends on all their revocations.
func (s *groupSearch) collectLiveGrantees() {
	for _, tree := range s.grantees.trees {
		endedIndex := s.reader.walkLiveLinks(tree, func(grant candidate) {
			s.addGrantee(s.reader.arena.getLink(grant.link).getGrant().subject, grant, false)
		})
		s.changedIndex = max(s.changedIndex, endedIndex)
	}
}

func (s *groupSearch) addGrantee(group reference, grant candidate, includesEnded bool) {
	state, _ := s.space.descent.getState(group)
	state.grant.keepBetter(grant)
	s.collectSubgraph(group, includesEnded)
}

// collectSubgraph adds the edges of the subject and of groups that lead to group.
func (s *groupSearch) collectSubgraph(group reference, includesEnded bool) {
	r := s.reader
	state, _ := s.space.descent.getState(group)
	if state.isVisited {
		return
	}
	state.isVisited = true
	r.meter.countStep()
	if found := r.arena.findEdge(s.subject, group); found.memberships != 0 {
		s.space.subgraph = append(s.space.subgraph, subgraphEdge{s.subject, found})
	}
	node := r.arena.getGroup(group)
	addSubgroup := func(reversed *edge) bool {
		r.meter.countStep()
		s.space.subgraph = append(s.space.subgraph, subgraphEdge{reversed.group, edge{node.hash, group, reversed.memberships}})
		s.collectSubgraph(reversed.group, includesEnded)
		return true
	}
	if includesEnded {
		node.subgroupEdges.walkElements(r.arena, addSubgroup)
		return
	}
	walk := r.walkLiveEdges(&node.subgroupEdges, func(reversed *edge, _ rank) bool { return addSubgroup(reversed) })
	s.changedIndex = max(s.changedIndex, walk.endedIndex)
}

// sortCounting is slices.SortFunc with counted steps. If it is abandoned, values is a permutation of what it was.
func sortCounting[T any](meter *stepMeter, values []T, compare func(left, right T) int) {
	comparisonCount := 0
	slices.SortFunc(values, func(left, right T) int {
		comparisonCount++
		if comparisonCount%comparisonsPerStep == 0 {
			meter.countStep()
		}
		return compare(left, right)
	})
}

func (s *groupSearch) sortSubgraph() {
	sortCounting(&s.reader.meter, s.space.subgraph, func(left, right subgraphEdge) int {
		if left.member != right.member {
			return cmp.Compare(left.member, right.member)
		}
		return s.reader.arena.compareEdge(&left.edge, right.groupHash, right.group)
	})
}

func (s *groupSearch) walkSubgraph(member reference, visit func(*edge) bool) {
	edges := s.space.subgraph
	position, _ := slices.BinarySearchFunc(edges, member, func(other subgraphEdge, member reference) int {
		return cmp.Compare(other.member, member)
	})
	for position < len(edges) && edges[position].member == member && visit(&edges[position].edge) {
		position++
	}
}

// findNewestGrantee returns, among the groups that memberships of any rank lead to, the one whose best grant is the newest.
func (s *groupSearch) findNewestGrantee() (grantee reference, newest candidate) {
	r := s.reader
	newest.sequence = s.directSequence
	s.space.descent.clearStates()
	visitGrant := func(member reference) bool {
		r.meter.countStep()
		grant := r.arena.getLink(member).getGrant()
		if grant.sequence <= newest.sequence {
			return false
		}
		if grant.subject != grantee && s.containsSubject(grant.subject) {
			s.space.descent.clearStates()
			if best := s.grantees.findGroupGrant(r, s.probe, grant.subject); best.sequence > newest.sequence {
				grantee, newest = grant.subject, best.candidate
			}
		}
		return true
	}
	// The tree with the newest grant usually ends the walks of the others at their first link.
	sortCounting(&r.meter, s.grantees.trees, func(left, right reference) int {
		return cmp.Compare(r.arena.getLastSequence(right), r.arena.getLastSequence(left))
	})
	for _, tree := range s.grantees.trees {
		r.arena.walkNewestLinks(tree, visitGrant)
	}
	return grantee, newest
}

// containsSubject reports whether memberships of any rank lead from the subject to group. It skips the groups that have a state.
func (s *groupSearch) containsSubject(group reference) bool {
	r := s.reader
	if _, isNew := s.space.descent.getState(group); !isNew {
		return false
	}
	exists := func(memberships reference) bool {
		best, _ := r.findBest(memberships)
		return best.rank != rankNone
	}
	if memberships := r.findMemberships(s.subject, group); memberships != 0 && exists(memberships) {
		return true
	}
	return !r.arena.getGroup(group).subgroupEdges.walkElements(r.arena, func(reversed *edge) bool {
		return !exists(reversed.memberships) || !s.containsSubject(reversed.group)
	})
}
