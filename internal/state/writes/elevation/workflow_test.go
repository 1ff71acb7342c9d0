package elevation_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/statetest"
)

const requestBundle = `request_access {entitlement: "prod" justification: "incident" ttl {seconds: 600}}`

// newBundleFixture adds to NewGroupFixture the entitlement "prod", which engineers may request and bob, of dba, approves.
func newBundleFixture(t *testing.T) (*statetest.Fixture, *pb.Entitlement) {
	f, _, _ := statetest.NewGroupFixture(t)
	f.RunWrite("admin", `create_group {group: "dba"}`)
	f.RunWrite("admin", `add_member {group: "dba" subject: "bob" ttl {seconds: 86400}}`)
	return f, f.RunWrite("admin", `create_entitlement {entitlement {name: "prod" resource: "ssh/**" actions: "read"
		additional_resources {resource: "db/*/orders" actions: ["write", "read"]} additional_resources {resource: "k8s/prod" actions: "*"}
		requesters {stored_groups: "engineers"} approvers {stored_groups: "dba"} required_approvals: 1 max_ttl {seconds: 86400}}}`).Entitlement
}

func approveAsBob(f *statetest.Fixture, pending *pb.WriteResult) *pb.AccessRequest {
	f.Helper()
	return f.RunWrite("bob", `approve_request {request_id: %q}`, pending.Request.RequestId).Request
}

// expectBundleCheck checks each part of "prod" for alice.
func expectBundleCheck(f *statetest.Fixture, expected pb.Reason) {
	f.Helper()
	for _, resource := range []string{"ssh/web1", "db/eu/orders", "k8s/prod"} {
		f.ExpectStoredCheck("alice", resource, expected)
	}
}

// expectAgentCheck checks the second part of "prod" in two copies of its scope: one that follows runWrites, and one made afterwards.
func expectAgentCheck(f *statetest.Fixture, runWrites func(), expected pb.Reason) {
	f.Helper()
	following := f.CopyScope("db/**")
	runWrites()
	following.ApplyNewEntries()
	query := model.Query{Subject: "alice", Action: "read", Resource: "db/eu/orders"}
	for _, c := range []*statetest.ScopedCopy{following, f.CopyScope("db/**")} {
		testutil.RequireEqual(f, "an agent's check", c.Index.Decide(query, f.Machine.GetSummary().GetHorizon(), f.GetInterval()).Reason, expected)
	}
}

func expectRequestState(f *statetest.Fixture, request *pb.AccessRequest, expected pb.AccessRequest_State) {
	f.Helper()
	response, err := f.NewReader().GetRequest(statetest.NewCaller("auditor"), &pb.GetRequestRequest{RequestId: request.RequestId})
	testutil.RequireNoError(f, err)
	testutil.RequireEqual(f, "state", response.Request.State, expected)
}

