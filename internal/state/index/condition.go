package index

import (
	"sync/atomic"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/index/allocator"
)

// These prefixes are control characters, which no subject or action has.
const conditionPrefix, expressionPrefix = "\x03", "\x04"

// conditionHead precedes the name of a condition.
type conditionHead struct {
	// latest is the newest conditionVersion. It is 0 for a condition that was deleted before the index was loaded.
	latest atomic.Uint32
	_      uint32
}

// conditionVersion is a model.Condition in the arena. It holds one use of each name in it.
type conditionVersion struct {
	index uint64
	// previous is 0 once the older versions are discarded.
	previous atomic.Uint32
	// expression is 0 for an empty one.
	expression     reference
	requiredGroups nameSet
	isDeleted      bool
	coercesValues  bool
}

// ConditionWriter changes the conditions of an Index. It belongs to the index's writer.
type ConditionWriter struct {
	index *Index
	// replacements has the versions whose predecessors are still stored, in log order.
	replacements []reference
}

// PutCondition stores the next version of a condition. Its cost does not depend on the grants that name the condition.
func (w *ConditionWriter) PutCondition(next model.Condition) {
	x, key := w.index, conditionPrefix+next.Name
	name := x.acquireName(key, x.hasher.hashText(key))
	head, ref := allocator.MarkWritten(&x.arena.Allocator, x.arena.getConditionHead(name)), x.arena.AllocateBlock(conditionVersionBytes)
	version := x.arena.getConditionVersion(ref)
	version.index, version.isDeleted = next.ChangedIndex, next.IsDeleted
	if version.coercesValues = next.CoercesValues; next.Expression != "" {
		version.expression = x.acquireName(expressionPrefix+next.Expression, x.hasher.hashText(expressionPrefix+next.Expression))
	}
	version.requiredGroups.acquireNames(x, model.GetGroupKey(""), next.RequiredGroups, nil)
	version.previous.Store(head.latest.Load())
	if head.latest.Swap(uint32(ref)) != 0 {
		x.releaseName(name) // The first version holds the name.
		w.replacements = append(w.replacements, ref)
		x.versions.policyIndex = next.ChangedIndex
	}
	w.discardConditions(2) // Reclaim alone could fall behind.
	x.arena.RecycleBlocks(&x.readers, recycleThreshold)
}

// discardConditions frees up to budget versions whose replacement every reader has reached.
func (w *ConditionWriter) discardConditions(budget int) {
	x := w.index
	for ; len(w.replacements) > 0 && budget > 0; budget-- {
		replacement := x.arena.getConditionVersion(w.replacements[0])
		if replacement.index > x.versions.oldestIndex {
			return
		}
		ref := reference(allocator.MarkWritten(&x.arena.Allocator, replacement).previous.Swap(0))
		discarded := x.arena.getConditionVersion(ref)
		if discarded.expression != 0 {
			x.releaseName(discarded.expression)
		}
		discarded.requiredGroups.releaseNames(x)
		x.arena.RetireBlock(ref, conditionVersionBytes)
		w.replacements = w.replacements[1:]
	}
}
