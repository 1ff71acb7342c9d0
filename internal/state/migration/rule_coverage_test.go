//go:build integration

package migration_test

import (
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/migration"
)

// Each rule is inverted in the last format that lacks it, and in the first that has it.
func TestSomeFixtureDependsOnEachRule(t *testing.T) {
	runForEachRelease(t, func(t *testing.T, format migration.Format) {
		for _, f := range getFixtures(t, format) {
			testutil.RequireNoError(t, f.compareReplay(f.replayLog(t, nil)))
		}
		// A version also ran in the formats before its own.
		fixtures := listFixtures(t, format, lastReleasedFormat)
		for _, rule := range migration.ListRules() {
			// Version 0.4.0 cannot export the audit record of a write with max_access, so only ruleExamples covers that rule.
			if rule == migration.MaxAccessIsEnforced && format == migration.Format4 {
				continue
			}
			// A fixture records no checks, and this rule changes nothing else. TestStoredConditionChangesWithTheClusterFormat covers it.
			if rule == migration.ConditionsCoerceValues {
				continue
			}
			if migration.IsAtBoundary(rule, format) && findDependentFixture(t, fixtures, rule, format) == nil {
				t.Errorf("no fixture depends on %s; write a unit test of the rule, and run testdata/generate %d", rule, format)
			}
		}
	})
}
