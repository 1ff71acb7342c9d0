package state_test

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/wire"
)

const memberIDs = `{group_id: "g0" member_kind: USER member_id: "u"}`

// newProvisioningWriter returns a row's newWrite for operationTests.
func newProvisioningWriter(text string) func(*statetest.Fixture, *pb.Grant) *pb.Write {
	return func(f *statetest.Fixture, _ *pb.Grant) *pb.Write { return f.ProvisionUser(1).ParseWrite("%s", text) }
}

// newGroupWriter returns a row's newWrite for operationTests. alice administers "team", and bob is in it.
func newGroupWriter(text string) func(*statetest.Fixture, *pb.Grant) *pb.Write {
	return func(f *statetest.Fixture, _ *pb.Grant) *pb.Write {
		f.RunWrite("admin", `create_group {group: "team" admins {subjects: "alice"}}`)
		f.RunWrite("admin", `add_member {group: "team" subject: "bob" ttl {seconds: 3600}}`)
		f.RunWrite("admin", `put_action_set {name: "viewer" actions: "read"}`)
		return f.ParseWrite("%s", text)
	}
}

// operationTests has one row for each operation. bob is the middle of IssueChain.
var operationTests = []struct {
	name                     string
	newWrite                 func(f *statetest.Fixture, bob *pb.Grant) *pb.Write
	permitted                []string
	needsClock, isRevocation bool
}{
	{"grant", func(f *statetest.Fixture, _ *pb.Grant) *pb.Write { return f.NewGrant("x", time.Hour) }, []string{"admin"}, true, false},
	{"delegate", func(f *statetest.Fixture, bob *pb.Grant) *pb.Write { return f.NewDelegation(bob, "x") }, []string{"bob"}, true, false},
	{"revoke", (*statetest.Fixture).NewRevoke, []string{"admin", "alice", "bob"}, false, true},
	{
		"revoke subject",
		func(f *statetest.Fixture, _ *pb.Grant) *pb.Write { return f.NewRevokeSubject("bob") },
		[]string{"admin", "bob"},
		false,
		true,
	},
	{"add role", func(f *statetest.Fixture, _ *pb.Grant) *pb.Write { return f.NewAddRole("bob", "admin") }, []string{"admin"}, true, false},
	{
		"remove role",
		func(f *statetest.Fixture, _ *pb.Grant) *pb.Write { return f.NewRemoveRole("checker", "checker") },
		[]string{"admin"},
		false,
		true,
	},
	{
		"revoke certificate",
		func(f *statetest.Fixture, _ *pb.Grant) *pb.Write { return f.NewRevokeCertificate("2") },
		[]string{"admin"},
		false,
		true,
	},
	{
		"retire authority",
		func(f *statetest.Fixture, _ *pb.Grant) *pb.Write { return f.NewRetireAuthority("old") },
		[]string{"admin"},
		false,
		true,
	},
	{"accept grants", func(f *statetest.Fixture, _ *pb.Grant) *pb.Write { return f.NewAcceptGrants() }, []string{"admin"}, true, false},
	{"accept time", func(f *statetest.Fixture, _ *pb.Grant) *pb.Write { return f.NewAcceptTime(f.Now) }, []string{"admin"}, false, false},
	{"put node", func(f *statetest.Fixture, _ *pb.Grant) *pb.Write {
		return f.NewPutNode(statetest.NewNode("d1", false, 9))
	}, []string{"admin"}, false, false},
	{"remove node", func(f *statetest.Fixture, _ *pb.Grant) *pb.Write { return f.NewRemoveNode("c9") }, []string{"admin"}, false, false},
	{"renew", func(f *statetest.Fixture, bob *pb.Grant) *pb.Write {
		f.RunWrite("admin", statetest.RenewalFormat, bob.ParentGrantId, 86400)
		return f.ParseWrite(statetest.RenewalFormat, bob.GrantId, 7200)
	}, []string{"admin", "alice"}, true, false},
	{"create group", newGroupWriter(`create_group {group: "new"}`), []string{"admin"}, true, false},
	{"delete group", newGroupWriter(`delete_group {group: "team"}`), []string{"admin"}, false, true},
	{"add group admin", newGroupWriter(`add_group_admin {group: "team" subject: "x"}`), []string{"admin"}, true, false},
	{"remove group admin", newGroupWriter(`remove_group_admin {group: "team" subject: "alice"}`), []string{"admin"}, false, true},
	{"add member", newGroupWriter(`add_member {group: "team" subject: "x" ttl {seconds: 9}}`), []string{"admin", "alice"}, true, false},
	{"remove member", newGroupWriter(`remove_member {group: "team" subject: "bob"}`), []string{"admin", "alice", "bob"}, false, true},
	{
		"put directory entry",
		newGroupWriter(`put_directory_entry {entry {kind: USER entry_id: "1" name: "x" target: "x"}}`),
		[]string{"admin"},
		true,
		false,
	},
	{"delete directory entry", newGroupWriter(`delete_directory_entry {kind: USER entry_id: "1"}`), []string{"admin"}, true, false},
	{"put action set", newGroupWriter(`put_action_set {name: "viewer" actions: "list"}`), []string{"admin"}, true, false},
	{"remove actions", newGroupWriter(`remove_actions {name: "viewer" actions: "read"}`), []string{"admin"}, false, true},
	{"delete action set", newGroupWriter(`delete_action_set {name: "viewer"}`), []string{"admin"}, false, true},
	{"put deny rule", newGroupWriter(`put_deny_rule {name: "x" resource: "x" actions: "x" ttl {seconds: 9}}`), []string{"admin"}, true, false},
	{"delete deny rule", func(f *statetest.Fixture, _ *pb.Grant) *pb.Write {
		f.RunWrite("admin", `put_deny_rule {name: "x" resource: "x" actions: "x" ttl {seconds: 900000}}`)
		return f.ParseWrite(`delete_deny_rule {name: "x"}`)
	}, []string{"admin"}, true, false},
	{"put condition", newGroupWriter(`put_condition {name: "x" expression: "true"}`), []string{"admin"}, true, false},
	{"delete condition", func(f *statetest.Fixture, _ *pb.Grant) *pb.Write {
		f.RunWrite("admin", `put_condition {name: "x" expression: "true"}`)
		return f.ParseWrite(`delete_condition {name: "x"}`)
	}, []string{"admin"}, false, true},
	{"update group", func(f *statetest.Fixture, _ *pb.Grant) *pb.Write {
		f.RunWrite("admin", `create_group {group: "described"}`)
		return f.ParseWrite(`update_group {group: "described" description: "x"}`)
	}, []string{"admin"}, true, false},
	{"set owner", newGroupWriter(`set_owner {items: "group x" owner: "x"}`), []string{"admin"}, true, false},
	{"atomic write", newGroupWriter(`atomic_write {writes {create_group {group: "x"}}}`), []string{"admin"}, true, false},
	{"migrate delegations", newGroupWriter(`migrate_delegations {last: true}`), []string{"admin"}, false, false},
	{"suspend", func(f *statetest.Fixture, _ *pb.Grant) *pb.Write { return f.NewSuspension("bob") }, []string{"admin"}, false, true},
	{"reinstate", func(f *statetest.Fixture, _ *pb.Grant) *pb.Write {
		f.ExpectWrite("admin", f.NewSuspension("x"), statetest.Succeeded)
		return f.NewReinstatement("x")
	}, []string{"admin"}, true, false},
	{
		"create entitlement",
		func(f *statetest.Fixture, _ *pb.Grant) *pb.Write { return f.NewEntitlement("docs", 1) },
		[]string{"admin"},
		true,
		false,
	},
	{"update entitlement", func(f *statetest.Fixture, _ *pb.Grant) *pb.Write {
		return f.NewUpdate(f.ExpectWrite("admin", f.NewEntitlement("docs", 1), statetest.Succeeded).Entitlement, func(*pb.Entitlement) {})
	}, []string{"admin"}, true, false},
	{"revoke token", func(f *statetest.Fixture, _ *pb.Grant) *pb.Write {
		return f.ParseWrite(`revoke_token {token_id: "7%047d"}`, 0)
	}, []string{"admin"}, false, true},
	{"record authority scopes", func(f *statetest.Fixture, _ *pb.Grant) *pb.Write {
		return f.ParseWrite(`record_authority_scopes {node: "a1"}`)
	}, []string{"admin"}, false, false},
	{"report node keys", func(f *statetest.Fixture, _ *pb.Grant) *pb.Write {
		return f.ParseWrite(`report_node_keys {node: "a1" server_key: "%032d"}`, 0)
	}, []string{"admin"}, false, false},
	{"record import", func(f *statetest.Fixture, _ *pb.Grant) *pb.Write {
		return f.ParseWrite(`record_import {last_expires_at {seconds: 1}}`)
	}, []string{"admin"}, false, false},
	{"record notification", func(f *statetest.Fixture, _ *pb.Grant) *pb.Write {
		return f.ParseWrite(`record_notification {request_id: %q}`, f.RequestAccess(1).RequestId)
	}, []string{"admin"}, true, false},
	{"revoke entitlement", func(f *statetest.Fixture, _ *pb.Grant) *pb.Write {
		return f.NewRevokeEntitlement(f.RequestAccess(1).EntitlementId)
	}, []string{"admin"}, false, true},
	{
		"request",
		func(f *statetest.Fixture, _ *pb.Grant) *pb.Write {
			return f.NewRequest(f.RequestAccess(1).EntitlementId)
		},
		[]string{"alice", "bob"},
		true,
		false,
	},
	{
		"approve",
		func(f *statetest.Fixture, _ *pb.Grant) *pb.Write { return f.NewApproval(f.RequestAccess(1)) },
		[]string{"bob", "carol"},
		true,
		false,
	},
	{
		"deny",
		func(f *statetest.Fixture, _ *pb.Grant) *pb.Write { return f.NewDenial(f.RequestAccess(1)) },
		[]string{"admin", "alice", "bob", "carol"},
		false,
		true,
	},
	{
		"cancel",
		func(f *statetest.Fixture, _ *pb.Grant) *pb.Write { return f.NewCancellation(f.RequestAccess(1)) },
		[]string{"admin", "alice"},
		false,
		true,
	},
	{
		"set audit retention",
		func(f *statetest.Fixture, _ *pb.Grant) *pb.Write { return f.NewAuditRetention(time.Hour, 0) },
		[]string{"admin"},
		true,
		false,
	},
	{"link subject", newProvisioningWriter(`link_subject {subject: "dana" other_subject: "x"}`), []string{"admin"}, true, false},
	{"unlink subject", func(f *statetest.Fixture, _ *pb.Grant) *pb.Write {
		f.RunWrite("admin", `link_subject {subject: "bob" other_subject: "x"}`)
		return f.ParseWrite(`unlink_subject {subject: "bob"}`)
	}, []string{"admin"}, true, false},
	{"confirm person", func(f *statetest.Fixture, _ *pb.Grant) *pb.Write {
		f.ProvisionUser(1).RunWrite("scim", statetest.Deactivation)
		f.RunWrite("scim", statetest.PutUserFormat, "u", "dana", 2)
		return f.ParseWrite(`confirm_person {subject: "dana" identity: RETURNING}`)
	}, []string{"admin"}, true, false},
	{"deprovision", newProvisioningWriter(statetest.Deactivation), []string{"admin"}, false, true},
	{"add directory member", newProvisioningWriter("add_directory_member " + memberIDs), []string{"admin"}, true, false},
	{"remove directory member", newProvisioningWriter("remove_directory_member " + memberIDs), []string{"admin"}, false, true},
	{
		"set quota",
		func(f *statetest.Fixture, _ *pb.Grant) *pb.Write {
			return f.ParseWrite(`set_quota {subject: "alice" limit {grant_count: 9}}`)
		},
		[]string{"admin"},
		true,
		false,
	},
}

