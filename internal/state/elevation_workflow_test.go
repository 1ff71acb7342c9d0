package state

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

const requestBundle = `request_access {entitlement: "prod" justification: "incident" ttl {seconds: 600}}`

// newBundleFixture adds to newGroupFixture the entitlement "prod", which engineers may request and bob, of dba, approves.
func newBundleFixture(t *testing.T) (*fixture, *pb.Entitlement) {
	f, _, _ := newGroupFixture(t)
	f.runWrite("admin", `create_group {group: "dba"}`)
	f.runWrite("admin", `add_member {group: "dba" subject: "bob" ttl {seconds: 86400}}`)
	return f, f.runWrite("admin", `create_entitlement {entitlement {name: "prod" resource: "ssh/**" actions: "read"
		additional_resources {resource: "db/*/orders" actions: ["write", "read"]} additional_resources {resource: "k8s/prod" actions: "*"}
		requesters {stored_groups: "engineers"} approvers {stored_groups: "dba"} required_approvals: 1 max_ttl {seconds: 86400}}}`).Entitlement
}

func (f *fixture) approveAsBob(pending *pb.WriteResult) *pb.AccessRequest {
	f.Helper()
	return f.runWrite("bob", `approve_request {request_id: %q}`, pending.Request.RequestId).Request
}

// expectBundleCheck checks each part of "prod" for alice.
func (f *fixture) expectBundleCheck(expected pb.Reason) {
	f.Helper()
	for _, resource := range []string{"ssh/web1", "db/eu/orders", "k8s/prod"} {
		f.expectStoredCheck("alice", resource, expected)
	}
}

// expectAgentCheck checks the second part of "prod" in two copies of its scope: one that follows runWrites, and one made afterwards.
func (f *fixture) expectAgentCheck(runWrites func(), expected pb.Reason) {
	f.Helper()
	following := f.copyScope("db/**")
	runWrites()
	following.applyNewEntries()
	query := model.Query{Subject: "alice", Action: "read", Resource: "db/eu/orders"}
	for _, c := range []*scopedCopy{following, f.copyScope("db/**")} {
		requireEqual(f, "an agent's check", c.index.Decide(query, f.machine.GetSummary().getHorizon(), f.getInterval()).Reason, expected)
	}
}

func (f *fixture) expectRequestState(request *pb.AccessRequest, expected pb.AccessRequest_State) {
	f.Helper()
	response, err := f.newReader().GetRequest(newCaller("auditor"), &pb.GetRequestRequest{RequestId: request.RequestId})
	requireNoError(f, err)
	requireEqual(f, "state", response.Request.State, expected)
}

func (f *fixture) newUpdate(present *pb.Entitlement, edit func(*pb.Entitlement)) *pb.Write {
	request := &pb.UpdateEntitlementRequest{OperationId: f.newID(), Entitlement: proto.CloneOf(present)}
	edit(request.Entitlement)
	return &pb.Write{Operation: &pb.Write_UpdateEntitlement{UpdateEntitlement: request}}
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
			f.runWrite("lead", `add_member {group: "sre" subject: "alice" ttl {seconds: 80000}}`)
			requested, pending := f.runWrite("alice", `request_access {entitlement: "prod" justification: "x"}`), f.runWrite("alice", requestBundle)
			f.expectBundleCheck(pb.Reason_NO_GRANT)
			var active *pb.AccessRequest
			f.expectAgentCheck(func() { active = f.approveAsBob(requested) }, pb.Reason_ALLOWED)
			f.expectBundleCheck(pb.Reason_ALLOWED)

			write := strings.NewReplacer("REQUEST", active.RequestId, "LAST_GRANT", active.AdditionalResources[1].GrantId).Replace(test.write)
			f.expectAgentCheck(func() { f.runWrite(test.caller, "%s", write) }, pb.Reason_REVOKED)
			f.expectBundleCheck(pb.Reason_REVOKED)
			f.expectRequestState(pending.Request, test.pendingState)
			history, err := f.newReader().QueryAudit(newCaller("auditor"), &pb.QueryAuditRequest{Subject: "alice", Resource: "db/eu/orders"})
			requireNoError(t, err)
			if !strings.HasPrefix(write, "suspend") {
				requireEqual(t, "last audited change", history.Matches[0].Event.Change.Kind, pb.Change_GRANT_REVOKED)
			}

			f.applyWrites("admin", f.parseWrite(`add_member {group: "engineers" subject: "alice" ttl {seconds: 86400}}`))
			f.expectBundleCheck(pb.Reason_REVOKED)
			f.expectRequestState(pending.Request, test.pendingState)
			for range 10 {
				f.advanceTime(10 * time.Minute)
			}
			f.expectBundleCheck(pb.Reason_NO_GRANT)
		})
	}
}

