package index

import (
	"math/bits"
)

// maxPrefetchedPathLength is the number of memberships up to which a path is prefetched.
const maxPrefetchedPathLength = 5

// pathPrefetch follows the path that a search will most likely take, one group in each pass over a batch. No result depends on it.
type pathPrefetch struct {
	candidates *candidateGroups
	// member is the subject, and later the last group reached.
	member reference
	// positions has a bit for each of the member's edges that may lead to a candidate.
	edges     []edge
	positions uint64
}

// prefetchPaths overwrites paths.
func (r *reader) prefetchPaths(paths []pathPrefetch) {
	for length := 0; length < maxPrefetchedPathLength && len(paths) > 0; length++ {
		for position := range paths {
			paths[position].selectEdges(r)
		}
		r.prefetches.IssuePrefetches()
		continuedCount := 0
		for position := range paths {
			if paths[position].followFirstEdge(r) {
				paths[continuedCount] = paths[position]
				continuedCount++
			}
		}
		paths = paths[:continuedCount]
		r.prefetches.IssuePrefetches()
		for position := range paths {
			r.arena.getName(paths[position].member).edges.prefetchRoot(r, wordBytes+edgeBytes)
		}
		r.prefetches.IssuePrefetches()
	}
}

func (p *pathPrefetch) hasSeveralEdges() bool { return p.positions&(p.positions-1) != 0 }

func (p *pathPrefetch) selectEdges(r *reader) {
	p.edges = r.arena.getName(p.member).edges.getShortList(r.arena)
	p.positions = p.candidates.selectEdges(p.edges)
	if !p.hasSeveralEdges() {
		return
	}
	for remaining := p.positions; remaining != 0; remaining &= remaining - 1 {
		r.prefetchSignature(p.edges[bits.TrailingZeros64(remaining)].group)
	}
}

// followFirstEdge reports whether the path continues above the group of that edge.
func (p *pathPrefetch) followFirstEdge(r *reader) bool {
	for ; p.positions != 0; p.positions &= p.positions - 1 {
		next := &p.edges[bits.TrailingZeros64(p.positions)]
		if p.hasSeveralEdges() && !p.candidates.mayBeAbove(r.arena, next) {
			continue
		}
		r.arena.PrefetchBlock(r.prefetches, next.memberships, cacheLineBytes)
		if next.group == p.candidates.first {
			return false
		}
		p.member = next.group
		r.arena.getGroup(next.group).prefetchFirstLine(r.prefetches)
		r.prefetchGroup(next.group)
		return true
	}
	return false
}
