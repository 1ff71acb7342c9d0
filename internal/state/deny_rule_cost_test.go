package state_test

import (
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/writes/denyrules"
)

func TestPutOfADenyRuleDoesNotExamineTheOtherRules(t *testing.T) {
	const ruleCount = 500
	f := statetest.NewFixture(t)
	stepCounts := make([]int, ruleCount)
	for index := range stepCounts {
		write := f.ParseWrite(`put_deny_rule {name: "rule-%03d" resource: "db/%03[1]d" actions: "read" ttl {seconds: 600}}`, index)
		applied := f.ApplyEntry(f.NewEntry(statetest.NewCaller("admin"), write))
		statetest.RequireReason(t, apierror.FromProto(applied.Results[0].Writes[0].Error), statetest.Succeeded)
		stepCounts[index] = applied.StepCount
	}
	if second, last := stepCounts[1], stepCounts[ruleCount-1]; last-second > ruleCount/2 {
		t.Errorf("rule %d takes %d metered steps, and rule 2 takes %d", ruleCount, last, second)
	}
}

func TestLimitOnShapesOfDenyRulesFollowsExpiriesReplacementsAndDeletions(t *testing.T) {
	f := statetest.NewFixture(t)
	putRule := func(number, depth, seconds int, expected string) {
		f.ExpectWrite("admin", f.ParseWrite(`put_deny_rule {name: "rule-%d" resource: "%sa%s" actions: "read" ttl {seconds: %d}}`,
			number, strings.Repeat("*/", depth/32), strings.Repeat("/a", depth%32), seconds), expected)
	}
	putRule(0, 0, 60, statetest.Succeeded)
	for number := 1; number < denyrules.MaxShapeCount; number++ {
		putRule(number, number, 3600, statetest.Succeeded)
	}
	putRule(100, 64, 3600, apierror.LimitExceeded)
	putRule(1, 64, 3600, statetest.Succeeded)
	putRule(100, 65, 3600, apierror.LimitExceeded)
	f.AdvanceTime(time.Minute)
	putRule(100, 65, 3600, statetest.Succeeded)
	putRule(101, 66, 3600, apierror.LimitExceeded)
	f.RunWrite("admin", `delete_deny_rule {name: "rule-2"}`)
	putRule(101, 66, 3600, statetest.Succeeded)
}
