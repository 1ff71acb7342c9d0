package state

import (
	"fmt"
	"slices"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
)

// listAllowedActions returns which of four actions subject may perform on "docs/a", after a restart.
func (f *fixture) listAllowedActions(subject string) string {
	f.reopen(Options{})
	return fmt.Sprint(slices.DeleteFunc([]string{"delete", "list", "read", "write"}, func(action string) bool {
		query := model.Query{Subject: subject, Action: action, Resource: "docs/a"}
		return f.machine.GetIndex().Decide(query, f.machine.GetSummary().getHorizon(), f.getInterval()).Reason != pb.Reason_ALLOWED
	}))
}

func TestRootGrantsFollowASetAndDerivedGrantsOnlyShrink(t *testing.T) {
	f := newFixture(t)
	f.runWrite("admin", `put_action_set {name: "viewer" actions: ["read", "list"]}`)
	const content = `resource: "docs/*" actions: "write" action_sets: "viewer"`
	root := f.runWrite("admin", `grant {subject: "alice" %s ttl {seconds: 900} delegation_depth: 1}`, content).Grant
	f.runWrite("alice", `delegate {parent_grant_id: %q subject: "bob" %s}`, root.GrantId, content)
	f.runWrite("admin", `create_entitlement {entitlement {name: "docs" requesters {subjects: "carol"} %s}}`, content)
	f.runWrite("carol", `request_access {entitlement: "docs" justification: "incident"}`)
	f.expectRefusal("alice", apierror.DelegationWidens,
		`delegate {parent_grant_id: %q subject: "bob" resource: "docs/a" actions: "delete"}`, root.GrantId)

	for _, step := range []struct{ write, rootActions, derivedActions string }{
		{`put_action_set {name: "viewer" actions: ["read", "list", "delete"]}`, "[delete list read write]", "[list read write]"},
		{`remove_actions {name: "viewer" actions: "list"}`, "[delete read write]", "[read write]"},
		{`delete_action_set {name: "viewer"}`, "[write]", "[write]"},
	} {
		f.runWrite("admin", "%s", step.write)
		requireEqual(t, "actions of the root grant", f.listAllowedActions("alice"), step.rootActions)
		requireEqual(t, "actions of the delegation", f.listAllowedActions("bob"), step.derivedActions)
		requireEqual(t, "actions of the request", f.listAllowedActions("carol"), step.derivedActions)
	}
	f.expectRefusal("admin", apierror.FailedPrecondition, `put_action_set {name: "viewer" actions: "read"}`)
}

func TestPreconditionsKeepASetFromBeingOverwritten(t *testing.T) {
	f := newFixture(t)
	const update = `put_action_set {name: %q actions: ["read", "list", "delete"] expected_changed_index: %d}`
	createdIndex := f.runWrite("admin", `put_action_set {name: "viewer" actions: ["read", "delete"] create_only: true}`).Index
	f.runWrite("admin", `grant {subject: "alice" resource: "docs/a" action_sets: "viewer" ttl {seconds: 900}}`)
	changedIndex := f.runWrite("admin", `remove_actions {name: "viewer" actions: "delete"}`).Index
	f.expectRefusal("admin", apierror.FailedPrecondition, `put_action_set {name: "viewer" actions: "write" create_only: true}`)
	f.expectRefusal("admin", apierror.FailedPrecondition, update, "viewer", createdIndex)
	f.expectRefusal("admin", apierror.NotFound, update, "other", changedIndex)
	requireEqual(t, "actions after the refusals", f.listAllowedActions("alice"), "[read]")
	f.runWrite("admin", update, "viewer", changedIndex)
	requireEqual(t, "actions after the update", f.listAllowedActions("alice"), "[delete list read]")

	for _, text := range []string{
		`put_action_set {name: "a" actions: "b" create_only: true expected_changed_index: 1}`,
		`remove_actions {name: "a" actions: "b" expected_changed_index: 1}`,
	} {
		requireReason(t, ValidateWrite(f.parseWrite("%s", text)), apierror.InvalidArgument, expectedChangedIndexField)
	}
}
