package auditarchive

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/google/uuid"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

// newSealedFixture has a grant to root that has left the state.
func newSealedFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.applyWrites("admin", f.newGrant("root", "**"))
	f.sendGrants("admin")
	return f
}

func TestGrantStaysSearchableAndVerifiableFor90Days(t *testing.T) {
	f := newSealedFixture(t)
	f.advanceTime(90*day - time.Minute)
	f.a = f.newVoter("a1", f.a.options.Directory)
	f.a.expectHistory("root", 0, "FETCHING")
	f.a.runUntilIdle()
	f.a.expectHistory("root", 1, "")
	f.a.expectCompleteExport()
	for _, pageSize := range []uint32{333, 1000} {
		matches, _ := f.a.queryAudit(&pb.QueryAuditRequest{Subject: "bulk", PageSize: pageSize})
		distinctIDs := map[string]bool{}
		for _, match := range matches {
			distinctIDs[match.Event.Change.GrantId] = true
		}
		testutil.RequireEqual(t, "match count and distinct count", [2]int{len(matches), len(distinctIDs)}, [2]int{2000, 2000})
	}

	// The cluster's time alone deletes nothing.
	hostTime := f.now.ToTime()
	f.b.maintainer.readClock = func() time.Time { return hostTime }
	f.advanceTime(time.Hour)
	f.a.expectHistory("root", 0, "EXPIRED")
	f.b.expectHistory("root", 1, "")
	_, causes := f.a.queryAudit(&pb.QueryAuditRequest{StartTime: f.now.Add(-89 * day).ToProto()})
	testutil.RequireEqual(t, "gaps within the retention", causes, "")
}

func TestStateKeepsRecordsUntilTheyAreSealed(t *testing.T) {
	f := newFixture(t)
	f.a.isDown, f.b.isDown = true, true
	f.applyWrites("admin", f.newGrant("root", "**"))
	f.sendGrants("admin")
	f.a.expectHistory("root", 1, "")
	f.a.runUntilIdle()
	f.a.expectCompleteExport()
}

func TestBudgetDropsTheOldestAndRefusedWritesDropNothing(t *testing.T) {
	f := newSealedFixture(t)
	f.advanceTime(maxUnsealedAge)
	f.a.options.MaxBytes = f.a.GetStatus().SizeBytes
	for range 3 {
		f.sendGrants("unprivileged")
		f.advanceTime(time.Hour)
	}
	f.a.expectHistory("root", 1, "")
	f.a.expectCompleteExport()
	matches, _ := f.a.queryAudit(&pb.QueryAuditRequest{Subject: "unprivileged"})
	testutil.RequireEqual(t, "periods in which the quota was used up", len(audit.DescribeOmissions(matches, nil)), 3)
	testutil.RequireEqual(t, "at most 256 refused writes of 1 KB are recorded in each", len(matches) <= 3*256, true)

	f.applyWrites("admin", f.newGrant("late", "**"))
	f.advanceTime(maxUnsealedAge)
	f.a.expectHistory("root", 0, "OVER_BUDGET")
	f.a.expectHistory("late", 1, "OVER_BUDGET")
	status := f.a.GetStatus()
	testutil.RequireEqual(
		t,
		"the status is within the budget and reports the drop",
		status.SizeBytes <= status.BudgetBytes && status.OverBudgetRecordCount > 0,
		true,
	)
	f.a.options.MaxBytes = 0
	f.a.runUntilIdle()
	f.a.expectCompleteExport()
}

func TestVoterFetchesWhatItLacks(t *testing.T) {
	f := newSealedFixture(t)
	f.b.isDown = true
	f.a = f.newVoter("a1", t.TempDir())
	f.a.runUntilIdle()
	f.a.expectHistory("root", 0, "FETCHING")
	reader := f.a.NewReader()
	_, err := reader.ExportAudit(newCaller("admin"), &pb.ExportAuditRequest{StartSequence: 3})
	testutil.RequireEqual(t, "reason", apierror.From(err).Reason, apierror.Recovering)
	testutil.RequireNoError(t, reader.Close())
	f.b.isDown = false
	f.advanceTime(fetchRetryDelay)
	f.a.expectHistory("root", 1, "")
	f.a.expectCompleteExport()

	// An image leaves a gap between the old segments and the state.
	f.a.isDown = true
	f.applyWrites("admin", f.newGrant("root", "**"))
	f.sendGrants("admin")
	f.a = f.newVoter("a1", f.a.options.Directory)
	f.a.runUntilIdle()
	f.a.expectHistory("root", 2, "")
	f.a.expectCompleteExport()

	f.a, f.b = f.newVoter("a1", t.TempDir()), f.newVoter("b1", t.TempDir())
	f.advanceTime(fetchRetryDelay)
	f.advanceTime(fetchRetryDelay)
	f.a.expectHistory("root", 0, "LOST")
}

