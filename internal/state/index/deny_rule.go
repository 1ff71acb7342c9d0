package index

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/index/allocator"
)

// denyRuleBucketCount is about the highest number of rules, so the hash table of rules need not grow.
const denyRuleBucketCount = 4096

// denyRuleHeader finds the stored versions of deny rules by their patterns.
type denyRuleHeader struct {
	// shapes has the shape of each stored version. While it is empty, no check probes the buckets.
	shapes sortedList[template]
	// baseIndex is at or after the end of each version that is not stored, and the deletion of each condition that is not.
	baseIndex atomic.Uint64
	// buckets has each version by its pattern, and spellingBuckets by the result of model.NormalizeSpelling for that pattern.
	buckets, spellingBuckets denyRuleTable
}

type denyRuleTable [denyRuleBucketCount]sortedList[denyRuleEntry]

// denyRuleEntry is an element of a bucket, which is sorted by version.
type denyRuleEntry struct {
	patternHash uint64
	version     reference
}

func compareWithVersion(version reference) comparison[denyRuleEntry] {
	return func(other *denyRuleEntry) int { return cmp.Compare(other.version, version) }
}

func (t *denyRuleTable) getBucket(patternHash uint64) *sortedList[denyRuleEntry] {
	return &t[patternHash%denyRuleBucketCount]
}

// storedDenyRule is one version of a deny rule, which exists at the log indexes in [createdIndex, endedIndex).
type storedDenyRule struct {
	createdIndex uint64
	// endedIndex is math.MaxUint64 until the version is replaced or deleted.
	endedIndex           atomic.Uint64
	notBefore, expiresAt model.Time
	// The version holds one use of each of these names.
	name, resource        reference
	actions, exceptGroups nameSet
	hasAllActions         bool
}

func (d *storedDenyRule) getPattern(a *arena) model.Pattern {
	return model.Pattern{Text: a.getName(d.resource).getText(), HasWildcards: true}
}

// DenyRuleWriter changes the deny rules of an Index. It belongs to the index's writer.
type DenyRuleWriter struct {
	index *Index
	// currentVersions has the versions that have not ended, by name.
	currentVersions map[string]reference
	// endedVersions are still stored for readers at earlier horizons, in log order.
	endedVersions []reference
}

// AddDenyRule stores a rule from rule.ChangedIndex on. EndDenyRule must have ended any earlier version.
func (w *DenyRuleWriter) AddDenyRule(rule model.DenyRule) {
	x := w.index
	ref := x.arena.AllocateBlock(denyRuleBytes)
	stored := x.arena.getDenyRule(ref)
	stored.createdIndex, stored.notBefore, stored.expiresAt = rule.ChangedIndex, rule.NotBefore, rule.ExpiresAt
	stored.endedIndex.Store(math.MaxUint64)
	stored.name = x.acquireName(rule.Name, x.hasher.hashText(rule.Name))
	stored.resource = x.acquireName(rule.Resource, x.hasher.hashText(rule.Resource))
	stored.hasAllActions = slices.Contains(rule.Actions, model.AllActions)
	// The version that ended last is usually the one that rule replaces.
	var earlierActions *nameSet
	if endedCount := len(w.endedVersions); endedCount > 0 {
		earlierActions = &x.arena.getDenyRule(w.endedVersions[endedCount-1]).actions
	}
	stored.actions.acquireNames(x, "", rule.Actions, earlierActions)
	stored.exceptGroups.acquireNames(x, model.GetGroupKey(""), rule.ExceptGroups, nil)
	shape, patternHash, spellingHash := w.hashRulePattern(stored)
	x.denyRules.buckets.getBucket(patternHash).putElement(&x.arena, compareWithVersion(ref), denyRuleEntry{patternHash, ref})
	x.denyRules.spellingBuckets.getBucket(spellingHash).putElement(&x.arena, compareWithVersion(ref), denyRuleEntry{spellingHash, ref})
	countTemplate(&x.arena, &x.denyRules.shapes, shape, 0, 1)
	w.currentVersions[rule.Name] = ref
	// One version can retire a block for each of its actions, which is more than one call frees.
	for hasMore, callCount := true, 0; hasMore && callCount < recycleCallsPerReclaim; callCount++ {
		hasMore = x.arena.RecycleBlocks(&x.readers, recycleThreshold)
	}
}

func (w *DenyRuleWriter) hashRulePattern(rule *storedDenyRule) (shape model.Shape, patternHash, spellingHash uint64) {
	pattern := rule.getPattern(&w.index.arena)
	root, _ := pattern.SplitRoot()
	shape = pattern.GetShape()
	hashRoot := func(text string) uint64 {
		var split splitPath
		split.setText(text)
		return w.index.hasher.newPatternKey(&split, shape).hash
	}
	return shape, hashRoot(root), hashRoot(model.NormalizeSpelling(root))
}

// EndDenyRule ends the rule named rule.Name at rule.ChangedIndex. If no rule has that
// name, as during a load, every decision depends on that index.
func (w *DenyRuleWriter) EndDenyRule(rule model.DenyRule) {
	x := w.index
	ref, exists := w.currentVersions[rule.Name]
	if !exists {
		storeMaximum(&x.denyRules.baseIndex, rule.ChangedIndex)
		return
	}
	allocator.MarkWritten(&x.arena.Allocator, x.arena.getDenyRule(ref)).endedIndex.Store(rule.ChangedIndex)
	delete(w.currentVersions, rule.Name)
	w.endedVersions = append(w.endedVersions, ref)
	x.versions.policyIndex = rule.ChangedIndex
	w.discardDenyRules(2) // Reclaim alone could fall behind.
}

// discardDenyRules frees up to budget versions whose end every reader has reached.
func (w *DenyRuleWriter) discardDenyRules(budget int) {
	x := w.index
	for ; len(w.endedVersions) > 0 && budget > 0; budget-- {
		ref := w.endedVersions[0]
		stored := x.arena.getDenyRule(ref)
		if stored.endedIndex.Load() > x.versions.oldestIndex {
			return
		}
		storeMaximum(&x.denyRules.baseIndex, stored.endedIndex.Load())
		shape, patternHash, spellingHash := w.hashRulePattern(stored)
		x.denyRules.buckets.getBucket(patternHash).deleteElement(&x.arena, compareWithVersion(ref))
		x.denyRules.spellingBuckets.getBucket(spellingHash).deleteElement(&x.arena, compareWithVersion(ref))
		countTemplate(&x.arena, &x.denyRules.shapes, shape, 0, -1)
		x.releaseName(stored.name)
		x.releaseName(stored.resource)
		stored.actions.releaseNames(x)
		stored.exceptGroups.releaseNames(x)
		x.arena.RetireBlock(ref, denyRuleBytes)
		w.endedVersions = w.endedVersions[1:]
	}
}
