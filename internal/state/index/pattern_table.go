package index

import (
	"math/bits"
	"sync/atomic"
	"unsafe"

	"polaris.example/grantd/internal/model"
)

// patternTable leads from a path to the groups that may have a grant on it. Entries are
// identified by a hash alone: a collision adds candidates, which are then not found.
type patternTable struct {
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

// patternEntry describes either a pattern that groups hold, or the prefix of patterns with wildcards.
type patternEntry struct {
	hash uint32
	// actions is a Bloom filter of the action hashes of the groups' chains.
	actions  atomic.Uint32
	useCount uint32 // Belongs to the writer.
	// group is the pattern's only holder, unless groups refers to a signature.
	group  reference
	groups atomic.Uint32
	// shapes has the shapes of the patterns with this prefix, whoever holds them.
	shapes list[template]
}

func (t *patternTable) attachPatterns(x *Index) {
	t.hasher, t.patternHeader = &x.hasher, &x.patternHeader
	t.entries.attachTable(x, tablePatterns, unsafe.Sizeof(patternEntry{}), func(ref reference) uint64 { return uint64(t.getEntry(ref).hash) })
}

func (t *patternTable) getEntry(ref reference) *patternEntry {
	return (*patternEntry)(t.entries.arena.getAddress(ref))
}

func (t *patternTable) findEntry(hash uint64) reference {
	return t.entries.findEntry(hash, func(ref reference) bool { return t.getEntry(ref).hash == uint32(hash) })
}

// countGrant enters a grant if delta is 1, and removes it if delta is -1.
func (t *patternTable) countGrant(grant *storedGrant, delta int) {
	if grant.hasFlag(flagMembership) {
		return
	}
	blocks := t.entries.arena
	countHolderPattern(blocks, grant, delta)
	if grant.flags&patternFlags == flagSubtree {
		t.subtreeLengths[grant.rootLength/64].Or(1 << (grant.rootLength % 64))
	}
	if grant.hasFlag(flagWildcards) {
		var root splitPath
		root.setText(grant.getRoot())
		shape := grant.getShape()
		depth := bits.TrailingZeros64(shape.Wildcards)
		t.prefixDepths.Or(1 << depth)
		t.countEntry(t.hasher.hashWildcardPrefix(root.getSegments(0, depth)), 0, delta, func(entry *patternEntry) {
			countTemplate(blocks, &entry.shapes, shape, 0, delta)
		})
	}
	if blocks.getName(grant.subject).isGroup {
		if grant.flags&patternFlags == flagSubtree {
			t.subtreeDepths.Or(1 << (grant.getShape().SegmentCount % 64))
		}
		t.countEntry(t.hasher.hashGrantPattern(grant), grant.subject, delta, func(entry *patternEntry) {
			entry.addGroup(blocks, grant.subject)
			for _, member := range grant.getLinks() {
				entry.actions.Or(1 << (t.hasher.hashAction(blocks.getName(member.name).getText()) % 32))
			}
		})
	}
}

// countEntry calls update for an entry and adds delta to its uses. The table has it while it has uses.
func (t *patternTable) countEntry(hash uint64, group reference, delta int, update func(*patternEntry)) {
	const entryBytes = int(unsafe.Sizeof(patternEntry{}))
	blocks, ref := t.entries.arena, t.findEntry(hash)
	if ref == 0 {
		ref = blocks.allocateBlock(entryBytes)
		t.getEntry(ref).hash, t.getEntry(ref).group = uint32(hash), group
		t.entries.insertEntry(hash, ref)
	}
	entry := markWritten(blocks, t.getEntry(ref))
	update(entry)
	if entry.useCount += uint32(delta); entry.useCount > 0 {
		return
	}
	t.entries.replaceEntry(ref, 0)
	blocks.retireBlock(ref, entryBytes)
	if groups := reference(entry.groups.Load()); groups != 0 {
		blocks.retireBlock(groups, signatureBytes)
	}
}

// addGroup makes group a candidate for as long as the entry exists.
func (e *patternEntry) addGroup(a *arena, group reference) {
	groups := reference(e.groups.Load())
	if groups == 0 {
		if group == e.group {
			return
		}
		groups = a.allocateBlock(signatureBytes)
		if e.group != 0 {
			a.getSignature(groups).addGroup(a.getGroup(e.group).hash)
		}
	}
	markWritten(a, a.getSignature(groups)).addGroup(a.getGroup(group).hash)
	e.groups.Store(uint32(groups))
}

// visitDepths calls visit for each number of segments up to maxDepth that has a bit in depths.
func visitDepths(depths uint64, maxDepth int, visit func(depth int)) {
	for ; depths != 0; depths &= depths - 1 {
		for depth := bits.TrailingZeros64(depths); depth <= maxDepth; depth += 64 {
			visit(depth)
		}
	}
}

// maxProbedPatterns bounds the patterns that one check looks up. With more, every group is a candidate.
const maxProbedPatterns = 32

// patternProbe finds the groups that may have a grant on one path. Each step reads what the one before it prefetched.
type patternProbe struct {
	// Groups hold the keys in [0, heldCount). Those in [readCount, keyCount) are yet to be read.
	keys                           [maxProbedPatterns]patternKey
	heldCount, readCount, keyCount int
	isOverflowed                   bool
	matchesAnyAction               bool
	// The candidates are group, unless it is 0, and others if hasOthers.
	group     reference
	hasOthers bool
	others    groupMask
}

func (t *patternTable) startProbe(p *patternProbe, query *probe) {
	path := query.getPath()
	t.addKey(p, patternKey{hash: query.pathHash, patternForm: patternForm{rootLength: uint16(len(path.text))}})
	visitDepths(t.subtreeDepths.Load(), path.segmentCount, func(depth int) {
		t.addKey(p, t.hasher.newPatternKey(path, model.Shape{SegmentCount: uint8(depth), IsSubtree: true}))
	})
	visitDepths(t.prefixDepths.Load(), path.segmentCount-1, func(depth int) {
		t.addKey(p, patternKey{hash: t.hasher.hashWildcardPrefix(path.getSegments(0, depth))})
	})
}

func (t *patternTable) addKey(p *patternProbe, key patternKey) {
	if p.keyCount == maxProbedPatterns {
		p.isOverflowed = true
		return
	}
	t.entries.prefetchBucket(key.hash)
	p.keys[p.keyCount] = key
	p.keyCount++
}

func (t *patternTable) prefetchEntries(p *patternProbe) {
	for position := p.readCount; position < p.keyCount; position++ {
		t.entries.prefetchEntry(p.keys[position].hash)
	}
}

// readEntries collects candidates. A prefix adds the keys of its patterns, which the next call reads.
func (t *patternTable) readEntries(p *patternProbe, query *probe) {
	for end := p.keyCount; p.readCount < end; p.readCount++ {
		ref := t.findEntry(p.keys[p.readCount].hash)
		if ref == 0 {
			continue
		}
		entry, key := t.getEntry(ref), p.keys[p.readCount]
		for class, actionHash := range query.actionHashes {
			key.classes |= uint8(entry.actions.Load()>>(actionHash%32)&1) << class
		}
		if key.classes != 0 || p.matchesAnyAction && entry.actions.Load() != 0 {
			p.keys[p.heldCount] = key
			p.heldCount++
			p.addCandidates(t.entries.arena, entry)
		}
		shapes := entry.shapes.getElements(t.entries.arena)
		p.isOverflowed = p.isOverflowed || len(shapes) > maxProbedPatterns*maxProbedPatterns
		for position := 0; position < len(shapes) && !p.isOverflowed; position++ {
			if shape := shapes[position].shape; shape.FitsPath(query.path.segmentCount) {
				t.addKey(p, t.hasher.newPatternKey(&query.path, shape))
			}
		}
	}
}

func (p *patternProbe) addCandidates(a *arena, entry *patternEntry) {
	switch groups := reference(entry.groups.Load()); {
	case groups != 0:
		p.hasOthers = true
		p.others.addSignature(a.getSignature(groups))
	case p.group == 0:
		p.group = entry.group
		a.prefetchBlock(p.group-groupWords, 2*cacheLineBytes)
	case p.group != entry.group:
		p.hasOthers = true
		p.others.addGroup(a.getGroup(entry.group).hash)
	}
}

// finishProbe reads the remaining entries, and returns the result.
func (t *patternTable) finishProbe(p *patternProbe, query *probe) (result candidateGroups, exist bool) {
	a := t.entries.arena
	for p.readCount < p.keyCount {
		t.readEntries(p, query)
	}
	if p.isOverflowed {
		return candidateGroups{mask: newFullMask()}, true
	}
	if p.group != 0 && !p.hasOthers {
		return newSingleCandidate(a, p.group), true
	}
	if result.mask = p.others; p.group != 0 {
		result.mask.addGroup(a.getGroup(p.group).hash)
	}
	return result, p.hasOthers
}
