package elevation_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

// newTeamEntitlement returns a state in which alice is in "team" for 4 hours, and an entitlement that "team" may request for 3.
func newTeamEntitlement(t *testing.T) (*statetest.Fixture, *pb.Entitlement) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `create_group {group: "team"}`)
	f.RunWrite("admin", membershipFormat, "team", "alice", 14400)
	return f, f.RunWrite("admin", `create_entitlement {entitlement {name: "db" requesters {stored_groups: "team"}
		resource: "db" actions: "read" max_ttl {seconds: 10800}}}`).Entitlement
}

// Requested access ends with the group that it was requested through, although the entitlement now names the requester.
func TestKnownIssueNamedRequesterLosesAccessWithItsFormerGroup(t *testing.T) {
	f, source := newTeamEntitlement(t)
	requestFor(f, "alice", time.Hour)
	nameRequester := func(updated *pb.Entitlement) { updated.Requesters = &pb.Principals{Subjects: []string{"alice"}} }
	f.ExpectWrite("admin", f.NewUpdate(source, nameRequester), statetest.Succeeded)
	f.ExpectCheck("alice", "db", pb.Reason_ALLOWED)
	f.RunWrite("admin", leaveFormat, "team")
	expectWrongDecision(f, "alice", "db", pb.Reason_REVOKED)
}

// Requested access that can be delegated is revoked instead of shortened if only a shorter membership remains.
func TestKnownIssueDelegableAccessIsRevokedInsteadOfShortened(t *testing.T) {
	f, _ := newDelegatedFixture(t)
	f.RunWrite("admin", leaveFormat, "sre")
	expectWrongDecision(f, "alice", "db", pb.Reason_REVOKED)
}

// An update that leaves a named requester only a shorter membership revokes its access instead of shortening it.
func TestKnownIssueAccessOfAFormerlyNamedRequesterIsRevokedInsteadOfShortened(t *testing.T) {
	f, source := newTeamEntitlement(t)
	f.RunWrite("admin", membershipFormat, "team", "bob", 3600)
	nameRequester := func(updated *pb.Entitlement) { updated.Requesters.Subjects = []string{"bob"} }
	source = f.ExpectWrite("admin", f.NewUpdate(source, nameRequester), statetest.Succeeded).Entitlement
	requestFor(f, "bob", 2*time.Hour)
	f.ExpectWrite("admin", f.NewUpdate(source, func(updated *pb.Entitlement) { updated.Requesters.Subjects = nil }), statetest.Succeeded)
	expectWrongDecision(f, "bob", "db", pb.Reason_REVOKED)
}

// In a group with over 1,024 unexpired requests, a further one ends with its team, although its requester stays in another.
func TestKnownIssueRequestInALargeGroupEndsWithItsFirstTeam(t *testing.T) {
	f := newTwoTeamsFixture(t, migration.LatestFormat, 0)
	for index := range 1030 {
		subject := fmt.Sprint("user-", index)
		f.RunWrite("admin", membershipFormat, "engineers", subject, 7200)
		requestFor(f, subject, time.Hour)
	}
	requestFor(f, "alice", time.Hour)
	f.RunWrite("admin", leaveFormat, "sre")
	expectWrongDecision(f, "alice", "db", pb.Reason_REVOKED)
}

// An update that removes requesters is refused if the requests that it would end exceed 2 MiB.
func TestKnownIssueRemovalOfManyRequestersIsRefused(t *testing.T) {
	f := statetest.NewFixture(t)
	source := createEntitlementForEveryKind(f)
	for index := range 2000 {
		request := f.NewRequest("docs")
		request.GetRequestAccess().Justification = strings.Repeat("x", 1000)
		f.ExpectWriteBy(newCallerInGroups(fmt.Sprint("user-", index), "east"), request, statetest.Succeeded)
	}
	result := f.ApplyWrites("admin", f.NewUpdate(source, func(updated *pb.Entitlement) { updated.Requesters.Groups = nil }))[0]
	testutil.ExpectFailure(t, "remove fewer requesters", func() error {
		if result.Error != nil {
			return apierror.FromProto(result.Error)
		}
		return nil
	})
}

// The deletion of an approver's former team voids its approval, although it never left the group of approvers.
func TestKnownIssueDeletionOfAFormerTeamVoidsAnApproval(t *testing.T) {
	f := newTwoTeamsFixture(t, migration.LatestFormat, 0)
	f.RunWrite("admin", membershipFormat, "dba", "bob", 7200)
	f.RunWrite("admin", membershipFormat, "engineers", "carol", 7200)
	f.RunWrite("admin", `create_entitlement {entitlement {name: "orders" resource: "orders" actions: "read"
		requesters {subjects: "dave"} approvers {stored_groups: "engineers"} required_approvals: 2}}`)
	request := f.ExpectWrite("dave", f.NewRequest("orders"), statetest.Succeeded).Request
	f.ExpectWrite("bob", f.NewApproval(request), statetest.Succeeded)
	f.AdvanceTime(time.Second)
	f.RunWrite("admin", membershipFormat, "sre", "bob", 7200)
	f.AdvanceTime(time.Second)
	f.RunWrite("admin", `delete_group {group: "dba"}`)
	f.ExpectWrite("carol", f.NewApproval(request), statetest.Succeeded)
	expectWrongDecision(f, "dave", "orders", pb.Reason_NO_GRANT)
}
