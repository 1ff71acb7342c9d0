package index

import (
	"math/bits"
	"sync/atomic"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/index/allocator"
)

// patternTrie leads from a path to the stored patterns that may cover it. It has a node for each prefix of a
// pattern that ends before a run of wildcards: "a/*/b/*/*/c" has the nodes "a" and "a/*/b". Nodes are
// identified by a hash alone: a collision adds patterns, which are then not found.
type patternTrie struct {
	entries table
	hasher  *hasher
	*patternHeader
}

type patternHeader struct {
	// These have bit n%64 set if a group's subtree pattern ever had a root of n
	// segments, and if any pattern had n segments before its first wildcard.
	subtreeDepths, prefixDepths atomic.Uint64
	// subtreeLengths has bit n set if any subtree without wildcards ever had a root of n bytes. Lookups skip the other prefixes of a path.
	subtreeLengths [model.MaxResourceBytes/64 + 1]atomic.Uint64
}

type trieNode struct {
	hash uint32
	// children has the shapes of the nodes below, and patterns those of the patterns that have no further node.
	children, patterns sortedList[template]
}

func (t *patternTrie) attachPatterns(x *Index) {
	t.hasher, t.patternHeader = &x.hasher, &x.patternHeader
	t.entries.attachTable(x, tableTrie, uintptr(trieNodeBytes), func(ref reference) uint64 { return uint64(t.getNode(ref).hash) })
}

func (t *patternTrie) getNode(ref reference) *trieNode {
	return (*trieNode)(t.entries.arena.GetAddress(ref))
}

func (t *patternTrie) findNode(hash uint64) reference {
	return t.entries.findEntry(hash, func(ref reference) bool { return t.getNode(ref).hash == uint32(hash) })
}

func (t *patternTrie) mayHaveSubtree(rootLength int) bool {
	return t.subtreeLengths[rootLength/64].Load()>>(rootLength%64)&1 != 0
}

// countGrant enters a grant if delta is 1, and removes it if delta is -1.
func (t *patternTrie) countGrant(grant *storedGrant, delta int) {
	if grant.hasFlag(flagMembership) {
		return
	}
	blocks := t.entries.arena
	countGranteePattern(blocks, grant, delta)
	switch {
	case grant.hasFlag(flagWildcards):
		t.countWildcardPattern(grant, delta)
	case grant.hasFlag(flagSubtree):
		setBit(&t.subtreeLengths[grant.rootLength/64], int(grant.rootLength))
		if blocks.getName(grant.subject).isGroup {
			setBit(&t.subtreeDepths, int(grant.getShape().SegmentCount))
		}
	}
}

// setBit sets bit number%64. If that is set already, the word stays in the readers' caches.
func setBit(word *atomic.Uint64, number int) {
	if bit := uint64(1) << (number % 64); word.Load()&bit == 0 {
		word.Or(bit)
	}
}

func (t *patternTrie) countWildcardPattern(grant *storedGrant, delta int) {
	var root splitPath
	root.setText(grant.getRoot())
	shape, blocks := grant.getShape(), t.entries.arena
	runStarts := getRunStarts(shape.Wildcards)
	getNextPrefix := func() model.Shape {
		depth := bits.TrailingZeros64(runStarts)
		return model.Shape{Wildcards: shape.Wildcards & (1<<depth - 1), SegmentCount: uint8(depth)}
	}
	setBit(&t.prefixDepths, bits.TrailingZeros64(runStarts))
	for runStarts != 0 {
		ref := t.findOrAddNode(t.hasher.newPatternKey(&root, getNextPrefix()).hash)
		node := allocator.MarkWritten(&blocks.Allocator, t.getNode(ref))
		runStarts &= runStarts - 1
		if runStarts != 0 {
			countTemplate(blocks, &node.children, getNextPrefix(), 0, delta)
		} else {
			countTemplate(blocks, &node.patterns, shape, 0, delta)
		}
		if node.children.isEmpty() && node.patterns.isEmpty() {
			t.entries.replaceEntry(ref, 0)
			blocks.RetireBlock(ref, trieNodeBytes)
		}
	}
}

func (t *patternTrie) findOrAddNode(hash uint64) reference {
	ref := t.findNode(hash)
	if ref == 0 {
		ref = t.entries.arena.AllocateBlock(trieNodeBytes)
		t.getNode(ref).hash = uint32(hash)
		t.entries.insertEntry(hash, ref)
	}
	return ref
}

// walkDepths calls visit for each number of segments up to maxDepth that has a bit in depths. It stops and returns false once visit does.
func walkDepths(depths uint64, maxDepth int, visit func(depth int) bool) bool {
	for ; depths != 0; depths &= depths - 1 {
		for depth := bits.TrailingZeros64(depths); depth <= maxDepth; depth += 64 {
			if !visit(depth) {
				return false
			}
		}
	}
	return true
}

// walkShapes calls visit for the shapes of the patterns with wildcards that may cover path. It
// stops and returns false once visit does, or once the reader's steps exceed maxStepCount.
func (r *reader) walkShapes(path *splitPath, maxStepCount int, visit func(model.Shape) bool) bool {
	return walkDepths(r.index.patterns.prefixDepths.Load(), path.segmentCount-1, func(depth int) bool {
		return r.walkTrieNode(path, model.Shape{SegmentCount: uint8(depth)}, maxStepCount, visit)
	})
}

func (r *reader) walkTrieNode(path *splitPath, prefix model.Shape, maxStepCount int, visit func(model.Shape) bool) bool {
	trie := &r.index.patterns
	r.meter.countStep()
	ref := trie.findNode(r.newPatternKey(path, prefix).hash)
	if ref == 0 {
		return true
	}
	countStep := func() bool {
		r.meter.countStep()
		return r.meter.stepCount <= maxStepCount
	}
	node := trie.getNode(ref)
	return node.patterns.walkElements(r.arena, func(pattern *template) bool {
		return countStep() && (!pattern.shape.FitsPath(path.segmentCount) || visit(pattern.shape))
	}) && node.children.walkElements(r.arena, func(child *template) bool {
		// After a collision, a child may be no longer than its parent.
		isOnPath := child.shape.SegmentCount > prefix.SegmentCount && int(child.shape.SegmentCount) < path.segmentCount
		return countStep() && (!isOnPath || r.walkTrieNode(path, child.shape, maxStepCount, visit))
	})
}
