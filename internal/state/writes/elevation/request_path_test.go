package elevation_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

const (
	leaveFormat      = `remove_member {group: %q subject: "alice"}`
	membershipFormat = `add_member {group: %q subject: %q ttl {seconds: %d}}`
)

// newTwoTeamsFixture has alice in "engineers" through "dba" for 2 hours and through "sre" for 4. They may request "db" for up to 3.
func newTwoTeamsFixture(t *testing.T, format migration.Format, approvalCount int) *statetest.Fixture {
	f := statetest.NewFixtureOfFormat(t, format)
	f.RunWrite("admin", `create_group {group: "engineers"}`)
	for index, team := range []string{"dba", "sre"} {
		f.RunWrite("admin", `create_group {group: %q}`, team)
		f.RunWrite("admin", `add_member {group: "engineers" member_group: %q ttl {seconds: 86400}}`, team)
		f.RunWrite("admin", membershipFormat, team, "alice", 7200*(index+1))
	}
	f.RunWrite("admin", `create_entitlement {entitlement {name: "db" requesters {stored_groups: "engineers"} resource: "db" actions: "read"
		additional_resources {resource: "logs" actions: "read"} max_ttl {seconds: 10800} required_approvals: %d %s}}`,
		approvalCount, strings.Repeat(`approvers {subjects: "bob"}`, approvalCount))
	return f
}

func requestFor(f *statetest.Fixture, subject string, ttl time.Duration) *pb.WriteResult {
	return f.RunWrite(subject, `request_access {entitlement: "db" justification: "x" ttl {seconds: %d}}`, int(ttl.Seconds()))
}

// pathRemovals each take the name of a team, and end the path through it.
var pathRemovals = []string{leaveFormat, `remove_member {group: "engineers" member_group: %q}`, `delete_group {group: %q}`}

func TestRequestedAccessEndsWithTheLastPath(t *testing.T) {
	for _, teams := range [][2]string{{"sre", "dba"}, {"dba", "sre"}} {
		for _, first := range pathRemovals {
			for _, last := range append(pathRemovals, `delete_group {group: "engineers" reason: %q}`) {
				f := newTwoTeamsFixture(t, migration.LatestFormat, 0)
				request := requestFor(f, "alice", 10*time.Minute).Request
				f.RunWrite("admin", first, teams[0])
				f.ExpectStoredCheck("alice", "logs", pb.Reason_ALLOWED)
				f.RunWrite("alice", `request_access {earlier_request_id: %q extend: true ttl {seconds: 3600}}`, request.RequestId)
				f.AdvanceTime(30 * time.Minute)
				f.ExpectStoredCheck("alice", "logs", pb.Reason_ALLOWED)
				f.RunWrite("admin", last, teams[1])
				f.ExpectStoredCheck("alice", "db", pb.Reason_REVOKED)
				f.ExpectStoredCheck("alice", "logs", pb.Reason_REVOKED)
			}
		}
	}
}

func TestRequestsContinueThroughATeamThatTheRequesterJoinedLater(t *testing.T) {
	for _, removal := range pathRemovals {
		f := newTwoTeamsFixture(t, migration.LatestFormat, 1)
		f.RunWrite("admin", leaveFormat, "sre")
		active, approvedLater, pending := requestFor(f, "alice", time.Hour), requestFor(f, "alice", time.Hour), requestFor(f, "alice", time.Hour)
		f.ExpectWrite("bob", f.NewApproval(active.Request), statetest.Succeeded)
		f.RunWrite("admin", membershipFormat, "sre", "alice", 7000)
		f.RunWrite("admin", removal, "dba")
		f.ExpectStoredCheck("alice", "logs", pb.Reason_ALLOWED)
		f.ExpectWrite("bob", f.NewApproval(approvedLater.Request), statetest.Succeeded)
		f.ExpectState(pending.Request, pb.AccessRequest_PENDING)
		f.RunWrite("admin", removal, "sre")
		f.ExpectStoredCheck("alice", "logs", pb.Reason_REVOKED)
		f.ExpectState(pending.Request, pb.AccessRequest_REVOKED)
	}
}

