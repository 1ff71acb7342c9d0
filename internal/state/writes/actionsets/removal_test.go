package actionsets_test

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/statetest"
)

const (
	putViewer  = `put_action_set {name: "viewer" actions: ["read", "list"]}`
	removeRead = `remove_actions {name: "viewer" actions: "read"}`

	delegationFormat = `delegate {parent_grant_id: %q subject: %q resource: "docs" delegation_depth: %d %s}`
)

func newRootFixture(t *testing.T, rootActions string) (*statetest.Fixture, *pb.Grant) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", putViewer)
	f.RunWrite("admin", `put_action_set {name: "editor" actions: ["read", "list", "write"]}`)
	return f, f.RunWrite("admin", `grant {subject: "alice" resource: "docs" ttl {seconds: 3600} delegation_depth: 2 %s}`, rootActions).Grant
}

func delegateActions(f *statetest.Fixture, parent *pb.Grant, subject, actions string) *pb.Grant {
	return f.RunWrite(parent.Subject, delegationFormat, parent.GrantId, subject, parent.DelegationDepth-1, actions).Grant
}

func TestDelegationLosesWhatLeavesItsOwnSet(t *testing.T) {
	for _, rootActions := range []string{
		`actions: "*"`, `actions: ["read", "list"]`, `action_sets: "editor"`, `action_sets: ["editor", "viewer"]`,
	} {
		for _, removal := range []string{removeRead, `delete_action_set {name: "viewer"}`} {
			f, root := newRootFixture(t, rootActions)
			delegateActions(f, delegateActions(f, root, "bob", `action_sets: "viewer"`), "carol", `actions: "read"`)
			delegateActions(f, root, "dave", `action_sets: "viewer" actions: "read"`)
			f.ExpectStoredCheck("carol", "docs", pb.Reason_ALLOWED)
			listed, _ := f.ListAllGrants("auditor", &pb.ListGrantsRequest{Subject: "bob", ActionSet: "viewer"})
			testutil.RequireEqual(t, "grants that name the set", len(listed), 1)

			f.RunWrite("admin", "%s", removal)
			f.ExpectCheck("bob", "docs", pb.Reason_NO_GRANT)
			f.ExpectStoredCheck("carol", "docs", pb.Reason_NO_GRANT)
			f.ExpectCheck("dave", "docs", pb.Reason_ALLOWED)
			f.ExpectCheck("alice", "docs", pb.Reason_ALLOWED)
		}
	}
}

func TestRemovedActionDoesNotReturnToDerivedGrants(t *testing.T) {
	f, root := newRootFixture(t, `action_sets: "viewer"`)
	delegated := delegateActions(f, root, "bob", `actions: "read"`)
	f.RunWrite("admin", `create_entitlement {entitlement {name: "docs" resource: "docs" action_sets: "viewer" requesters {subjects: "erin"}}}`)
	f.ExpectWrite("erin", f.NewRequest("docs"), statetest.Succeeded)
	f.RunWrite("admin", putViewer)
	f.ExpectStoredCheck("bob", "docs", pb.Reason_ALLOWED)
	for _, change := range []string{removeRead, putViewer, `put_action_set {name: "viewer" actions: ["get", "read"]}`} {
		f.RunWrite("admin", "%s", change)
		f.ExpectRefusal("bob", apierror.DelegationWidens, delegationFormat, delegated.GrantId, "dave", 0, `actions: "read"`)
		f.ExpectCheck("erin", "docs", pb.Reason_NO_GRANT)
		f.ExpectStoredCheck("bob", "docs", pb.Reason_NO_GRANT)
	}
	f.ExpectCheck("alice", "docs", pb.Reason_ALLOWED)
	delegateActions(f, root, "bob", `actions: "read"`)
	f.ExpectStoredCheck("bob", "docs", pb.Reason_ALLOWED)
}

func TestChangesOfASetAreOrderedWithinOneEntry(t *testing.T) {
	f, root := newRootFixture(t, `action_sets: "viewer"`)
	f.ApplyWrites("admin", f.NewAddRole("alice", "admin"))
	f.ApplyWrites("alice", f.ParseWrite(delegationFormat, root.GrantId, "bob", 0, `actions: "read"`),
		f.ParseWrite(removeRead), f.ParseWrite(putViewer), f.ParseWrite(delegationFormat, root.GrantId, "carol", 0, `actions: "read"`))
	f.ExpectCheck("carol", "docs", pb.Reason_ALLOWED)
	f.ExpectStoredCheck("bob", "docs", pb.Reason_NO_GRANT)
	f.ExpectCheck("carol", "docs", pb.Reason_ALLOWED)
}
