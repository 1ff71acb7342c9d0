package audit

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"math/bits"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/wire"
	"polaris.example/grantd/internal/wire/frame"
)

// A segment's summary is a blocked Bloom filter. Each block is a frame, so a lookup
// reads and verifies one block. About 1 in 1,500 absent keys is a false positive.
const (
	filterBlockBytes = 128
	filterFrameBytes = frame.HeaderSize + filterBlockBytes
	filterBitsPerKey = 16
	filterProbeCount = 9
	// Beyond maxSeparateReadCount keys, one read of the whole filter is faster than one read for each.
	maxSeparateReadCount = 64
)

// keyKind is the first byte of a filter key.
type keyKind string

const (
	keySubject  keyKind = "s"
	keyGroup    keyKind = "g"
	keyResource keyKind = "r"
	// keyDirectory is a path with a resource strictly below it.
	keyDirectory  keyKind = "d"
	keyBreakGlass keyKind = "b"
	keySecurity   keyKind = "!"
)

func (k keyKind) hashKey(value string) uint64 { return xxhash.Sum64String(string(k) + value) }

// widenWildcards returns the narrowest pattern without a "*" segment that covers pattern.
func widenWildcards(pattern model.Pattern) string {
	if !pattern.HasWildcards {
		return pattern.Text
	}
	root, _, _ := strings.Cut("/"+pattern.Text+"/", "/"+model.AnySegment+"/")
	return (root + model.SubtreeSuffix)[1:]
}

// SearchKeys has lists of key hashes. A segment can match only if it has a key of each list.
type SearchKeys [][]uint64

// NewSearchKeys returns the keys of a query. subject replaces that of request.
// Each of inheritedGroups can match instead of the subject, or without a subject instead of the group.
func NewSearchKeys(subject string, request *pb.QueryAuditRequest, inheritedGroups ...string) (keys SearchKeys) {
	if request.GetBreakGlassOnly() {
		keys = append(keys, []uint64{keyBreakGlass.hashKey("")})
	}
	if request.GetSecurityOnly() {
		keys = append(keys, []uint64{keySecurity.hashKey("")})
	}
	var inherited []uint64
	for _, group := range inheritedGroups {
		inherited = append(inherited, keyGroup.hashKey(group))
	}
	if subject != "" {
		keys, inherited = append(keys, append(inherited, keySubject.hashKey(subject))), nil
	}
	if request.GetGroup() != "" {
		keys = append(keys, append(inherited, keyGroup.hashKey(request.GetGroup())))
	}
	if resource := widenWildcards(model.NewPattern(request.GetResource())); resource != "" && resource != model.AllResources {
		var alternatives []uint64
		path, isSubtree := strings.CutSuffix(resource, "/"+model.AllResources)
		if isSubtree {
			alternatives = append(alternatives, keyDirectory.hashKey(path))
		}
		for _, pattern := range model.ListCoveringPatterns(path) {
			alternatives = append(alternatives, keyResource.hashKey(pattern))
		}
		keys = append(keys, alternatives)
	}
	return keys
}

// filterBuilder collects the key hashes of a segment.
type filterBuilder struct {
	// partitions divides the keys by their first byte, so that no sort takes long.
	partitions [256][]uint64
	// recentKeys is a direct-mapped cache that drops most repetitions.
	recentKeys [1024]uint64
	keyText    []byte
	// floor is that of the record whose changes are being added.
	floor           model.Time
	hasPolicyChange bool
	broadGrantsEnd  model.Time
	blocks          [][filterBlockBytes]byte
	// hasOnlyRequiredValidityKeys limits the keys of changes to those for past lookups that version 0.5.0 has added too.
	hasOnlyRequiredValidityKeys bool
}

func (b *filterBuilder) reset() {
	for position, keys := range &b.partitions {
		b.partitions[position] = keys[:0]
	}
	clear(b.recentKeys[:])
	b.hasPolicyChange, b.broadGrantsEnd = false, 0
	b.recentKeys[0] = 1 // The key 0 is not cached either.
}