func TestEveryEndingEndsAWholeBundleForGood(t *testing.T) {
	for _, test := range []struct {
		caller, write string
		pendingState  pb.AccessRequest_State
	}{
		{"alice", `cancel_request {request_id: "REQUEST"}`, pb.AccessRequest_PENDING},
		{"bob", `revoke {grant_id: "LAST_GRANT"}`, pb.AccessRequest_PENDING},
		{"admin", `revoke_entitlement {entitlement: "prod"}`, pb.AccessRequest_REVOKED},
		{"admin", `suspend_subject {subject: "alice"}`, pb.AccessRequest_REVOKED},
		{"lead", `remove_member {group: "sre" subject: "alice"}`, pb.AccessRequest_REVOKED},
		{"admin", `remove_member {group: "engineers" member_group: "sre"}`, pb.AccessRequest_REVOKED},
		{"admin", `delete_group {group: "sre"}`, pb.AccessRequest_REVOKED},
		{"admin", `delete_group {group: "engineers"}`, pb.AccessRequest_REVOKED},
	} {
		t.Run(test.write, func(t *testing.T) {
			f, _ := newBundleFixture(t)
			f.RunWrite("lead", `add_member {group: "sre" subject: "alice" ttl {seconds: 80000}}`)
			requested := f.RunWrite("alice", `request_access {entitlement: "prod" justification: "x"}`)
			pending := f.RunWrite("alice", requestBundle)
			expectBundleCheck(f, pb.Reason_NO_GRANT)
			var active *pb.AccessRequest
			expectAgentCheck(f, func() { active = approveAsBob(f, requested) }, pb.Reason_ALLOWED)
			expectBundleCheck(f, pb.Reason_ALLOWED)

			write := strings.NewReplacer("REQUEST", active.RequestId, "LAST_GRANT", active.AdditionalResources[1].GrantId).Replace(test.write)
			expectAgentCheck(f, func() { f.RunWrite(test.caller, "%s", write) }, pb.Reason_REVOKED)
			expectBundleCheck(f, pb.Reason_REVOKED)
			expectRequestState(f, pending.Request, test.pendingState)
			history, err := f.NewReader().QueryAudit(statetest.NewCaller("auditor"),
				&pb.QueryAuditRequest{Subject: "alice", Resource: "db/eu/orders"})
			testutil.RequireNoError(t, err)
			if !strings.HasPrefix(write, "suspend") {
				testutil.RequireEqual(t, "last audited change", history.Matches[0].Event.Change.Kind, pb.Change_GRANT_REVOKED)
			}

			f.ApplyWrites("admin", f.ParseWrite(`add_member {group: "engineers" subject: "alice" ttl {seconds: 86400}}`))
			expectBundleCheck(f, pb.Reason_REVOKED)
			expectRequestState(f, pending.Request, test.pendingState)
			for range 10 {
				f.AdvanceTime(10 * time.Minute)
			}
			expectBundleCheck(f, pb.Reason_NO_GRANT)
		})
	}
}

func TestBundlesOfOneEntryHaveDistinctGrantsAndWatchEvents(t *testing.T) {
	f, _ := newBundleFixture(t)
	var writes []*pb.Write
	for range 2 {
		writes = append(writes, f.ParseWrite(`approve_request {request_id: %q}`, f.RunWrite("alice", requestBundle).Request.RequestId))
	}
	start := queries.GetEndCursor(f.Machine.GetSummary())
	results := f.ApplyWrites("bob", writes...)
	testutil.RequireEqual(t, "membership count", len(results[0].Request.MembershipIds), 2)
	events, _, err := f.NewReader().ReadChanges(start, queries.GetEndCursor(f.Machine.GetSummary()))
	testutil.RequireNoError(t, err)
	resourcesByGrant := map[string]string{}
	for _, event := range events {
		resourcesByGrant[event.Change.GrantId] = event.Change.Resource
	}
	testutil.RequireEqual(t, "grant count", len(resourcesByGrant), 6)
	testutil.RequireEqual(t, "resource", resourcesByGrant[results[1].Request.AdditionalResources[1].GrantId], "k8s/prod")
}

func TestRequestSelectsOnePartAndEndsWithItsMembership(t *testing.T) {
	f, _ := newBundleFixture(t)
	const format = `request_access {entitlement: "prod" justification: "x" %s}`
	f.ExpectRefusal("mallory", apierror.PermissionDenied, format, "")
	f.ExpectRefusal("alice", apierror.PermissionDenied, format, `resource: "ssh/web1" actions: "write"`)
	f.ExpectRefusal("alice", apierror.PermissionDenied, format, `resource: "db/**"`)
	f.ExpectRefusal("alice", apierror.InvalidArgument, format, `actions: "read"`)
	active := approveAsBob(f, f.RunWrite("alice", format, `resource: "db/eu/orders"`))
	testutil.RequireEqual(t, "actions", fmt.Sprint(active.Actions), "[read write]")
	testutil.RequireEqual(t, "end", model.TimeFromProto(active.ExpiresAt), statetest.StartTime.Add(time.Hour))
	f.ExpectCheck("alice", "db/eu/orders", pb.Reason_ALLOWED)
	f.ExpectCheck("alice", "ssh/web1", pb.Reason_NO_GRANT)
	f.ExpectRefusal("alice", apierror.FailedPrecondition, `request_access {earlier_request_id: %q extend: true}`, active.RequestId)
	f.AdvanceTime(time.Hour)
	f.ExpectStoredCheck("alice", "db/eu/orders", pb.Reason_EXPIRED)
}

