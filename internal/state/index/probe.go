package index

import (
	"math/bits"

	"polaris.example/grantd/internal/model"
)

// probe is a query with what has been computed for it.
type probe struct {
	model.Query
	subjectHash, actionHash, pathHash uint64
	actionHashes                      [classCount]uint32
	subject                           reference // 0 if the subject has no grants and no memberships.
	// keys has the patterns that the subject may hold, unless keyCount exceeds its length.
	keys     [6]patternKey
	keyCount int
	// directRank is that of the subject's own best grant.
	directRank rank
	isSplit    bool
	path       splitPath
}

func (p *probe) getPath() *splitPath {
	if !p.isSplit {
		p.path.setText(p.Resource)
		p.isSplit = true
	}
	return &p.path
}

func (p *probe) getKeys() []patternKey { return p.keys[:min(p.keyCount, len(p.keys))] }

// hashChain returns the hash of the chains of one class for a holder and a pattern.
func (p *probe) hashChain(holderHash uint32, key *patternKey, class int) uint64 {
	return hashChain(holderHash, key.hash, p.actionHashes[class])
}

// hashLikelyChain returns the hash of the chain with the query's own subject, path and action.
func (p *probe) hashLikelyChain() uint64 {
	return hashChain(uint32(p.subjectHash), p.pathHash, p.actionHashes[classNamed])
}

// startProbe hashes a query and prefetches the bucket of its subject.
func (r *reader) startProbe(p *probe) {
	x := r.index
	p.subjectHash = x.hasher.hashText(p.Subject)
	x.names.prefetchBucket(p.subjectHash)
	p.actionHash, p.pathHash = x.hasher.hashText(p.Action), x.hasher.hashText(p.Resource)
	p.actionHashes = [classCount]uint32{uint32(p.actionHash), uint32(x.hasher.allActionsHash)}
}

func (r *reader) findSubject(p *probe) {
	if p.subject = r.index.findName(p.Subject, p.subjectHash); p.subject != 0 {
		r.arena.getName(p.subject).templates.prefetchElements(r.arena)
	}
}

// collectKeys sets the probe's keys and prefetches their buckets.
func (r *reader) collectKeys(p *probe) {
	if p.subject == 0 {
		return
	}
	r.walkPatterns(p, p.subject, func(key patternKey) bool {
		if p.keyCount++; p.keyCount > len(p.keys) {
			return false
		}
		p.keys[p.keyCount-1] = key
		return true
	})
	r.prefetchBuckets(p, uint32(p.subjectHash), p.getKeys())
}

func (r *reader) prefetchBuckets(p *probe, holderHash uint32, keys []patternKey) {
	for position := range keys {
		for _, class := range keys[position].getClasses() {
			r.index.chains.prefetchBucket(p.hashChain(holderHash, &keys[position], class))
		}
	}
}

func (r *reader) prefetchChains(p *probe, holderHash uint32, keys []patternKey) {
	for position := range keys {
		for _, class := range keys[position].getClasses() {
			r.index.chains.prefetchEntry(p.hashChain(holderHash, &keys[position], class))
		}
	}
}

// walkPatterns calls visit, until it returns false, for each pattern that covers the
// probe's path and that the holder's pattern lengths and templates do not rule out.
func (r *reader) walkPatterns(p *probe, holder reference, visit func(patternKey) bool) {
	holderName, hasher, path := r.arena.getName(holder), &r.index.hasher, p.Resource
	named, shared := holderName.patternLengths[classNamed].Load(), holderName.patternLengths[classShared].Load()
	getClasses := func(bit int) uint8 { return uint8(named>>(bit&63)&1<<classNamed | shared>>(bit&63)&1<<classShared) }
	if classes := getClasses(len(path) % 32); classes != 0 && !visit(patternKey{p.pathHash, 0, patternForm{uint16(len(path)), 0}, classes}) {
		return
	}
	for residues := uint32((named | shared) >> 32); residues != 0; residues &= residues - 1 {
		for length := bits.TrailingZeros32(residues); length <= len(path); length += 32 {
			if (length == 0 || length == len(path) || path[length] == '/') &&
				!visit(patternKey{hasher.hashSubtree(path[:length]), 0, patternForm{uint16(length), flagSubtree}, getClasses(32 | length)}) {
				return
			}
		}
	}
	templates := holderName.templates.getElements(r.arena)
	for position := range templates {
		r.meter.countStep()
		if shape := templates[position].shape; shape.FitsPath(p.getPath().segmentCount) {
			key := hasher.newPatternKey(&p.path, shape)
			if key.classes = uint8(templates[position].classes.Load()); !visit(key) {
				return
			}
		}
	}
}

// holderGrant is the best grant of one subject or group.
type holderGrant struct {
	candidate
	// endedIndex is the latest index that lowered the rank of a matching grant.
	endedIndex uint64
}

// findHolderGrant scans the holder's chains on keys if isComplete, and otherwise on every pattern that it may hold.
func (r *reader) findHolderGrant(p *probe, holder reference, keys []patternKey, isComplete bool) (best holderGrant) {
	if !isComplete {
		r.walkPatterns(p, holder, func(key patternKey) bool {
			r.scanPattern(p, holder, &key, &best)
			return true
		})
		return best
	}
	for position := range keys {
		r.scanPattern(p, holder, &keys[position], &best)
	}
	return best
}

func (r *reader) scanPattern(p *probe, holder reference, key *patternKey, best *holderGrant) {
	for _, class := range key.getClasses() {
		r.meter.countStep()
		r.index.chains.findEntry(p.hashChain(r.arena.getName(holder).hash, key, class), func(tree reference) bool {
			r.meter.countStep()
			first := r.arena.getLink(r.arena.getFirstLink(tree))
			action := r.arena.getName(first.name).getText()
			if getActionClass(action) != class || class == classNamed && action != p.Action ||
				!first.getGrant().hasPattern(holder, key, p.Resource) {
				return false
			}
			found, endedIndex := r.findBest(tree)
			if found.rank != rankNone && isActionSetKey(action) {
				if isIncluded, removedIndex := r.findInActionSet(first.name, r.index.findName(p.Action, p.actionHash)); !isIncluded {
					found, endedIndex = candidate{}, removedIndex
				}
			}
			best.keepBetter(found)
			best.endedIndex = max(best.endedIndex, endedIndex)
			return class == classNamed
		})
	}
}
