package denyrules_test

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

func TestRuleWaitsForTheClockWithTheWriteThatCreatesItsNames(t *testing.T) {
	for format, expected := range map[migration.Format][2]string{
		migration.Format5: {apierror.NotFound, apierror.NotFound}, migration.Format6: {apierror.ClockEvidenceStale, statetest.Succeeded},
	} {
		for creation, fields := range map[string]string{
			`create_group {group: "sre"}`:                     `actions: "read" except_groups: "sre"`,
			`put_action_set {name: "viewer" actions: "read"}`: `action_sets: "viewer"`,
		} {
			f := statetest.NewFixtureOfFormat(t, format)
			rule := f.ParseWrite(`put_deny_rule {name: "freeze" resource: "docs/**" expires_at {%v} %s}`, statetest.NewTimestamp(time.Hour), fields)
			f.ClockFailure = apierror.ClockEvidenceStale
			f.ExpectWrite("admin", rule, expected[0])
			f.ExpectWrite("alice", rule, apierror.PermissionDenied)
			f.ClockFailure = ""
			f.RunWrite("admin", "%s", creation)
			f.ExpectWrite("admin", rule, expected[1])
		}
	}
}
