package index

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// TestSearchSurvivesConcurrentSplits pauses a search at its first candidate,
// while the writer moves the entry that it is looking for.
func TestSearchSurvivesConcurrentSplits(t *testing.T) {
	x := New()
	blocks := &x.arena
	blocks.AllocateBlock(wordBytes)
	var entries table
	// All entries have one tag, and entry n has the hash n.
	entries.attachTable(x, tableNames, wordBytes, func(entry reference) uint64 { return uint64(entry) })
	entries.addFirstBuckets()
	insertRange := func(first, last reference) {
		for entry := first; entry <= last; entry++ {
			entries.insertEntry(uint64(entry), entry)
		}
	}
	insertRange(1, 10)
	const target = 10
	found := entries.findEntry(target, func(entry reference) bool {
		if entries.entryCount == 10 {
			insertRange(11, 100)
		}
		return entry == target
	})
	if found != target {
		t.Errorf("findEntry returned %d, expected %d", found, target)
	}
}

func TestEqualHashIsNotAMatch(t *testing.T) {
	f := newFixture()
	ref := f.grants.findID(f.addGrant(model.ID{}, newQuery("alice", "read", "a/*"), time.Hour))
	if f.findName("alicf", f.hasher.hashText("alice")) != 0 {
		t.Error("another name with the subject's hash is found")
	}
	for _, other := range []model.Record{
		{Subject: "alicf", Permission: model.Permission{Resource: "a/*", Actions: []string{"read"}}},
		{Subject: "alice", Permission: model.Permission{Resource: "b/*", Actions: []string{"read"}}},
		{Subject: "alice", Permission: model.Permission{Resource: "a/*/**", Actions: []string{"read"}}},
		{Subject: "alice", Permission: model.Permission{Resource: "a/*", Actions: []string{"read"}, HasWildcards: true}},
		{Subject: "alice", Permission: model.Permission{Resource: "a/*", Actions: []string{"reae"}}},
	} {
		// The valid grant's chain is also filed under the hash of a revoked grant's.
		id := f.addRecord(other)
		f.revokeGrant(id)
		patternHash := f.hasher.hashGrantPattern(f.arena.getGrant(f.grants.findID(id)))
		hash := hashChain(uint32(f.hasher.hashText(other.Subject)), patternHash, f.hasher.hashAction(other.Actions[0]))
		f.chains.insertEntry(hash, getLinkReference(ref, 0))
		query := newQuery(other.Subject, other.Actions[0], strings.ReplaceAll(other.Resource, "**", "c"))
		if other.HasWildcards {
			query.Resource = "a/b"
		}
		f.expectDecision(t, query, pb.Reason_REVOKED, id, f.index)
	}
}

func TestReservedTableHoldsAnyNumberOfEntries(t *testing.T) {
	const entryCount = 1000
	for _, reservedCount := range []uint64{0, 14, 21, 28, 448, 500, entryCount, 5 * entryCount} {
		var entries table
		getHash := func(entry reference) uint64 { return uint64(entry) * goldenRatio }
		x := New()
		blocks := &x.arena
		blocks.AllocateBlock(wordBytes)
		entries.attachTable(x, tableNames, wordBytes, getHash)
		entries.addFirstBuckets()
		entries.reserveBuckets(reservedCount)
		if capacity := uint64(entries.bucketCount.Load()+1) * entriesPerBucket; capacity <= reservedCount {
			t.Fatalf("the table holds fewer than %d entries, expected %d", capacity, reservedCount)
		}
		// A split computes the address of each entry, so the entries must be blocks of the arena.
		inserted := make([]reference, entryCount)
		for index := range inserted {
			inserted[index] = blocks.AllocateBlock(wordBytes)
			entries.insertEntry(getHash(inserted[index]), inserted[index])
		}
		for _, expected := range inserted {
			if found := entries.findEntry(getHash(expected), func(entry reference) bool { return entry == expected }); found != expected {
				t.Fatalf("with %d reserved entries, findEntry returned %d, expected %d", reservedCount, found, expected)
			}
		}
	}
}

func TestHasPatternAgreesWithFormatPattern(t *testing.T) {
	f, random, matchCount := newFixture(), rand.New(rand.NewPCG(1, 1)), 0
	drawPath := func() (string, model.Shape) {
		segments := make([]string, 1+random.IntN(4))
		for position := range segments {
			segments[position] = pickOne(random, "a", "a", "a", "ab", "*", "*a")
		}
		count := 1 + random.IntN(len(segments))
		shape := model.Shape{Wildcards: 1 + random.Uint64N(1<<count-1), SegmentCount: uint8(count), IsSubtree: true}
		return strings.Join(segments, "/"), shape
	}
	for range 20_000 {
		storedPath, storedShape := drawPath()
		stored := model.NewPattern(storedShape.FormatPattern(storedPath))
		id := f.addRecord(
			model.Record{Subject: "alice", Permission: model.Permission{Resource: stored.Text, HasWildcards: true, Actions: []string{"read"}}},
		)
		path, shape := drawPath()
		r, p := newFloorReader(f.Index, model.Horizon{}), probe{Query: model.Query{Resource: path}}
		key := r.newPatternKey(p.getPath(), shape)
		expected := shape == stored.GetShape() && shape.FormatPattern(path) == stored.Text
		if actual := r.hasPattern(f.arena.getGrant(f.grants.findID(id)), &key, &p); actual != expected {
			t.Fatalf("hasPattern(%q, %+v, %q) = %v, expected %v", stored.Text, shape, path, actual, expected)
		}
		if expected {
			matchCount++
		}
	}
	if matchCount < 100 {
		t.Errorf("%d patterns matched, expected at least 100", matchCount)
	}
}