func TestOperationTestsCoverEveryOperation(t *testing.T) {
	testutil.RequireEqual(t, "row count", len(operationTests), (&pb.Write{}).ProtoReflect().Descriptor().Oneofs().Get(0).Fields().Len())
}

func TestWritesAreAuthorized(t *testing.T) {
	for _, test := range operationTests {
		for _, caller := range statetest.AllCallers {
			t.Run(test.name+" by "+caller, func(t *testing.T) {
				f := statetest.NewFixture(t)
				_, bob, _ := f.IssueChain()
				write := test.newWrite(f, bob)
				before := f.DescribeState()
				if result := f.ExpectWrite(caller, write, statetest.GetExpectedReason(caller, test.permitted)); result.Error != nil {
					testutil.RequireEqual(t, "state after a refusal", f.DescribeState(), before)
				}
			})
		}
	}
}

func TestRoleChangeAppliesToTheNextWrite(t *testing.T) {
	f := statetest.NewFixture(t)
	before := f.Machine.GetSummary().Access
	entry := f.NewEntry(statetest.NewCaller("admin"), f.NewAddRole("bob", "admin"))
	entry.Proposals = append(entry.Proposals, &wire.Proposal{Caller: statetest.NewCaller("bob"), Writes: []*pb.Write{
		f.NewRemoveRole("admin", "admin"), f.NewRemoveRole("bob", "admin"), f.NewAddRole("bob", "root"),
	}})
	results := f.ApplyEntry(entry).Results[1].Writes
	statetest.RequireReason(t, apierror.FromProto(results[0].Error), statetest.Succeeded)
	statetest.RequireReason(t, apierror.FromProto(results[1].Error), apierror.FailedPrecondition, "last admin")
	statetest.RequireReason(t, apierror.FromProto(results[2].Error), apierror.InvalidArgument, `"root"`, "admin, auditor, checker")
	testutil.RequireEqual(
		t,
		"role in the earlier summary",
		before.IsAuthorized(statetest.NewCaller("bob"), access.AddRole, access.Cluster),
		false,
	)

	f.ReopenMachine(state.Options{})
	f.ExpectWrite("admin", f.NewGrant("x", time.Hour), apierror.PermissionDenied)
	policy := f.Machine.GetSummary().Access
	testutil.RequireEqual(
		t,
		"an admin checks any subject",
		policy.IsAuthorized(statetest.NewCaller("bob"), access.CheckAnySubject, access.Cluster),
		true,
	)
	testutil.RequireEqual(
		t,
		"an auditor checks any subject",
		policy.IsAuthorized(statetest.NewCaller("auditor"), access.CheckAnySubject, access.Cluster),
		false,
	)
}

