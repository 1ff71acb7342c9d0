package removals_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/statetest"
)

// reportRemovals applies writes in one entry, and returns their complete reports.
func reportRemovals(f *statetest.Fixture, writes ...*pb.Write) (reports []*pb.Removal) {
	f.Helper()
	results := f.ApplyWrites("admin", writes...)
	f.Machine.ReportRemovals(writes, results)
	for _, result := range results {
		statetest.RequireReason(f, apierror.FromProto(result.Error), statetest.Succeeded)
		reports = append(reports, result.Removal)
	}
	return reports
}

func requireEqualRetries(f *statetest.Fixture, minuteCount int, writes ...*pb.Write) {
	f.Helper()
	original := reportRemovals(f, writes...)
	f.ClockFailure = ""
	for range minuteCount {
		f.AdvanceTime(time.Minute)
		for index, retried := range reportRemovals(f, writes...) {
			statetest.RequireSameMessage(f, retried, original[index])
		}
	}
}

func TestRetryOfARevocationWithoutAClockKeepsItsReport(t *testing.T) {
	for _, outage := range []time.Duration{5 * time.Minute, 29 * time.Minute, 2 * time.Hour} {
		f := statetest.NewFixture(t)
		granted := f.IssueGrant("alice", statetest.LastingTTL)
		f.IssueGrant("bob", statetest.LastingTTL)
		f.Now, f.ClockFailure = f.Now.Add(outage), apierror.ClockEvidenceMissing
		requireEqualRetries(f, 59, f.NewRevoke(granted), f.NewRevokeSubject("bob"))
		f.ReopenMachine(state.Options{})
		f.AdvanceTime(time.Second)
		testutil.RequireEqual(t, "stored grants after a restart", f.CountKeys(keyspace.PrefixGrant), 2)
		for range 5 {
			f.AdvanceTime(time.Minute)
		}
		testutil.RequireEqual(t, "stored grants after the retry window", f.CountKeys(keyspace.PrefixGrant), 0)
	}
}

func TestRetryKeepsItsReportAfterThePurgeOfAnEarlierRemoval(t *testing.T) {
	f, granted, _ := statetest.NewGroupFixture(t)
	f.RunWrite("admin", `add_member {group: "sre" subject: "bob" ttl {seconds: 86400}}`)
	f.ApplyWrites("admin", f.NewRevoke(granted), f.ParseWrite(`delete_group {group: "sre"}`))
	for range 55 {
		f.AdvanceTime(time.Minute)
	}
	requireEqualRetries(f, 15, f.NewRevoke(granted), f.NewRevokeSubject("bob"))
}

func TestRemovalDoesNotCountAMembershipOfADeletedGroup(t *testing.T) {
	f, _, _ := statetest.NewGroupFixture(t)
	deletedIndex := f.RunWrite("admin", `delete_group {group: "sre"}`).Index
	testutil.RequireEqual(t, "matched", reportRemovals(f, f.NewRevokeSubject("alice"))[0].Matched, false)
	page, err := f.NewReader().ListMemberships(
		statetest.NewCaller("alice"),
		&pb.ListMembershipsRequest{Subject: "alice", IncludeInactive: true},
	)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "revoked_index", page.Memberships[0].RevokedIndex, deletedIndex)
}

func TestRemovalIsOrderedAgainstTheDeletionOfAGroupInItsEntry(t *testing.T) {
	for removalPosition, expectedCount := range []uint32{1, 0} {
		f, _, _ := statetest.NewGroupFixture(t)
		writes := slices.Insert([]*pb.Write{f.ParseWrite(`delete_group {group: "sre"}`)}, removalPosition, f.NewRevokeSubject("alice"))
		for range 2 {
			testutil.RequireEqual(t, "membership count", reportRemovals(f, writes...)[removalPosition].MembershipCount, expectedCount)
			f.ReopenMachine(state.Options{})
		}
	}
}

