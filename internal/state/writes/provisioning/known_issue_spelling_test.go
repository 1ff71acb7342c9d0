package provisioning_test

import (
	"errors"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
)

func TestKnownIssueSuspensionFromFormat3IsExact(t *testing.T) {
	f := statetest.NewFixtureOfFormat(t, tables.Format3)
	putActiveUser(f, "u", "x", "Alice", 0)
	f.RunWrite("admin", `suspend_subject {subject: "Alice"}`)
	f.RaiseFormat(tables.Format4)
	isRefusedAfterUpgrade := f.Machine.GetSummary().Access.IsSuspendedInAnyCase("alice")

	// docs/upgrading.md prescribes this second suspension.
	f.RunWrite("admin", `suspend_subject {subject: "Alice"}`)
	expectAuthentication(f, "alice", 0, false)
	testutil.ExpectFailure(t, "is accepted", func() error {
		if !isRefusedAfterUpgrade {
			return errors.New("the lowercase subject of the suspended user is accepted after the upgrade")
		}
		return nil
	})
}
