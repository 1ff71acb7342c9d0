package state

import (
	"slices"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/wire"
)

// allCallers has every role, every holder in issueChain, and a subject with nothing.
var allCallers = []string{"admin", "auditor", "checker", "alice", "bob", "carol", "unprivileged"}

func getExpectedReason(caller string, permitted []string) string {
	if slices.Contains(permitted, caller) {
		return succeeded
	}
	return apierror.PermissionDenied
}

// operationTests has one row for each operation. bob is the middle of issueChain.
var operationTests = []struct {
	name                     string
	newWrite                 func(f *fixture, bob *pb.Grant) *pb.Write
	permitted                []string
	needsClock, isRevocation bool
}{
	{"grant", func(f *fixture, _ *pb.Grant) *pb.Write { return f.newGrant("x", time.Hour) }, []string{"admin"}, true, false},
	{"delegate", func(f *fixture, bob *pb.Grant) *pb.Write { return f.newDelegation(bob, "x") }, []string{"bob"}, true, false},
	{"revoke", (*fixture).newRevoke, []string{"admin", "alice", "bob"}, false, true},
	{"revoke subject", func(f *fixture, _ *pb.Grant) *pb.Write { return f.newRevokeSubject("bob") }, []string{"admin", "bob"}, false, true},
	{"add role", func(f *fixture, _ *pb.Grant) *pb.Write { return f.newAddRole("bob", "admin") }, []string{"admin"}, true, false},
	{"remove role", func(f *fixture, _ *pb.Grant) *pb.Write { return f.newRemoveRole("checker", "checker") }, []string{"admin"}, false, true},
	{"revoke certificate", func(f *fixture, _ *pb.Grant) *pb.Write { return f.newRevokeCertificate("2") }, []string{"admin"}, false, true},
	{"retire authority", func(f *fixture, _ *pb.Grant) *pb.Write { return f.newRetireAuthority("old") }, []string{"admin"}, false, true},
	{"accept grants", func(f *fixture, _ *pb.Grant) *pb.Write { return f.newAcceptGrants() }, []string{"admin"}, true, false},
	{"accept time", func(f *fixture, _ *pb.Grant) *pb.Write { return f.newAcceptTime(f.now) }, []string{"admin"}, false, false},
	{"put node", func(f *fixture, _ *pb.Grant) *pb.Write { return f.newPutNode(newNode("d1", false, 9)) }, []string{"admin"}, false, false},
	{"remove node", func(f *fixture, _ *pb.Grant) *pb.Write { return f.newRemoveNode("c9") }, []string{"admin"}, false, false},
	{"renew", func(f *fixture, bob *pb.Grant) *pb.Write {
		f.runWrite("admin", renewalFormat, bob.ParentGrantId, 86400)
		return f.parseWrite(renewalFormat, bob.GrantId, 7200)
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
	{"suspend", func(f *fixture, _ *pb.Grant) *pb.Write { return f.newSuspension("bob") }, []string{"admin"}, false, true},
	{"reinstate", func(f *fixture, _ *pb.Grant) *pb.Write {
		f.expectWrite("admin", f.newSuspension("x"), succeeded)
		return f.newReinstatement("x")
	}, []string{"admin"}, true, false},
	{"create entitlement", func(f *fixture, _ *pb.Grant) *pb.Write { return f.newEntitlement("docs", 1) }, []string{"admin"}, true, false},
	{"update entitlement", func(f *fixture, _ *pb.Grant) *pb.Write {
		return f.newUpdate(f.expectWrite("admin", f.newEntitlement("docs", 1), succeeded).Entitlement, func(*pb.Entitlement) {})
	}, []string{"admin"}, true, false},
	{"record notification", func(f *fixture, _ *pb.Grant) *pb.Write {
		return f.parseWrite(`record_notification {request_id: %q}`, f.requestAccess(1).RequestId)
	}, []string{"admin"}, true, false},
	{"revoke entitlement", func(f *fixture, _ *pb.Grant) *pb.Write {
		return f.newRevokeEntitlement(f.requestAccess(1).EntitlementId)
	}, []string{"admin"}, false, true},
	{
		"request",
		func(f *fixture, _ *pb.Grant) *pb.Write { return f.newRequest(f.requestAccess(1).EntitlementId) },
		[]string{"alice", "bob"},
		true,
		false,
	},
	{"approve", func(f *fixture, _ *pb.Grant) *pb.Write { return f.newApproval(f.requestAccess(1)) }, []string{"bob", "carol"}, true, false},
	{
		"deny",
		func(f *fixture, _ *pb.Grant) *pb.Write { return f.newDenial(f.requestAccess(1)) },
		[]string{"admin", "alice", "bob", "carol"},
		false,
		true,
	},
	{
		"cancel",
		func(f *fixture, _ *pb.Grant) *pb.Write { return f.newCancellation(f.requestAccess(1)) },
		[]string{"admin", "alice"},
		false,
		true,
	},
	{
		"set audit retention",
		func(f *fixture, _ *pb.Grant) *pb.Write { return f.newAuditRetention(time.Hour, 0) },
		[]string{"admin"},
		true,
		false,
	},
	{"deprovision", newDirectoryWriter(deactivation), []string{"admin"}, false, true},
	{"add directory member", newDirectoryWriter("add_directory_member " + memberIDs), []string{"admin"}, true, false},
	{"remove directory member", newDirectoryWriter("remove_directory_member " + memberIDs), []string{"admin"}, false, true},
	{
		"set quota",
		func(f *fixture, _ *pb.Grant) *pb.Write {
			return f.parseWrite(`set_quota {subject: "alice" limit {grant_count: 9}}`)
		},
		[]string{"admin"},
		true,
		false,
	},
}

func TestOperationTestsCoverEveryOperation(t *testing.T) {
	requireEqual(t, "row count", len(operationTests), (&pb.Write{}).ProtoReflect().Descriptor().Fields().Len())
}

func TestWritesAreAuthorized(t *testing.T) {
	for _, test := range operationTests {
		for _, caller := range allCallers {
			t.Run(test.name+" by "+caller, func(t *testing.T) {
				f := newFixture(t)
				_, bob, _ := f.issueChain()
				write := test.newWrite(f, bob)
				before := f.describeState()
				if result := f.expectWrite(caller, write, getExpectedReason(caller, test.permitted)); result.Error != nil {
					requireEqual(t, "state after a refusal", f.describeState(), before)
				}
			})
		}
	}
}

func TestRoleChangeAppliesToTheNextWrite(t *testing.T) {
	f := newFixture(t)
	before := f.machine.GetSummary().Access
	entry := f.newEntry(newCaller("admin"), f.newAddRole("bob", "admin"))
	entry.Proposals = append(entry.Proposals, &wire.Proposal{Caller: newCaller("bob"), Writes: []*pb.Write{
		f.newRemoveRole("admin", "admin"), f.newRemoveRole("bob", "admin"), f.newAddRole("bob", "root"),
	}})
	results := f.apply(entry).Results[1].Writes
	requireReason(t, apierror.FromProto(results[0].Error), succeeded)
	requireReason(t, apierror.FromProto(results[1].Error), apierror.FailedPrecondition, "last admin")
	requireReason(t, apierror.FromProto(results[2].Error), apierror.InvalidArgument, `"root"`, "admin, auditor, checker")
	requireEqual(t, "role in the earlier summary", before.HasRole(newCaller("bob"), access.RoleAdmin), false)

	f.reopen(Options{})
	f.expectWrite("admin", f.newGrant("x", time.Hour), apierror.PermissionDenied)
	access := f.machine.GetSummary().Access
	requireEqual(t, "an admin checks any subject", access.CanCheckAnySubject(newCaller("bob")), true)
	requireEqual(t, "an auditor checks any subject", access.CanCheckAnySubject(newCaller("auditor")), false)
}

func TestRevokedCertificateIsRefusedInAnySpelling(t *testing.T) {
	for _, spelling := range []string{"abc1", "00ABC1", "AB:C1", "0xabc1"} {
		f := newFixture(t)
		f.expectWrite("admin", f.newRevokeCertificate(spelling), succeeded)
		f.reopen(Options{})
		caller := newCaller("admin")
		caller.CertificateSerial = "abc1"
		result := f.apply(f.newEntry(caller, f.newRevokeSubject("x"))).Results[0].Writes[0]
		requireReason(t, apierror.FromProto(result.Error), apierror.Unauthenticated, "abc1")
	}
	f := newFixture(t)
	for _, spelling := range []string{"", "xyz", "-1"} {
		f.expectWrite("admin", f.newRevokeCertificate(spelling), apierror.InvalidArgument, "serial_number")
	}
}

func TestCredentialIsJudgedByIntervalOrFloor(t *testing.T) {
	const refused = apierror.Unauthenticated
	for _, test := range []struct {
		name                      string
		notBefore, notAfter       time.Duration
		grantReason, revokeReason string
	}{
		{"valid", 0, intervalWidth + 1, succeeded, succeeded},
		{"possibly not yet valid", 1, time.Hour, refused, succeeded},
		{"possibly expired", 0, intervalWidth, refused, succeeded},
		{"expired", -time.Hour, 0, refused, refused},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t)
			caller := &wire.Caller{
				Subject: "admin", NotBeforeUnixNanos: int64(f.now.Add(test.notBefore)), NotAfterUnixNanos: int64(f.now.Add(test.notAfter)),
			}
			write := f.newGrant("x", time.Hour)
			results := f.apply(f.newEntry(caller, write, f.newRevokeSubject("y"))).Results[0].Writes
			requireReason(t, apierror.FromProto(results[0].Error), test.grantReason)
			requireReason(t, apierror.FromProto(results[1].Error), test.revokeReason)
			// An authentication failure is not recorded.
			f.expectWrite("admin", write, succeeded)
		})
	}
}

func TestAuthenticateDoesNotAllocate(t *testing.T) {
	f := newFixture(t)
	access, caller := f.machine.GetSummary().Access, newCaller("checker")
	requireEqual(t, "allocations", testing.AllocsPerRun(10, func() {
		if access.Authenticate(caller, f.getInterval()) != nil || !access.CanCheckAnySubject(caller) {
			t.Fatal("the checker was refused")
		}
	}), 0)
}