func TestBundlesOfOneEntryHaveDistinctGrantsAndWatchEvents(t *testing.T) {
	f, _ := newBundleFixture(t)
	var writes []*pb.Write
	for range 2 {
		writes = append(writes, f.parseWrite(`approve_request {request_id: %q}`, f.runWrite("alice", requestBundle).Request.RequestId))
	}
	start := f.machine.GetSummary().GetEndCursor()
	results := f.applyWrites("bob", writes...)
	requireEqual(t, "membership count", len(results[0].Grant.MembershipIds), 2)
	events, _, err := f.newReader().ReadChanges(start, f.machine.GetSummary().GetEndCursor())
	requireNoError(t, err)
	resourcesByGrant := map[string]string{}
	for _, event := range events {
		resourcesByGrant[event.Change.GrantId] = event.Change.Resource
	}
	requireEqual(t, "grant count", len(resourcesByGrant), 6)
	requireEqual(t, "resource", resourcesByGrant[results[1].Request.AdditionalResources[1].GrantId], "k8s/prod")
}

func TestRequestSelectsOnePartAndEndsWithItsMembership(t *testing.T) {
	f, _ := newBundleFixture(t)
	const format = `request_access {entitlement: "prod" justification: "x" %s}`
	f.expectRefusal("mallory", apierror.PermissionDenied, format, "")
	f.expectRefusal("alice", apierror.PermissionDenied, format, `resource: "ssh/web1" actions: "write"`)
	f.expectRefusal("alice", apierror.PermissionDenied, format, `resource: "db/**"`)
	f.expectRefusal("alice", apierror.InvalidArgument, format, `actions: "read"`)
	active := f.approveAsBob(f.runWrite("alice", format, `resource: "db/eu/orders"`))
	requireEqual(t, "actions", fmt.Sprint(active.Actions), "[read write]")
	requireEqual(t, "end", model.TimeFromProto(active.ExpiresAt), startTime.Add(time.Hour))
	f.expectCheck("alice", "db/eu/orders", pb.Reason_ALLOWED)
	f.expectCheck("alice", "ssh/web1", pb.Reason_NO_GRANT)
	f.expectRefusal("alice", apierror.FailedPrecondition, `request_access {earlier_request_id: %q extend: true}`, active.RequestId)
	f.advanceTime(time.Hour)
	f.expectStoredCheck("alice", "db/eu/orders", pb.Reason_EXPIRED)
}

func TestExplanationNamesTheDeletedGroup(t *testing.T) {
	f, _ := newBundleFixture(t)
	f.approveAsBob(f.runWrite("alice", requestBundle))
	f.runWrite("admin", `delete_group {group: "engineers"}`)
	check := &pb.CheckRequest{Subject: "alice", Action: "read", Resource: "k8s/prod"}
	response, err := f.newReader().ExplainCheck(newCaller("alice"), check, f.getInterval())
	requireNoError(t, err)
	requireEqual(t, "group of the ending", response.Candidates[0].Ending.GetGroup(), "engineers")
	requireEqual(t, "explanation names it", strings.Contains(response.Candidates[0].Explanation, `group "engineers"`), true)
}

func TestUpdateKeepsTheBoundOfAnActionSet(t *testing.T) {
	f := newFixture(t)
	f.runWrite("admin", `put_action_set {name: "viewer" actions: ["read", "list"]}`)
	present := f.runWrite("admin", `create_entitlement {entitlement {name: "prod" resource: "ssh" action_sets: "viewer"
		requesters {subjects: "alice"} approvers {subjects: "carol"} required_approvals: 1}}`).Entitlement
	pending := f.runWrite("alice", requestBundle)
	f.expectWrite("admin", f.newUpdate(present, func(e *pb.Entitlement) { e.Approvers.Subjects = []string{"bob", "carol"} }), succeeded)
	f.approveAsBob(pending)
	f.expectCheck("alice", "ssh", pb.Reason_ALLOWED)
	f.runWrite("admin", `remove_actions {name: "viewer" actions: "read"}`)
	f.expectStoredCheck("alice", "ssh", pb.Reason_NO_GRANT)
}

