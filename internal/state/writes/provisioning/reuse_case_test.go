package provisioning_test

import (
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/statetest"
)

func TestNewHireInAnotherLetterCaseInheritsNoRole(t *testing.T) {
	const userFormat = `put_directory_entry {entry {kind: USER entry_id: "u" name: %q target: %[1]q external_id: %q active: %t revision: %d}}`
	for _, names := range [][2]string{{"Dana", "dana"}, {"dana", "Dana"}, {"Dana", "DANA"}} {
		for externalID, isReuse := range map[string]bool{"1": false, "2": true} {
			f := statetest.NewFixture(t)
			f.RunWrite("admin", userFormat, names[0], "1", true, 0)
			for _, subject := range names {
				f.RunWrite("admin", `add_role {subject: %q role: "auditor"}`, subject)
			}
			f.RunWrite("admin", userFormat, names[0], "1", false, 1)
			f.RunWrite("admin", userFormat, names[1], externalID, true, 2)
			if !isReuse {
				f.RunWrite("admin", `confirm_person {subject: %q identity: RETURNING}`, names[1])
			}
			policy := f.Machine.GetSummary().Access
			testutil.RequireEqual(t, names[1]+" is refused", policy.IsSuspendedInAnyCase(names[1]), false)
			for _, subject := range names {
				testutil.RequireEqual(t, subject+" is reused", policy.GetReuse(subject).Index != 0, isReuse)
				testutil.RequireEqual(t, subject+" has a role", len(policy.ListBindings(subject)) > 0, !isReuse)
			}
		}
	}
}
