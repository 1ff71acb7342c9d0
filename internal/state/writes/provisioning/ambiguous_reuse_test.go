package provisioning_test

import (
	"fmt"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

func TestAmbiguousReuseSeesTheGroupsOfEarlierEntriesInItsTransaction(t *testing.T) {
	const administered = `create_group {group: "m" admins {subjects: "bob"}}`
	for _, c := range []struct{ stored, changed, expected string }{
		{administered, `remove_group_admin {group: "m" subject: "bob"}`, statetest.Succeeded},
		{administered, `delete_group {group: "m"}`, statetest.Succeeded},
		{administered, `create_group {group: "a"}`, apierror.FailedPrecondition},
		{`create_group {group: "m"}`, `add_group_admin {group: "m" subject: "bob"}`, apierror.FailedPrecondition},
		{`create_group {group: "z"}`, administered, apierror.FailedPrecondition},
		{`create_group {group: "a"}`, administered, apierror.FailedPrecondition},
	} {
		for _, sharesTransaction := range []bool{false, true} {
			t.Run(fmt.Sprint(c.changed, "/", sharesTransaction), func(t *testing.T) {
				f := statetest.NewFixtureOfFormat(t, migration.Format3)
				f.RunWrite("admin", statetest.PutUserFormat, "first", "alice", 0)
				f.RunWrite("admin", "%s", c.stored)
				f.RunWrite("admin", `suspend_subject {subject: "bob"}`)
				f.RaiseFormat(migration.Format4)
				caller, index := statetest.NewCaller("admin"), f.Machine.GetSummary().Index
				entries := []state.Entry{
					{Index: index + 1, Data: f.NewEntry(caller, f.ParseWrite("%s", c.changed))},
					{Index: index + 2, Data: f.NewEntry(caller, f.ParseWrite(statetest.PutUserFormat, "u", "bob", 0))},
				}
				if !sharesTransaction {
					f.ApplyEntry(entries[0].Data)
					entries = entries[1:]
				}
				applied, err := f.Machine.Apply(entries)
				testutil.RequireNoError(t, err)
				statetest.RequireReason(t, apierror.FromProto(applied.Results[len(entries)-1].Writes[0].Error), c.expected)
			})
		}
	}
}
