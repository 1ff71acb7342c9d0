package index

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
)

// Chains of delegations combine a few conditions into many sets, and a check evaluates each set.
func TestKnownIssueCheckEvaluatesEveryCombinationOfConditions(t *testing.T) {
	const conditionCount = 11
	f := newFixture()
	expiresAt := f.now.Add(time.Hour)
	parents := []model.ID{f.addConditionalGrant(model.ID{}, "bob", "", f.now, expiresAt)}
	for number := range conditionCount {
		name := fmt.Sprint("never", number)
		f.putCondition(name, "false")
		for _, parent := range parents {
			parents = append(parents, f.addConditionalGrant(parent, "bob", name, f.now, expiresAt))
			f.addConditionalGrant(parent, "alice", name, f.now, expiresAt)
		}
	}
	query, budget := newQuery("alice", "read", "a"), Budget{Yield: func() bool { return true }}
	f.decideQuery(query)
	f.decideWithinBudget(&budget, query)
	testutil.ExpectFailure(t, "steps", func() error {
		if budget.StepCount > StepsPerSlice {
			return fmt.Errorf("a check with %d conditions takes %d steps", conditionCount, budget.StepCount)
		}
		return nil
	})
}
