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

// expectWrongDecision marks a known issue in which the check of subject and resource answers wrongReason.
func expectWrongDecision(f *statetest.Fixture, subject, resource string, wrongReason pb.Reason) {
	f.Helper()
	testutil.ExpectFailure(f, "answers "+wrongReason.String(), func() error {
		reason := f.DecideCheck(subject, resource).Reason
		if (reason == pb.Reason_ALLOWED) == (wrongReason == pb.Reason_ALLOWED) {
			return fmt.Errorf("the check of %q on %q answers %s", subject, resource, reason)
		}
		return nil
	})
}

// No write accompanies an expiry, so the approval stays with the expired membership, and the next removal does not find it.
func TestKnownIssueChangeOfTeamAfterAnExpiryVoidsAnApproval(t *testing.T) {
	f := newTwoTeamsFixture(t, migration.LatestFormat, 0)
	f.RunWrite("admin", membershipFormat, "dba", "bob", 60)
	f.RunWrite("admin", membershipFormat, "engineers", "carol", 7200)
	f.RunWrite("admin", `create_entitlement {entitlement {name: "orders" resource: "orders" actions: "read"
		requesters {subjects: "dave"} approvers {stored_groups: "engineers"} required_approvals: 2}}`)
	request := f.ExpectWrite("dave", f.NewRequest("orders"), statetest.Succeeded).Request
	f.ExpectWrite("bob", f.NewApproval(request), statetest.Succeeded)
	f.RunWrite("admin", membershipFormat, "sre", "bob", 7200)
	f.AdvanceTime(2 * time.Minute)
	f.RunWrite("admin", membershipFormat, "engineers", "bob", 7200)
	f.RunWrite("admin", `remove_member {group: "sre" subject: "bob"}`)
	f.ExpectWrite("carol", f.NewApproval(request), statetest.Succeeded)
	expectWrongDecision(f, "dave", "orders", pb.Reason_NO_GRANT)
}

// The expired membership is reclaimed after an hour, so nothing shows that the other team followed it without a gap.
func TestKnownIssueExpiryOverAnHourBeforeTheLastApprovalVoidsAnApproval(t *testing.T) {
	f := newTwoTeamsFixture(t, migration.LatestFormat, 0)
	f.RunWrite("admin", membershipFormat, "dba", "bob", 60)
	f.RunWrite("admin", membershipFormat, "engineers", "carol", 86400)
	f.RunWrite("admin", `create_entitlement {entitlement {name: "orders" resource: "orders" actions: "read"
		requesters {subjects: "dave"} approvers {stored_groups: "engineers"} required_approvals: 2 approval_timeout {seconds: 86400}}}`)
	request := f.ExpectWrite("dave", f.NewRequest("orders"), statetest.Succeeded).Request
	f.ExpectWrite("bob", f.NewApproval(request), statetest.Succeeded)
	f.RunWrite("admin", membershipFormat, "sre", "bob", 86400)
	for range 4 {
		f.AdvanceTime(time.Hour)
	}
	f.ExpectWrite("carol", f.NewApproval(request), statetest.Succeeded)
	expectWrongDecision(f, "dave", "orders", pb.Reason_NO_GRANT)
}
