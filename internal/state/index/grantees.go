package index

import "polaris.example/grantd/internal/model"

const (
	// maxTrieSteps bounds a check's first walk of the trie. Beyond it, the subject's groups may be the smaller side.
	maxTrieSteps = 192
	// maxListedGrants is about the number of grantees at which their filter stops pruning.
	maxListedGrants = 32
	// maxProbedPatterns is the number of held patterns above which a group's own lengths and templates select fewer.
	maxProbedPatterns = 32
)

// granteeSet finds the grants of groups that match a query. findPatterns, prefetchGrants, findTrees
// and listGrants are its steps, and each reads what the one before it prefetched.
type granteeSet struct {
	// keys has the patterns that may cover the path, and after findTrees those that have a matching grant.
	keys []patternKey
	// trees together have every matching grant if isComplete, and so has grants if isListed.
	trees                []reference
	grants               []listedGrant
	isComplete, isListed bool
	// removedIndex is the latest index at which the action left an action set that a covering grant has.
	removedIndex uint64

	keyBuffer   [8]patternKey
	treeBuffer  [4]reference
	grantBuffer [4]listedGrant
}

type listedGrant struct{ group, link reference }

func (h *granteeSet) attachBuffers() {
	h.keys = h.keyBuffer[:0]
	h.trees = h.treeBuffer[:0]
	h.grants = h.grantBuffer[:0]
}

// findPatterns gives up once the reader's steps exceed maxStepCount.
func (h *granteeSet) findPatterns(r *reader, p *probe, maxStepCount int) {
	x, path := r.index, p.getPath()
	addKey := func(key patternKey) bool {
		x.groupPatterns.prefetchBucket(r.prefetches, key.hash)
		h.keys = append(h.keys, key)
		return true
	}
	h.keys = h.keys[:0]
	addKey(patternKey{hash: p.pathHash, patternForm: patternForm{rootLength: uint16(len(path.text))}})
	walkDepths(x.patterns.subtreeDepths.Load(), path.segmentCount, func(depth int) bool {
		root := path.getSegments(0, depth)
		return !x.patterns.mayHaveSubtree(len(root)) ||
			addKey(patternKey{hash: x.hasher.hashSubtree(root), patternForm: patternForm{uint16(len(root)), flagSubtree}})
	})
	h.isComplete = r.walkShapes(path, maxStepCount, func(shape model.Shape) bool { return addKey(r.newPatternKey(path, shape)) })
	if !h.isComplete {
		h.keys = h.keys[:0]
	}
}

// setPattern takes the place of findPatterns, for a search among the grants with one pattern.
func (h *granteeSet) setPattern(key patternKey) {
	h.keys, h.isComplete = append(h.keys[:0], key), true
}

// prefetchGrants also drops most of the patterns that no group holds.
func (h *granteeSet) prefetchGrants(r *reader) {
	keptKeys := h.keys[:0]
	for _, key := range h.keys {
		if r.index.groupPatterns.prefetchEntry(r.prefetches, key.hash) {
			keptKeys = append(keptKeys, key)
		}
	}
	h.keys = keptKeys
}

// findPatternTree returns the tree of the groups' grants with one of the patterns that cover the probe's path, or 0.
func (r *reader) findPatternTree(key *patternKey, p *probe) reference {
	r.meter.countStep()
	return r.index.groupPatterns.findEntry(key.hash, func(tree reference) bool {
		return r.hasPattern(r.arena.getLink(r.arena.getFirstLink(tree)).getGrant(), key, p)
	})
}

func (h *granteeSet) findTrees(r *reader, p *probe) {
	h.trees, h.removedIndex = h.trees[:0], 0
	heldKeys := h.keys[:0]
	for _, key := range h.keys {
		if tree := r.findPatternTree(&key, p); tree != 0 {
			h.addPatternTrees(r, p, &key, tree)
		}
		if key.classes != 0 {
			heldKeys = append(heldKeys, key)
		}
	}
	h.keys = heldKeys
}

// addPatternTrees adds those grants of a pattern's tree that have the action, and sets their classes in key.
func (h *granteeSet) addPatternTrees(r *reader, p *probe, key *patternKey, patternTree reference) {
	addIfMatching := func(tree, action reference) {
		isMatch, removedIndex := r.matchAction(p, action)
		h.removedIndex = max(h.removedIndex, removedIndex)
		if isMatch {
			h.trees = append(h.trees, tree)
			key.classes |= 1 << getActionClass(r.arena.getName(action).getText())
		}
	}
	if r.arena.getNode(patternTree) == nil {
		grant := getGrantReference(patternTree)
		linkCount := int(r.arena.getGrant(grant).linkCount)
		r.meter.countSteps(linkCount / linksPerStep)
		for distance := range linkCount {
			member := getLinkReference(grant, distance)
			addIfMatching(member, r.arena.getLink(member).name)
		}
		return
	}
	for class := range classCount {
		r.meter.countStep()
		r.index.groupChains.findEntry(p.hashChain(anyGranteeHash, key, class), func(tree reference) bool {
			if first := r.arena.getLink(r.arena.getFirstLink(tree)); r.isInChain(first, p, key, class) {
				addIfMatching(tree, first.name)
			}
			return false
		})
	}
}

// listGrants lists the matching grants if they are few.
func (h *granteeSet) listGrants(r *reader) {
	h.grants, h.isListed = h.grants[:0], h.isComplete
	for position := 0; position < len(h.trees) && h.isListed; position++ {
		h.isListed = r.arena.walkNewestLinks(h.trees[position], func(member reference) bool {
			r.meter.countStep()
			group := r.arena.getLink(member).getGrant().subject
			r.prefetchGroup(group)
			h.grants = append(h.grants, listedGrant{group, member})
			return len(h.grants) <= maxListedGrants
		})
	}
}

// setCandidates fills an empty filter with the grantees or, unless they are listed, with every group.
func (h *granteeSet) setCandidates(x *Index, candidates *candidateGroups) {
	if !h.isListed {
		candidates.isUnfiltered = true
		return
	}
	for _, listed := range h.grants {
		candidates.addGroup(x, listed.group)
	}
}

// findGroupGrant returns a group's best matching grant.
func (h *granteeSet) findGroupGrant(r *reader, p *probe, group reference) (best granteeGrant) {
	if !h.isListed {
		return r.findGranteeGrant(p, group, h.keys, h.isComplete && len(h.keys) <= maxProbedPatterns)
	}
	for _, listed := range h.grants {
		if listed.group == group {
			best.addResult(r.findBest(listed.link))
		}
	}
	return best
}
