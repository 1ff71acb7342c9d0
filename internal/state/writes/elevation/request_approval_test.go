package elevation_test

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/statetest"
)

const addApproverFormat = `add_member {group: "leads" subject: "dana" ttl {seconds: %d}}`

// newApprovedRequest returns a request that needs two approvals, and has that of dana, who is an approver for a minute.
func newApprovedRequest(t *testing.T) (*statetest.Fixture, *pb.AccessRequest) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `create_group {group: "leads"}`)
	f.RunWrite("admin", addApproverFormat, 60)
	f.RunWrite("admin", `create_entitlement {entitlement {name: "docs" resource: "docs" actions: "read" required_approvals: 2
		requesters {subjects: "alice"} approvers {subjects: "erin" stored_groups: "leads"}}}`)
	request := f.ExpectWrite("alice", f.NewRequest("docs"), statetest.Succeeded).Request
	f.ExpectWrite("dana", f.NewApproval(request), statetest.Succeeded)
	return f, request
}

func TestVoidApprovalNeverCountsAgain(t *testing.T) {
	for name, endApprover := range map[string]func(*statetest.Fixture){
		"suspension": func(f *statetest.Fixture) {
			f.ApplyWrites("admin", f.NewSuspension("dana"), f.NewReinstatement("dana"))
		},
		"removal": func(f *statetest.Fixture) { f.RunWrite("admin", `remove_member {group: "leads" subject: "dana"}`) },
		"expiry":  func(f *statetest.Fixture) { f.AdvanceTime(2 * time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			f, request := newApprovedRequest(t)
			endApprover(f)
			f.RunWrite("admin", addApproverFormat, 3600)
			if listed := f.ListRequests("dana", pb.ListRequestsRequest_APPROVABLE); len(listed) != 1 || len(listed[0].Approvals) != 0 {
				t.Errorf("approvable requests = %v, expected one without approvals", listed)
			}
			f.ExpectWrite("erin", f.NewApproval(request), statetest.Succeeded)
			f.ExpectState(request, pb.AccessRequest_PENDING)
			f.ExpectWrite("dana", f.NewApproval(request), statetest.Succeeded)
			f.ExpectState(request, pb.AccessRequest_ACTIVE)
		})
	}
}

func TestApprovalOfANamedApproverStaysVoidAfterItsReinstatement(t *testing.T) {
	f := statetest.NewFixture(t)
	request := f.RequestAccess(2)
	f.ExpectWrite("bob", f.NewApproval(request), statetest.Succeeded)
	f.ApplyWrites("admin", f.NewSuspension("bob"), f.NewReinstatement("bob"), f.NewSuspension("carol"), f.NewReinstatement("carol"))
	f.ExpectWrite("carol", f.NewApproval(request), statetest.Succeeded)
	f.ExpectState(request, pb.AccessRequest_PENDING)
	f.ExpectWrite("bob", f.NewApproval(request), statetest.Succeeded)
	f.ExpectState(request, pb.AccessRequest_ACTIVE)
}

func TestApprovalOutlastsAMembershipThatAnotherContinues(t *testing.T) {
	f, request := newApprovedRequest(t)
	f.AdvanceTime(30 * time.Second)
	f.RunWrite("admin", addApproverFormat, 3600)
	f.AdvanceTime(2 * time.Minute)
	f.ExpectWrite("erin", f.NewApproval(request), statetest.Succeeded)
	f.ExpectState(request, pb.AccessRequest_ACTIVE)
}

// newExtendedRequest returns a request that dana approved for a minute, and that erin's approval extended to a day.
func newExtendedRequest(t *testing.T) (*statetest.Fixture, *pb.AccessRequest) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `create_entitlement {entitlement {name: "docs" resource: "docs" actions: "read" required_approvals: 1
		max_ttl {seconds: 86400} requesters {subjects: "alice"} approvers {subjects: ["dana", "erin", "frank"]}}}`)
	request := f.RunWrite("alice", `request_access {entitlement: "docs" justification: "incident" ttl {seconds: 60}}`).Request
	request = f.ExpectWrite("dana", f.NewApproval(request), statetest.Succeeded).Request
	extension := f.RunWrite("alice", `request_access {earlier_request_id: %q extend: true ttl {seconds: 86400}}`, request.RequestId).Request
	f.ExpectWrite("erin", f.NewApproval(extension), statetest.Succeeded)
	return f, request
}

func TestLastApproverOfAnExtensionCanRevokeIt(t *testing.T) {
	f, request := newExtendedRequest(t)
	f.ExpectRefusal("frank", apierror.PermissionDenied, `revoke {grant_id: %q}`, request.GrantId)
	f.RunWrite("erin", `revoke {grant_id: %q}`, request.GrantId)
	f.ExpectCheck("alice", "docs", pb.Reason_REVOKED)
}

func TestExtendedRequestIsRetainedWithItsGrant(t *testing.T) {
	f, request := newExtendedRequest(t)
	for range 30 {
		f.AdvanceTime(10 * time.Minute)
	}
	f.ExpectWrite("alice", f.NewCancellation(request), statetest.Succeeded)
	f.ExpectCheck("alice", "docs", pb.Reason_REVOKED)
	f.SkipDays(3)
	testutil.RequireEqual(t, "stored requests", f.CountKeys(keyspace.PrefixRequest), 0)
}

func TestBackdatedMembershipDoesNotContinueAnApproval(t *testing.T) {
	f, request := newApprovedRequest(t)
	f.AdvanceTime(2 * time.Minute)
	f.RunWrite("admin", `add_member {group: "leads" subject: "dana" not_before {%v} ttl {seconds: 3600}}`, statetest.NewTimestamp(0))
	f.ExpectWrite("erin", f.NewApproval(request), statetest.Succeeded)
	f.ExpectState(request, pb.AccessRequest_PENDING)
}

func TestApprovalOutlastsAMoveBetweenGroups(t *testing.T) {
	f, request := newApprovedRequest(t)
	f.AdvanceTime(time.Second)
	f.RunWrite("admin", `create_group {group: "team"}`)
	f.RunWrite("admin", `add_member {group: "leads" member_group: "team" ttl {seconds: 3600}}`)
	f.RunWrite("admin", `add_member {group: "team" subject: "dana" ttl {seconds: 3600}}`)
	f.RunWrite("admin", `remove_member {group: "leads" subject: "dana"}`)
	f.ExpectWrite("erin", f.NewApproval(request), statetest.Succeeded)
	f.ExpectState(request, pb.AccessRequest_ACTIVE)
}
