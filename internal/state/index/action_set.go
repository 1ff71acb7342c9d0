package index

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"sync/atomic"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/index/allocator"
)

// actionSetPrefix is a control character, which no action has.
const actionSetPrefix = "\x02"

// actionSet precedes the name of an action set.
type actionSet struct {
	// changes is sorted by action, and then from the newest to the oldest. Each holds one use of its action.
	changes sortedList[actionChange]
	// actions has those of the last version. It belongs to the writer.
	actions sortedList[reference]
	// baseIndex is at or after the removal of each action that has no change.
	baseIndex atomic.Uint64
}

type actionChange struct {
	index   uint64
	action  reference
	isAdded bool
	// addedSequence is an element of model.ActionSet.AddedSequences, or 0.
	addedSequence uint64
}

func isActionSetKey(text string) bool { return strings.HasPrefix(text, actionSetPrefix) }

// PutActionSet stores the next version of an action set. Its cost does not depend on the grants that refer to the set.
func (x *Index) PutActionSet(version model.ActionSet) {
	key := actionSetPrefix + version.Name
	hash, baseIndex := x.hasher.hashText(key), version.ChangedIndex
	// A load adds the grants first. If none names the set, no reader needs an earlier version, so the set counts as empty until now.
	if x.findName(key, hash) == 0 {
		baseIndex = min(baseIndex, 1)
	}
	ref := x.acquireName(key, hash)
	set := allocator.MarkWritten(&x.arena.Allocator, x.arena.getActionSet(ref))
	if !set.baseIndex.CompareAndSwap(0, baseIndex) {
		x.releaseName(ref) // The first version holds the name.
	}
	var old []reference
	set.actions.walkElements(&x.arena, func(action *reference) bool {
		old = append(old, *action)
		return true
	})
	x.actionSetIndex.Store(max(x.actionSetIndex.Load(), version.ChangedIndex))
	isIncluded := map[reference]bool{}
	for position, text := range version.Actions {
		action := x.acquireName(text, x.hasher.hashText(text))
		if _, wasIncluded := slices.BinarySearch(old, action); !wasIncluded {
			change := actionChange{index: version.ChangedIndex, action: action, isAdded: true}
			if position < len(version.AddedSequences) {
				change.addedSequence = version.AddedSequences[position]
			}
			x.addActionChange(ref, change)
		}
		isIncluded[action] = true
		x.releaseName(action)
	}
	for _, action := range old {
		if !isIncluded[action] {
			x.addActionChange(ref, actionChange{index: version.ChangedIndex, action: action})
		}
	}
}

// queuedActionChange names a change whose predecessor may still be stored.
type queuedActionChange struct {
	index       uint64
	set, action reference
}

func compareWithChange(action reference, index uint64) comparison[actionChange] {
	return func(other *actionChange) int {
		if other.action != action {
			return cmp.Compare(other.action, action)
		}
		return cmp.Compare(index, other.index)
	}
}

// findChange returns the last change of action up to index, or nil.
func (s *actionSet) findChange(a *arena, action reference, index uint64) *actionChange {
	if change := s.changes.findFirst(a, compareWithChange(action, index)); change != nil && change.action == action {
		return change
	}
	return nil
}

// addActionChange replaces an earlier change of the same action in the same log entry.
func (x *Index) addActionChange(name reference, change actionChange) {
	a, set := &x.arena, x.arena.getActionSet(name)
	if last := set.findChange(a, change.action, change.index); last == nil || last.index != change.index {
		a.editName(change.action).useCount++
		x.versions.actionChanges = append(x.versions.actionChanges, queuedActionChange{change.index, name, change.action})
	}
	set.changes.putElement(a, compareWithChange(change.action, change.index), change)
	compare := func(other *reference) int { return cmp.Compare(*other, change.action) }
	if change.isAdded {
		set.actions.putElement(a, compare, change.action)
	} else {
		set.actions.deleteElement(a, compare)
	}
	x.discardActionChanges(2) // Reclaim alone could fall behind.
	a.RecycleBlocks(&x.readers, recycleThreshold)
}

// discardActionChanges handles up to budget changes that every reader has reached. Each replaces its predecessor, and a removal itself too.
func (x *Index) discardActionChanges(budget int) {
	a, w := &x.arena, &x.versions
	for ; len(w.actionChanges) > 0 && w.actionChanges[0].index <= w.oldestIndex && budget > 0; w.actionChanges = w.actionChanges[1:] {
		budget--
		queued := w.actionChanges[0]
		set := allocator.MarkWritten(&a.Allocator, a.getActionSet(queued.set))
		for _, index := range [...]uint64{queued.index - 1, queued.index} {
			if change := set.findChange(a, queued.action, index); change != nil && (change.index < queued.index || !change.isAdded) {
				set.baseIndex.Store(max(set.baseIndex.Load(), queued.index))
				set.changes.deleteElement(a, compareWithChange(queued.action, change.index))
				x.releaseName(queued.action)
			}
		}
	}
}

// findInActionSet reports whether a set has an action that was added up to maxSequence, and since which index that has been so.
func (r *reader) findInActionSet(name, action reference, maxSequence uint64) (isIncluded bool, changedIndex uint64) {
	r.meter.countStep()
	set := r.arena.getActionSet(name)
	if change := set.findChange(r.arena, action, r.horizon.Index); change != nil {
		if change.addedSequence > maxSequence {
			return false, change.index
		}
		return change.isAdded, change.index
	}
	changedIndex = set.baseIndex.Load()
	r.lacksVersion = r.lacksVersion || changedIndex > r.horizon.Index
	return false, changedIndex
}

// findInGrantChain reports whether the action sets of a grant and of its ancestors leave it an action,
// and since which index that has been so.
func (r *reader) findInGrantChain(grant *storedGrant, action reference) (isIncluded bool, changedIndex uint64) {
	// A root grant follows its sets. A delegation keeps only what they have had since the root's child was created.
	maxSequence := uint64(math.MaxUint64)
	for ; ; grant = r.arena.getGrant(grant.parent) {
		search := actionSearch{action: action, addedIndex: math.MaxUint64}
		switch {
		case grant.parent != 0:
			r.meter.countSteps(1 + int(grant.requestedCount)/linksPerStep)
			if maxSequence = grant.sequence; grant.requestedCount == 0 && !search.visitActionLimits(r, maxSequence) {
				continue
			}
			for _, name := range grant.getRequestedNames() {
				search.visitName(r, name, maxSequence)
			}
		case grant.hasFlag(flagActionSets):
			r.meter.countSteps(int(grant.linkCount) / linksPerStep)
			for _, member := range grant.getLinks() {
				search.visitName(r, member.name, maxSequence)
			}
		default:
			return true, changedIndex
		}
		if search.addedIndex == math.MaxUint64 {
			return false, search.removedIndex
		}
		if changedIndex = max(changedIndex, search.addedIndex); grant.parent == 0 {
			return true, changedIndex
		}
	}
}

// actionSearch looks for an action among the actions and action sets of one grant.
type actionSearch struct {
	action reference
	// addedIndex is math.MaxUint64 until a name covers the action.
	addedIndex, removedIndex uint64
}

func (s *actionSearch) visitName(r *reader, name reference, maxSequence uint64) {
	if name == s.action {
		s.addedIndex = 0
	}
	if s.addedIndex == 0 || !isActionSetKey(r.arena.getName(name).getText()) {
		return
	}
	if isInSet, index := r.findInActionSet(name, s.action, maxSequence); isInSet {
		s.addedIndex = min(s.addedIndex, index)
	} else {
		s.removedIndex = max(s.removedIndex, index)
	}
}
