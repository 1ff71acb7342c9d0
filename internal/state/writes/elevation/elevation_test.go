package elevation_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/idempotency"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/writes/elevation"
	"polaris.example/grantd/internal/wire"
)

func TestRequestNeedsDistinctApproversOtherThanItsRequester(t *testing.T) {
	f := statetest.NewFixture(t)
	request := f.RequestAccess(2)
	f.ExpectWrite("alice", f.NewApproval(request), apierror.PermissionDenied, "its own request")
	f.ExpectWrite("admin", f.NewApproval(request), apierror.PermissionDenied, "not an approver")
	f.ExpectWrite("leads", f.NewApproval(request), apierror.PermissionDenied)
	firstApproval := f.NewApproval(request)
	original := f.ExpectWrite("bob", firstApproval, statetest.Succeeded)
	f.ExpectWrite("bob", f.NewApproval(request), apierror.FailedPrecondition, "already approved")
	f.ExpectCheck("alice", "docs/a", pb.Reason_NO_GRANT)
	for subject, expected := range map[string]int{"alice": 0, "bob": 0, "carol": 1, "unprivileged": 0} {
		testutil.RequireEqual(t, "approval queue of "+subject, len(f.ListRequests(subject, pb.ListRequestsRequest_APPROVABLE)), expected)
	}

	f.AdvanceTime(time.Minute)
	lead := statetest.NewCaller("dave")
	lead.Groups = []string{"other", "leads"}
	granted := f.ApplyEntry(f.NewEntry(lead, f.NewApproval(request))).Results[0].Writes[0].Grant
	testutil.RequireEqual(t, "expiry", granted.ExpiresAt.AsTime(), f.Now.Add(elevation.DefaultMaxTTL).ToTime())
	testutil.RequireEqual(t, "origin", [3]string{granted.RequestId, granted.EntitlementId, granted.ParentGrantId},
		[3]string{request.RequestId, request.EntitlementId})
	f.ReopenMachine(state.Options{})
	f.ExpectCheck("alice", "docs/a", pb.Reason_ALLOWED)
	f.ExpectWrite("carol", f.NewApproval(request), apierror.FailedPrecondition, "ACTIVE")
	f.ExpectWrite("alice", f.NewDelegation(granted, "x"), apierror.DelegationWidens)
	testutil.RequireEqual(t, "a retry returns the original result",
		proto.Equal(f.ExpectWrite("bob", firstApproval, statetest.Succeeded), original), true)
	f.AdvanceTime(elevation.DefaultMaxTTL)
	f.ExpectCheck("alice", "docs/a", pb.Reason_EXPIRED)
	f.ExpectState(request, pb.AccessRequest_EXPIRED)
}

func TestRequestCannotExceedItsEntitlement(t *testing.T) {
	f := statetest.NewFixture(t)
	f.ExpectWrite("admin", f.NewEntitlement("docs", 0), statetest.Succeeded)
	for field, widen := range map[string]func(*pb.RequestAccessRequest){
		"resource":    func(r *pb.RequestAccessRequest) { r.Resource = "**" },
		"actions":     func(r *pb.RequestAccessRequest) { r.Actions = []string{"read", "*"} },
		"ttl":         func(r *pb.RequestAccessRequest) { r.Ttl = durationpb.New(elevation.DefaultMaxTTL + 1) },
		"entitlement": func(r *pb.RequestAccessRequest) { r.Entitlement = "other" },
	} {
		write := f.NewRequest("docs")
		widen(write.GetRequestAccess())
		f.ExpectWrite("alice", write, apierror.PermissionDenied, field)
	}
	write := f.NewRequest("docs")
	write.GetRequestAccess().Justification = " \t"
	f.ExpectWrite("alice", write, apierror.InvalidArgument, "justification")
	f.ExpectCheck("alice", "docs/a", pb.Reason_NO_GRANT)
}