func TestRemovalsInOneEntryCountEachGrantOnce(t *testing.T) {
	f := statetest.NewFixture(t)
	granted := f.IssueGrant("alice", time.Hour)
	f.IssueGrant("alice", time.Hour)
	var counts []uint32
	for _, report := range reportRemovals(f, f.NewRevoke(granted), f.NewRevoke(granted), f.NewRevokeSubject("alice"),
		f.NewRevokeSubject("alice"), f.NewGrant("alice", time.Hour), f.NewSuspension("alice")) {
		counts = append(counts, report.GetGrantCount())
	}
	testutil.RequireEqual(t, "grant counts", fmt.Sprint(counts), "[1 0 1 0 0 1]")
}

func TestRetryOfAUsersSuspensionKeepsItsReportAfterAReinstatement(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", statetest.PutUserFormat, "u", "alice", 0)
	suspension := f.NewSuspension("alice")
	original := reportRemovals(f, suspension)[0]
	testutil.RequireEqual(t, "matched", original.Matched, true)
	f.RunWrite("admin", `reinstate_subject {subject: "alice"}`)
	testutil.RequireEqual(t, "retried report", reportRemovals(f, suspension)[0].String(), original.String())
}

func TestRetryKeepsItsCountsIfAGrantExpiredDuringAClockOutage(t *testing.T) {
	for _, outage := range []time.Duration{4 * time.Minute, 29 * time.Minute, 2 * time.Hour} {
		f := statetest.NewFixture(t)
		for _, subject := range []string{"alice", "bob"} {
			f.IssueGrant(subject, time.Minute)
			f.IssueGrant(subject, outage+time.Minute)
		}
		f.Now, f.ClockFailure = f.Now.Add(outage), apierror.ClockEvidenceMissing
		writes := []*pb.Write{f.NewRevokeSubject("alice"), f.NewSuspension("bob")}
		requireEqualRetries(f, 59, writes...)
		testutil.RequireEqual(t, "grant count", reportRemovals(f, writes...)[0].GrantCount, 1)
	}
}

func TestRetryOfAnIDThatWasAheadHasTheOriginalReportOrIsRefused(t *testing.T) {
	f := statetest.NewFixture(t)
	f.IssueGrant("alice", time.Minute)
	writes := []*pb.Write{f.NewRevokeSubject("alice")}
	writes[0].GetRevokeSubject().OperationId = f.NewIDAt(f.Now.Add(4 * time.Minute))
	for minute := range 66 {
		results := f.ApplyWrites("admin", writes...)
		f.Machine.ReportRemovals(writes, results)
		if minute <= 60 || results[0].Error == nil {
			testutil.RequireEqual(t, fmt.Sprint("grant_count in minute ", minute), results[0].Removal.GetGrantCount(), 1)
		} else {
			statetest.RequireReason(t, apierror.FromProto(results[0].Error), apierror.RetryWindowClosed)
		}
		f.AdvanceTime(time.Minute)
	}
}

func TestRemovalWithoutAClockCountsALiveGrantThatExpiresBeforeTheCallersTime(t *testing.T) {
	f := statetest.NewFixture(t)
	f.IssueGrant("alice", time.Minute)
	f.IssueGrant("alice", 11*time.Minute)
	f.Now, f.ClockFailure = f.Now.Add(10*time.Minute), apierror.ClockEvidenceMissing
	writes := []*pb.Write{f.NewRevokeSubject("alice")}
	writes[0].GetRevokeSubject().OperationId = f.NewIDAt(f.Now.Add(4 * time.Minute))
	testutil.RequireEqual(t, "grant_count", reportRemovals(f, writes...)[0].GrantCount, 1)
	requireEqualRetries(f, 59, writes...)
	f.AdvanceTime(3 * time.Minute)
	results := f.ApplyWrites("admin", writes...)
	f.Machine.ReportRemovals(writes, results)
	statetest.RequireReason(t, apierror.FromProto(results[0].Error), apierror.RetryWindowClosed, "no longer known")
}