func TestDamagedSegmentIsReportedAndFetchedAgain(t *testing.T) {
	f := newSealedFixture(t)
	first := f.a.catalog.Load().segments[1]
	path := f.a.getPath(first.SegmentHeader)
	intact := testutil.ReadFile(t, path)
	for _, offset := range []int{len(intact) - 1, first.SizeVT() + 20} {
		damaged := []byte(testutil.ReadFile(t, path))
		damaged[min(offset, len(damaged)-1)] ^= 1
		testutil.RequireNoError(t, os.WriteFile(path, damaged, 0o600))
		f.a.expectHistory("root", 0, "FETCHING")
		f.a.runUntilIdle()
		f.a.expectHistory("root", 1, "")
	}
}

func TestSegmentsOfAnAbandonedHistoryAreRejected(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	for _, newGrantRounds := range []int{0, 2} {
		f := newSealedFixture(t)
		survivingLog, directory := slices.Clone(f.log), f.a.options.Directory
		f.b.isDown = true
		f.applyWrites("admin", f.newGrant("abandoned", "**"))
		f.sendGrants("admin")

		f.log = survivingLog
		f.a, f.b = f.newVoter("a1", t.TempDir()), f.newVoter("b1", f.b.options.Directory)
		f.applyEntry(&wire.LogEntry{ColdStart: &wire.ColdStart{DataLoss: true}})
		f.advanceTime(time.Minute)
		f.advanceTime(maxUnsealedAge)
		for range newGrantRounds {
			f.sendGrants("admin")
		}
		f.a = f.newVoter("a1", directory)
		f.a.runUntilIdle()
		f.a.expectHistory("abandoned", 0, "")
		f.a.expectCompleteExport()
		rejected, _ := filepath.Glob(filepath.Join(directory, RejectedDirectoryName, "*"))
		testutil.RequireEqual(t, "the abandoned segments are kept", len(rejected) > 0, true)
	}
}

func TestHistoryShowsTheEndByCascade(t *testing.T) {
	f := newFixture(t)
	var expectedIDs []string
	for _, revokesSubject := range []bool{false, true} {
		alice := f.applyWrites("admin", f.newGrant("alice", "docs"))[0].Grant
		bob := f.applyWrites("alice", f.newDelegation(alice, "bob"))[0].Grant
		carol := f.applyWrites("bob", f.newDelegation(bob, "carol"), f.newDelegation(bob, "dave"))
		f.applyWrites("bob", f.newRevoke(carol[1].Grant))
		revoke := f.newRevoke(alice)
		if revokesSubject {
			revoke.Operation = &pb.Write_RevokeSubject{RevokeSubject: &pb.RevokeSubjectRequest{OperationId: f.newID(), Subject: "alice"}}
		}
		f.applyWrites("admin", f.newGrant("other", "docs"), revoke)
		f.applyWrites("admin", f.newRevoke(alice))
		expectedIDs = append(expectedIDs, carol[0].Grant.GrantId)
	}
	expectEnds := func(v *voter) {
		t.Helper()
		matches := v.expectHistory("carol", 4, "")
		for position, expected := range []string{
			"revoke_subject true GRANT_REVOKED " + expectedIDs[1], "revoke true GRANT_REVOKED " + expectedIDs[0],
		} {
			match := matches[2*position]
			testutil.RequireEqual(
				t,
				"end",
				fmt.Sprintf("%s %t %s %s", match.Operation, match.ByCascade, match.Event.Change.Kind, match.Event.Change.GrantId),
				expected,
			)
		}
		v.expectHistory("dave", 4, "") // They had ended before the cascade.
	}
	expectEnds(f.a)

	// b seals only after the grants have left the state.
	f.b.isDown = true
	f.advanceTime(maxUnsealedAge)
	f.advanceTime(day)
	f.advanceTime(tables.PurgePause)
	expectEnds(f.a)
	f.b.expectHistory("carol", 2, "CASCADE_UNKNOWNCASCADE_UNKNOWN")
	f.b.runUntilIdle()
	expectEnds(f.b)
}

