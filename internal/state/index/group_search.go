package index

import (
	"math/bits"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// groupSearch looks for a path from a subject to a group that has a grant for a probe or, if
// target is set, to that group. A path has the lowest rank among its memberships and its grant.
// Its result is that of a depth-first search in the order of the edges, whatever prunes it.
type groupSearch struct {
	reader          *reader
	space           *workspace
	probe           *probe
	grantees        *granteeSet
	subject, target reference
	candidates      candidateGroups
	// lowestRank is the lowest rank of interest, and minRank the one that the current pass requires of each link.
	lowestRank, minRank rank
	// seenRanks has a bit for the rank of each link that has ended a path.
	seenRanks   uint8
	recordsPath bool
	// isDescent is set in a search from the grantees (descent.go), and isSettled in the search that it has answered.
	isDescent, isSettled bool
	// The last descent was limited to descentLimit steps, and the next starts at the reader's step descentStep.
	descentLimit, descentStep int
	// directSequence is that of the subject's own ended grant, which only a newer one replaces.
	directSequence uint64
	searchResult
}

type searchResult struct {
	pathRank rank
	// best is the grant found, and decision what it and its path answer.
	best     candidate
	decision model.Decision
	// changedIndex is the latest change to a link that a denial depends on.
	changedIndex uint64
}

// minSkippingEdgeCount is the number of a member's edges from which a search reads their memberships first, to skip the ended ones.
const minSkippingEdgeCount = 128

// startSearch, findGrantees and updateDecision are the steps of a check. Each prefetches for the next.
func (s *groupSearch) startSearch() {
	s.grantees.findPatterns(s.reader, s.probe, s.reader.meter.stepCount+maxTrieSteps)
}

// findGrantees reports whether any group may have a matching grant.
func (s *groupSearch) findGrantees() (exist bool) {
	s.grantees.findTrees(s.reader, s.probe)
	if s.grantees.isComplete && len(s.grantees.trees) == 0 {
		return false
	}
	s.subject = s.probe.subject
	s.reader.arena.getName(s.subject).edges.prefetchRoot(s.reader, 2*cacheLineBytes)
	s.grantees.listGrants(s.reader)
	return true
}

// addRemovedIndex makes a denial depend on the action sets that findGrantees has ruled out.
func (s *groupSearch) addRemovedIndex(denial *model.Decision) {
	denial.ChangedIndex = max(denial.ChangedIndex, s.grantees.removedIndex)
}

// finishSearch runs the steps after findGrantees, whose result it takes, unless the subject's own grants allow.
func (s *groupSearch) finishSearch(hasGrantees bool, decision *model.Decision) {
	if s.probe.directRank == rankAllowed {
		return
	}
	s.addRemovedIndex(decision)
	if hasGrantees {
		s.grantees.setCandidates(s.reader.index, &s.candidates)
		s.updateDecision(decision)
	}
}

// updateDecision combines a denial by the subject's own grants with the grants of its groups.
func (s *groupSearch) updateDecision(decision *model.Decision) {
	s.reader.conditions.selectProbe(s.probe)
	directIndex := decision.ChangedIndex
	s.lowestRank = s.probe.directRank + 1
	if s.probe.directRank == rankEnded {
		s.lowestRank, s.directSequence = rankEnded, decision.GrantID.GetSequence()
	}
	pathRank := s.findBestPath()
	if pathRank != rankNone {
		*decision = s.decision
	}
	if pathRank != rankAllowed {
		decision.ChangedIndex = max(decision.ChangedIndex, directIndex, s.changedIndex)
	}
}

// findBestPath returns the highest rank from lowestRank on that a path has, or rankNone.
func (s *groupSearch) findBestPath() rank {
	s.space.ascent.clearStates()
	s.descentStep = s.reader.meter.stepCount + s.reader.firstDescentSteps
	if pathRank := s.runPasses(s.lowestRank); !s.isSettled {
		return pathRank
	}
	return s.pathRank
}

func (s *groupSearch) runPasses(lowestRank rank) rank {
	s.seenRanks = 1 << rankAllowed
	for s.minRank = rankAllowed; s.minRank >= lowestRank && !s.isSettled; s.minRank-- {
		// A pass can differ from the one before it only at a link of exactly its rank.
		if s.seenRanks>>s.minRank&1 == 0 {
			continue
		}
		if s.searchEdges(s.subject) {
			return s.minRank
		}
		if s.explainsDenial() {
			s.reviewCutEdges()
		}
	}
	return rankNone
}

// explainsDenial is false if the caller only asks whether a valid path exists.
func (s *groupSearch) explainsDenial() bool { return s.target == 0 || s.lowestRank < rankAllowed }

// countEdge reports whether the search continues.
func (s *groupSearch) countEdge() bool {
	s.reader.meter.countStep()
	if s.reader.meter.stepCount >= s.descentStep && !s.isSettled {
		s.tryDescent()
	}
	return !s.isSettled
}

// walkEdges calls visit, until it returns false, for a part of a member's edges that has all those that lead to a candidate.
func (s *groupSearch) walkEdges(member reference, includesEnded bool, visit func(*edge) bool) {
	r, edges := s.reader, &s.reader.arena.getName(member).edges
	visitCandidate := func(next *edge) bool {
		return s.countEdge() && (!s.candidates.mayBeAbove(r.arena, next) || visit(next))
	}
	switch {
	case s.isDescent:
		s.walkSubgraph(member, visit)
	case s.candidates.leaf != 0:
		if next := edges.findFirst(r.arena, r.arena.compareWithGroup(s.candidates.leaf)); next != nil && next.group == s.candidates.leaf {
			visit(next)
		}
	case includesEnded || edges.getLength(r.arena) < minSkippingEdgeCount:
		edges.walkElements(r.arena, visitCandidate)
	default:
		walk := r.walkLiveEdges(edges, func(next *edge, edgeRank rank) bool {
			if edgeRank < s.minRank && !s.explainsDenial() {
				return s.countEdge()
			}
			return visitCandidate(next)
		})
		if walk.hasSkipped {
			s.seenRanks |= 1 << rankEnded
			s.changedIndex = max(s.changedIndex, walk.endedIndex)
		}
	}
}

// searchEdges reports whether a path from member gave a new best grant. A pass ends at its
// first path, except that for ended paths, which finds the newest grant.
func (s *groupSearch) searchEdges(member reference) (isFound bool) {
	blocks := s.reader.arena
	visit := func(next *edge) (shouldContinue bool) {
		isFound = s.followEdge(next) || isFound
		return !isFound || s.minRank == rankEnded
	}
	edges := blocks.getName(member).edges.getShortList(blocks)
	if edges == nil || s.isDescent {
		s.walkEdges(member, s.minRank == rankEnded, visit)
		return isFound
	}
	// Nearly every list is short. Filtering it as a whole takes no call and no branch for each edge.
	for positions := s.candidates.selectEdges(edges); positions != 0 && s.countEdge(); positions &= positions - 1 {
		next := &edges[bits.TrailingZeros64(positions)]
		if s.candidates.mayBeAbove(blocks, next) && !visit(next) {
			break
		}
	}
	return isFound
}

func (s *groupSearch) followEdge(next *edge) bool {
	isTop := s.reader.arena.getName(next.group).edges.isEmpty()
	if isTop && next.group != s.target && s.getGroupState(next.group).grant.rank == rankNone {
		return false
	}
	membership, endedIndex := s.reader.findBest(next.memberships)
	if membership.rank == rankNone {
		return false
	}
	var decision model.Decision
	s.reader.describeCandidate(membership, &decision)
	changedIndex := max(endedIndex, decision.ChangedIndex)
	if membership.rank < s.minRank {
		states := s.getStates()
		states.cutEdges = append(states.cutEdges, cutEdge{changedIndex, next.group, membership.rank})
		return false
	}
	if !s.searchGroup(next.group) || s.isSettled {
		return false
	}
	s.changedIndex = max(s.changedIndex, changedIndex)
	s.addMembership(&decision)
	return true
}

func (s *groupSearch) getStates() *groupStates {
	if s.isDescent {
		return &s.space.descent
	}
	return &s.space.ascent
}

// getGroupState returns the state of a group with its grant, which is valid until the next call.
func (s *groupSearch) getGroupState(group reference) *groupState {
	state, isNew := s.getStates().getState(group)
	if isNew && s.target == 0 {
		best := s.grantees.findGroupGrant(s.reader, s.probe, group)
		state.grant, s.changedIndex = best.candidate, max(s.changedIndex, best.endedIndex)
	}
	return state
}

func (s *groupSearch) searchGroup(group reference) (isFound bool) {
	state := s.getGroupState(group)
	if state.searchedRank == s.minRank {
		return false
	}
	state.searchedRank = s.minRank
	if group == s.target {
		s.decision = model.Decision{Reason: pb.Reason_ALLOWED, NotBefore: model.MinTime, ExpiresAt: model.MaxTime}
		return true
	}
	grant := state.grant
	s.seenRanks |= 1 << grant.rank
	if grant.rank >= s.minRank && (s.minRank > rankEnded || grant.sequence > max(s.directSequence, s.best.sequence)) {
		s.best, s.getStates().path = grant, nil
		s.reader.describeGrant(grant, s.probe, &s.decision)
		if s.minRank > rankEnded {
			return true
		}
		isFound = true
	}
	return s.searchEdges(group) || isFound
}

// reviewCutEdges makes a denial depend on the memberships that ended a path to a grant, and on no others.
func (s *groupSearch) reviewCutEdges() {
	states := s.getStates()
	for _, cut := range states.cutEdges {
		isKnown := cut.changedIndex <= s.changedIndex && s.seenRanks>>cut.rank&1 != 0
		if !isKnown && !s.isSettled && (s.isDescent || s.reachesGrant(cut.group)) {
			s.seenRanks |= 1 << cut.rank
			s.changedIndex = max(s.changedIndex, cut.changedIndex)
		}
	}
	states.cutEdges = states.cutEdges[:0]
}

// reachesGrant reports whether stored memberships, of any rank, lead from group to a matching grant.
func (s *groupSearch) reachesGrant(group reference) (isReached bool) {
	state := s.getGroupState(group)
	if state.isVisited || group == s.target || state.grant.rank != rankNone {
		// This includes a call in progress, since ended memberships can form a cycle.
		return !state.isIrrelevant
	}
	state.isVisited = true
	s.walkEdges(group, true, func(next *edge) bool {
		isReached = s.reachesGrant(next.group)
		return !isReached
	})
	s.getGroupState(group).isIrrelevant = !isReached
	return isReached
}

// addMembership extends the path found towards the subject. A grant that has ended answers alone.
func (s *groupSearch) addMembership(membership *model.Decision) {
	if s.recordsPath {
		states := s.getStates()
		states.path = append(states.path, membership.GrantID)
	}
	if s.best.rank == rankEnded {
		return
	}
	d := &s.decision
	narrowDecision(d, membership)
	if model.CompareReasons(membership.Reason, d.Reason) > 0 {
		d.Reason = membership.Reason
	}
}
