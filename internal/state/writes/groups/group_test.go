package groups_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/wire"
)

func TestEndOfAnyLinkEndsAccessAndDelegations(t *testing.T) {
	for _, removal := range []string{
		`remove_member {group: "sre" subject: "alice"}`, `remove_member {group: "engineers" member_group: "sre"}`,
		`delete_group {group: "sre"}`, `delete_group {group: "engineers"}`, `revoke {grant_id: "GRANT"}`,
		`revoke_subject {subject: "alice"}`, `suspend_subject {subject: "alice"}`,
	} {
		t.Run(removal, func(t *testing.T) {
			f, granted, alice := statetest.NewGroupFixture(t)
			bob := f.ExpectWrite("alice", f.NewDelegation(granted, "bob"), statetest.Succeeded).Grant
			f.DelegateGrant(bob, "carol")
			testutil.RequireEqual(t, "end of the delegation", bob.ExpiresAt.AsTime(), alice.ExpiresAt.AsTime())
			testutil.RequireEqual(t, "end of the check", f.DecideCheck("alice", "docs/a").ExpiresAt, model.TimeFromProto(alice.ExpiresAt))
			f.ExpectStoredCheck("carol", "docs/a", pb.Reason_ALLOWED)

			testutil.RequireEqual(t, "matched", f.RunWrite("admin", "%s", strings.Replace(removal, "GRANT", granted.GrantId, 1)).Removal.Matched,
				true)
			for _, subject := range []string{"carol", "bob", "alice"} {
				f.ExpectStoredCheck(subject, "docs/a", pb.Reason_REVOKED)
			}
			page, err := f.NewReader().QueryAudit(statetest.NewCaller("carol"), &pb.QueryAuditRequest{})
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, "cause in carol's history", page.Matches[0].Operation, strings.Fields(removal)[0])
		})
	}
}

func TestRejoiningRevivesNoDelegation(t *testing.T) {
	f, granted, _ := statetest.NewGroupFixture(t)
	f.ExpectWrite("alice", f.NewDelegation(granted, "bob"), statetest.Succeeded)
	f.ApplyWrites("lead", f.ParseWrite(`remove_member {group: "sre" subject: "alice"}`),
		f.ParseWrite(`add_member {group: "sre" subject: "alice" ttl {seconds: 60}}`))
	f.ExpectStoredCheck("alice", "docs/a", pb.Reason_ALLOWED)
	f.ExpectCheck("bob", "docs/a", pb.Reason_REVOKED)
}

func TestRemovalEndsAllDirectMembershipsAndReportsARemainingPath(t *testing.T) {
	f, _, _ := statetest.NewGroupFixture(t)
	for range 2 {
		f.RunWrite("admin", `add_member {group: "engineers" subject: "alice" ttl {seconds: 7200}}`)
	}
	for _, expectedCount := range []uint32{2, 0} {
		removal := f.RunWrite("admin", `remove_member {group: "engineers" subject: "alice"}`).Removal
		testutil.RequireEqual(t, "membership count", removal.MembershipCount, expectedCount)
		testutil.RequireEqual(t, removal.Description, strings.HasSuffix(removal.Description, `still a member through "sre > engineers"`), true)
	}
	testutil.RequireEqual(t, "remaining path", len(f.RunWrite("alice", `remove_member {group: "sre" subject: "alice"}`).Removal.RemainingPath),
		0)
	f.ExpectCheck("alice", "docs/a", pb.Reason_REVOKED)
}

