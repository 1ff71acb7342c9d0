package state

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/storage/pebblekv"
)

// seekCounter counts the seeks in the listings.
type seekCounter struct {
	kv.Snapshot
	seekCount int
}

func (c *seekCounter) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	if lower[0] == prefixListing {
		c.seekCount++
	}
	return c.Snapshot.Scan(lower, upper, visit)
}

func (c *seekCounter) SeekKeys(target []byte, visit func(key []byte) []byte) error {
	return c.Snapshot.SeekKeys(target, func(key []byte) []byte {
		c.seekCount++
		return visit(key)
	})
}

// listCascadeEnds describes each end in the audit log as "grant ID@index", in ascending order.
func (f *fixture) listCascadeEnds() (ends []string, seekCount int) {
	reader := f.newReader()
	counter := &seekCounter{Snapshot: reader.snapshot}
	reader.snapshot, reader.reader = counter, counter
	records, err := audit.DecodeSegment(f.sealSegment(&audit.SegmentBuilder{}, reader, 1, 1<<30))
	requireNoError(f, err)
	for _, record := range records {
		for _, end := range record.CascadeEnds {
			ends = append(ends, fmt.Sprint(end.Change.GrantId, "@", record.Record.Index))
		}
	}
	slices.Sort(ends)
	return ends, counter.seekCount
}

func TestRevokesWithoutDescendantsCostNoSeekEach(t *testing.T) {
	f := newFixture(t)
	for number := range 1000 {
		f.expectWrite("admin", f.newRevoke(f.issueGrant("alice", time.Duration(1+number)*10*time.Minute)), succeeded)
	}
	ends, seekCount := f.listCascadeEnds()
	requireEqual(t, "end count", len(ends), 0)
	if bucketCount := len(f.newReader().listings.listBuckets(0)); seekCount > 2*bucketCount {
		t.Fatalf("1,000 revokes took %d seeks, expected at most 2 for each of the %d buckets", seekCount, bucketCount)
	}
}

func TestCascadesOfRandomTreesMatchTheRevokedIndexes(t *testing.T) {
	f := newFixture(t)
	var grants []*pb.Grant
	isNamed := map[*pb.Grant]bool{}
	for range 3000 {
		kind := f.random.IntN(10)
		if kind < 2 || len(grants) == 0 {
			grants = append(grants, f.issueGrant("alice", time.Duration(1+f.random.IntN(100))*time.Hour))
			continue
		}
		switch target := grants[f.random.IntN(len(grants))]; {
		case f.getRevokedIndex(target) != 0:
		case kind == 2:
			f.expectWrite("admin", f.newRevoke(target), succeeded)
			isNamed[target] = true
		case target.DelegationDepth > 0:
			write := f.newDelegation(target, "bob")
			write.GetDelegate().ExpiresAt = f.now.Add(target.ExpiresAt.AsTime().Sub(f.now.ToTime()) / time.Duration(kind)).ToProto()
			grants = append(grants, f.expectWrite(target.Subject, write, succeeded).Grant)
		}
	}
	var expected []string
	for _, grant := range grants {
		if revokedIndex := f.getRevokedIndex(grant); revokedIndex != 0 && !isNamed[grant] {
			expected = append(expected, fmt.Sprint(grant.GrantId, "@", revokedIndex))
		}
	}
	slices.Sort(expected)
	if ends, _ := f.listCascadeEnds(); len(expected) < 50 || !slices.Equal(ends, expected) {
		t.Fatalf("the ends are %v, expected %v, and at least 50", ends, expected)
	}
}

// BenchmarkResolveCascades seals 1,000 revokes of delegable grants on Pebble, among 200,000 such grants with two delegations each.
func BenchmarkResolveCascades(b *testing.B) {
	const batchSize, batchCount = 1000, 200
	volume, err := pebblekv.OpenVolume(b.TempDir(), pebblekv.Options{})
	requireNoError(b, err)
	store := openStore(b, volume)
	b.Cleanup(func() { requireNoError(b, store.Close()) })
	f := newFixtureOnStore(b, store)
	var revokes []*pb.Write
	for range batchCount {
		var writes, delegations []*pb.Write
		for range batchSize {
			writes = append(writes, f.newGrant("admin", time.Minute+time.Duration(f.random.Int64N(int64(time.Hour<<f.random.IntN(9))))))
		}
		for position, result := range f.applyWrites("admin", writes...) {
			delegations = append(delegations, f.newDelegation(result.Grant, "bob"), f.newDelegation(result.Grant, "carol"))
			if position < batchSize/batchCount {
				revokes = append(revokes, f.newRevoke(result.Grant))
			}
		}
		requireEqual(b, "error of a delegation", f.applyWrites("admin", delegations...)[0].Error.GetMessage(), "")
	}
	f.applyWrites("admin", revokes...)
	var builder audit.SegmentBuilder
	reader := f.newReader()
	b.ReportAllocs()
	for b.Loop() {
		f.sealSegment(&builder, reader, reader.summary.audit.GetLastSequence(), 1)
	}
}
