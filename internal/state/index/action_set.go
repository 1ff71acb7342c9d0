package index

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"strings"
	"sync/atomic"
	"unsafe"

	"polaris.example/grantd/internal/model"
)

// actionSetPrefix is a control character, which no action has.
const actionSetPrefix = "\x02"

// actionSet precedes the name of an action set.
type actionSet struct {
	// changes is sorted by action, and then by index.
	changes list[actionChange]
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
	isIncluded := map[reference]bool{}
	var actions []reference
	for _, text := range version.Actions {
		action := x.acquireName(text, x.hasher.hashText(text))
		isIncluded[action], actions = true, append(actions, action)
	}
	old := set.changes.getElements(&x.arena)
	for _, change := range old {
		actions = append(actions, change.action)
	}
	changes := set.selectNeededChanges(old, x.versions.oldestIndex)
	for _, action := range slices.Compact(slices.Sorted(slices.Values(actions))) {
		if last, _ := findActionChange(old, action, math.MaxUint64); last.isAdded != isIncluded[action] {
			changes = append(changes, actionChange{version.ChangedIndex, action, isIncluded[action]})
		}
	}
	slices.SortStableFunc(changes, func(a, b actionChange) int { return cmp.Compare(a.action, b.action) })
	// Each change holds one use of its action.
	for _, change := range changes {
		x.arena.editName(change.action).useCount++
	}
	x.actionSetIndex.Store(max(x.actionSetIndex.Load(), version.ChangedIndex))
	set.changes.replaceElements(&x.arena, 0, len(old), changes...)
	for _, action := range actions {
		x.releaseName(action)
	}
}

// selectNeededChanges returns the changes that readers from oldestIndex on need, and raises baseIndex over the others.
func (s *actionSet) selectNeededChanges(changes []actionChange, oldestIndex uint64) (needed []actionChange) {
	for position, change := range changes {
		isSuperseded := position+1 < len(changes) && changes[position+1].action == change.action && changes[position+1].index <= oldestIndex
		switch {
		case isSuperseded:
			s.baseIndex.Store(max(s.baseIndex.Load(), changes[position+1].index))
		case !change.isAdded && change.index <= oldestIndex:
			s.baseIndex.Store(max(s.baseIndex.Load(), change.index))
		default:
			needed = append(needed, change)
		}
	}
	return needed
}

// findActionChange returns the last change of action up to index.
func findActionChange(changes []actionChange, action reference, index uint64) (change actionChange, isFound bool) {
	end := sort.Search(len(changes), func(position int) bool {
		other := &changes[position]
		return other.action > action || other.action == action && other.index > index
	})
	if end == 0 || changes[end-1].action != action {
		return change, false
	}
	return changes[end-1], true
}

// findInActionSet reports whether a set has an action, and since which index that has been so.
func (r *reader) findInActionSet(name, action reference) (isIncluded bool, changedIndex uint64) {
	r.meter.countStep()
	set := r.arena.getActionSet(name)
	if change, isFound := findActionChange(set.changes.getElements(r.arena), action, r.horizon.Index); isFound {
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
