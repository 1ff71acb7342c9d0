package actionsets_test

import (
	"fmt"
	"slices"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/writes/actionsets"
)

// listAllowedActions returns which of four actions subject may perform on "docs/a", after a restart.
func listAllowedActions(f *statetest.Fixture, subject string) string {
	f.ReopenMachine(state.Options{})
	return fmt.Sprint(slices.DeleteFunc([]string{"delete", "list", "read", "write"}, func(action string) bool {
		query := model.Query{Subject: subject, Action: action, Resource: "docs/a"}
		return f.Machine.GetIndex().Decide(query, f.Machine.GetSummary().GetHorizon(), f.GetInterval()).Reason != pb.Reason_ALLOWED
	}))
}

func TestRootGrantsFollowASetAndDerivedGrantsOnlyShrink(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `put_action_set {name: "viewer" actions: ["read", "list"]}`)
	const content = `resource: "docs/*" actions: "write" action_sets: "viewer"`
	root := f.RunWrite("admin", `grant {subject: "alice" %s ttl {seconds: 900} delegation_depth: 1}`, content).Grant
	f.RunWrite("alice", `delegate {parent_grant_id: %q subject: "bob" %s}`, root.GrantId, content)
	f.RunWrite("admin", `create_entitlement {entitlement {name: "docs" requesters {subjects: "carol"} %s}}`, content)
	f.RunWrite("carol", `request_access {entitlement: "docs" justification: "incident"}`)
	f.ExpectRefusal("alice", apierror.DelegationWidens,
		`delegate {parent_grant_id: %q subject: "bob" resource: "docs/a" actions: "delete"}`, root.GrantId)

	for _, step := range []struct{ write, rootActions, derivedActions string }{
		{`put_action_set {name: "viewer" actions: ["read", "list", "delete"]}`, "[delete list read write]", "[list read write]"},
		{`remove_actions {name: "viewer" actions: "list"}`, "[delete read write]", "[read write]"},
		{`delete_action_set {name: "viewer"}`, "[write]", "[write]"},
	} {
		f.RunWrite("admin", "%s", step.write)
		testutil.RequireEqual(t, "actions of the root grant", listAllowedActions(f, "alice"), step.rootActions)
		testutil.RequireEqual(t, "actions of the delegation", listAllowedActions(f, "bob"), step.derivedActions)
		testutil.RequireEqual(t, "actions of the request", listAllowedActions(f, "carol"), step.derivedActions)
	}
	f.ExpectRefusal("admin", apierror.FailedPrecondition, `put_action_set {name: "viewer" actions: "read"}`)
}

func TestPreconditionsKeepASetFromBeingOverwritten(t *testing.T) {
	f := statetest.NewFixture(t)
	const update = `put_action_set {name: %q actions: ["read", "list", "delete"] expected_changed_index: %d}`
	createdIndex := f.RunWrite("admin", `put_action_set {name: "viewer" actions: ["read", "delete"] create_only: true}`).Index
	f.RunWrite("admin", `grant {subject: "alice" resource: "docs/a" action_sets: "viewer" ttl {seconds: 900}}`)
	changedIndex := f.RunWrite("admin", `remove_actions {name: "viewer" actions: "delete"}`).Index
	f.ExpectRefusal("admin", apierror.FailedPrecondition, `put_action_set {name: "viewer" actions: "write" create_only: true}`)
	f.ExpectRefusal("admin", apierror.FailedPrecondition, update, "viewer", createdIndex)
	f.ExpectRefusal("admin", apierror.NotFound, update, "other", changedIndex)
	testutil.RequireEqual(t, "actions after the refusals", listAllowedActions(f, "alice"), "[read]")
	f.RunWrite("admin", update, "viewer", changedIndex)
	testutil.RequireEqual(t, "actions after the update", listAllowedActions(f, "alice"), "[delete list read]")

	for _, text := range []string{
		`put_action_set {name: "a" actions: "b" create_only: true expected_changed_index: 1}`,
		`remove_actions {name: "a" actions: "b" expected_changed_index: 1}`,
	} {
		statetest.RequireReason(t, state.ValidateWrite(f.ParseWrite("%s", text)), apierror.InvalidArgument, actionsets.ExpectedChangedIndexField)
	}
}
