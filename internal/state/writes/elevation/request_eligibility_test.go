package elevation_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

// newTeamEntitlement returns a state in which alice is in "team" for 4 hours, and an entitlement that "team" may request for 3.
func newTeamEntitlement(t *testing.T, format migration.Format) (*statetest.Fixture, *pb.Entitlement) {
	f := statetest.NewFixtureOfFormat(t, format)
	f.RunWrite("admin", `create_group {group: "team"}`)
	f.RunWrite("admin", membershipFormat, "team", "alice", 14400)
	return f, f.RunWrite("admin", `create_entitlement {entitlement {name: "db" requesters {stored_groups: "team"}
		resource: "db" actions: "read" max_ttl {seconds: 10800}}}`).Entitlement
}

func expectAccessFromFormat6(f *statetest.Fixture, subject string) {
	f.Helper()
	testutil.RequireEqual(f, "access of "+subject, f.DecideCheck(subject, "db").Reason == pb.Reason_ALLOWED,
		f.Machine.GetSummary().GetClusterFormat() >= migration.Format6)
}

func replaceRequesters(f *statetest.Fixture, source *pb.Entitlement, requesters *pb.Principals) *pb.Entitlement {
	f.Helper()
	return f.ExpectWrite("admin", f.NewUpdate(source, func(e *pb.Entitlement) { e.Requesters = requesters }), statetest.Succeeded).Entitlement
}

func TestNamedRequesterKeepsAccessWithoutItsFormerGroup(t *testing.T) {
	for _, groups := range [][]string{nil, {"team"}} {
		runInFormats5And6(t, fmt.Sprint(groups), func(t *testing.T, format migration.Format) {
			f, source := newTeamEntitlement(t, format)
			requestFor(f, "alice", time.Hour)
			replaceRequesters(f, source, &pb.Principals{Subjects: []string{"alice"}, StoredGroups: groups})
			f.ExpectCheck("alice", "db", pb.Reason_ALLOWED)
			f.RunWrite("admin", leaveFormat, "team")
			expectAccessFromFormat6(f, "alice")
		})
	}
}

func TestRequestMovesToTheGroupThatReplacesItsFormerOne(t *testing.T) {
	f, source := newTeamEntitlement(t, migration.LatestFormat)
	f.RunWrite("admin", `create_group {group: "other"}`)
	f.RunWrite("admin", membershipFormat, "other", "alice", 14400)
	request := requestFor(f, "alice", time.Hour).Request
	replaceRequesters(f, source, &pb.Principals{StoredGroups: []string{"other"}})
	extension := f.RunWrite("alice", `request_access {earlier_request_id: %q extend: true ttl {seconds: 7200}}`, request.RequestId).Request
	testutil.RequireEqual(t, "stored_group", extension.StoredGroup, "other")
	f.RunWrite("admin", leaveFormat, "team")
	f.AdvanceTime(90 * time.Minute)
	f.ExpectStoredCheck("alice", "db", pb.Reason_ALLOWED)
	f.RunWrite("admin", leaveFormat, "other")
	f.ExpectStoredCheck("alice", "db", pb.Reason_REVOKED)
}

