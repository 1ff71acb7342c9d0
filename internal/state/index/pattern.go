package index

import (
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"math/bits"

	"github.com/zeebo/xxh3"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/index/allocator"
)

// hasher has a seed, which keeps callers from choosing colliding keys. No result depends on it.
// Package maphash only draws it: its hashes differ between processes, and a reader can be in another process.
type hasher struct {
	seed uint64
	// allActionsHash also seeds the hashes of numbers.
	allActionsHash uint64
}

func newHasher() hasher {
	seed := maphash.String(maphash.MakeSeed(), "")
	return hasher{seed, xxh3.HashStringSeed(model.AllActions, seed)}
}

func (h *hasher) hashText(text string) uint64 { return xxh3.HashStringSeed(text, h.seed) }

func (h *hasher) hashSequence(sequence uint64) uint64 {
	return mixHashes(mixHashes(sequence^h.allActionsHash, goldenRatio), goldenRatio)
}

// hashAction returns the part that an action or an action set key has in the hash of a chain.
func (h *hasher) hashAction(action string) uint32 {
	if getActionClass(action) == classShared {
		return uint32(h.allActionsHash)
	}
	return uint32(h.hashText(action))
}

// subtreeHashBit is all that the hashes of "a" and "a/**" differ in. It is part of the tag, so one bucket has both.
const subtreeHashBit = 1 << 63

func (h *hasher) hashSubtree(root string) uint64 { return h.hashText(root) ^ subtreeHashBit }

// newPatternKey returns the pattern of a shape that covers path, which the shape fits.
func (h *hasher) newPatternKey(path *splitPath, shape model.Shape) patternKey {
	key := patternKey{wildcards: shape.Wildcards}
	key.rootLength = uint16(len(path.getSegments(0, int(shape.SegmentCount))))
	start := 0
	for wildcards := shape.Wildcards; wildcards != 0; wildcards = wildcards >> start << start {
		position, end := findFirstRun(wildcards)
		key.flags = flagWildcards
		key.hash = mixHashes(key.hash^wildcards^h.hashText(path.getSegments(start, position)), goldenRatio)
		start = end
	}
	rest := path.getSegments(start, int(shape.SegmentCount))
	if shape.IsSubtree {
		key.hash, key.flags = key.hash^h.hashSubtree(rest), key.flags|flagSubtree
	} else {
		key.hash ^= h.hashText(rest)
	}
	return key
}

func (r *reader) newPatternKey(path *splitPath, shape model.Shape) patternKey {
	r.meter.countSteps(bits.OnesCount64(getRunStarts(shape.Wildcards)) / wildcardRunsPerStep)
	return r.index.hasher.newPatternKey(path, shape)
}

// getRunStarts returns a bit for each wildcard that does not follow another.
func getRunStarts(wildcards uint64) uint64 { return wildcards &^ (wildcards << 1) }

// findFirstRun returns the segments, [start, end), of the first run of wildcards.
func findFirstRun(wildcards uint64) (start, end int) {
	start = bits.TrailingZeros64(wildcards)
	return start, start + bits.TrailingZeros64(^(wildcards >> start))
}

func (h *hasher) hashGrantPattern(grant *storedGrant) uint64 {
	switch {
	case grant.hasFlag(flagWildcards):
		var root splitPath
		root.setText(grant.getRoot())
		return h.newPatternKey(&root, grant.getShape()).hash
	case grant.hasFlag(flagSubtree):
		return h.hashSubtree(grant.getRoot())
	default:
		return h.hashText(grant.getRoot())
	}
}

// splitPath is a valid path with the positions of its segments.
type splitPath struct {
	text         string
	segmentCount int
	// starts has the offset of each segment, and then len(text)+1.
	starts [model.MaxResourceSegments + 1]uint16
}

func (p *splitPath) setText(text string) {
	count := 1
	for offset := 0; offset < len(text); offset += wordBytes {
		for slashes := matchBytes(loadPaddedWord(text, offset), '/'); slashes != 0; slashes &= slashes - 1 {
			p.starts[count] = uint16(offset + bits.TrailingZeros32(slashes) + 1)
			count++
		}
	}
	p.text, p.segmentCount, p.starts[count] = text, count, uint16(len(text)+1)
}

// loadPaddedWord returns the bytes of text from offset on in little-endian order, with zeros after its end.
func loadPaddedWord(text string, offset int) uint64 {
	if len(text) < wordBytes {
		var padded [wordBytes]byte
		copy(padded[:], text)
		return binary.LittleEndian.Uint64(padded[:])
	}
	start := min(offset, len(text)-wordBytes)
	return binary.LittleEndian.Uint64(aliasAsBytes(text)[start:]) >> (8 * (offset - start))
}

// getSegments returns the segments in [start, end).
func (p *splitPath) getSegments(start, end int) string {
	if start == end {
		return ""
	}
	return p.text[p.starts[start] : p.starts[end]-1]
}

// template is a shape with wildcards, for which checks have to probe.
type template struct {
	shape model.Shape
	// classes has a bit for each class of chains that has had this shape.
	classes  uint32
	useCount uint32 // Belongs to the writer.
}

// countTemplate adds delta, 1 or -1, to the uses of a template. The list has it while it has uses.
func countTemplate(a *arena, templates *sortedList[template], shape model.Shape, classes uint32, delta int) {
	compare := func(other *template) int {
		return cmp.Or(cmp.Compare(other.shape.Wildcards, shape.Wildcards), cmp.Compare(encodeShapeEnd(other.shape), encodeShapeEnd(shape)))
	}
	found := templates.findFirst(a, compare)
	if found == nil || found.shape != shape {
		templates.putElement(a, compare, template{shape, classes, 1})
		return
	}
	allocator.MarkWritten(&a.Allocator, found).useCount += uint32(delta)
	if found.useCount == 0 {
		templates.deleteElement(a, compare)
	} else if classes&^found.classes != 0 {
		templates.putElement(a, compare, template{shape, classes | found.classes, found.useCount})
	}
}

func encodeShapeEnd(shape model.Shape) int {
	if shape.IsSubtree {
		return -int(shape.SegmentCount)
	}
	return int(shape.SegmentCount)
}

// countGranteePattern makes the checks of a grant's grantee probe for its chains if delta is 1, and undoes that if it is -1.
func countGranteePattern(a *arena, grant *storedGrant, delta int) {
	grantee, bit := a.editName(grant.subject), uint64(1)<<(grant.rootLength%32)
	if grant.hasFlag(flagSubtree) {
		bit <<= 32
	}
	for _, member := range grant.getLinks() {
		if class := getActionClass(a.getName(member.name).getText()); grant.hasFlag(flagWildcards) {
			countTemplate(a, &grantee.templates, grant.getShape(), 1<<class, delta)
		} else if grantee.patternLengths[class].Load()&bit == 0 {
			grantee.patternLengths[class].Or(bit)
		}
	}
}
