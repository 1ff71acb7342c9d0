package index

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
)

// The result of a condition depends on the query, so the cached scan of a node cannot include it. The cache instead
// names the node's representatives: among its valid links that have conditions, the oldest for each key. Links with
// one key answer every query alike, so a check evaluates conditions once for each key, however many grants share it.

const (
	// maxStoredRepresentativeCount bounds a representativeTable to about 24 MiB.
	maxStoredRepresentativeCount = 1 << 20
	// representativesPerTableEntry is the overhead of one list in a representativeTable.
	representativesPerTableEntry = 8
	// maxPooledKeyCount keeps one large scan from slowing the later users of its buffers.
	maxPooledKeyCount = 1 << 10
)

// representative is a link with its rank before conditions.
type representative struct {
	// key is the hash of rank, the conditions of the grant and its ancestors, and the delegators that they apply to.
	key  uint64
	link reference
	rank rank
}

// representativeTable has lists of representatives by the hash of their content, because a reader cannot allocate
// in the arena. Each process has its own table. A missing list costs one scan of its node.
type representativeTable struct {
	listsByHash sync.Map
	storedCount atomic.Int64
}

func (t *representativeTable) findList(hash uint64) (list []representative, isFound bool) {
	stored, _ := t.listsByHash.Load(hash)
	list, isFound = stored.([]representative)
	return list, isFound
}

func (t *representativeTable) storeList(hash uint64, list []representative) {
	if _, isFound := t.findList(hash); isFound {
		return
	}
	addedCount := int64(len(list) + representativesPerTableEntry)
	if t.storedCount.Add(addedCount) > maxStoredRepresentativeCount {
		t.listsByHash.Clear()
		t.storedCount.Store(addedCount)
	}
	t.listsByHash.Store(hash, slices.Clone(list))
}

// conditionalScan is the part of the scan of one tree that depends on the query.
type conditionalScan struct {
	best candidate
	// changedIndex is the latest index since which a condition has lowered the rank of a link.
	changedIndex uint64
	// buffers is nil until a link with conditions has not allowed.
	buffers *conditionalBuffers
}

type conditionalBuffers struct {
	// representatives has those of the nodes that are being scanned, oldest first.
	representatives         []representative
	evaluatedKeys, nodeKeys map[uint64]bool
	requirements            []uint64
	encoded                 []byte
}

var conditionalBufferPool = sync.Pool{New: func() any {
	return &conditionalBuffers{evaluatedKeys: map[uint64]bool{}, nodeKeys: map[uint64]bool{}}
}}

func (c *conditionalScan) acquireBuffers() *conditionalBuffers {
	if c.buffers == nil {
		c.buffers = conditionalBufferPool.Get().(*conditionalBuffers)
	}
	return c.buffers
}

func (b *conditionalBuffers) releaseBuffers() {
	if len(b.evaluatedKeys) <= maxPooledKeyCount && cap(b.representatives) <= maxPooledLength {
		clear(b.evaluatedKeys)
		b.representatives = b.representatives[:0]
		conditionalBufferPool.Put(b)
	}
}

func (c *conditionalScan) countRepresentatives() int {
	if c.buffers == nil {
		return 0
	}
	return len(c.buffers.representatives)
}

// scanRoot adds the links of a tree to current, with their conditions evaluated for the query.
func (r policyReader) scanRoot(tree reference, current *scan) {
	var conditional conditionalScan
	r.scanTree(tree, current, &conditional)
	if conditional.buffers != nil {
		conditional.buffers.releaseBuffers()
		current.best.keepBetter(conditional.best)
		current.isOutdated, current.required.minIndex = true, max(current.required.minIndex, conditional.changedIndex)
	}
}

// needsConditions reports whether conditions can lower the rank that rankLink has returned.
func (r policyReader) needsConditions(found candidate) bool {
	return found.rank >= rankUncertain && r.arena.getLink(found.link).getGrant().hasFlag(flagConditions)
}

