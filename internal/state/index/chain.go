package index

import (
	"math/bits"
	"strings"

	"polaris.example/grantd/internal/model"
)

// A chain is the tree of the grants with one grantee, one pattern and one action or action set.
// There are two classes of chains. All of one grantee and pattern in the shared class have the
// same hash, so one probe finds them, however many action sets exist.
const (
	classNamed  = iota // One action.
	classShared        // model.AllActions, or an action set.
	classCount
)

func getActionClass(action string) int {
	if action == model.AllActions || isActionSetKey(action) {
		return classShared
	}
	return classNamed
}

// patternKey identifies one of the patterns that cover a given path. With at most four fields, the compiler keeps it in registers.
type patternKey struct {
	hash uint64
	// wildcards has a bit for each segment that the pattern has a wildcard for.
	wildcards uint64
	patternForm
	// classes has a bit for each class of chains to probe.
	classes uint8
}

var classesByMask = [1 << classCount][]int{nil, {classNamed}, {classShared}, {classNamed, classShared}}

func (k *patternKey) getClasses() []int { return classesByMask[k.classes%(1<<classCount)] }

type patternForm struct {
	// rootLength is the number of bytes of the path that the pattern without "/**" matches.
	rootLength uint16
	flags      grantFlags // Only patternFlags.
}

func mixHashes(left, right uint64) uint64 {
	high, low := bits.Mul64(left, right)
	return high ^ low
}

// hashChain combines the seeded hashes of a chain's parts.
func hashChain(granteeHash uint32, patternHash uint64, actionHash uint32) uint64 {
	return mixHashes(
		mixHashes(uint64(granteeHash)<<32|uint64(actionHash), goldenRatio),
		patternHash|subtreeHashBit,
	) ^ patternHash&subtreeHashBit
}

// hasPatternOf reports whether two grants have the same pattern.
func (g *storedGrant) hasPatternOf(other *storedGrant) bool {
	return g.flags&patternFlags == other.flags&patternFlags && g.getRoot() == other.getRoot()
}

// hasPattern reports whether a grant has the pattern that key identifies for the probe's path.
func (r *reader) hasPattern(g *storedGrant, key *patternKey, p *probe) bool {
	if g.flags&patternFlags != key.flags {
		return false
	}
	stored, expected := g.getRoot(), p.Resource[:key.rootLength]
	if key.wildcards == 0 {
		return stored == expected
	}
	r.meter.countSteps(bits.OnesCount64(getRunStarts(key.wildcards)) / wildcardRunsPerStep)
	path, start := p.getPath(), 0
	for wildcards := key.wildcards; wildcards != 0; wildcards = wildcards >> start << start {
		position, end := findFirstRun(wildcards)
		literals := path.text[max(int(path.starts[start])-1, 0):path.starts[position]]
		run := wildcardRun[:2*(end-position)-1]
		if !strings.HasPrefix(stored, literals) || !strings.HasPrefix(stored[len(literals):], run) || hasWildcardSegment(literals) {
			return false
		}
		stored, start = stored[len(literals)+len(run):], end
	}
	return stored == expected[path.starts[start]-1:] && !hasWildcardSegment(stored)
}

var wildcardRun = strings.Repeat(model.AnySegment+"/", model.MaxResourceSegments)

// hasWildcardSegment finds a path's own "*" segment, which is a wildcard in a pattern with the same text.
func hasWildcardSegment(segments string) bool {
	return model.NewPattern(strings.TrimPrefix(segments, "/")).HasWildcards
}

// findChain returns the tree, or 0, of the chain that a link with this hash belongs in.
func (x *Index) findChain(member *link, hash uint64) reference {
	grant := member.getGrant()
	return x.chains.findEntry(hash, func(tree reference) bool {
		first := x.arena.getLink(x.arena.getFirstLink(tree))
		return first.name == member.name && first.getGrant().subject == grant.subject && first.getGrant().hasPatternOf(grant)
	})
}

// editChain applies edit to the chain of a link, which has this hash.
func (x *Index) editChain(ref reference, hash uint64, edit treeEdit) {
	x.chains.editTree(hash, x.findChain(x.arena.getLink(ref), hash), ref, edit)
}

// editTree applies edit to old, which is 0 or a tree that the table has under hash.
func (t *table) editTree(hash uint64, old, member reference, edit treeEdit) {
	if edited := edit(t.arena, old, member); old == 0 {
		t.insertEntry(hash, edited)
	} else if edited != old {
		t.replaceEntry(old, edited)
	}
}

func (x *Index) hashLink(granteeHash uint32, patternHash uint64, member *link) uint64 {
	return hashChain(granteeHash, patternHash, x.hasher.hashAction(x.arena.getName(member.name).getText()))
}

// editTrees applies edit to each tree that has a link of a published grant or membership.
func (x *Index) editTrees(ref reference, edit treeEdit) {
	grant := x.arena.getGrant(ref)
	if grant.hasFlag(flagMembership) {
		x.editMembership(getLinkReference(ref, 0), edit)
		return
	}
	granteeHash, patternHash := x.arena.getName(grant.subject).hash, x.hasher.hashGrantPattern(grant)
	for distance := range int(grant.linkCount) {
		member := getLinkReference(ref, distance)
		x.editChain(member, x.hashLink(granteeHash, patternHash, x.arena.getLink(member)), edit)
	}
	if x.arena.getName(grant.subject).isGroup {
		groupGrantWriter{x}.editGroupGrant(ref, patternHash, edit)
	}
}