func TestExplanationNamesTheDeletedGroup(t *testing.T) {
	f, _ := newBundleFixture(t)
	approveAsBob(f, f.RunWrite("alice", requestBundle))
	f.RunWrite("admin", `delete_group {group: "engineers"}`)
	check := &pb.CheckRequest{Subject: "alice", Action: "read", Resource: "k8s/prod"}
	response, err := f.NewReader().ExplainCheck(statetest.NewCaller("alice"), check, f.GetInterval())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "group of the ending", response.Candidates[0].Ending.GetGroup(), "engineers")
	testutil.RequireEqual(t, "explanation names it", strings.Contains(response.Candidates[0].Explanation, `group "engineers"`), true)
}

func TestUpdateKeepsTheBoundOfAnActionSet(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `put_action_set {name: "viewer" actions: ["read", "list"]}`)
	present := f.RunWrite("admin", `create_entitlement {entitlement {name: "prod" resource: "ssh" action_sets: "viewer"
		requesters {subjects: "alice"} approvers {subjects: "carol"} required_approvals: 1}}`).Entitlement
	pending := f.RunWrite("alice", requestBundle)
	f.ExpectWrite("admin", f.NewUpdate(present, func(e *pb.Entitlement) { e.Approvers.Subjects = []string{"bob", "carol"} }),
		statetest.Succeeded)
	approveAsBob(f, pending)
	f.ExpectCheck("alice", "ssh", pb.Reason_ALLOWED)
	f.RunWrite("admin", `remove_actions {name: "viewer" actions: "read"}`)
	f.ExpectStoredCheck("alice", "ssh", pb.Reason_NO_GRANT)
}

func TestApprovalOfAFormerMemberIsVoid(t *testing.T) {
	f, present := newBundleFixture(t)
	f.ExpectWrite("admin", f.NewUpdate(present, func(e *pb.Entitlement) { e.RequiredApprovals = 2 }), statetest.Succeeded)
	f.RunWrite("admin", `add_member {group: "dba" subject: "carol" ttl {seconds: 86400}}`)
	id := approveAsBob(f, f.RunWrite("alice", requestBundle)).RequestId
	f.RunWrite("admin", `remove_member {group: "dba" subject: "bob"}`)
	testutil.RequireEqual(t, "approval count", len(f.RunWrite("carol", `approve_request {request_id: %q}`, id).Request.Approvals), 1)
	f.ExpectRefusal("bob", apierror.PermissionDenied, `approve_request {request_id: %q}`, id)
	expectBundleCheck(f, pb.Reason_NO_GRANT)
}

func TestUpdateKeepsRunningAccessAsItIs(t *testing.T) {
	const kept, ended = pb.AccessRequest_PENDING, pb.AccessRequest_REVOKED
	for name, test := range map[string]struct {
		edit         func(*pb.Entitlement)
		pendingState pb.AccessRequest_State
	}{
		"add an approver":    {func(e *pb.Entitlement) { e.Approvers.Subjects = []string{"carol"} }, kept},
		"widen the resource": {func(e *pb.Entitlement) { e.Resource = "**" }, kept},
		"replace approvers":  {func(e *pb.Entitlement) { e.Approvers = &pb.Principals{Subjects: []string{"carol"}} }, ended},
		"replace requesters": {func(e *pb.Entitlement) { e.Requesters = &pb.Principals{Subjects: []string{"alice"}} }, ended},
		"remove a resource":  {func(e *pb.Entitlement) { e.AdditionalResources = e.AdditionalResources[:1] }, ended},
		"remove an action":   {func(e *pb.Entitlement) { e.AdditionalResources[0].Actions = []string{"read"} }, ended},
		"lower max_ttl":      {func(e *pb.Entitlement) { e.MaxTtl = durationpb.New(time.Second) }, ended},
		"lower the timeout":  {func(e *pb.Entitlement) { e.ApprovalTimeout = durationpb.New(time.Minute) }, ended},
		"raise approvals":    {func(e *pb.Entitlement) { e.RequiredApprovals = 2 }, ended},
	} {
		t.Run(name, func(t *testing.T) {
			f, present := newBundleFixture(t)
			active := approveAsBob(f, f.RunWrite("alice", requestBundle))
			pending := f.RunWrite("alice", requestBundle)
			f.ExpectWrite("admin", f.NewUpdate(present, test.edit), statetest.Succeeded)
			expectBundleCheck(f, pb.Reason_ALLOWED)
			expectRequestState(f, active, pb.AccessRequest_ACTIVE)
			expectRequestState(f, pending.Request, test.pendingState)
			if test.pendingState == kept {
				approveAsBob(f, pending)
			}
			f.ExpectStoredCheck("alice", "secrets/a", pb.Reason_NO_GRANT)
			f.ExpectWrite("admin", f.NewUpdate(present, test.edit), apierror.FailedPrecondition, "revision 1")
			f.RunWrite("admin", `revoke_entitlement {entitlement: "prod"}`)
			expectBundleCheck(f, pb.Reason_REVOKED)
		})
	}
}

