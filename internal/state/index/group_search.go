package index

import (
	"sync"

	"polaris.example/grantd/internal/model"
)

// groupSearch looks for a path from a subject to a group that has a grant for a probe or, if
// target is set, to that group. A path has the lowest rank among its memberships and its grant.
type groupSearch struct {
	reader     *reader
	probe      *probe
	target     reference
	patterns   patternProbe
	candidates candidateGroups
	groups     *groupStates
	// path, if not nil, receives the memberships of the path found, last first.
	path *[]model.ID

	// endedSequence is that of the newest grant known to answer as ended.
	endedSequence uint64
	// minRank is the rank that the current pass requires of each link.
	minRank rank
	// seenRanks has a bit for the rank of each link that any pass has examined.
	seenRanks uint8
	// changedIndex is the latest change to any of those links.
	changedIndex uint64
	// best is the grant found, and decision what it and its path answer.
	best     candidate
	decision model.Decision
}

// candidateGroups includes the groups that a search is for.
type candidateGroups struct {
	mask groupMask
	// leaf, if set, is the only candidate and has no subgroups.
	leaf reference
}

func newSingleCandidate(a *arena, group reference) (result candidateGroups) {
	result.mask.addGroup(a.getGroup(group).hash)
	if a.getGroup(group).subgroups.Load() == 0 {
		result.leaf = group
	}
	return result
}

// getEdges returns a part of a member's edges that has all those that lead to a candidate.
func (c *candidateGroups) getEdges(a *arena, member reference) []edge {
	edges := a.getName(member).edges.getElements(a)
	if c.leaf == 0 {
		return edges
	}
	if position, isFound := findEdge(a, edges, c.leaf); isFound {
		return edges[position : position+1]
	}
	return nil
}

func (c *candidateGroups) mayBeAbove(a *arena, group reference) bool {
	return a.getGroup(group).ancestors.mayIntersect(&c.mask)
}

// maxPrefetchedEdges keeps the prefetches for a subject in many groups from evicting those of other queries.
const maxPrefetchedEdges = 32

// startSearch, findCandidates, prefetchLinks and updateDecision are the steps of a check. Each prefetches for the next.
func (s *groupSearch) startSearch() {
	s.reader.index.patterns.startProbe(&s.patterns, s.probe)
	s.reader.arena.getName(s.probe.subject).edges.prefetchElements(s.reader.arena)
}

// findCandidates reports whether any group may have a matching grant.
func (s *groupSearch) findCandidates() (exist bool) {
	x, patterns := s.reader.index, &s.patterns
	if s.candidates, exist = x.patterns.finishProbe(patterns, s.probe); !exist {
		return false
	}
	if patterns.group != 0 {
		s.reader.prefetchBuckets(s.probe, x.arena.getName(patterns.group).hash, patterns.keys[:patterns.heldCount])
	}
	if s.candidates.leaf == 0 {
		for _, next := range s.getPrefetchedEdges() {
			x.arena.prefetchBlock(next.group-groupWords+signatureWords/2, signatureBytes/2)
		}
	}
	return true
}

func (s *groupSearch) getPrefetchedEdges() []edge {
	edges := s.candidates.getEdges(s.reader.arena, s.probe.subject)
	return edges[:min(len(edges), maxPrefetchedEdges)]
}

func (s *groupSearch) prefetchLinks() {
	blocks := s.reader.arena
	if s.patterns.group != 0 {
		s.reader.prefetchChains(s.probe, blocks.getName(s.patterns.group).hash, s.patterns.keys[:s.patterns.heldCount])
	}
	for _, next := range s.getPrefetchedEdges() {
		if s.candidates.mayBeAbove(blocks, next.group) {
			blocks.prefetchBlock(next.memberships, cacheLineBytes)
			if next.group != s.patterns.group {
				blocks.getName(next.group).edges.prefetchElements(blocks)
			}
			return
		}
	}
}

// updateDecision combines a denial by the subject's own grants with the grants of its groups.
func (s *groupSearch) updateDecision(decision *model.Decision) {
	minRank, directIndex := s.probe.directRank+1, decision.ChangedIndex
	if s.probe.directRank == rankEnded {
		minRank, s.endedSequence = rankEnded, decision.GrantID.GetSequence()
	}
	pathRank := s.findBestPath(s.probe.subject, minRank)
	if pathRank != rankNone {
		*decision = s.decision
	}
	if pathRank != rankAllowed {
		decision.ChangedIndex = max(decision.ChangedIndex, directIndex, s.changedIndex)
	}
}

// findBestPath returns the highest rank from minRank on that a path has, or rankNone.
func (s *groupSearch) findBestPath(subject reference, minRank rank) rank {
	groups := acquireGroupStates()
	defer groupStatesPool.Put(groups)
	s.groups = groups
	for s.minRank = rankAllowed; s.minRank >= minRank; s.minRank-- {
		// A pass can differ from the one before it only at a link of exactly its rank.
		if (s.minRank == rankAllowed || s.seenRanks>>s.minRank&1 != 0) && s.searchEdges(subject) {
			return s.minRank
		}
	}
	return rankNone
}