func TestApprovalOfAFormerMemberIsVoid(t *testing.T) {
	f, present := newBundleFixture(t)
	f.expectWrite("admin", f.newUpdate(present, func(e *pb.Entitlement) { e.RequiredApprovals = 2 }), succeeded)
	f.runWrite("admin", `add_member {group: "dba" subject: "carol" ttl {seconds: 86400}}`)
	id := f.approveAsBob(f.runWrite("alice", requestBundle)).RequestId
	f.runWrite("admin", `remove_member {group: "dba" subject: "bob"}`)
	requireEqual(t, "approval count", len(f.runWrite("carol", `approve_request {request_id: %q}`, id).Request.Approvals), 1)
	f.expectRefusal("bob", apierror.PermissionDenied, `approve_request {request_id: %q}`, id)
	f.expectBundleCheck(pb.Reason_NO_GRANT)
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
		"replace requesters": {func(e *pb.Entitlement) { e.Requesters.StoredGroups = []string{"dba"} }, ended},
		"remove a resource":  {func(e *pb.Entitlement) { e.AdditionalResources = e.AdditionalResources[:1] }, ended},
		"remove an action":   {func(e *pb.Entitlement) { e.AdditionalResources[0].Actions = []string{"read"} }, ended},
		"lower max_ttl":      {func(e *pb.Entitlement) { e.MaxTtl = durationpb.New(time.Second) }, ended},
		"raise approvals":    {func(e *pb.Entitlement) { e.RequiredApprovals = 2 }, ended},
	} {
		t.Run(name, func(t *testing.T) {
			f, present := newBundleFixture(t)
			active, pending := f.approveAsBob(f.runWrite("alice", requestBundle)), f.runWrite("alice", requestBundle)
			f.expectWrite("admin", f.newUpdate(present, test.edit), succeeded)
			f.expectBundleCheck(pb.Reason_ALLOWED)
			f.expectRequestState(active, pb.AccessRequest_ACTIVE)
			if f.expectRequestState(pending.Request, test.pendingState); test.pendingState == kept {
				f.approveAsBob(pending)
			}
			f.expectStoredCheck("alice", "secrets/a", pb.Reason_NO_GRANT)
			f.expectWrite("admin", f.newUpdate(present, test.edit), apierror.FailedPrecondition, "revision 1")
			f.runWrite("admin", `revoke_entitlement {entitlement: "prod"}`)
			f.expectBundleCheck(pb.Reason_REVOKED)
		})
	}
}

func TestInvalidOrUnauthorizedUpdateIsRefused(t *testing.T) {
	f, present := newBundleFixture(t)
	f.runWrite("admin", `put_action_set {name: "viewer" actions: "read"}`)
	f.runWrite("admin", `add_role {subject: "partial" role: "issuer" scopes: ["ssh/**", "db/**"] max_ttl {seconds: 86400}}`)
	f.runWrite("admin", `add_role {subject: "full" role: "issuer" scopes: ["ssh/**", "db/**", "k8s/**"] max_ttl {seconds: 86400}}`)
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
		f.expectWrite(test.caller, f.newUpdate(present, test.edit), test.reason, test.fragment)
	}
	// An issuer's update lasts only while its role does.
	f.expectWrite("full", f.newUpdate(present, func(e *pb.Entitlement) { e.Requesters.Subjects = []string{"full"} }), succeeded)
	f.runWrite("admin", `remove_role {subject: "full" role: "issuer" scopes: "k8s/**"}`)
	f.expectRefusal("full", apierror.FailedPrecondition, requestBundle)
}

