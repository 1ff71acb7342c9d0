package removals_test

import (
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/statetest"
)

// expectKnownCount marks a test in which the count called name is knownCount instead of expected.
func expectKnownCount(t *testing.T, name string, actual, expected, knownCount uint32) {
	t.Helper()
	testutil.ExpectFailure(t, fmt.Sprintf("%s = %d,", name, knownCount), func() error {
		if actual != expected {
			return fmt.Errorf("%s = %d, expected %d", name, actual, expected)
		}
		return nil
	})
}

// A revocation omits a membership if the same log entry then deletes its group, and that group's name was used before.
func TestKnownIssueRemovalOmitsAMembershipOfAReusedGroup(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `create_group {group: "team"}`)
	f.RunWrite("admin", `grant {group: "team" resource: "docs/**" actions: "read" ttl {seconds: 3600}}`)
	f.RunWrite("admin", `delete_group {group: "team"}`)
	f.RunWrite("admin", `create_group {group: "team" reuse_name: true}`)
	f.RunWrite("admin", `add_member {group: "team" subject: "alice" ttl {seconds: 3600}}`)
	report := reportRemovals(f, f.NewRevokeSubject("alice"), f.ParseWrite(`delete_group {group: "team"}`))[0]
	expectKnownCount(t, "membership_count", report.MembershipCount, 1, 0)
}

// The retry of a revocation counts a membership of a deleted group once that group's name is reused.
func TestKnownIssueRetryOfARevocationChangesAfterAGroupIsReused(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `create_group {group: "team"}`)
	f.RunWrite("admin", `add_member {group: "team" subject: "alice" ttl {seconds: 3600}}`)
	f.RunWrite("admin", `delete_group {group: "team"}`)
	revocation := f.NewRevokeSubject("alice")
	testutil.RequireEqual(t, "original membership_count", reportRemovals(f, revocation)[0].MembershipCount, 0)
	f.RunWrite("admin", `create_group {group: "team" reuse_name: true}`)
	expectKnownCount(t, "membership_count of the retry", reportRemovals(f, revocation)[0].MembershipCount, 0, 1)
}

// During a clock outage, a revocation omits a live grant that expires before the time in the caller's operation ID.
func TestKnownIssueRemovalWithoutAClockCountsByTheCallersTime(t *testing.T) {
	f := statetest.NewFixture(t)
	f.IssueGrant("alice", time.Minute)
	f.ClockFailure = apierror.ClockEvidenceMissing
	revocation := f.NewRevokeSubject("alice")
	revocation.GetRevokeSubject().OperationId = f.NewIDAt(f.Now.Add(2 * time.Minute))
	report := reportRemovals(f, revocation)[0]
	f.ExpectCheck("alice", "docs/a", pb.Reason_REVOKED)
	expectKnownCount(t, "grant_count", report.GrantCount, 1, 0)
}