func TestRequestsLastExactlyAsLongAsTheRequesterStaysInTheGroup(t *testing.T) {
	for seed := range uint64(60) {
		f, random := newTwoTeamsFixture(t, migration.LatestFormat, 1), rand.New(rand.NewPCG(seed, 0))
		active, pending := requestFor(f, "alice", time.Hour).Request, requestFor(f, "alice", time.Hour).Request
		f.ExpectWrite("bob", f.NewApproval(active), statetest.Succeeded)
		edges := []string{
			`group: "dba" subject: "alice"`, `group: "engineers" member_group: "dba"`,
			`group: "sre" subject: "alice"`, `group: "engineers" member_group: "sre"`,
		}
		hasEdge, expectedStates := []bool{true, true, true, true}, []pb.AccessRequest_State{pb.AccessRequest_ACTIVE, pb.AccessRequest_PENDING}
		for range 30 {
			index := random.IntN(len(edges))
			if hasEdge[index] = random.IntN(4) > 0; hasEdge[index] {
				f.RunWrite("admin", `add_member {%s ttl {seconds: %d}}`, edges[index], 7200+random.IntN(90000))
			} else {
				f.RunWrite("admin", `remove_member {%s}`, edges[index])
			}
			if isMember := hasEdge[0] && hasEdge[1] || hasEdge[2] && hasEdge[3]; !isMember {
				expectedStates = []pb.AccessRequest_State{pb.AccessRequest_REVOKED, pb.AccessRequest_REVOKED}
			}
			f.ExpectState(active, expectedStates[0])
			f.ExpectState(pending, expectedStates[1])
		}
	}
}

func TestRestoreThatEndsAReplacementPathEndsItsAccess(t *testing.T) {
	f := newTwoTeamsFixture(t, migration.LatestFormat, 0)
	f.RunWrite("admin", leaveFormat, "sre")
	granted := requestFor(f, "alice", time.Hour).Grant
	lastCorrectTime := f.Now
	f.AdvanceTime(30 * time.Minute)
	f.RunWrite("admin", membershipFormat, "sre", "alice", 7200)
	f.RunWrite("admin", leaveFormat, "dba")
	testutil.RequireEqual(t, "revoked index before the restore", f.GetRevokedIndex(granted), 0)
	f.RestoreState(lastCorrectTime)
	testutil.RequireEqual(t, "the restore has revoked the grant", f.GetRevokedIndex(granted) != 0, true)
}

func TestRequestedAccessEndsWithItsLongestPathInFormat4(t *testing.T) {
	f := newTwoTeamsFixture(t, migration.Format4, 0)
	requestFor(f, "alice", time.Hour)
	f.RunWrite("admin", leaveFormat, "sre")
	f.ExpectCheck("alice", "db", pb.Reason_REVOKED)
}

// expectAccessUntilEndOfDBA requires that request ends with the membership of alice in "dba".
func expectAccessUntilEndOfDBA(f *statetest.Fixture, request *pb.AccessRequest) {
	f.Helper()
	f.AdvanceTime(2*time.Hour - time.Minute)
	f.ExpectStoredCheck("alice", "db", pb.Reason_ALLOWED)
	f.ExpectStoredCheck("alice", "logs", pb.Reason_ALLOWED)
	f.ExpectState(request, pb.AccessRequest_ACTIVE)
	f.AdvanceTime(2 * time.Minute)
	f.ExpectStoredCheck("alice", "db", pb.Reason_EXPIRED)
	f.ExpectStoredCheck("alice", "logs", pb.Reason_EXPIRED)
	f.ExpectState(request, pb.AccessRequest_EXPIRED)
	for range 12 {
		f.AdvanceTime(20 * time.Minute)
		_, err := f.NewReader().ListGrants(statetest.NewCaller("admin"), &pb.ListGrantsRequest{Subject: "alice"})
		testutil.RequireNoError(f, err)
	}
	f.ExpectStoredCheck("alice", "db", pb.Reason_NO_GRANT)
}

func TestRemovalShortensRequestedAccessToTheRemainingPath(t *testing.T) {
	for _, removal := range pathRemovals {
		f := newTwoTeamsFixture(t, migration.LatestFormat, 0)
		request := requestFor(f, "alice", 3*time.Hour).Request
		f.RunWrite("admin", removal, "sre")
		expectAccessUntilEndOfDBA(f, request)
	}
}

