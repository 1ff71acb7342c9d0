package index

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"unsafe"

	"polaris.example/grantd/internal/model"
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

const actionSetWords = reference(unsafe.Sizeof(actionSet{}) / wordBytes)

type actionChange struct {
	index   uint64
	action  reference
	isAdded bool
}

func isActionSetKey(text string) bool { return strings.HasPrefix(text, actionSetPrefix) }

func (a *arena) getActionSet(name reference) *actionSet {
	return (*actionSet)(a.getAddress(name - actionSetWords))
}

// PutActionSet stores the next version of an action set. Its cost does not depend on the grants that refer to the set.
func (x *Index) PutActionSet(version model.ActionSet) {
	key := actionSetPrefix + version.Name
	ref := x.acquireName(key, x.hasher.hashText(key))
	set := markWritten(&x.arena, x.arena.getActionSet(ref))
	if !set.baseIndex.CompareAndSwap(0, version.ChangedIndex) {
		x.releaseName(ref) // The first version holds the name.
	}
	var old []reference
	set.actions.walkElements(&x.arena, func(action *reference) bool {
		old = append(old, *action)
		return true
	})
	x.actionSetIndex.Store(max(x.actionSetIndex.Load(), version.ChangedIndex))
	isIncluded := map[reference]bool{}
	for _, text := range version.Actions {
		action := x.acquireName(text, x.hasher.hashText(text))
		if _, wasIncluded := slices.BinarySearch(old, action); !wasIncluded {
			x.addActionChange(ref, actionChange{version.ChangedIndex, action, true})
		}
		isIncluded[action] = true
		x.releaseName(action)
	}
	for _, action := range old {
		if !isIncluded[action] {
			x.addActionChange(ref, actionChange{version.ChangedIndex, action, false})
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
	a.recycleBlocks(&x.readers, recycleThreshold)
}

// discardActionChanges handles up to budget changes that every reader has reached. Each replaces its predecessor, and a removal itself too.
func (x *Index) discardActionChanges(budget int) {
	a, w := &x.arena, &x.versions
	for ; len(w.actionChanges) > 0 && w.actionChanges[0].index <= w.oldestIndex && budget > 0; w.actionChanges = w.actionChanges[1:] {
		budget--
		queued := w.actionChanges[0]
		set := markWritten(a, a.getActionSet(queued.set))
		for _, index := range [...]uint64{queued.index - 1, queued.index} {
			if change := set.findChange(a, queued.action, index); change != nil && (change.index < queued.index || !change.isAdded) {
				set.baseIndex.Store(max(set.baseIndex.Load(), queued.index))
				set.changes.deleteElement(a, compareWithChange(queued.action, change.index))
				x.releaseName(queued.action)
			}
		}
	}
}

// findInActionSet reports whether a set has an action, and since which index that has been so.
func (r *reader) findInActionSet(name, action reference) (isIncluded bool, changedIndex uint64) {
	r.meter.countStep()
	set := r.arena.getActionSet(name)
	if change := set.findChange(r.arena, action, r.horizon.Index); change != nil {
		return change.isAdded, change.index
	}
	changedIndex = set.baseIndex.Load()
	r.lacksVersion = r.lacksVersion || changedIndex > r.horizon.Index
	return false, changedIndex
}

// findInRootGrant reports whether the root of a grant's delegation chain has an action, and since which index that has been so.
func (r *reader) findInRootGrant(grant *storedGrant, action reference) (isIncluded bool, changedIndex uint64) {
	for grant.parent != 0 {
		r.meter.countStep()
		grant = r.arena.getGrant(grant.parent)
	}
	r.meter.countSteps(int(grant.linkCount) / linksPerStep)
	addedIndex, removedIndex := uint64(math.MaxUint64), uint64(0)
	for _, member := range grant.getLinks() {
		if member.name == action {
			return true, 0
		}
		if !isActionSetKey(r.arena.getName(member.name).getText()) {
			continue
		}
		if isInSet, index := r.findInActionSet(member.name, action); isInSet {
			isIncluded, addedIndex = true, min(addedIndex, index)
		} else {
			removedIndex = max(removedIndex, index)
		}
	}
	if isIncluded {
		return true, addedIndex
	}
	return false, removedIndex
}