// searchEdges reports whether a path from member gave a new best grant. A pass ends at its
// first path, except that for ended paths, which finds the newest grant.
func (s *groupSearch) searchEdges(member reference) (isFound bool) {
	blocks := s.reader.arena
	for _, next := range s.candidates.getEdges(blocks, member) {
		s.reader.meter.countStep()
		if s.candidates.mayBeAbove(blocks, next.group) && s.followEdge(next) {
			if s.minRank > rankEnded {
				return true
			}
			isFound = true
		}
	}
	return isFound
}

func (s *groupSearch) followEdge(next edge) bool {
	if !s.reachesGrant(next.group) {
		return false
	}
	membership, endedIndex := s.reader.findBest(next.memberships)
	if membership.rank == rankNone {
		return false
	}
	var decision model.Decision
	s.reader.describeCandidate(membership, &decision)
	s.seenRanks |= 1 << membership.rank
	s.changedIndex = max(s.changedIndex, endedIndex, decision.ChangedIndex)
	if membership.rank < s.minRank || !s.searchGroup(next.group) {
		return false
	}
	s.addMembership(&decision)
	return true
}

func (s *groupSearch) searchGroup(group reference) (isFound bool) {
	state, _ := s.groups.getState(group)
	if state.searchedRank == s.minRank {
		return false
	}
	state.searchedRank = s.minRank
	grant := state.grant
	s.seenRanks |= 1 << grant.rank
	if group == s.target {
		return true
	}
	if grant.rank >= s.minRank && (s.minRank > rankEnded || grant.sequence > s.endedSequence) {
		s.best = grant
		s.reader.describeGrant(grant, s.probe, &s.decision)
		if s.minRank > rankEnded {
			return true
		}
		s.endedSequence, isFound = grant.sequence, true
		if s.path != nil {
			*s.path = nil
		}
	}
	return s.searchEdges(group) || isFound
}

// reachesGrant reports whether stored memberships, of any rank, lead from group to a matching grant.
// A search reads, and depends on, only the memberships of such groups.
func (s *groupSearch) reachesGrant(group reference) bool {
	state, isNew := s.groups.getState(group)
	if !isNew || group == s.target {
		// This includes a call in progress, since ended memberships can form a cycle.
		return !state.isIrrelevant
	}
	blocks := s.reader.arena
	if s.target == 0 && s.candidates.mask.mayContain(blocks.getGroup(group).hash) {
		best := s.reader.findHolderGrant(s.probe, group, s.patterns.keys[:s.patterns.heldCount], !s.patterns.isOverflowed)
		state.grant, s.changedIndex = best.candidate, max(s.changedIndex, best.endedIndex)
		if state.grant.rank != rankNone {
			return true
		}
	}
	for _, next := range blocks.getName(group).edges.getElements(blocks) {
		s.reader.meter.countStep()
		if s.candidates.mayBeAbove(blocks, next.group) {
			blocks.prefetchBlock(next.memberships, cacheLineBytes)
			if s.reachesGrant(next.group) {
				return true
			}
		}
	}
	state, _ = s.groups.getState(group)
	state.isIrrelevant = true
	return false
}

// addMembership extends the path found towards the subject. A grant that has ended answers alone.
func (s *groupSearch) addMembership(membership *model.Decision) {
	if s.path != nil {
		*s.path = append(*s.path, membership.GrantID)
	}
	if s.best.rank == rankEnded {
		return
	}
	d := &s.decision
	d.NotBefore, d.ExpiresAt = max(d.NotBefore, membership.NotBefore), min(d.ExpiresAt, membership.ExpiresAt)
	d.ChangedIndex = max(d.ChangedIndex, membership.ChangedIndex)
	if model.CompareReasons(membership.Reason, d.Reason) > 0 {
		d.Reason = membership.Reason
	}
}

// groupState is what one search knows about a group.
type groupState struct {
	generation   uint64
	grant        candidate
	group        reference
	searchedRank rank
	isIrrelevant bool
}

// groupStates is a hash table with linear probing, which a new generation empties in constant time.
type groupStates struct {
	slots      []groupState
	generation uint64
	count      int
}

var groupStatesPool = sync.Pool{New: func() any { return &groupStates{slots: make([]groupState, 64)} }}

func acquireGroupStates() *groupStates {
	states := groupStatesPool.Get().(*groupStates)
	states.generation++
	states.count = 0
	return states
}

// getState returns the state of a group, which is valid until the next call, and whether it had none.
func (t *groupStates) getState(group reference) (state *groupState, isNew bool) {
	if state = t.findSlot(group); state.generation == t.generation {
		return state, false
	}
	if t.count++; 2*t.count > len(t.slots) {
		old := t.slots
		t.slots = make([]groupState, 2*len(old))
		for _, moved := range old {
			if moved.generation == t.generation {
				*t.findSlot(moved.group) = moved
			}
		}
		state = t.findSlot(group)
	}
	*state = groupState{generation: t.generation, group: group}
	return state, true
}

func (t *groupStates) findSlot(group reference) *groupState {
	for position := uint64(group) * goldenRatio >> 32; ; position++ {
		if slot := &t.slots[position&uint64(len(t.slots)-1)]; slot.generation != t.generation || slot.group == group {
			return slot
		}
	}
}
