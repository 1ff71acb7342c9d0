package state_test

import (
	"fmt"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/statetest"
)

// The work of putting a deny rule grows in proportion to the number of existing rules.
func TestKnownIssuePutOfADenyRuleExaminesEveryRule(t *testing.T) {
	const ruleCount = 500
	f := statetest.NewFixture(t)
	stepCounts := make([]int, ruleCount)
	for index := range stepCounts {
		write := f.ParseWrite(`put_deny_rule {name: "rule-%03d" resource: "db/%03[1]d" actions: "read" ttl {seconds: 600}}`, index)
		applied := f.ApplyEntry(f.NewEntry(statetest.NewCaller("admin"), write))
		statetest.RequireReason(t, apierror.FromProto(applied.Results[0].Writes[0].Error), statetest.Succeeded)
		stepCounts[index] = applied.StepCount
	}
	testutil.ExpectFailure(t, "metered steps", func() error {
		if second, last := stepCounts[1], stepCounts[ruleCount-1]; last-second > ruleCount/2 {
			return fmt.Errorf("rule %d takes %d metered steps, and rule 2 takes %d", ruleCount, last, second)
		}
		return nil
	})
}