// addKey adds kind.hashKey(value).
func (b *filterBuilder) addKey(kind keyKind, value []byte) {
	b.keyText = append(append(b.keyText[:0], kind...), value...)
	key := xxhash.Sum64(b.keyText)
	if recent := &b.recentKeys[key%uint64(len(b.recentKeys))]; *recent != key {
		*recent = key
		b.partitions[key>>56] = append(b.partitions[key>>56], key)
	}
}

func (b *filterBuilder) addChange(change parsedChange) {
	resource := change.resource
	if change.hasWildcards {
		resource = []byte(widenWildcards(model.Pattern{Text: string(resource), HasWildcards: true}))
	}
	if b.hasOnlyRequiredValidityKeys {
		if change.kind != pb.Change_SUBJECT_REINSTATED {
			b.addValidityKeys(change, resource)
		}
		return
	}
	if len(change.group) > 0 {
		b.addKey(keyGroup, change.group)
		b.addKey(keyGroup, change.memberGroup)
	}
	b.addValidityKeys(change, resource)
	b.addKey(keySubject, change.subject)
	b.addKey(keyResource, resource)
	for end, character := range resource {
		if character == '/' && string(resource[end+1:]) != model.AllResources {
			b.addKey(keyDirectory, resource[:end])
		}
	}
	if change.isBreakGlass {
		b.addKey(keyBreakGlass, nil)
	}
}

// buildBlocks returns the filter, which is valid until the next call.
func (b *filterBuilder) buildBlocks(afterStep func()) [][filterBlockBytes]byte {
	keyCount := 0
	for position, keys := range &b.partitions {
		slices.Sort(keys)
		b.partitions[position] = slices.Compact(keys)
		keyCount += len(b.partitions[position])
		afterStep()
	}
	b.blocks = append(b.blocks[:0], make([][filterBlockBytes]byte, 1+keyCount*filterBitsPerKey/(8*filterBlockBytes))...)
	for _, keys := range &b.partitions {
		for _, key := range keys {
			block, positions := locateKey(key, uint32(len(b.blocks)))
			for _, position := range positions {
				b.blocks[block][position/8] |= 1 << (position % 8)
			}
		}
		afterStep()
	}
	return b.blocks
}

// locateKey returns the block of key, and its bits within that block.
func locateKey(key uint64, blockCount uint32) (block uint64, positions [filterProbeCount]uint64) {
	const multiplier, positionShift = 0x9e3779b97f4a7c15, 64 - 10
	block, _ = bits.Mul64(key, uint64(blockCount))
	for probe := range positions {
		key *= multiplier
		positions[probe] = key >> positionShift
	}
	return block, positions
}

func hasAllBits(block []byte, positions [filterProbeCount]uint64) bool {
	return !slices.ContainsFunc(positions[:], func(position uint64) bool { return block[position/8]&(1<<(position%8)) == 0 })
}

// MayMatch reads the filter of the segment with the given header, and returns false if no record matches keys.
func (keys SearchKeys) MayMatch(segment io.ReaderAt, header *wire.SegmentHeader) (bool, error) {
	for _, alternatives := range keys {
		isPresent, filterOffset := false, int64(frame.HeaderSize+header.SizeVT())
		if len(alternatives) > maxSeparateReadCount {
			start := make([]byte, min(filterOffset+int64(header.FilterBlockCount)*filterFrameBytes, MaxSegmentBytes))
			if _, err := segment.ReadAt(start, 0); err != nil {
				return false, fmt.Errorf("read the filter: %w", err)
			}
			segment = bytes.NewReader(start)
		}
		for _, key := range alternatives {
			block, positions := locateKey(key, header.FilterBlockCount)
			offset := filterOffset + int64(block)*filterFrameBytes
			payload, err := frame.Read(io.NewSectionReader(segment, offset, filterFrameBytes), nil, filterBlockBytes)
			if err != nil || len(payload) != filterBlockBytes {
				return false, fmt.Errorf("filter block %d has %d bytes: %w", block, len(payload), cmp.Or(err, frame.ErrInvalid))
			}
			isPresent = isPresent || hasAllBits(payload, positions)
		}
		if !isPresent {
			return false, nil
		}
	}
	return true, nil
}