func TestInvalidEntitlementNamesItsField(t *testing.T) {
	f := statetest.NewFixture(t)
	f.ExpectWrite("admin", f.NewEntitlement("docs", 1), statetest.Succeeded)
	f.ExpectWrite("admin", f.NewEntitlement("docs", 1), apierror.FailedPrecondition, "revoke it")
	for fragment, invalidateField := range map[string]func(*pb.Entitlement){
		"reserved":         func(e *pb.Entitlement) { e.Name = "E_1" },
		"requesters":       func(e *pb.Entitlement) { e.Requesters = nil },
		"groups[0]":        func(e *pb.Entitlement) { e.Approvers.Groups[0] = "" },
		"never be asked":   func(e *pb.Entitlement) { e.RequiredApprovals = 0 },
		"break_glass":      func(e *pb.Entitlement) { e.BreakGlass = true },
		"only 3 approvers": func(e *pb.Entitlement) { e.RequiredApprovals, e.Approvers.Groups = 4, nil },
		"max_ttl":          func(e *pb.Entitlement) { e.MaxTtl = durationpb.New(0) },
		"creator":          func(e *pb.Entitlement) { e.Creator = "x" },
	} {
		write := f.NewEntitlement("other", 1)
		invalidateField(write.GetCreateEntitlement().Entitlement)
		f.ExpectWrite("admin", write, apierror.InvalidArgument, fragment)
	}
}

func TestEveryEndingWorksWithoutAClockAndSurvivesARestart(t *testing.T) {
	const revoked = pb.AccessRequest_REVOKED
	for name, test := range map[string]struct {
		caller                    string
		newWrite                  func(*statetest.Fixture, *pb.AccessRequest) *pb.Write
		pendingState, activeState pb.AccessRequest_State
	}{
		"cancel": {"alice", (*statetest.Fixture).NewCancellation, pb.AccessRequest_CANCELED, pb.AccessRequest_RELEASED},
		"revoke entitlement": {
			"admin", func(f *statetest.Fixture, _ *pb.AccessRequest) *pb.Write { return f.NewRevokeEntitlement("docs") }, revoked, revoked,
		},
		"suspend": {"admin", func(f *statetest.Fixture, _ *pb.AccessRequest) *pb.Write { return f.NewSuspension("alice") }, revoked, revoked},
	} {
		for _, isActive := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " active ", isActive), func(t *testing.T) {
				f := statetest.NewFixture(t)
				request := f.RequestAccess(1)
				expectedState := test.pendingState
				expectedReason := pb.Reason_NO_GRANT
				if isActive {
					f.ExpectWrite("bob", f.NewApproval(request), statetest.Succeeded)
					f.ExpectCheck("alice", "docs/a", pb.Reason_ALLOWED)
					expectedState, expectedReason = test.activeState, pb.Reason_REVOKED
				}
				f.ClockFailure = apierror.ClockEvidenceStale
				f.ExpectWrite(test.caller, test.newWrite(f, request), statetest.Succeeded)
				f.ExpectCheck("alice", "docs/a", expectedReason)

				// Neither a reinstatement nor a new entitlement of the same name revives anything.
				f.ClockFailure = ""
				f.ApplyWrites("admin", f.NewReinstatement("alice"), f.NewEntitlement("docs", 1))
				f.ReopenMachine(state.Options{})
				testutil.RequireEqual(t, "a late approval is refused", f.ApplyWrites("carol", f.NewApproval(request))[0].Error != nil, true)
				f.ExpectCheck("alice", "docs/a", expectedReason)
				f.ExpectState(request, expectedState)
			})
		}
	}
}

