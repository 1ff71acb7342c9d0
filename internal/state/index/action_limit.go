package index

import (
	"cmp"

	"polaris.example/grantd/internal/model"
)

// actionLimit is a requested name that a delegation got after it was added, when its block had no room for one.
// Only delegations from before format 4 have any, because they were stored without the action sets that they named.
type actionLimit struct {
	// sequence is that of the delegation, and index the log index from which the limit applies.
	sequence, index uint64
	name            reference
}

func compareWithLimit(sequence uint64, name reference) comparison[actionLimit] {
	return func(other *actionLimit) int {
		return cmp.Or(cmp.Compare(other.sequence, sequence), cmp.Compare(other.name, name))
	}
}

// LimitActions gives a delegation without requested names those of limit, from limit.Index on. It ignores unknown IDs.
func (x *Index) LimitActions(limit model.ActionLimit) {
	if x.grants.findID(limit.ID) == 0 {
		return
	}
	addNames := func(prefix string, names []string) {
		for _, text := range names {
			name, sequence := x.acquireName(prefix+text, x.hasher.hashText(prefix+text)), limit.ID.GetSequence()
			x.actionLimits.putElement(&x.arena, compareWithLimit(sequence, name), actionLimit{sequence, limit.Index, name})
		}
	}
	addNames("", limit.RequestedActions)
	addNames(actionSetPrefix, limit.RequestedActionSets)
	x.actionSetIndex.Store(max(x.actionSetIndex.Load(), limit.Index))
	// The flag only makes a reader search the grant's chain. A reader before limit.Index gets the same answer with and without it.
	for _, id := range append([]model.ID{limit.ID}, limit.DescendantIDs...) {
		if ref := x.grants.findID(id); ref != 0 {
			x.arena.editGrant(ref).flags |= flagActionSets
		}
	}
	x.arena.RecycleBlocks(&x.readers, recycleThreshold)
}

// findActionLimit returns the first limit of the delegation with sequence whose name is at least minName, or nil.
func (h *contentHeader) findActionLimit(a *arena, sequence uint64, minName reference) *actionLimit {
	if limit := h.actionLimits.findFirst(a, compareWithLimit(sequence, minName)); limit != nil && limit.sequence == sequence {
		return limit
	}
	return nil
}

// visitActionLimits searches the limits of the delegation with sequence, and reports whether it has any at the reader's horizon.
func (s *actionSearch) visitActionLimits(r *reader, sequence uint64) bool {
	limit := r.index.findActionLimit(r.arena, sequence, 0)
	if limit == nil || limit.index > r.horizon.Index {
		return false
	}
	s.removedIndex = limit.index
	for ; limit != nil; limit = r.index.findActionLimit(r.arena, sequence, limit.name+1) {
		r.meter.countStep()
		s.visitName(r, limit.name, sequence)
	}
	return true
}

// releaseActionLimits accompanies the freeing of the grant with sequence.
func releaseActionLimits(x *Index, sequence uint64) {
	for limit := x.findActionLimit(&x.arena, sequence, 0); limit != nil; limit = x.findActionLimit(&x.arena, sequence, 0) {
		name := limit.name
		x.actionLimits.deleteElement(&x.arena, compareWithLimit(sequence, name))
		x.releaseName(name)
	}
}