// After each random update, change of a membership and extension, the access runs exactly while a new request would have been eligible.
func TestAccessRunsExactlyWhileItsRequesterIsEligible(t *testing.T) {
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 0))
		f, source := newTeamEntitlement(t, migration.LatestFormat)
		f.RunWrite("admin", `create_group {group: "other"}`)
		isMember := map[string]bool{"team": true}
		var request *pb.AccessRequest
		for step := range 16 {
			switch group := []string{"team", "other"}[random.IntN(2)]; {
			case request == nil:
			case random.IntN(2) == 0:
				requesters := &pb.Principals{Subjects: []string{"bob", "alice"}[:1+random.IntN(2)]}
				requesters.StoredGroups = [][]string{nil, {group}, {"other", "team"}}[random.IntN(3)]
				source = replaceRequesters(f, source, requesters)
			case isMember[group]:
				f.RunWrite("admin", leaveFormat, group)
				isMember[group] = false
			default:
				f.RunWrite("admin", membershipFormat, group, "alice", 14400)
				isMember[group] = true
			}
			isEligible := slices.Contains(source.Requesters.Subjects, "alice") ||
				slices.ContainsFunc(source.Requesters.StoredGroups, func(group string) bool { return isMember[group] })
			if isAllowed := f.DecideCheck("alice", "db").Reason == pb.Reason_ALLOWED; request != nil && isAllowed != isEligible {
				t.Fatalf("with seed %d, the access after step %d is %t, expected %t", seed, step, isAllowed, isEligible)
			}
			switch ttl := 600 + 60*step; {
			case !isEligible:
				request = nil
				source = replaceRequesters(f, source, &pb.Principals{Subjects: []string{"alice"}})
			case request == nil:
				request = requestFor(f, "alice", time.Duration(ttl)*time.Second).Request
			case random.IntN(3) == 0:
				request = f.RunWrite("alice", `request_access {earlier_request_id: %q extend: true ttl {seconds: %d}}`, request.RequestId, ttl).Request
			}
		}
	}
}

func TestAccessOfAFormerlyNamedRequesterIsShortened(t *testing.T) {
	runInFormats5And6(t, "update", func(t *testing.T, format migration.Format) {
		f, source := newTeamEntitlement(t, format)
		f.RunWrite("admin", membershipFormat, "team", "bob", 3600)
		source = replaceRequesters(f, source, &pb.Principals{Subjects: []string{"bob"}})
		requestFor(f, "bob", 2*time.Hour)
		replaceRequesters(f, source, &pb.Principals{StoredGroups: []string{"team"}})
		expectAccessFromFormat6(f, "bob")
		f.AdvanceTime(time.Hour + time.Second)
		testutil.RequireEqual(t, "access after the membership", f.DecideCheck("bob", "db").Reason == pb.Reason_ALLOWED, false)
	})
}

// newApprovalByTeamMember returns a request of dave with the first of two approvals, which bob has given as a member of "dba".
func newApprovalByTeamMember(t *testing.T, format migration.Format) (*statetest.Fixture, *pb.AccessRequest) {
	f := newTwoTeamsFixture(t, format, 0)
	f.RunWrite("admin", membershipFormat, "dba", "bob", 7200)
	f.RunWrite("admin", membershipFormat, "engineers", "carol", 7200)
	f.RunWrite("admin", `create_entitlement {entitlement {name: "orders" resource: "orders" actions: "read"
		requesters {subjects: "dave"} approvers {stored_groups: "engineers"} required_approvals: 2 approval_timeout {seconds: 7200}}}`)
	request := f.ExpectWrite("dave", f.NewRequest("orders"), statetest.Succeeded).Request
	f.ExpectWrite("bob", f.NewApproval(request), statetest.Succeeded)
	return f, request
}

func TestDeletionOfAFormerTeamVoidsAnApprovalOnlyAfterAGap(t *testing.T) {
	addition, deletion := fmt.Sprintf(membershipFormat, "sre", "bob", 7200), `delete_group {group: "dba"}`
	scheduled := fmt.Sprintf(`add_member {group: "sre" subject: "bob" not_before {seconds: %d} ttl {seconds: 7200}}`,
		statetest.NewTimestamp(time.Minute).Seconds)
	for name, writes := range map[string][]string{
		"overlap": {addition, deletion}, "gap": {deletion, addition}, "later start": {scheduled, deletion},
	} {
		hasGap := name != "overlap"
		runInFormats5And6(t, name, func(t *testing.T, format migration.Format) {
			f, request := newApprovalByTeamMember(t, format)
			for _, write := range writes {
				f.AdvanceTime(time.Second)
				f.RunWrite("admin", "%s", write)
			}
			f.AdvanceTime(2 * time.Minute)
			f.ExpectWrite("carol", f.NewApproval(request), statetest.Succeeded)
			testutil.RequireEqual(t, "access", f.DecideCheck("dave", "orders").Reason == pb.Reason_ALLOWED, !hasGap && format >= migration.Format6)
		})
	}
}