func TestApprovalIsJudgedAtTheDecisionPoint(t *testing.T) {
	t.Run("deadline", func(t *testing.T) {
		f := statetest.NewFixture(t)
		request := f.RequestAccess(1)
		f.AdvanceTime(elevation.DefaultApprovalTimeout - statetest.IntervalWidth)
		f.ExpectWrite("bob", f.NewApproval(request), apierror.FailedPrecondition, "approval_deadline")
		f.AdvanceTime(statetest.IntervalWidth)
		f.ExpectState(request, pb.AccessRequest_TIMED_OUT)
	})
	t.Run("suspended approver", func(t *testing.T) {
		f := statetest.NewFixture(t)
		request := f.RequestAccess(2)
		f.ExpectWrite("bob", f.NewApproval(request), statetest.Succeeded)
		f.ExpectWrite("admin", f.NewSuspension("bob"), statetest.Succeeded)
		testutil.RequireEqual(t, "approval count", len(f.ExpectWrite("carol", f.NewApproval(request), statetest.Succeeded).Request.Approvals), 1)
		f.ExpectCheck("alice", "docs/a", pb.Reason_NO_GRANT)
	})
	t.Run("revoked certificate of the requester", func(t *testing.T) {
		f := statetest.NewFixture(t)
		f.RequestAccess(1)
		requester := statetest.NewCaller("alice")
		requester.CertificateSerial = "ab"
		request := f.ApplyEntry(f.NewEntry(requester, f.NewRequest("docs"))).Results[0].Writes[0].Request
		f.ExpectWrite("admin", f.NewRevokeCertificate("ab"), statetest.Succeeded)
		f.ExpectWrite("bob", f.NewApproval(request), apierror.FailedPrecondition, "revoked")
	})
	t.Run("data loss", func(t *testing.T) {
		f := statetest.NewFixture(t)
		request := f.RequestAccess(1)
		f.ApplyEntry(&wire.LogEntry{ColdStart: &wire.ColdStart{DataLoss: true}})
		f.AdvanceTime(time.Second)
		f.AdvanceTime(2 * idempotency.MaxSkew)
		f.ExpectWrite("bob", f.NewApproval(request), apierror.FailedPrecondition, "data loss")
		f.ExpectWrite("alice", f.NewRequest("docs"), apierror.FailedPrecondition, "data loss")
		f.ExpectWrite("admin", f.NewAcceptGrants(), statetest.Succeeded)
		f.ExpectWrite("bob", f.NewApproval(request), statetest.Succeeded)
	})
}

func TestSuspendedSubjectReceivesNothing(t *testing.T) {
	f := statetest.NewFixture(t)
	alice, _, _ := f.IssueChain()
	f.ExpectWrite("admin", f.NewEntitlement("docs", 0), statetest.Succeeded)
	f.ExpectWrite("admin", f.NewSuspension("bob"), statetest.Succeeded)
	f.ReopenMachine(state.Options{})
	f.ExpectCheck("carol", "docs/a", pb.Reason_REVOKED)
	f.ExpectWrite("bob", f.NewRequest("docs"), apierror.Unauthenticated, "suspended")
	f.ExpectWrite("admin", f.NewGrant("bob", time.Hour), apierror.FailedPrecondition, "suspended")
	f.ExpectWrite("alice", f.NewDelegation(alice, "bob"), apierror.FailedPrecondition, "suspended")

	// Neither a suspended admin nor a group can stand in for the last admin.
	groupRole := f.NewAddRole("", "admin")
	groupRole.GetAddRole().Group = "leads"
	f.ExpectWrite("admin", groupRole, statetest.Succeeded)
	f.ExpectWrite("admin", f.NewAddRole("bob", "admin"), statetest.Succeeded)
	f.ExpectWrite("admin", f.NewSuspension("admin"), apierror.FailedPrecondition, "last admin")
	f.ExpectWrite("admin", f.NewRemoveRole("admin", "admin"), apierror.FailedPrecondition, "last admin")
}

