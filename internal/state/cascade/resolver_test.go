package cascade_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/kv"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/storage/pebblekv"
)

// seekCounter counts the seeks in the listings.
type seekCounter struct {
	kv.Snapshot
	seekCount int
}

func (c *seekCounter) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	if lower[0] == keyspace.PrefixListing {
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

// seekCountingStore returns its one snapshot through counter.
type seekCountingStore struct {
	kv.Store
	counter *seekCounter
}

func (s seekCountingStore) NewSnapshot() (kv.Snapshot, error) {
	snapshot, err := s.Store.NewSnapshot()
	s.counter.Snapshot = snapshot
	return s.counter, err
}

// listCascadeEnds describes each end in the audit log as "grant ID@index", in ascending order.
func listCascadeEnds(f *statetest.Fixture) (ends []string, seekCount int) {
	counter := &seekCounter{}
	f.ReplaceMachineStore(seekCountingStore{f.Store, counter})
	reader := f.NewReader()
	f.ReplaceMachineStore(f.Store)
	records, err := audit.DecodeSegment(f.SealSegment(&audit.SegmentBuilder{}, reader, 1, 1<<30))
	testutil.RequireNoError(f, err)
	for _, record := range records {
		for _, end := range record.CascadeEnds {
			ends = append(ends, fmt.Sprint(end.Change.GrantId, "@", record.Record.Index))
		}
	}
	slices.Sort(ends)
	return ends, counter.seekCount
}

func TestRevokesWithoutDescendantsCostNoSeekEach(t *testing.T) {
	f := statetest.NewFixture(t)
	for number := range 1000 {
		f.ExpectWrite("admin", f.NewRevoke(f.IssueGrant("alice", time.Duration(1+number)*10*time.Minute)), statetest.Succeeded)
	}
	ends, seekCount := listCascadeEnds(f)
	testutil.RequireEqual(t, "end count", len(ends), 0)
	if bucketCount := len(f.OpenTables().Listings.ListBuckets(0)); seekCount > 2*bucketCount {
		t.Fatalf("1,000 revokes took %d seeks, expected at most 2 for each of the %d buckets", seekCount, bucketCount)
	}
}

func TestCascadesOfRandomTreesMatchTheRevokedIndexes(t *testing.T) {
	f := statetest.NewFixture(t)
	var grants []*pb.Grant
	isNamed := map[*pb.Grant]bool{}
	for range 3000 {
		kind := f.Random.IntN(10)
		if kind < 2 || len(grants) == 0 {
			grants = append(grants, f.IssueGrant("alice", time.Duration(1+f.Random.IntN(100))*time.Hour))
			continue
		}
		switch target := grants[f.Random.IntN(len(grants))]; {
		case f.GetRevokedIndex(target) != 0:
		case kind == 2:
			f.ExpectWrite("admin", f.NewRevoke(target), statetest.Succeeded)
			isNamed[target] = true
		case target.DelegationDepth > 0:
			write := f.NewDelegation(target, "bob")
			write.GetDelegate().ExpiresAt = f.Now.Add(target.ExpiresAt.AsTime().Sub(f.Now.ToTime()) / time.Duration(kind)).ToProto()
			grants = append(grants, f.ExpectWrite(target.Subject, write, statetest.Succeeded).Grant)
		}
	}
	var expected []string
	for _, grant := range grants {
		if revokedIndex := f.GetRevokedIndex(grant); revokedIndex != 0 && !isNamed[grant] {
			expected = append(expected, fmt.Sprint(grant.GrantId, "@", revokedIndex))
		}
	}
	slices.Sort(expected)
	if ends, _ := listCascadeEnds(f); len(expected) < 50 || !slices.Equal(ends, expected) {
		t.Fatalf("the ends are %v, expected %v, and at least 50", ends, expected)
	}
}

// BenchmarkResolveCascades seals 1,000 revokes of delegable grants on Pebble, among 200,000 such grants with two delegations each.
func BenchmarkResolveCascades(b *testing.B) {
	const batchSize, batchCount = 1000, 200
	volume, err := pebblekv.OpenVolume(b.TempDir(), pebblekv.Options{})
	testutil.RequireNoError(b, err)
	store := statetest.OpenStore(b, volume)
	b.Cleanup(func() { testutil.RequireNoError(b, store.Close()) })
	f := statetest.NewFixtureOnStore(b, store)
	var revokes []*pb.Write
	for range batchCount {
		var writes, delegations []*pb.Write
		for range batchSize {
			writes = append(writes, f.NewGrant("admin", time.Minute+time.Duration(f.Random.Int64N(int64(time.Hour<<f.Random.IntN(9))))))
		}
		for position, result := range f.ApplyWrites("admin", writes...) {
			delegations = append(delegations, f.NewDelegation(result.Grant, "bob"), f.NewDelegation(result.Grant, "carol"))
			if position < batchSize/batchCount {
				revokes = append(revokes, f.NewRevoke(result.Grant))
			}
		}
		testutil.RequireEqual(b, "error of a delegation", f.ApplyWrites("admin", delegations...)[0].Error.GetMessage(), "")
	}
	f.ApplyWrites("admin", revokes...)
	var builder audit.SegmentBuilder
	reader := f.NewReader()
	b.ReportAllocs()
	for b.Loop() {
		f.SealSegment(&builder, reader, reader.GetSummary().GetLastAuditSequence(), 1)
	}
}

// Routine and security events share no audit record, so the repeated removal is in several records of one entry.
func TestRepeatedRemovalListsEachEndOnceInItsEntry(t *testing.T) {
	for _, removal := range []string{"revoke", "revoke_subject"} {
		f := statetest.NewFixture(t)
		root := f.IssueGrant("alice", time.Hour)
		f.ExpectWrite("alice", f.NewDelegation(root, "bob"), statetest.Succeeded)
		var writes []*pb.Write
		expectedEndCount := 1
		for number := range 4 {
			write := f.NewRevoke(root)
			if removal == "revoke_subject" {
				write, expectedEndCount = f.ParseWrite(`revoke_subject {subject: "alice"}`), 2
			}
			writes = append(writes, write, f.ParseWrite(`create_group {group: "team%d"}`, number), f.NewGrant("carol", time.Hour))
		}
		firstSequence := f.Machine.GetSummary().GetLastAuditSequence() + 1
		f.ApplyWrites("admin", writes...)
		page, err := f.NewReader().QueryAudit(statetest.NewCaller("admin"), &pb.QueryAuditRequest{Subject: "bob"})
		testutil.RequireNoError(t, err)
		matches := slices.DeleteFunc(page.Matches, func(match *pb.AuditMatch) bool { return !match.ByCascade })
		testutil.RequireEqual(t, "ends in the search after "+removal, len(matches), 1)
		ends, _ := listCascadeEnds(f)
		testutil.RequireEqual(t, "ends in one segment after "+removal, len(ends), expectedEndCount)
		records, err := audit.DecodeSegment(f.SealSegment(&audit.SegmentBuilder{}, f.NewReader(), firstSequence+1, 1<<30))
		testutil.RequireNoError(t, err)
		for _, record := range records {
			testutil.RequireEqual(t, "ends in a segment that starts after the first "+removal, len(record.CascadeEnds), 0)
		}
	}
}