func TestInvalidOrUnauthorizedUpdateIsRefused(t *testing.T) {
	f, present := newBundleFixture(t)
	f.RunWrite("admin", `put_action_set {name: "viewer" actions: "read"}`)
	f.RunWrite("admin", `add_role {subject: "partial" role: "issuer" scopes: ["ssh/**", "db/**"] max_ttl {seconds: 86400}}`)
	f.RunWrite("admin", `add_role {subject: "full" role: "issuer" scopes: ["ssh/**", "db/**", "k8s/**"] max_ttl {seconds: 86400}}`)
	for _, test := range []struct {
		caller           string
		edit             func(*pb.Entitlement)
		reason, fragment string
	}{
		{"bob", func(*pb.Entitlement) {}, apierror.PermissionDenied, "role"},
		{"partial", func(e *pb.Entitlement) { e.AdditionalResources = nil }, apierror.PermissionDenied, "scope"},
		{"full", func(e *pb.Entitlement) { e.AdditionalResources[1].Resource = "**" }, apierror.PermissionDenied, "scope"},
		{"admin", func(e *pb.Entitlement) { e.Name = "other" }, apierror.InvalidArgument, "cannot change"},
		{"admin", func(e *pb.Entitlement) { e.EntitlementId = "prod" }, apierror.InvalidArgument, "entitlement_id"},
		{"admin", func(e *pb.Entitlement) { e.Approvers.StoredGroups = []string{"typo"} }, apierror.NotFound, "typo"},
		{"admin", func(e *pb.Entitlement) { e.AdditionalResources[1].Actions = nil }, apierror.InvalidArgument, "[1].actions"},
		{"admin", func(e *pb.Entitlement) { e.ActionSets = []string{"viewer"} }, apierror.InvalidArgument, "cannot be combined"},
		{"admin", func(e *pb.Entitlement) { e.ActionSets, e.AdditionalResources = []string{"viewer"}, nil }, apierror.InvalidArgument, "sets"},
	} {
		f.ExpectWrite(test.caller, f.NewUpdate(present, test.edit), test.reason, test.fragment)
	}
	// An issuer's update lasts only while its role does.
	f.ExpectWrite("full", f.NewUpdate(present, func(e *pb.Entitlement) { e.Requesters.Subjects = []string{"full"} }), statetest.Succeeded)
	f.RunWrite("admin", `remove_role {subject: "full" role: "issuer" scopes: "k8s/**"}`)
	f.ExpectRefusal("full", apierror.FailedPrecondition, requestBundle)
}