func TestRefusedGroupWritesChangeNothing(t *testing.T) {
	f, granted, alice := statetest.NewGroupFixture(t)
	f.RunWrite("admin", `create_group {group: "old"}`)
	f.RunWrite("admin", `delete_group {group: "old"}`)
	const ttl = ` ttl {seconds: 60}}`
	delegation := `delegate {parent_grant_id: "` + granted.GrantId + `" subject: "bob" resource: "docs/a" actions: "read"`
	keyCount := f.CountKeys(keyspace.PrefixGrant, keyspace.PrefixListing, keyspace.PrefixGroup, keyspace.PrefixActionSet)
	for _, c := range []struct{ caller, write, reason, fragment string }{
		{"admin", `add_member {group: "sre" member_group: "engineers"` + ttl, apierror.FailedPrecondition, "cycle"},
		{"admin", `add_member {group: "sre" member_group: "sre"` + ttl, apierror.FailedPrecondition, "cycle"},
		{"admin", `add_member {group: "sre" subject: "bob"}`, apierror.InvalidArgument, "every membership expires"},
		{"admin", `add_member {group: "sre" subject: "user:*"` + ttl, apierror.InvalidArgument, "not a wildcard"},
		{"admin", `add_member {group: "sre" subject: "bob" member_group: "x"` + ttl, apierror.InvalidArgument, "combined"},
		{"admin", `add_member {group: "SRE" subject: "bob"` + ttl, apierror.NotFound, "no group"},
		{"admin", `add_member {group: "sre" member_group: "old"` + ttl, apierror.NotFound, "deleted"},
		{"admin", `remove_member {group: "SRE" subject: "alice"}`, apierror.NotFound, "no group"},
		{"admin", `create_group {group: "sre"}`, apierror.FailedPrecondition, "exists"},
		{"admin", `create_group {group: "old"}`, apierror.FailedPrecondition, "reuse_name"},
		{"admin", `grant {group: "old" resource: "a" actions: "read"` + ttl, apierror.NotFound, "deleted"},
		{"admin", `grant {subject: "\x01sre" resource: "a" actions: "read"` + ttl, apierror.InvalidArgument, "control"},
		{"admin", `grant {subject: "bob" resource: "a" action_sets: "none"` + ttl, apierror.NotFound, "no action set"},
		{"admin", `put_action_set {name: "all" actions: "*"}`, apierror.InvalidArgument, "not a wildcard"},
		{"lead", `add_member {group: "engineers" subject: "lead"` + ttl, apierror.PermissionDenied, "administrators"},
		{"lead", `add_member {group: "sre" member_group: "engineers"` + ttl, apierror.PermissionDenied, "administrators"},
		{"lead", `add_group_admin {group: "sre" subject: "bob"}`, apierror.PermissionDenied, "role"},
		{"lead", `delete_group {group: "sre"}`, apierror.PermissionDenied, "role"},
		{"lead", `create_group {group: "new"}`, apierror.PermissionDenied, "role"},
		{"lead", `put_action_set {name: "viewer" actions: "read"}`, apierror.PermissionDenied, "role"},
		{"lead", delegation + `}`, apierror.PermissionDenied, "does not belong"},
		{"alice", `add_member {group: "sre" subject: "bob"` + ttl, apierror.PermissionDenied, "administrators"},
		{"alice", `revoke {grant_id: "` + granted.GrantId + `"}`, apierror.PermissionDenied, "does not belong"},
		{"alice", `renew {membership_id: "` + alice.MembershipId + `"` + ttl, apierror.PermissionDenied, "administer"},
		{"alice", delegation + ` ttl {seconds: 7200}}`, apierror.DelegationWidens, "membership ends"},
		{"bob", `remove_member {group: "sre" subject: "alice"}`, apierror.PermissionDenied, "administrators"},
	} {
		f.ExpectWrite(c.caller, f.ParseWrite("%s", c.write), c.reason, c.fragment)
	}
	testutil.RequireEqual(t, "key count",
		f.CountKeys(keyspace.PrefixGrant, keyspace.PrefixListing, keyspace.PrefixGroup, keyspace.PrefixActionSet), keyCount)
}

func TestStoredGroupIsUnrelatedToSubjectsAndCredentialGroups(t *testing.T) {
	f, granted, _ := statetest.NewGroupFixture(t)
	f.ExpectCheck("engineers", "docs/a", pb.Reason_NO_GRANT)
	f.ExpectCheck("group:engineers", "docs/a", pb.Reason_NO_GRANT)
	caller := statetest.NewCaller("bob")
	caller.Groups = []string{"engineers"}
	applyAsCaller := func(write *pb.Write) string {
		return f.ApplyEntry(f.NewEntry(caller, write)).Results[0].Writes[0].Error.GetReason()
	}
	testutil.RequireEqual(t, "reason", applyAsCaller(f.NewDelegation(granted, "carol")), apierror.PermissionDenied)
	f.RunWrite("admin", `add_role {group: "sre" role: "admin"}`)
	f.ExpectWrite("alice", f.NewGrant("alice", time.Hour), apierror.PermissionDenied)

	for _, step := range [][2]string{{"add", statetest.Succeeded}, {"remove", apierror.PermissionDenied}} {
		f.RunWrite("admin", `%s_group_admin {group: "engineers" credential_group: "engineers"}`, step[0])
		testutil.RequireEqual(t, "reason", applyAsCaller(f.ParseWrite(`add_member {group: "engineers" subject: "x" ttl {seconds: 9}}`)), step[1])
	}
}

