package index

import (
	"slices"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
)

// addExpensiveQuery returns a query that only the last of many grants allows. Its first check passes over all of them.
func (f *fixture) addExpensiveQuery() model.Query {
	query := newQuery("mallory", "read", "a")
	parent := f.addGrant(model.ID{}, newQuery("root", "read", "a"), time.Hour)
	for range 20 * StepsPerSlice {
		f.addGrant(parent, query, time.Hour)
	}
	f.revokeGrant(parent)
	f.addGrant(model.ID{}, query, time.Hour)
	return query
}

func (f *fixture) decideWithinBudget(budget *Budget, queries ...model.Query) (decisions []model.Decision, overBudgetCount int) {
	at, interval := f.getReadPoint()
	decisions = make([]model.Decision, len(queries))
	return decisions, f.DecideWithinBudget(queries, at, interval, decisions, budget)
}

func TestOnlyTheExpensiveQueryIsOverBudget(t *testing.T) {
	f, cheap := newFixture(), newQuery("alice", "read", "a")
	f.addGrant(model.ID{}, cheap, time.Hour)
	expensive := f.addExpensiveQuery()
	var budget Budget
	decisions, overBudgetCount := f.decideWithinBudget(&budget, cheap, expensive, cheap)
	testutil.RequireEqual(t, "overBudgetCount", overBudgetCount, 1)
	testutil.RequireEqual(t, "decisions", [3]model.Decision(decisions), [3]model.Decision{f.decideQuery(cheap), {}, f.decideQuery(cheap)})
	testutil.RequireEqual(t, "IsOverBudget", IsOverBudget(decisions[1]), true)
	testutil.RequireEqual(t, "whole slices", budget.StepCount/StepsPerSlice, 2)
	testutil.RequireEqual(t, "reason after an abandoned scan", f.decideQuery(expensive).Reason, pb.Reason_ALLOWED)
}

func TestCallStartsNoQueryAfterItsMaxStepCount(t *testing.T) {
	f, budget := newFixture(), Budget{MaxStepCount: 2 * StepsPerSlice}
	_, overBudgetCount := f.decideWithinBudget(&budget, slices.Repeat([]model.Query{f.addExpensiveQuery()}, batchWidth)...)
	testutil.RequireEqual(t, "overBudgetCount", overBudgetCount, batchWidth)
	testutil.RequireEqual(t, "whole slices", budget.StepCount/StepsPerSlice, batchWidth/queriesPerSlice+1)
}

func TestFullBatchOfOrdinaryQueriesIsWithinBudget(t *testing.T) {
	f, query := newFixture(), newQuery("ada", "read", "docs/a/b")
	for number := range maxListedGrants {
		f.addGrant(model.ID{}, newQuery(getNumberedKey(number), "read", "docs/**"), time.Hour)
	}
	f.addMember("ada", "team")
	f.addSubgroup("team", "0")
	var single Budget
	f.decideWithinBudget(&single, query)
	testutil.RequireEqual(t, "a full batch exceeds one slice", single.StepCount*batchWidth > StepsPerSlice, true)

	_, overBudgetCount := f.decideWithinBudget(&Budget{MaxStepCount: 2 * StepsPerSlice}, slices.Repeat([]model.Query{query}, batchWidth)...)
	testutil.RequireEqual(t, "overBudgetCount", overBudgetCount, 0)
}

func TestExpensiveQueryYieldsAfterEachSlice(t *testing.T) {
	for _, maxYieldCount := range []int{3, 1000} {
		f, yieldCount := newFixture(), 0
		budget := Budget{Yield: func() bool {
			yieldCount++
			return yieldCount < maxYieldCount
		}}
		decisions, _ := f.decideWithinBudget(&budget, f.addExpensiveQuery())
		testutil.RequireEqual(t, "yieldCount", yieldCount, (budget.StepCount-1)/StepsPerSlice)
		testutil.RequireEqual(t, "IsOverBudget", IsOverBudget(decisions[0]), maxYieldCount == 3)
		testutil.RequireEqual(t, "is allowed", decisions[0].Reason == pb.Reason_ALLOWED, maxYieldCount != 3)
	}
}

func TestCheckWithinBudgetDoesNotAllocate(t *testing.T) {
	f, query := newFixture(), newQuery("alice", "read", "a")
	f.addGrant(model.ID{}, query, time.Hour)
	at, interval := f.getReadPoint()
	testutil.RequireEqual(t, "allocations", testing.AllocsPerRun(10, func() {
		var decisions [2]model.Decision
		f.DecideWithinBudget([]model.Query{query, query}, at, interval, decisions[:], &Budget{})
	}), 0)
}