func TestExtensionRenewsTheSameGrantsAfterItsOwnApproval(t *testing.T) {
	const extend = `request_access {earlier_request_id: %q extend: true}`
	f, _ := newBundleFixture(t)
	first := approveAsBob(f, f.RunWrite("alice", requestBundle))
	f.ExpectRefusal("alice", apierror.FailedPrecondition, extend, first.RequestId)
	f.AdvanceTime(9 * time.Minute)
	f.ExpectRefusal("bob", apierror.NotFound, extend, first.RequestId)
	pending := f.RunWrite("alice", extend, first.RequestId)
	duplicate := f.RunWrite("alice", extend, first.RequestId)
	testutil.RequireEqual(t, "end before the approval", f.DecideCheck("alice", "k8s/prod").ExpiresAt, statetest.StartTime.Add(10*time.Minute))
	second := approveAsBob(f, pending)
	testutil.RequireEqual(t, "grant", second.AdditionalResources[1].GrantId, first.AdditionalResources[1].GrantId)
	testutil.RequireEqual(t, "end", f.DecideCheck("alice", "k8s/prod").ExpiresAt, statetest.StartTime.Add(19*time.Minute))
	expectRequestState(f, first, pb.AccessRequest_EXTENDED)
	expectRequestState(f, duplicate.Request, pb.AccessRequest_SUPERSEDED)
	f.AdvanceTime(9 * time.Minute)
	expectBundleCheck(f, pb.Reason_ALLOWED)

	pending = f.RunWrite("alice", extend, second.RequestId)
	testutil.RequireEqual(t, "released grants", f.RunWrite("alice", `cancel_request {request_id: %q}`, first.RequestId).Removal.GrantCount, 3)
	f.ExpectRefusal("bob", apierror.FailedPrecondition, `approve_request {request_id: %q}`, pending.Request.RequestId)
	f.ExpectRefusal("alice", apierror.FailedPrecondition, extend, second.RequestId)
	expectBundleCheck(f, pb.Reason_REVOKED)
}

func TestExpiredAccessIsRepeatedAndNotExtended(t *testing.T) {
	f, present := newBundleFixture(t)
	first := approveAsBob(f, f.RunWrite("alice", requestBundle))
	f.AdvanceTime(time.Minute)
	late := f.RunWrite("alice", `request_access {earlier_request_id: %q extend: true}`, first.RequestId).Request
	f.AdvanceTime(9*time.Minute - entity.MinRenewalMargin)
	expectRequestState(f, late, pb.AccessRequest_TIMED_OUT)
	f.AdvanceTime(time.Second)
	repeated := f.RunWrite("alice", `request_access {earlier_request_id: %q}`, first.RequestId)
	expectBundleCheck(f, pb.Reason_EXPIRED)
	second := approveAsBob(f, repeated)
	testutil.RequireEqual(t, "copied fields", fmt.Sprint(second.Ttl.AsDuration(), " ", second.Justification), "10m0s incident")
	expectBundleCheck(f, pb.Reason_ALLOWED)
	f.ExpectWrite("admin", f.NewUpdate(present, func(e *pb.Entitlement) { e.AdditionalResources = nil }), statetest.Succeeded)
	f.ExpectRefusal("alice", apierror.PermissionDenied, `request_access {earlier_request_id: %q}`, first.RequestId)
}

func TestNotificationQueueSurvivesARestartAndIsReclaimed(t *testing.T) {
	f, _ := newBundleFixture(t)
	var ids []string
	for range 3 {
		ids = append(ids, f.RunWrite("alice", requestBundle).Request.RequestId)
	}
	f.RunWrite("alice", `cancel_request {request_id: %q}`, ids[0])
	f.RunWrite("admin", `record_notification {request_id: %q}`, ids[1])
	f.ExpectRefusal("alice", apierror.PermissionDenied, `record_notification {request_id: %q}`, ids[2])
	f.ReopenMachine(state.Options{})
	queued, err := f.NewReader().ListUnnotifiedRequests(10, func(string) bool { return true })
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "queue length", len(queued), 1)
	testutil.RequireEqual(t, "queued request", queued[0].RequestId, ids[2])
	for range 60 {
		f.AdvanceTime(time.Hour)
	}
	testutil.RequireEqual(t, "key count", f.CountKeys(keyspace.PrefixListing, keyspace.PrefixRequest), 0)
}

func TestBreakGlassExtensionIsFlagged(t *testing.T) {
	f, source := newBundleFixture(t)
	request := approveAsBob(f, f.RunWrite("alice", requestBundle))
	update := f.NewUpdate(source, func(e *pb.Entitlement) {
		e.BreakGlass = true
		e.RequiredApprovals = 0
		e.Approvers = nil
	})
	f.ExpectWrite("admin", update, statetest.Succeeded)
	f.RunWrite("alice", `request_access {earlier_request_id: %q extend: true ttl {seconds: 900}}`, request.RequestId)
	response, err := f.NewReader().QueryAudit(statetest.NewCaller("auditor"), &pb.QueryAuditRequest{Subject: "alice", PageSize: 1})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "break_glass", response.Matches[0].Event.Change.BreakGlass, true)
}
