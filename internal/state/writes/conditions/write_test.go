package conditions_test

import (
	"fmt"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

const grantFormat = `grant {%s resource: "docs/**" actions: "read" ttl {seconds: 3600}}`

func TestDelegationInheritsConditionsAndAddsItsOwn(t *testing.T) {
	f := statetest.NewFixture(t)
	f.ExpectRefusal("admin", apierror.NotFound, grantFormat, `subject: "alice" condition: "outer"`)
	f.RunWrite("admin", `put_condition {name: "outer" expression: "true"}`)
	f.RunWrite("admin", `put_condition {name: "inner" expression: "false"}`)
	bob := f.DelegateGrant(f.RunWrite("admin", grantFormat, `subject: "alice" condition: "outer" delegation_depth: 2`).Grant, "bob")
	carol := f.RunWrite("bob", `delegate {parent_grant_id: %q subject: "carol" resource: "docs/a" actions: "read" condition: "inner"}`,
		bob.GrantId).Grant
	testutil.RequireEqual(t, "the conditions", fmt.Sprint(carol.Condition, carol.InheritedConditions), "inner[outer]")
	f.ExpectStoredCheck("bob", "docs/a", pb.Reason_ALLOWED)
	f.ExpectCheck("carol", "docs/a", pb.Reason_CONDITION_FAILED)
	f.RunWrite("admin", `put_condition {name: "inner" expression: "true"}`)
	f.ExpectCheck("carol", "docs/a", pb.Reason_ALLOWED)

	deletedIndex := f.RunWrite("admin", `delete_condition {name: "outer"}`).Index
	f.ExpectStoredCheck("carol", "docs/a", pb.Reason_CONDITION_FAILED)
	testutil.RequireEqual(t, "ChangedIndex after the restart", f.DecideCheck("carol", "docs/a").ChangedIndex, deletedIndex)
	f.RunWrite("admin", `put_condition {name: "outer" expression: "true"}`)
	f.ExpectCheck("carol", "docs/a", pb.Reason_ALLOWED)
}

func TestApplyStoresAnExpressionThatDoesNotCompileAndChecksDeny(t *testing.T) {
	f := statetest.NewFixture(t)
	write := f.ParseWrite(`put_condition {name: "future" expression: "unknownFunction()"}`)
	statetest.RequireReason(t, state.ValidateWrite(write), apierror.InvalidArgument, "unknownFunction")
	f.ExpectWrite("admin", write, statetest.Succeeded)
	f.RunWrite("admin", grantFormat, `subject: "alice" condition: "future"`)
	f.ExpectCheck("alice", "docs/a", pb.Reason_CONDITION_FAILED)
}

func TestAccessNeedsBothGroups(t *testing.T) {
	f := statetest.NewFixture(t)
	for _, group := range []string{"engineers", "trained"} {
		f.RunWrite("admin", `create_group {group: %q}`, group)
		f.RunWrite("admin", `add_member {group: %q subject: "both" ttl {seconds: 60}}`, group)
		f.RunWrite("admin", `add_member {group: %q subject: %[1]q ttl {seconds: 60}}`, group)
	}
	f.RunWrite("admin", `put_condition {name: "trained" required_groups: "trained"}`)
	f.RunWrite("admin", grantFormat, `group: "engineers" condition: "trained"`)
	f.ExpectStoredCheck("both", "docs/a", pb.Reason_ALLOWED)
	f.ExpectCheck("engineers", "docs/a", pb.Reason_CONDITION_FAILED)
	f.ExpectCheck("trained", "docs/a", pb.Reason_NO_GRANT)
	f.RunWrite("admin", `delete_group {group: "trained"}`)
	f.ExpectStoredCheck("both", "docs/a", pb.Reason_CONDITION_FAILED)
}

func TestDelegationNeedsTheRequiredGroupsOfItsDelegator(t *testing.T) {
	for _, grantee := range []string{`subject: "alice"`, `group: "team"`} {
		f := statetest.NewFixture(t)
		for _, group := range []string{"team", "trained"} {
			f.RunWrite("admin", `create_group {group: %q}`, group)
			f.RunWrite("admin", `add_member {group: %q subject: "alice" ttl {seconds: 60}}`, group)
		}
		f.RunWrite("admin", `add_member {group: "trained" subject: "bob" ttl {seconds: 60}}`)
		f.RunWrite("admin", `put_condition {name: "trained" required_groups: "trained"}`)
		parent := f.RunWrite("admin", grantFormat, grantee+` condition: "trained" delegation_depth: 1`).Grant
		f.ExpectWrite("alice", f.NewDelegation(parent, "bob"), statetest.Succeeded)
		f.ExpectCheck("bob", "docs/a", pb.Reason_ALLOWED)
		f.RunWrite("admin", `remove_member {group: "trained" subject: "alice"}`)
		f.ExpectStoredCheck("bob", "docs/a", pb.Reason_CONDITION_FAILED)
	}
}

// A chain of this length has nodes that cache their scans.
func TestNoContextGetsTheAnswerOfAnother(t *testing.T) {
	const grantCount = 300
	f := statetest.NewFixture(t)
	for number := range grantCount {
		f.RunWrite("admin", `put_condition {name: "c%d" expression: "context.n == %[1]d"}`, number)
		f.RunWrite("admin", grantFormat, fmt.Sprintf(`subject: "alice" condition: "c%d"`, number))
	}
	for _, number := range []int{grantCount, 299, grantCount, 0, 150, 7, grantCount} {
		query := model.Query{Subject: "alice", Action: "read", Resource: "docs/a"}
		query.Context, _ = model.ParseContext(fmt.Appendf(nil, `{"n": %d}`, number))
		decision := f.Machine.GetIndex().Decide(query, f.Machine.GetSummary().GetHorizon(), f.GetInterval())
		testutil.RequireEqual(t, fmt.Sprint("the allow of ", number), decision.Reason == pb.Reason_ALLOWED, number < grantCount)
	}
}

func TestPolicyNeedsFormat5(t *testing.T) {
	f := statetest.NewFixtureOfFormat(t, migration.Format4)
	for _, text := range []string{
		fmt.Sprintf(grantFormat, `subject: "alice" condition: "x"`), fmt.Sprintf(grantFormat, `group: "*"`), `delegate {condition: "x"}`,
		`put_condition {}`, `put_deny_rule {}`,
	} {
		statetest.RequireReason(t, state.CheckFormat(f.Machine.GetSummary(), f.ParseWrite("%s", text)), apierror.FailedPrecondition, "format 5")
	}
}

func TestFormat5KeepsItsFieldsBesideALaterFormat(t *testing.T) {
	f := statetest.NewFixtureOfFormat(t, migration.Format5)
	write := f.ParseWrite(grantFormat, `group: "*"`)
	statetest.RequireReason(t, state.CheckFormat(f.Machine.GetSummary(), write), statetest.Succeeded)
}

func TestStoredConditionChangesWithTheClusterFormat(t *testing.T) {
	f := statetest.NewFixtureOfFormat(t, migration.Format5)
	f.RunWrite("admin", `put_condition {name: "blocked" expression: "string(1234567.0) != '1234567'"}`)
	f.RunWrite("admin", grantFormat, `subject: "alice" condition: "blocked"`)
	f.ExpectStoredCheck("alice", "docs/a", pb.Reason_ALLOWED)
	f.RaiseFormat(migration.Format6)
	raisedIndex := f.Machine.GetSummary().Index
	f.ExpectStoredCheck("alice", "docs/a", pb.Reason_CONDITION_FAILED)
	testutil.RequireEqual(t, "ChangedIndex of the denial", f.DecideCheck("alice", "docs/a").ChangedIndex, raisedIndex)
}