func TestCredentialIsJudgedByIntervalOrFloor(t *testing.T) {
	const refused = apierror.Unauthenticated
	for _, test := range []struct {
		name                      string
		notBefore, notAfter       time.Duration
		grantReason, revokeReason string
	}{
		{"valid", 0, statetest.IntervalWidth + 1, statetest.Succeeded, statetest.Succeeded},
		{"possibly not yet valid", 1, time.Hour, refused, statetest.Succeeded},
		{"possibly expired", 0, statetest.IntervalWidth, refused, statetest.Succeeded},
		{"expired", -time.Hour, 0, refused, refused},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := statetest.NewFixture(t)
			caller := &wire.Caller{
				Subject: "admin", NotBeforeUnixNanos: int64(f.Now.Add(test.notBefore)), NotAfterUnixNanos: int64(f.Now.Add(test.notAfter)),
			}
			write := f.NewGrant("x", time.Hour)
			results := f.ApplyEntry(f.NewEntry(caller, write, f.NewRevokeSubject("y"))).Results[0].Writes
			statetest.RequireReason(t, apierror.FromProto(results[0].Error), test.grantReason)
			statetest.RequireReason(t, apierror.FromProto(results[1].Error), test.revokeReason)
			// An authentication failure is not recorded.
			f.ExpectWrite("admin", write, statetest.Succeeded)
		})
	}
}

func TestAuthenticateDoesNotAllocate(t *testing.T) {
	f := statetest.NewFixture(t)
	policy, caller := f.Machine.GetSummary().Access, statetest.NewCaller("checker")
	testutil.RequireEqual(t, "allocations", testing.AllocsPerRun(10, func() {
		if policy.Authenticate(caller, f.GetInterval()) != nil || !policy.IsAuthorized(caller, access.CheckAnySubject, access.Cluster) {
			t.Fatal("the checker was refused")
		}
	}), 0)
}
