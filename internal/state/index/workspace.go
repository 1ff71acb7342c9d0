package index

import (
	"math/bits"
	"sync"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/index/allocator"
)

// maxPooledLength keeps one large search from holding memory.
const maxPooledLength = 1 << 17

// workspace is the memory that the batches and the group searches of one call reuse.
type workspace struct {
	prefetches allocator.PrefetchQueue
	grantees   [batchWidth]granteeSet
	// A search from the grantees runs in the middle of one from the subject, so it has its own memory.
	ascent, descent groupStates
	allGrantees     granteeSet
	subgraph        []subgraphEdge
}

var workspacePool = sync.Pool{New: func() any {
	space := &workspace{}
	for position := range space.grantees {
		space.grantees[position].attachBuffers()
	}
	for _, states := range []*groupStates{&space.ascent, &space.descent} {
		states.firstSlots, states.cutEdges = states.slotBuffer[:], states.cutEdgeBuffer[:0]
	}
	return space
}}

func acquireWorkspace() *workspace { return workspacePool.Get().(*workspace) }

func (w *workspace) releaseWorkspace() {
	w.ascent.path = nil
	if max(cap(w.ascent.cutEdges), cap(w.subgraph), cap(w.allGrantees.keys)) <= maxPooledLength {
		workspacePool.Put(w)
	}
}

// groupState is what one search knows about a group.
type groupState struct {
	generation   uint64
	grant        candidate
	group        reference
	searchedRank rank
	// depth belongs to measureDepth.
	depth uint8
	// isVisited belongs to reachesGrant in a search from the subject, and to collectSubgraph in one from the grantees.
	isVisited, isIrrelevant bool
}

// cutEdge is an edge whose membership ranked too low for a pass.
type cutEdge struct {
	changedIndex uint64
	group        reference
	rank         rank
}

// groupStates is a hash table with linear probing, which a new generation empties in constant time.
type groupStates struct {
	slots      []groupState
	generation uint64
	count      int
	cutEdges   []cutEdge
	// path has the memberships of the path found, last first, if the search records it. Its memory is not reused.
	path []model.ID

	// largeSlots has the tables that earlier searches have grown to, by the bits of their length. Each search starts in firstSlots.
	largeSlots    [32][]groupState
	firstSlots    []groupState
	slotBuffer    [64]groupState
	cutEdgeBuffer [8]cutEdge
}

func (t *groupStates) clearStates() {
	t.generation++
	t.slots, t.path = t.firstSlots, nil
	t.count, t.cutEdges = 0, t.cutEdges[:0]
}

// getState returns the state of a group, which is valid until the next call, and whether it had none.
func (t *groupStates) getState(group reference) (state *groupState, isNew bool) {
	if state = t.findSlot(group); state.generation == t.generation {
		return state, false
	}
	t.count++
	if 2*t.count > len(t.slots) {
		old := t.slots
		t.slots = t.acquireSlots(2 * len(old))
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

func (t *groupStates) acquireSlots(length int) []groupState {
	if length > maxPooledLength {
		return make([]groupState, length)
	}
	kept := &t.largeSlots[bits.Len(uint(length))]
	if *kept == nil {
		*kept = make([]groupState, length)
	}
	return *kept
}

func (t *groupStates) findSlot(group reference) *groupState {
	for position := uint64(group) * goldenRatio >> 32; ; position++ {
		if slot := &t.slots[position&uint64(len(t.slots)-1)]; slot.generation != t.generation || slot.group == group {
			return slot
		}
	}
}