func TestGroupQueriesArePagedAndAuthorized(t *testing.T) {
	f, granted, _ := statetest.NewGroupFixture(t)
	f.RunWrite("lead", `add_member {group: "sre" subject: "bob" ttl {seconds: 60}}`)
	reader := f.NewReader()
	request := &pb.ListMembershipsRequest{Group: "sre", PageSize: 1}
	for _, expected := range []string{"alice", "bob"} {
		page, err := reader.ListMemberships(statetest.NewCaller("lead"), request)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "member", page.Memberships[0].Subject, expected)
		request.PageToken = page.NextPageToken
	}
	testutil.RequireEqual(t, "last token", request.PageToken, "")
	for caller, expected := range map[string][4]bool{
		"auditor": {true, true, true, true}, "lead": {true, true, false, false}, "alice": {false, false, false, true}, "carol": {},
	} {
		_, membersError := reader.ListMemberships(statetest.NewCaller(caller), request)
		_, groupError := reader.ListGroups(statetest.NewCaller(caller), &pb.ListGroupsRequest{Group: "sre"})
		_, groupsError := reader.ListGroups(statetest.NewCaller(caller), &pb.ListGroupsRequest{})
		_, grantError := reader.GetGrant(statetest.NewCaller(caller), &pb.GetGrantRequest{GrantId: granted.GrantId})
		testutil.RequireEqual(t, "reads of "+caller, [4]bool{membersError == nil, groupError == nil, groupsError == nil, grantError == nil},
			expected)
	}
	for caller, filter := range map[string]*pb.ListGrantsRequest{"alice": {Group: "engineers"}, "auditor": {}} {
		grants, _ := f.ListAllGrants(caller, filter)
		testutil.RequireEqual(t, "grants listed to "+caller, len(grants) == 1 && proto.Equal(grants[0], granted), true)
	}
}

func TestWatchReportsMembershipsAndOnlyTheRenewedExpiry(t *testing.T) {
	f, _, _ := statetest.NewGroupFixture(t)
	cursor := queries.GetEndCursor(f.Machine.GetSummary())
	bob := f.RunWrite("lead", `add_member {group: "sre" subject: "bob" ttl {seconds: 60}}`).Membership
	f.RunWrite("lead", `renew {membership_id: %q ttl {seconds: 120}}`, bob.MembershipId)
	f.RunWrite("lead", `remove_member {group: "sre" subject: "alice"}`)
	f.AdvanceTime(90 * time.Second)
	f.ExpectStoredCheck("bob", "docs/a", pb.Reason_ALLOWED)
	f.AdvanceTime(time.Minute)
	f.ExpectCheck("bob", "docs/a", pb.Reason_EXPIRED)
	events, _, err := f.NewReader().ReadChanges(cursor, queries.GetEndCursor(f.Machine.GetSummary()))
	testutil.RequireNoError(t, err)
	var actual []string
	for _, event := range events {
		actual = append(actual, fmt.Sprint(event.Change.Kind, ":", event.Change.Subject))
	}
	testutil.RequireEqual(t, "events", fmt.Sprint(actual),
		"[MEMBER_ADDED:bob MEMBERSHIP_RENEWED:bob MEMBER_REMOVED:alice MEMBERSHIP_EXPIRED:bob]")

	f.AdvanceTime(48 * time.Hour)
	for range 20 {
		f.AdvanceTime(time.Minute)
	}
	testutil.RequireEqual(t, "key count", f.CountKeys(keyspace.PrefixGrant, keyspace.PrefixListing, keyspace.PrefixExpiry), 0)
}

