package state_test

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/state/statetest"
)

func TestCheckStepsDoNotGrowWithConditionalDelegations(t *testing.T) {
	const delegationCount = 2000
	f, _, _ := statetest.NewGroupFixture(t)
	f.RunWrite("admin", `put_condition {name: "never" expression: "false"}`)
	parent := f.IssueGrant("bob", time.Hour)
	for range delegationCount {
		f.RunWrite("bob", `delegate {parent_grant_id: %q subject: "alice" resource: "docs/a" actions: "read" condition: "never"}`, parent.GrantId)
	}
	var budget index.Budget
	queries, decisions := []model.Query{{Subject: "alice", Action: "read", Resource: "docs/a"}}, make([]model.Decision, 1)
	for range 2 { // The first check fills the caches.
		budget = index.Budget{Yield: func() bool { return true }}
		f.Machine.GetIndex().DecideWithinBudget(queries, f.Machine.GetSummary().GetHorizon(), f.GetInterval(), decisions, &budget)
	}
	testutil.RequireEqual(t, "reason", decisions[0].Reason, pb.Reason_ALLOWED)
	if budget.StepCount >= delegationCount {
		t.Errorf("a check beside %d delegations takes %d metered steps", delegationCount, budget.StepCount)
	}
}