// evaluateLink applies the conditions of a link that rankLink has ranked. An allow ends the scan before it has seen every key.
func (r policyReader) evaluateLink(found candidate, current *scan, conditional *conditionalScan) {
	result := r.evaluateConditions(r.arena.getLink(found.link).getGrant())
	if result.getRank() != rankAllowed {
		conditional.changedIndex = max(conditional.changedIndex, result.ChangedIndex)
	}
	found.rank = min(found.rank, result.getRank())
	conditional.best.keepBetter(found)
	if found.rank == rankAllowed {
		current.isOutdated, current.isFinished = true, true
	}
}

// addConditionalLink adds a link for which needsConditions is true to the scan.
func (r policyReader) addConditionalLink(found candidate, current *scan, conditional *conditionalScan) {
	key := r.hashConditions(found, conditional.acquireBuffers())
	r.addRepresentative(representative{key, found.link, found.rank}, current, conditional)
}

func (r policyReader) addRepresentative(added representative, current *scan, conditional *conditionalScan) {
	buffers := conditional.acquireBuffers()
	buffers.representatives = append(buffers.representatives, added)
	if !buffers.evaluatedKeys[added.key] {
		buffers.evaluatedKeys[added.key] = true
		r.evaluateLink(candidate{r.arena.getLink(added.link).getGrant().sequence, added.link, added.rank}, current, conditional)
	}
}

// hashConditions returns representative.key for a link.
func (r policyReader) hashConditions(found candidate, buffers *conditionalBuffers) uint64 {
	// A requirement is a condition and a delegator, which is 0 for the query's subject.
	grant, requirements := r.arena.getLink(found.link).getGrant(), buffers.requirements[:0]
	r.arena.walkConditions(grant, func(name reference, owner *storedGrant) {
		requirements = append(requirements, uint64(name)<<32)
		for child := grant; child != owner; child = r.arena.getGrant(child.parent) {
			requirements = append(requirements, uint64(name)<<32|uint64(r.arena.getDelegator(child)))
		}
	})
	r.meter.countSteps(len(requirements))
	slices.Sort(requirements)
	buffers.requirements, buffers.encoded = requirements, append(buffers.encoded[:0], byte(found.rank))
	for _, requirement := range slices.Compact(requirements) {
		buffers.encoded = binary.LittleEndian.AppendUint64(buffers.encoded, requirement)
	}
	return r.index.hasher.hashText(aliasAsString(buffers.encoded))
}

// compactRepresentatives keeps the oldest for each key among those from firstPosition on, and returns them.
func (b *conditionalBuffers) compactRepresentatives(firstPosition int) []representative {
	kept := slices.DeleteFunc(b.representatives[firstPosition:], func(other representative) bool {
		isDuplicate := b.nodeKeys[other.key]
		b.nodeKeys[other.key] = true
		return isDuplicate
	})
	for _, other := range kept {
		delete(b.nodeKeys, other.key)
	}
	b.representatives = b.representatives[:firstPosition+len(kept)]
	return kept
}

// storeRepresentatives returns scanResult.representativesHash for the node whose representatives start at firstPosition.
func (r policyReader) storeRepresentatives(buffers *conditionalBuffers, firstPosition int) uint64 {
	list := buffers.compactRepresentatives(firstPosition)
	buffers.encoded = buffers.encoded[:0]
	for _, other := range list {
		buffers.encoded = binary.LittleEndian.AppendUint64(buffers.encoded, other.key)
		buffers.encoded = binary.LittleEndian.AppendUint32(buffers.encoded, uint32(other.link))
	}
	hash := max(r.index.hasher.hashText(aliasAsString(buffers.encoded)), 1)
	r.index.representatives.storeList(hash, list)
	return hash
}

// restoreRepresentatives adds those of a cached scan.
// It adds none and returns false if their list is missing, or if one has fallen in rank.
func (r policyReader) restoreRepresentatives(restored *scan, conditional *conditionalScan) bool {
	list, isFound := r.index.representatives.findList(restored.representativesHash)
	isFinished := restored.isFinished
	if !isFound || slices.ContainsFunc(list, func(other representative) bool { return r.rankLink(other.link, restored).rank != other.rank }) {
		return false
	}
	restored.isFinished = isFinished
	for position := 0; position < len(list) && conditional.best.rank != rankAllowed; position++ {
		r.addRepresentative(list[position], restored, conditional)
	}
	return true
}
