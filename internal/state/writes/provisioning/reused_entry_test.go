package provisioning_test

import (
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/statetest"
)

func TestNewHireWithANewSubjectInheritsNoSuspension(t *testing.T) {
	const putUser = `put_directory_entry {entry {kind: USER entry_id: "u" name: %q external_id: %q target: %[2]q active: true revision: %d}}`
	// With another name too, the change can be the rename of the suspended person.
	for name, expected := range map[string]bool{"jsmith": false, "jjones": true} {
		f := statetest.NewFixture(t)
		f.RunWrite("admin", putUser, "jsmith", "first", 0)
		f.RunWrite("admin", `suspend_subject {subject: "first"}`)
		f.RunWrite("admin", `deprovision {kind: USER entry_id: "u" keep_entry: true}`)
		f.RunWrite("admin", putUser, name, "second", 2)
		policy := f.Machine.GetSummary().Access
		testutil.RequireEqual(t, "the former subject is suspended", policy.IsSuspended("first"), true)
		testutil.RequireEqual(t, "the new subject of "+name+" is suspended", policy.IsSuspended("second"), expected)
	}
}