func TestPendingRequestsAreLimitedForEachSubject(t *testing.T) {
	f := statetest.NewFixture(t)
	first := f.RequestAccess(1)
	f.ExpectWrite("admin", f.NewEntitlement("emergency", 0), statetest.Succeeded)
	for range elevation.MaxPendingRequestCount - 1 {
		f.ExpectWrite("alice", f.NewRequest("docs"), statetest.Succeeded)
	}
	f.ExpectWrite("alice", f.NewRequest("docs"), apierror.LimitExceeded, "pending requests")
	f.ExpectWrite("alice", f.NewRequest("emergency"), statetest.Succeeded)
	f.ExpectWrite("bob", f.NewDenial(first), statetest.Succeeded)
	f.ExpectWrite("alice", f.NewRequest("docs"), statetest.Succeeded)
	testutil.RequireEqual(t, "own request count", len(f.ListRequests("alice", pb.ListRequestsRequest_SCOPE_UNSPECIFIED)),
		elevation.MaxPendingRequestCount+2)
}

func TestRevokeOfAnEntitlementStoresAConstantAndIsReclaimed(t *testing.T) {
	f := statetest.NewFixture(t)
	request := f.RequestAccess(0)
	f.ExpectWrite("admin", f.NewEntitlement("pending", 1), statetest.Succeeded)
	f.ExpectWrite("bob", f.NewRequest("pending"), statetest.Succeeded)
	for range elevation.RequestBurstCount {
		f.ExpectWrite("bob", f.NewRequest("docs"), statetest.Succeeded)
	}
	root := &pb.Grant{GrantId: "g" + strings.TrimPrefix(request.EntitlementId, "e")}
	f.ExpectWrite("admin", f.NewRevoke(root), apierror.GrantNotFound)
	grants, _ := f.ListAllGrants("auditor", &pb.ListGrantsRequest{IncludeInactive: true})
	testutil.RequireEqual(t, "grant count", len(grants), elevation.RequestBurstCount+1)

	counter := &statetest.CountingStore{Store: f.Store}
	f.ReplaceMachineStore(counter)
	f.ExpectWrite("admin", f.NewRevokeEntitlement(request.EntitlementId), statetest.Succeeded)
	testutil.RequireEqual(t, "changes (entitlement, root, listing, purge, outcome, two audit records, progress)", counter.ChangeCount, 8)
	f.ExpectCheck("bob", "docs/a", pb.Reason_REVOKED)
	f.ExpectWrite("admin", f.NewRevokeEntitlement("pending"), statetest.Succeeded)

	f.AdvanceTime(4 * time.Hour)
	for range 10 {
		f.AdvanceTime(time.Second)
	}
	testutil.RequireEqual(
		t,
		"key count",
		f.CountKeys(
			keyspace.PrefixGrant,
			keyspace.PrefixListing,
			keyspace.PrefixEntitlement,
			keyspace.PrefixRequest,
			keyspace.PrefixPendingRequests,
			keyspace.PrefixExpiry,
		),
		0,
	)
}

func TestListEntitlementsShowsOnlyTheCallersOwn(t *testing.T) {
	f := statetest.NewFixture(t)
	f.ApplyWrites("admin", f.NewEntitlement("c", 1), f.NewEntitlement("a", 0), f.NewEntitlement("b", 1))
	for _, test := range []struct {
		subject  string
		scope    pb.ListEntitlementsRequest_Scope
		expected string
	}{
		{"auditor", 0, "abc"}, {"unprivileged", 0, ""}, {"carol", 0, "bc"}, {"carol", pb.ListEntitlementsRequest_REQUESTABLE, ""},
		{"alice", pb.ListEntitlementsRequest_REQUESTABLE, "abc"}, {"alice", pb.ListEntitlementsRequest_APPROVABLE, "bc"},
	} {
		names, request := "", &pb.ListEntitlementsRequest{Scope: test.scope, PageSize: 2}
		for hasMore := true; hasMore; hasMore = request.PageToken != "" {
			response, err := f.NewReader().ListEntitlements(statetest.NewCaller(test.subject), request)
			testutil.RequireNoError(t, err)
			for _, listed := range response.Entitlements {
				names += listed.Name
			}
			request.PageToken = response.NextPageToken
		}
		testutil.RequireEqual(t, fmt.Sprint("entitlements of ", test.subject, " in ", test.scope), names, test.expected)
	}
}