func TestDataLossSuspendsMembershipsWhichCanStillBeRemoved(t *testing.T) {
	f, _, alice := statetest.NewGroupFixture(t)
	f.RunWrite("lead", `add_member {group: "sre" subject: "bob" ttl {seconds: 3600}}`)
	f.ApplyEntry(&wire.LogEntry{ColdStart: &wire.ColdStart{DataLoss: true, Members: statetest.NewFirstEntry().ColdStart.Members}})
	f.AdvanceTime(time.Second)
	f.AdvanceTime(10 * time.Minute)
	f.RunWrite("admin", `grant {group: "sre" resource: "new" actions: "read" ttl {seconds: 60}}`)
	f.ExpectStoredCheck("bob", "new", pb.Reason_REVOKED)
	f.ExpectRefusal("admin", apierror.FailedPrecondition, `renew {membership_id: %q ttl {seconds: 7200}}`, alice.MembershipId)
	f.RunWrite("admin", `remove_member {group: "sre" subject: "alice"}`)
	f.RunWrite("admin", `accept_grants {revocations_repeated: true}`)
	f.ExpectCheck("bob", "new", pb.Reason_ALLOWED)
	f.ExpectStoredCheck("alice", "new", pb.Reason_REVOKED)
}

func TestImportRevivesNoRemovedMember(t *testing.T) {
	f, _, _ := statetest.NewGroupFixture(t)
	const row = `add_member {group: "sre" subject: %q expires_at {seconds: 1800086400} import_options {}}`
	f.RunWrite("admin", row, "bob")
	for subject, reason := range map[string]string{"bob": apierror.AlreadyImported, "carol": apierror.SubjectRevoked} {
		f.RunWrite("admin", `remove_member {group: "sre" subject: %q}`, subject)
		f.ExpectRefusal("admin", reason, row, subject)
	}
	f.ExpectRefusal("lead", apierror.PermissionDenied, row, "dave")
	f.RunWrite("admin", row, "dave")
}

func TestWorkOfGroupChangesIsIndependentOfTheMemberCount(t *testing.T) {
	countAccesses := func(memberCount int) [2]int {
		f, granted, _ := statetest.NewGroupFixture(t)
		number := 0
		f.RepeatWrite("admin", memberCount, func() *pb.Write {
			number++
			return f.ParseWrite(`add_member {group: "sre" subject: "user:%d" ttl {seconds: 60}}`, number)
		})
		counter := &statetest.CountingStore{Store: f.Store}
		f.ReplaceMachineStore(counter)
		f.RunWrite("admin", `remove_member {group: "sre" subject: "user:1"}`)
		f.RunWrite("admin", `remove_member {group: "engineers" member_group: "sre"}`)
		f.RunWrite("admin", `add_member {group: "engineers" member_group: "sre" ttl {seconds: 60}}`)
		f.RunWrite("admin", `revoke {grant_id: %q}`, granted.GrantId)
		f.RunWrite("admin", `delete_group {group: "sre"}`)
		return [2]int{counter.ReadCount, counter.ChangeCount}
	}
	testutil.RequireEqual(t, "reads and changes", countAccesses(5000), countAccesses(1))
}

func TestAuditFindsEventsByGroupAndThroughWildcards(t *testing.T) {
	f, _, _ := statetest.NewGroupFixture(t)
	f.RunWrite("admin", `grant {subject: "bob" resource: "pods/*/logs" actions: "read" ttl {seconds: 60}}`)
	f.RunWrite("admin", `grant {subject: "carol" resource: "pods/web/exec" actions: "read" ttl {seconds: 60}}`)
	for request, expected := range map[*pb.QueryAuditRequest]string{
		{Group: "sre"}: "add_member:alice add_member: create_group:", {Group: "other"}: "", {Resource: "pods/web/logs"}: "grant:bob",
		{Resource: "pods/web/**"}: "grant:carol grant:bob", {Resource: "pods/*/exec"}: "grant:carol", {Resource: "nodes/*/logs"}: "",
	} {
		testutil.RequireEqual(t, request.String(), f.QueryAudit("auditor", request), expected)
	}
}
