package validation_test

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/statetest"
)

func TestPaddedNameGetsNoAuthority(t *testing.T) {
	f := statetest.NewFixture(t)
	const entitlementStart = `create_entitlement {entitlement {name: "e" resource: "r" actions: "a" `
	for _, format := range []string{
		`grant {subject: %q resource: "r" actions: "a" ttl {seconds: 1}}`,
		`grant {subject: "s" resource: %q actions: "a" ttl {seconds: 1}}`,
		`grant {subject: "s" resource: "r" actions: ["a", %q] ttl {seconds: 1}}`,
		`delegate {parent_grant_id: "g_00000000002a0000c0ffee42" subject: %q resource: "r" actions: "a"}`,
		`request_access {entitlement: "e" resource: %q justification: "j"}`,
		entitlementStart + `requesters {subjects: %q}}}`,
		entitlementStart + `requesters {subjects: "s"} required_approvals: 1 approvers {groups: %q}}}`,
		entitlementStart + `requesters {subjects: "s"} additional_resources {resource: %q actions: "a"}}}`,
		`add_role {subject: %q role: "auditor"}`,
		`add_role {subject: "s" role: "issuer" scopes: %q max_ttl {seconds: 1}}`,
		`create_group {group: %q}`,
		`create_group {group: "g" admins {subjects: %q}}`,
		`add_group_admin {group: "g" credential_group: %q}`,
		`add_member {group: "g" subject: %q ttl {seconds: 1}}`,
		`put_action_set {name: %q actions: "a"}`,
		`put_action_set {name: "n" actions: %q}`,
	} {
		statetest.RequireReason(t, state.ValidateWrite(f.ParseWrite(format, "two words")), statetest.Succeeded)
		for _, name := range []string{" ", "x ", " x", "x\u00a0", "x\u200b", "\ufeffx"} {
			statetest.RequireReason(t, state.ValidateWrite(f.ParseWrite(format, name)), apierror.InvalidArgument, "white space")
		}
	}
	for _, text := range []string{
		`put_action_set {name: "n" actions: "get, list"}`, `grant {subject: "s" resource: "r" actions: "get,list" ttl {seconds: 1}}`,
	} {
		statetest.RequireReason(t, state.ValidateWrite(f.ParseWrite("%s", text)), apierror.InvalidArgument, "actions[0]", "comma")
	}
}

func TestPaddedNamesOfAnEarlierReleaseWorkAndCanBeRemoved(t *testing.T) {
	for _, removal := range []string{
		`remove_member {group: " " subject: "alice "}`, `delete_group {group: " "}`, `revoke_subject {subject: "alice "}`,
		`remove_actions {name: "a, b" actions: ["get, list"]}`, `delete_action_set {name: "a, b"}`,
	} {
		f := statetest.NewFixture(t)
		for _, text := range []string{
			`create_group {group: " "}`, `put_action_set {name: "a, b" actions: ["read", "get, list"]}`,
			`add_member {group: " " subject: "alice " ttl {seconds: 900}}`,
			`grant {group: " " resource: "docs " action_sets: "a, b" ttl {seconds: 900}}`,
		} {
			f.ExpectWrite("admin", f.ParseWrite("%s", text), statetest.Succeeded)
		}
		f.ExpectStoredCheck("alice ", "docs ", pb.Reason_ALLOWED)
		testutil.RequireEqual(t, "matched of "+removal, f.RunWrite("admin", "%s", removal).GetRemoval().GetMatched(), true)
	}
}
