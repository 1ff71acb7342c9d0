package queries_test

import (
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/statetest"
)

func TestConditionsAndSetsOfATenantNeedItsPrefixOrAGrant(t *testing.T) {
	f := newTenantsFixture(t)
	f.RunWrite("admin", `put_condition {name: "acme.office" expression: "true"}`)
	f.RunWrite("admin", `put_condition {name: "shared" expression: "true"}`)
	f.RunWrite("admin", `add_role {subject: "owner" role: "issuer" scopes: "acme/**" name_prefix: "acme." max_ttl {seconds: 60}}`)
	f.RunWrite("admin", `add_role {subject: "outsider" role: "issuer" scopes: "other/**" name_prefix: "other." max_ttl {seconds: 60}}`)
	parent := f.RunWrite("admin", `grant {subject: "holder" resource: "acme/a" action_sets: "acme.editor" condition: "acme.office"
		delegation_depth: 1 ttl {seconds: 600}}`).Grant
	f.RunWrite("holder", `delegate {parent_grant_id: %q subject: "delegate" resource: "acme/a" action_sets: "acme.editor"}`, parent.GrantId)
	f.RunWrite("admin", `create_entitlement {entitlement {name: "edit" resource: "acme/a" action_sets: "acme.editor"
		requesters {subjects: "requester"} approvers {subjects: "bob"} required_approvals: 1}}`)
	for subject, expected := range map[string]string{
		"auditor": "acme.office shared acme.editor", "owner": "acme.office shared acme.editor", "outsider": "shared",
		"holder": "acme.office acme.editor", "delegate": "acme.office acme.editor", "requester": "acme.editor",
		"globex-user": "", "unprivileged": "",
	} {
		reader, caller := f.NewReader(), statetest.NewCaller(subject)
		conditions, err := reader.ListConditions(caller, &pb.ListConditionsRequest{})
		testutil.RequireNoError(t, err)
		sets, err := reader.ListActionSets(caller, &pb.ListActionSetsRequest{Name: "acme.editor"})
		testutil.RequireNoError(t, err)
		var names []string
		for _, condition := range conditions.Conditions {
			names = append(names, condition.Name)
		}
		for _, set := range sets.ActionSets {
			names = append(names, set.Name)
		}
		testutil.RequireEqual(t, "names that "+subject+" reads", strings.Join(names, " "), expected)
	}
}
