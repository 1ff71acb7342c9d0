package elevation_test

import (
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

const delegateFormat = `delegate {parent_grant_id: %q subject: %q resource: "db" actions: "read"}`

// newDelegatedFixture has a request of alice for 3 hours, whose grant she has delegated to "bot:1".
func newDelegatedFixture(t *testing.T) (*statetest.Fixture, *pb.AccessRequest) {
	return newDelegatedFixtureOfFormat(t, migration.LatestFormat)
}

func newDelegatedFixtureOfFormat(t *testing.T, format migration.Format) (*statetest.Fixture, *pb.AccessRequest) {
	f := newTwoTeamsFixture(t, format, 0)
	f.RunWrite("admin", `put_action_set {name: "reader" actions: ["read", "list"]}`)
	f.RunWrite("admin", `create_entitlement {entitlement {name: "bots" requesters {stored_groups: "engineers"} resource: "db"
		action_sets: "reader" max_ttl {seconds: 10800} delegates: "bot:*"}}`)
	request := f.RunWrite("alice", `request_access {entitlement: "bots" justification: "x"}`).Request
	f.RunWrite("alice", delegateFormat, request.GrantId, "bot:1")
	f.ExpectStoredCheck("bot:1", "db", pb.Reason_ALLOWED)
	return f, request
}

func TestApprovedAccessPassesOnlyToTheDelegatesOfItsEntitlement(t *testing.T) {
	f, request := newDelegatedFixture(t)
	f.ExpectRefusal("alice", apierror.DelegationWidens, delegateFormat, request.GrantId, "bob")
	f.ExpectRefusal(
		"alice",
		apierror.DelegationWidens,
		`delegate {parent_grant_id: %q group: "dba" resource: "db" actions: "read"}`,
		request.GrantId,
	)
	f.ExpectRefusal("alice", apierror.DelegationWidens, delegateFormat, requestFor(f, "alice", time.Hour).Request.GrantId, "bot:1")
	child := f.RunWrite("alice", delegateFormat, request.GrantId, "bot:2").Grant
	f.ExpectRefusal("bot:2", apierror.DelegationWidens, delegateFormat, child.GrantId, "bot:3")
}

func TestDelegatedAccessNeverOutlastsTheApprovedAccess(t *testing.T) {
	for _, ending := range [][2]string{
		{"alice", `cancel_request {request_id: "REQUEST"}`},
		{"admin", `revoke_entitlement {entitlement: "bots"}`},
		{"admin", `suspend_subject {subject: "alice"}`},
		{"admin", `delete_group {group: "engineers"}`},
		{"admin", `remove_actions {name: "reader" actions: "read"}`},
	} {
		f, request := newDelegatedFixture(t)
		f.RunWrite(ending[0], "%s", strings.ReplaceAll(ending[1], "REQUEST", request.RequestId))
		for range 2 {
			testutil.RequireEqual(t, "allow after "+ending[1], f.DecideCheck("bot:1", "db").Reason == pb.Reason_ALLOWED, false)
			f.ReopenMachine(state.Options{})
		}
	}
}

func TestDelegationToAFormerDelegateCannotBeRenewed(t *testing.T) {
	f, request := newDelegatedFixtureOfFormat(t, migration.Format5)
	child := f.RunWrite("alice", `delegate {parent_grant_id: %q subject: "bot:2" resource: "db" actions: "read" ttl {seconds: 60}}`,
		request.GrantId).Grant
	const renewFormat = `renew {grant_id: %q ttl {seconds: %d}}`
	f.RunWrite("alice", renewFormat, child.GrantId, 120)
	f.RunWrite("admin", `update_entitlement {entitlement {entitlement_id: %q name: "bots" requesters {stored_groups: "engineers"}
		resource: "db" action_sets: "reader" max_ttl {seconds: 10800} delegates: "bot:1"}}`, request.EntitlementId)
	f.ExpectRefusal("alice", apierror.DelegationWidens, renewFormat, child.GrantId, 180)
	f.RaiseFormat(migration.LatestFormat)
	f.ExpectRefusal("alice", apierror.DelegationWidens, renewFormat, child.GrantId, 180)
}

func TestUpdateEndsTheDelegationsToRemovedDelegates(t *testing.T) {
	runInFormats5And6(t, "update", func(t *testing.T, format migration.Format) {
		f, request := newDelegatedFixtureOfFormat(t, format)
		f.RunWrite("alice", delegateFormat, request.GrantId, "bot:2")
		f.RunWrite("admin", `update_entitlement {entitlement {entitlement_id: %q name: "bots" requesters {stored_groups: "engineers"}
			resource: "db" action_sets: "reader" max_ttl {seconds: 10800} delegates: "bot:2"}}`, request.EntitlementId)
		f.ExpectStoredCheck("alice", "db", pb.Reason_ALLOWED)
		f.ExpectStoredCheck("bot:2", "db", pb.Reason_ALLOWED)
		testutil.RequireEqual(t, "access of bot:1", f.DecideCheck("bot:1", "db").Reason == pb.Reason_ALLOWED, format < migration.Format6)
	})
}

func TestDelegationsAreShortenedWithTheirAccess(t *testing.T) {
	runInFormats5And6(t, "removal", func(t *testing.T, format migration.Format) {
		f, request := newDelegatedFixtureOfFormat(t, format)
		f.RunWrite("alice", `delegate {parent_grant_id: %q subject: "bot:2" resource: "db" actions: "read" not_before {seconds: %d}}`,
			request.GrantId, f.Now.Add(2*time.Hour+time.Minute).ToProto().Seconds)
		// The remaining membership ends an hour before the delegations.
		f.RunWrite("admin", leaveFormat, "sre")
		expectAccessFromFormat6(f, "alice")
		expectAccessFromFormat6(f, "bot:1")
		f.AdvanceTime(2*time.Hour + 2*time.Minute)
		for range 2 {
			for _, subject := range []string{"alice", "bot:1", "bot:2"} {
				testutil.RequireEqual(t, "later access of "+subject, f.DecideCheck(subject, "db").Reason == pb.Reason_ALLOWED, false)
			}
			f.ReopenMachine(state.Options{})
		}
	})
}