func TestFilterSkipsOnlySegmentsWithoutAMatch(t *testing.T) {
	f := newFixture(t)
	for _, resource := range []string{"db/orders/2030", "db/orders/**", "db/users", "queue"} {
		f.applyWrites("admin", f.newGrant("alice", resource))
		f.advanceTime(maxUnsealedAge)
	}
	for resource, expectedCount := range map[string]int{
		"**": 4, "db/**": 3, "db": 0, "db/orders": 1, "db/orders/**": 2, "db/orders/2030": 2, "db/orders/2031/**": 1, "queue/**": 1, "mail": 0,
	} {
		request, readCount := &pb.QueryAuditRequest{Subject: "alice", Resource: resource}, 0
		for _, s := range f.a.catalog.Load().segments {
			_, costBytes, err := f.a.SearchSegment(s.SegmentHeader, audit.NewSearchKeys("alice", request), nil)
			testutil.RequireNoError(t, err)
			readCount += min(costBytes-filterCostBytes, 1)
		}
		matches, _ := f.a.queryAudit(request)
		testutil.RequireEqual(t, "matches and segments read for "+resource, [2]int{len(matches), readCount}, [2]int{expectedCount, expectedCount})
	}
}

// fillPolarisSegment sends 400 writes a second in 125 entries, until a has sealed them: 75% grants, 13% delegations and
// 12% revokes, for 128,000 subjects. Every operation ID is random, and every resource contains a random UUID.
func (f *fixture) fillPolarisSegment() (writeCount int) {
	f.a.maintainer.segmentBytes, f.b.isDown = segmentBytes, true
	services := []string{"billing", "storage", "compute", "search"}
	lifetimes := []time.Duration{15 * time.Minute, 15 * time.Minute, time.Hour, 12 * time.Hour}
	var grants, parents []*pb.Grant
	for ; f.a.GetStatus().SegmentCount < 2; f.now = f.now.Add(8*time.Millisecond + time.Duration(f.random.IntN(1e5))) {
		entry := &wire.LogEntry{Clock: f.newClockRecord()}
		entry.Clock.Evidence = append(entry.Clock.Evidence[:1:1], entry.Clock.Evidence...)
		for range 3 + f.random.IntN(5)/4 {
			subject := fmt.Sprintf("user:%d@polaris.example", f.random.IntN(128_000))
			write := f.newGrant(subject, "polaris/"+services[f.random.IntN(4)]+"/projects/"+uuid.Must(uuid.NewRandomFromReader(f.source)).String())
			switch request, kind := write.GetGrant(), f.random.IntN(100); {
			case kind < 6 || len(parents) == 0:
				request.Subject, request.Resource = "admin", request.Resource+"/**"
			case kind < 18 && len(grants) > 0:
				write = f.newRevoke(grants[f.random.IntN(len(grants))])
			case kind < 31:
				write = f.newDelegation(parents[f.random.IntN(len(parents))], subject)
			default:
				request.DelegationDepth, request.Ttl = 0, durationpb.New(lifetimes[f.random.IntN(4)])
				request.Actions = []string{"read", "write", "list"}[:1+f.random.IntN(3)]
			}
			entry.Proposals = append(entry.Proposals, &wire.Proposal{Caller: newCaller("admin"), Writes: []*pb.Write{write}})
		}
		for _, result := range f.applyEntry(entry) {
			if writeCount++; result.Grant.GetSubject() == "admin" {
				parents = append(parents, result.Grant)
			} else if result.Grant != nil {
				grants = append(grants, result.Grant)
			}
		}
	}
	return writeCount
}

func TestPolarisWriteTakesAtMost100Bytes(t *testing.T) {
	f := newFixture(t)
	writeCount := f.fillPolarisSegment()
	sealed := f.a.catalog.Load().segments[1]
	bytesPerWrite := float64(sealed.sizeBytes) / float64(writeCount)
	t.Logf("%d writes in %d records: %.1f bytes a write, of which the filter is %.1f",
		writeCount, sealed.LastSequence-sealed.FirstSequence+1, bytesPerWrite, float64(sealed.FilterBlockCount)*136/float64(writeCount))
	testutil.RequireEqual(t, "at most 100 bytes a write", bytesPerWrite <= 100, true)

	start := time.Now()
	_, _, err := f.a.SearchSegment(sealed.SegmentHeader, nil, []byte("user:1@"))
	testutil.RequireNoError(t, err)
	t.Logf("a search that reads the segment took %s", time.Since(start))

	readCount, start := 0, time.Now()
	for number := range 10_000 {
		_, costBytes, err := f.a.SearchSegment(sealed.SegmentHeader, audit.NewSearchKeys(fmt.Sprint("absent:", number), nil), []byte("absent"))
		testutil.RequireNoError(t, err)
		readCount += min(costBytes-filterCostBytes, 1)
	}
	t.Logf("%d of 10,000 searches for an absent subject read the segment; all took %s", readCount, time.Since(start))
	testutil.RequireEqual(t, "at most 0.3% are false positives", readCount <= 30, true)
}
