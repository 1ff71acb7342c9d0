package elevation_test

import (
	"errors"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/statetest"
)

func TestKnownIssueBreakGlassMessageIsLostAfterALongOutageOfTheReceiver(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `create_entitlement {entitlement {name: "db" requesters {subjects: "ann"} resource: "db"
		actions: "read" break_glass: true max_ttl {seconds: 86400}}}`)
	f.RunWrite("ann", `request_access {entitlement: "db" justification: "x" ttl {seconds: 900}}`)
	f.SkipDays(8)
	due, err := f.NewReader().ListUnnotifiedRequests(10, func(string) bool { return true })
	testutil.RequireNoError(t, err)
	testutil.ExpectFailure(t, "no longer due", func() error {
		if len(due) == 0 {
			return errors.New("the undelivered message is no longer due")
		}
		return nil
	})
}
