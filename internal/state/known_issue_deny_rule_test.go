package state_test

import (
	"errors"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/migration"
)

// The clocks step beyond the audit retention, so no audit record has the rule.
func TestKnownIssueLoweredFloorOfFormat5LosesADenyRule(t *testing.T) {
	f := newDenyRuleFixture(t, migration.Format5)
	f.RunWrite("admin", `put_deny_rule {name: "freeze" resource: "docs/a" actions: "read" ttl {seconds: 86400}}`)
	lastCorrectTime := f.Now
	f.AdvanceTime(200 * 24 * time.Hour)
	for range 3 {
		f.RunWrite("admin", unrelatedRuleFormat)
		f.AdvanceTime(time.Hour)
	}
	f.Now = lastCorrectTime.Add(time.Hour)
	f.RestoreState(lastCorrectTime)
	testutil.ExpectFailure(t, "the unexpired rule is absent", func() error {
		if f.Machine.GetSummary().FindDenyRule("freeze") == nil {
			return errors.New("the unexpired rule is absent")
		}
		return nil
	})
}
