package removals_test

import (
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/statetest"
)

func TestRemovalCountsAMembershipOfAReusedGroup(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `create_group {group: "team"}`)
	f.RunWrite("admin", `grant {group: "team" resource: "docs/**" actions: "read" ttl {seconds: 3600}}`)
	f.RunWrite("admin", `delete_group {group: "team"}`)
	f.RunWrite("admin", `create_group {group: "team" reuse_name: true}`)
	f.RunWrite("admin", `add_member {group: "team" subject: "alice" ttl {seconds: 3600}}`)
	report := reportRemovals(f, f.NewRevokeSubject("alice"), f.ParseWrite(`delete_group {group: "team"}`))[0]
	testutil.RequireEqual(t, "membership_count", report.MembershipCount, 1)
}

func TestRetryOfARevocationIsUnchangedAfterAGroupIsReused(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `create_group {group: "team"}`)
	f.RunWrite("admin", `add_member {group: "team" subject: "alice" ttl {seconds: 3600}}`)
	f.RunWrite("admin", `delete_group {group: "team"}`)
	revocation := f.NewRevokeSubject("alice")
	testutil.RequireEqual(t, "original membership_count", reportRemovals(f, revocation)[0].MembershipCount, 0)
	f.RunWrite("admin", `create_group {group: "team" reuse_name: true}`)
	testutil.RequireEqual(t, "membership_count of the retry", reportRemovals(f, revocation)[0].MembershipCount, 0)
}

func TestRetryOrdersARevocationAmongTheDeletionsOfAName(t *testing.T) {
	for _, test := range []struct {
		writes        []string
		expectedCount uint32
	}{
		{[]string{"revoke", "delete"}, 1}, {[]string{"delete", "revoke"}, 0}, {[]string{"delete", "wait", "revoke"}, 0},
	} {
		f := statetest.NewFixture(t)
		f.RunWrite("admin", `create_group {group: "team"}`)
		f.RunWrite("admin", `add_member {group: "team" subject: "alice" ttl {seconds: 7200}}`)
		var revocation *pb.Write
		for _, write := range test.writes {
			switch write {
			case "revoke":
				revocation = f.NewRevokeSubject("alice")
				count := reportRemovals(f, revocation)[0].MembershipCount
				testutil.RequireEqual(t, fmt.Sprint("count in ", test.writes), count, test.expectedCount)
			case "delete":
				f.RunWrite("admin", `delete_group {group: "team"}`)
			default:
				f.AdvanceTime(30 * time.Minute)
			}
		}
		for _, write := range []string{`create_group {group: "team" reuse_name: true}`, `delete_group {group: "team"}`} {
			f.AdvanceTime(10 * time.Minute)
			f.RunWrite("admin", "%s", write)
			count := reportRemovals(f, revocation)[0].MembershipCount
			testutil.RequireEqual(t, fmt.Sprint("count after ", test.writes, write), count, test.expectedCount)
		}
	}
}
