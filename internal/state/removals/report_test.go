package removals_test

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

func applyRemoval(f *statetest.Fixture, write *pb.Write) *pb.Removal {
	results := f.ApplyWrites("admin", write)
	f.Machine.ReportRemovals([]*pb.Write{write}, results)
	return results[0].GetRemoval()
}

func TestRemovalCountsUnexpiredGrantsAndSurvivesTheirExpiry(t *testing.T) {
	f := statetest.NewFixture(t)
	expired := f.IssueGrant("alice", time.Minute)
	f.IssueGrant("alice", 3*time.Minute)
	f.AdvanceTime(2 * time.Minute)
	testutil.RequireEqual(t, "matched for an expired grant", applyRemoval(f, f.NewRevoke(expired)).GetMatched(), false)
	write := f.NewRevokeSubject("alice")
	original := applyRemoval(f, write)
	testutil.RequireEqual(t, "grant count", original.GetGrantCount(), 1)
	f.IssueGrant("alice", time.Hour)
	f.AdvanceTime(59 * time.Minute)
	if retried := applyRemoval(f, write); !proto.Equal(retried, original) {
		t.Errorf("the retry reports %v, expected %v", retried, original)
	}
}

func TestRemovalMarksATruncatedCount(t *testing.T) {
	f := statetest.NewFixture(t)
	writes := make([]*pb.Write, tables.MaxExaminedGrants+1)
	for index := range writes {
		writes[index] = f.NewGrant("alice", time.Hour)
	}
	f.ApplyWrites("admin", writes...)
	removal := applyRemoval(f, f.NewRevokeSubject("alice"))
	if !removal.GetTruncated() || removal.GetGrantCount() != tables.MaxExaminedGrants {
		t.Errorf("removal = %v, expected a truncated count of %d", removal, tables.MaxExaminedGrants)
	}
}

// Replicas of version 0.1.0 store no report, and all replicas must store the same outcome.
func TestFormat1StoresNoRemoval(t *testing.T) {
	f := statetest.NewFixture(t)
	f.Store = statetest.OpenStore(t, memorykv.NewVolume())
	f.ReopenMachine(state.Options{})
	f.ApplyEntry(&wire.LogEntry{ColdStart: statetest.NewFirstEntry().ColdStart})
	if removal := f.ExpectWrite("admin", f.NewRemoveRole("dana", "admin"), statetest.Succeeded).GetRemoval(); removal != nil {
		t.Errorf("removal = %v, expected none", removal)
	}
}

func TestLoggedGrantWithALiteralAsteriskStillApplies(t *testing.T) {
	f := statetest.NewFixture(t)
	write := f.NewGrant("alice", time.Hour)
	write.GetGrant().Resource = "reports-*"
	statetest.RequireReason(t, state.ValidateWrite(write), apierror.InvalidArgument, "not a wildcard")
	f.ExpectWrite("admin", write, statetest.Succeeded)
	f.ExpectCheck("alice", "reports-*", pb.Reason_ALLOWED)
	f.ExpectCheck("alice", "reports-1", pb.Reason_NO_GRANT)
}

// The cluster has no list of valid subjects, and a removal must succeed without a clock or a search. So the result reports the mistake.
func TestRemovalOfAMisspelledSubjectSucceedsAndReportsNoMatch(t *testing.T) {
	f := statetest.NewFixture(t)
	f.IssueGrant("alice@example.com", time.Hour)
	for _, report := range reportRemovals(f, f.NewRevokeSubject("alcie@example.com"), f.NewSuspension("Alcie@example.com")) {
		testutil.RequireEqual(t, "matched", report.Matched, false)
		testutil.RequireEqual(t, "the description starts with the mismatch", strings.HasPrefix(report.Description, "matched nothing"), true)
	}
	f.ExpectCheck("alice@example.com", "docs/a", pb.Reason_ALLOWED)
	report := reportRemovals(f, f.NewSuspension("Alice@example.com"))[0]
	testutil.RequireEqual(t, "grant count of a suspension in another letter case", report.GrantCount, 1)
}