func TestExtensionRenewsTheSameGrantsAfterItsOwnApproval(t *testing.T) {
	const extend = `request_access {earlier_request_id: %q extend: true}`
	f, _ := newBundleFixture(t)
	first := f.approveAsBob(f.runWrite("alice", requestBundle))
	f.expectRefusal("alice", apierror.FailedPrecondition, extend, first.RequestId)
	f.advanceTime(9 * time.Minute)
	f.expectRefusal("bob", apierror.NotFound, extend, first.RequestId)
	pending, duplicate := f.runWrite("alice", extend, first.RequestId), f.runWrite("alice", extend, first.RequestId)
	requireEqual(t, "end before the approval", f.decideCheck("alice", "k8s/prod").ExpiresAt, startTime.Add(10*time.Minute))
	second := f.approveAsBob(pending)
	requireEqual(t, "grant", second.AdditionalResources[1].GrantId, first.AdditionalResources[1].GrantId)
	requireEqual(t, "end", f.decideCheck("alice", "k8s/prod").ExpiresAt, startTime.Add(19*time.Minute))
	f.expectRequestState(first, pb.AccessRequest_EXTENDED)
	f.expectRequestState(duplicate.Request, pb.AccessRequest_SUPERSEDED)
	f.advanceTime(9 * time.Minute)
	f.expectBundleCheck(pb.Reason_ALLOWED)

	pending = f.runWrite("alice", extend, second.RequestId)
	requireEqual(t, "released grants", f.runWrite("alice", `cancel_request {request_id: %q}`, first.RequestId).Removal.GrantCount, 3)
	f.expectRefusal("bob", apierror.FailedPrecondition, `approve_request {request_id: %q}`, pending.Request.RequestId)
	f.expectRefusal("alice", apierror.FailedPrecondition, extend, second.RequestId)
	f.expectBundleCheck(pb.Reason_REVOKED)
}

func TestExpiredAccessIsRepeatedAndNotExtended(t *testing.T) {
	f, present := newBundleFixture(t)
	first := f.approveAsBob(f.runWrite("alice", requestBundle))
	f.advanceTime(time.Minute)
	late := f.runWrite("alice", `request_access {earlier_request_id: %q extend: true}`, first.RequestId).Request
	f.advanceTime(9*time.Minute - minRenewalMargin)
	f.expectRequestState(late, pb.AccessRequest_TIMED_OUT)
	f.advanceTime(time.Second)
	repeated := f.runWrite("alice", `request_access {earlier_request_id: %q}`, first.RequestId)
	f.expectBundleCheck(pb.Reason_EXPIRED)
	second := f.approveAsBob(repeated)
	requireEqual(t, "copied fields", fmt.Sprint(second.Ttl.AsDuration(), " ", second.Justification), "10m0s incident")
	f.expectBundleCheck(pb.Reason_ALLOWED)
	f.expectWrite("admin", f.newUpdate(present, func(e *pb.Entitlement) { e.AdditionalResources = nil }), succeeded)
	f.expectRefusal("alice", apierror.PermissionDenied, `request_access {earlier_request_id: %q}`, first.RequestId)
}

func TestNotificationQueueSurvivesARestartAndIsReclaimed(t *testing.T) {
	f, _ := newBundleFixture(t)
	var ids []string
	for range 3 {
		ids = append(ids, f.runWrite("alice", requestBundle).Request.RequestId)
	}
	f.runWrite("alice", `cancel_request {request_id: %q}`, ids[0])
	f.runWrite("admin", `record_notification {request_id: %q}`, ids[1])
	f.expectRefusal("alice", apierror.PermissionDenied, `record_notification {request_id: %q}`, ids[2])
	f.reopen(Options{})
	queued, err := f.newReader().ListUnnotifiedRequests(10, func(string) bool { return true })
	requireNoError(t, err)
	requireEqual(t, "queue length", len(queued), 1)
	requireEqual(t, "queued request", queued[0].RequestId, ids[2])
	for range 60 {
		f.advanceTime(time.Hour)
	}
	requireEqual(t, "key count", f.countKeys(prefixListing, prefixRequest), 0)
}

func TestBreakGlassExtensionIsFlagged(t *testing.T) {
	f, source := newBundleFixture(t)
	request := f.approveAsBob(f.runWrite("alice", requestBundle))
	update := f.newUpdate(source, func(e *pb.Entitlement) { e.BreakGlass, e.RequiredApprovals, e.Approvers = true, 0, nil })
	f.expectWrite("admin", update, succeeded)
	f.runWrite("alice", `request_access {earlier_request_id: %q extend: true ttl {seconds: 900}}`, request.RequestId)
	response, err := f.newReader().QueryAudit(newCaller("auditor"), &pb.QueryAuditRequest{Subject: "alice", PageSize: 1})
	requireNoError(t, err)
	requireEqual(t, "break_glass", response.Matches[0].Event.Change.BreakGlass, true)
}
