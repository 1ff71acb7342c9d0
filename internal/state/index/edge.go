package index

import (
	"cmp"
	"math/bits"
	"strings"
	"sync/atomic"

	"polaris.example/grantd/internal/model"
)

// edge leads from a member to a group. A member's edges are sorted by groupHash, and then by the group's name.
type edge struct {
	groupHash uint32
	group     reference
	// memberships is the tree of the member's stored memberships of the group.
	memberships reference
}

func (a *arena) compareEdge(other *edge, groupHash uint32, group reference) int {
	if other.groupHash != groupHash || other.group == group {
		return cmp.Compare(other.groupHash, groupHash)
	}
	return strings.Compare(a.getName(other.group).getText(), a.getName(group).getText())
}

func (a *arena) compareWithGroup(group reference) comparison[edge] {
	return func(other *edge) int { return a.compareEdge(other, a.getGroup(group).hash, group) }
}

// findEdge returns the zero edge if member has no stored membership of group.
func (a *arena) findEdge(member, group reference) edge {
	if found := a.getName(member).edges.findFirst(a, a.compareWithGroup(group)); found != nil && found.group == group {
		return *found
	}
	return edge{}
}

// storeEdge deletes an edge that has no memberships. It stores even an equal one, which discards the endedEdges that cover it.
func (a *arena) storeEdge(edges *sortedList[edge], stored edge) {
	if stored.memberships == 0 {
		edges.deleteElement(a, a.compareWithGroup(stored.group))
	} else {
		edges.putElement(a, a.compareWithGroup(stored.group), stored)
	}
}

// endedEdges caches which items of a node of edges have only ended memberships. Such a membership stays ended,
// and a new or renewed one replaces the node. Readers only raise the fields, and store items last and load it first.
type endedEdges struct {
	items atomic.Uint64
	// The items have ended for the readers from this index and this time on.
	minIndex, minEarliest atomic.Uint64
}

func storeMaximum(target *atomic.Uint64, value uint64) {
	for old := target.Load(); old < value && !target.CompareAndSwap(old, value); {
		old = target.Load()
	}
}

// ending describes the readers for which some memberships have ended.
type ending struct {
	minIndex    uint64
	minEarliest model.Time
}

func (e *ending) addEnding(other ending) {
	e.minIndex, e.minEarliest = max(e.minIndex, other.minIndex), max(e.minEarliest, other.minEarliest)
}

// liveEdgeVisitor receives an edge and the rank of its best membership.
type liveEdgeVisitor func(*edge, rank) (shouldContinue bool)

// edgeWalk is the state of one walkLiveEdges.
type edgeWalk struct {
	isStopped, hasSkipped bool
	// endedIndex is at or after the revocations of the skipped memberships.
	endedIndex uint64
}

// walkLiveEdges calls visit, until it returns false, for the edges that have a membership above rankEnded.
func (r *reader) walkLiveEdges(edges *sortedList[edge], visit liveEdgeVisitor) (walk edgeWalk) {
	if root := edges.getRoot(); root != 0 {
		r.walkEdgeNode(root, &walk, visit)
	}
	return walk
}

// prefetchedEdgeCount is how far ahead of a walk the memberships are prefetched.
const prefetchedEdgeCount = 3

// walkEdgeNode reports whether all memberships below a node have ended for good, and for which readers.
func (r *reader) walkEdgeNode(ref reference, walk *edgeWalk, visit liveEdgeVisitor) (all ending, hasEnded bool) {
	node := r.arena.getListNode(ref)
	cache, cachedItems := (*endedEdges)(getListCache[edge](node)), uint64(0)
	if cache != nil {
		cachedItems, all = r.loadEndedEdges(cache)
	}
	walk.hasSkipped, walk.endedIndex = walk.hasSkipped || cachedItems != 0, max(walk.endedIndex, all.minIndex)
	allItems, endedItems := uint64(1)<<node.length-1, cachedItems
	for remaining := allItems &^ cachedItems; remaining != 0 && !walk.isStopped; remaining &= remaining - 1 {
		position := bits.TrailingZeros64(remaining)
		if ahead := position + prefetchedEdgeCount; node.height == 0 && remaining>>ahead&1 != 0 {
			r.arena.PrefetchBlock(nil, getNodeItems[edge](node)[ahead].memberships, cacheLineBytes)
		}
		if item, hasEnded := r.walkEdgeItem(node, position, walk, visit); hasEnded {
			all.addEnding(item)
			endedItems |= 1 << position
			if cache != nil && !r.isFuture {
				// Each item is stored at once, so that an abandoned check leaves less for the next.
				storeMaximum(&cache.minIndex, all.minIndex)
				storeMaximum(&cache.minEarliest, uint64(all.minEarliest))
				cache.items.Or(endedItems)
			}
		}
	}
	return all, endedItems == allItems
}

func (r *reader) loadEndedEdges(cache *endedEdges) (items uint64, required ending) {
	items = cache.items.Load()
	required = ending{cache.minIndex.Load(), model.Time(cache.minEarliest.Load())}
	if r.horizon.Index < required.minIndex || r.interval.Earliest < required.minEarliest {
		return 0, ending{}
	}
	return items, required
}

func (r *reader) walkEdgeItem(node *listNode, position int, walk *edgeWalk, visit liveEdgeVisitor) (all ending, hasEnded bool) {
	if node.height > 0 {
		r.meter.countStep()
		return r.walkEdgeNode(getNodeItems[listBranch[edge]](node)[position].child, walk, visit)
	}
	next, current := &getNodeItems[edge](node)[position], scan{scanResult: scanResult{required: noConditions}}
	policyReader{r}.scanRoot(next.memberships, &current)
	if current.best.rank > rankEnded {
		walk.isStopped = !visit(next, current.best.rank)
		return ending{}, false
	}
	walk.hasSkipped, walk.endedIndex = true, max(walk.endedIndex, current.required.minIndex)
	return ending{current.required.minIndex, current.required.minEarliest}, !current.isOutdated && current.required.suspendedThrough == 0
}
