package index

import (
	"math"
	"math/bits"

	"polaris.example/grantd/internal/model"
)

// probe is a query with what has been computed for it.
type probe struct {
	model.Query
	subjectHash, actionHash, pathHash uint64
	actionHashes                      [classCount]uint32
	subject                           reference // 0 if the subject has no grants and no memberships.
	// action is 0 until findAction has found it.
	action reference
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

// hashChain returns the hash of the chains of one class for a grantee and a pattern.
func (p *probe) hashChain(granteeHash uint32, key *patternKey, class int) uint64 {
	return hashChain(granteeHash, key.hash, p.actionHashes[class])
}

// hashLikelyChain returns the hash of the chain with the query's own subject, path and action.
func (p *probe) hashLikelyChain() uint64 {
	return hashChain(uint32(p.subjectHash), p.pathHash, p.actionHashes[classNamed])
}

// startProbe hashes a query and prefetches the bucket of its subject.
func (r *reader) startProbe(p *probe) {
	x := r.index
	p.subjectHash = x.hasher.hashText(p.Subject)
	x.names.prefetchBucket(r.prefetches, p.subjectHash)
	p.actionHash, p.pathHash = x.hasher.hashText(p.Action), x.hasher.hashText(p.Resource)
	p.actionHashes = [classCount]uint32{uint32(p.actionHash), uint32(x.hasher.allActionsHash)}
}

func (r *reader) findSubject(p *probe) {
	if p.subject = r.index.findName(p.Subject, p.subjectHash); p.subject != 0 {
		r.arena.getName(p.subject).templates.prefetchRoot(r, cacheLineBytes/2)
	}
}

func (r *reader) hasGroups(p *probe) bool {
	return p.subject != 0 && !r.arena.getName(p.subject).edges.isEmpty()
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
	for position := range p.getKeys() {
		for _, class := range p.keys[position].getClasses() {
			r.index.chains.prefetchBucket(r.prefetches, p.hashChain(uint32(p.subjectHash), &p.keys[position], class))
		}
	}
}

// prefetchChains also drops from the probe's keys most of the classes that have no chain.
func (r *reader) prefetchChains(p *probe) {
	for position := range p.getKeys() {
		key := &p.keys[position]
		for _, class := range key.getClasses() {
			if !r.index.chains.prefetchEntry(r.prefetches, p.hashChain(uint32(p.subjectHash), key, class)) {
				key.classes &^= 1 << class
			}
		}
	}
}

// walkPatterns calls visit, until it returns false, for each pattern that covers the
// probe's path and that the grantee's pattern lengths and templates do not rule out.
func (r *reader) walkPatterns(p *probe, grantee reference, visit func(patternKey) bool) {
	granteeName, hasher, path := r.arena.getName(grantee), &r.index.hasher, p.Resource
	named, shared := granteeName.patternLengths[classNamed].Load(), granteeName.patternLengths[classShared].Load()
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
	granteeName.templates.walkElements(r.arena, func(held *template) bool {
		r.meter.countStep()
		if !held.shape.FitsPath(p.getPath().segmentCount) {
			return true
		}
		key := r.newPatternKey(&p.path, held.shape)
		key.classes = uint8(held.classes)
		return visit(key)
	})
}

// granteeGrant is the best grant of one subject or group.
type granteeGrant struct {
	candidate
	// endedIndex is the latest index that lowered the rank of a matching grant.
	endedIndex uint64
}

func (g *granteeGrant) addResult(found candidate, endedIndex uint64) {
	g.keepBetter(found)
	g.endedIndex = max(g.endedIndex, endedIndex)
}

// findGranteeGrant scans the grantee's chains on keys if isComplete, and otherwise on every pattern that it may hold.
func (r *reader) findGranteeGrant(p *probe, grantee reference, keys []patternKey, isComplete bool) (best granteeGrant) {
	if !isComplete {
		r.walkPatterns(p, grantee, func(key patternKey) bool {
			r.scanPattern(p, grantee, &key, &best)
			return true
		})
		return best
	}
	for position := range keys {
		r.scanPattern(p, grantee, &keys[position], &best)
	}
	return best
}

func (r *reader) scanPattern(p *probe, grantee reference, key *patternKey, best *granteeGrant) {
	for _, class := range key.getClasses() {
		r.meter.countStep()
		r.index.chains.findEntry(p.hashChain(r.arena.getName(grantee).hash, key, class), func(tree reference) bool {
			first := r.arena.getLink(r.arena.getFirstLink(tree))
			if first.getGrant().subject != grantee || !r.isInChain(first, p, key, class) {
				return false
			}
			found, endedIndex := r.findBest(tree)
			if found.rank != rankNone && class == classShared {
				if isMatch, removedIndex := r.matchAction(p, first.name); !isMatch {
					found, endedIndex = candidate{}, removedIndex
				}
			}
			best.addResult(found, endedIndex)
			return class == classNamed
		})
	}
}

// isInChain reports whether a link has the pattern of key and this class, and in classNamed the probe's action.
func (r *reader) isInChain(member *link, p *probe, key *patternKey, class int) bool {
	action := r.arena.getName(member.name).getText()
	return getActionClass(action) == class && (class != classNamed || action == p.Action) && r.hasPattern(member.getGrant(), key, p)
}

// matchAction reports whether the name of a link covers the probe's action and, for an action set that does not, since which index.
func (r *reader) matchAction(p *probe, name reference) (isMatch bool, removedIndex uint64) {
	text := r.arena.getName(name).getText()
	if !isActionSetKey(text) {
		return text == p.Action || text == model.AllActions, 0
	}
	if isIncluded, changedIndex := r.findInActionSet(name, r.findAction(p), math.MaxUint64); !isIncluded {
		return false, changedIndex
	}
	return true, 0
}

func (r *reader) findAction(p *probe) reference {
	if p.action == 0 {
		p.action = r.index.findName(p.Action, p.actionHash)
	}
	return p.action
}