func TestUpdateOfRequestersShortensRequestedAccessToTheRemainingPath(t *testing.T) {
	const update = `update_entitlement {entitlement {entitlement_id: %q name: "db" requesters {stored_groups: "dba"}
		resource: "db" actions: "read" additional_resources {resource: "logs" actions: "read"} max_ttl {seconds: 10800}}}`
	f := newTwoTeamsFixture(t, migration.LatestFormat, 0)
	request := requestFor(f, "alice", 3*time.Hour).Request
	f.RunWrite("admin", update, request.EntitlementId)
	expectAccessUntilEndOfDBA(f, request)
}

func TestShortenedAccessCanBeExtendedAndRevoked(t *testing.T) {
	f := newTwoTeamsFixture(t, migration.LatestFormat, 0)
	request := requestFor(f, "alice", 3*time.Hour).Request
	f.RunWrite("admin", leaveFormat, "sre")
	f.RunWrite("admin", membershipFormat, "dba", "alice", 86400)
	f.RunWrite("alice", `request_access {earlier_request_id: %q extend: true ttl {seconds: 10000}}`, request.RequestId)
	f.AdvanceTime(150 * time.Minute)
	f.ExpectStoredCheck("alice", "logs", pb.Reason_ALLOWED)
	f.RunWrite("admin", leaveFormat, "dba")
	f.ExpectStoredCheck("alice", "logs", pb.Reason_REVOKED)
}

func TestDenialAfterAShortenedEndDependsOnTheRemoval(t *testing.T) {
	f := newTwoTeamsFixture(t, migration.LatestFormat, 0)
	requestFor(f, "alice", 3*time.Hour)
	requestFor(f, "alice", 119*time.Minute) // The denial names the newest grant, which is not shortened.
	removal := f.RunWrite("admin", leaveFormat, "sre")
	f.AdvanceTime(121 * time.Minute)
	decision := f.DecideCheck("alice", "db")
	testutil.RequireEqual(t, "reason", decision.Reason, pb.Reason_EXPIRED)
	testutil.RequireEqual(t, "changed index", decision.ChangedIndex, removal.Index)
}

func TestPendingRequestEndsWithTheLastPathAndDoesNotReturn(t *testing.T) {
	f := newTwoTeamsFixture(t, migration.LatestFormat, 1)
	approved, pending := requestFor(f, "alice", 3*time.Hour).Request, requestFor(f, "alice", time.Hour).Request
	f.RunWrite("admin", leaveFormat, "sre")
	granted := f.ExpectWrite("bob", f.NewApproval(approved), statetest.Succeeded).Grant
	testutil.RequireEqual(t, "the grant outlasts the remaining path", model.TimeFromProto(granted.ExpiresAt) > f.Now.Add(2*time.Hour), false)
	f.ExpectCheck("alice", "db", pb.Reason_ALLOWED)
	f.RunWrite("admin", leaveFormat, "dba")
	f.RunWrite("admin", membershipFormat, "dba", "alice", 7200)
	f.ExpectCheck("alice", "db", pb.Reason_REVOKED)
	f.ExpectState(pending, pb.AccessRequest_REVOKED)
}

func TestRequestsBeyondTheLimitOfReplaceablePathsEndWithTheirFixedOne(t *testing.T) {
	const requesterCount = 1100
	f := newTwoTeamsFixture(t, migration.LatestFormat, 0)
	hasFixedPath := map[string]bool{}
	for index := range requesterCount {
		subject := fmt.Sprint("user", index)
		f.RunWrite("admin", membershipFormat, "dba", subject, 7200)
		f.RunWrite("admin", membershipFormat, "sre", subject, 14400)
		hasFixedPath[subject] = len(requestFor(f, subject, time.Hour).Grant.MembershipIds) > 0
	}
	testutil.RequireEqual(
		t,
		"fixed paths of the first and the last",
		[2]bool{hasFixedPath["user0"], hasFixedPath["user1099"]},
		[2]bool{false, true},
	)
	f.RunWrite("admin", `delete_group {group: "sre"}`)
	for subject, isFixed := range hasFixedPath {
		testutil.RequireEqual(t, subject+" is allowed", f.DecideCheck(subject, "db").Reason == pb.Reason_ALLOWED, !isFixed)
	}
	f.RunWrite("admin", `delete_group {group: "dba"}`)
	for subject := range hasFixedPath {
		f.ExpectCheck(subject, "db", pb.Reason_REVOKED)
	}
}
