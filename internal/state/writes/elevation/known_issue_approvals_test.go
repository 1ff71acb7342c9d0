package elevation_test

import (
	"errors"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/statetest"
)

func TestKnownIssueEntitlementWithoutRequiredApprovalsGrantsAtOnce(t *testing.T) {
	write := statetest.NewFixture(t).ParseWrite(
		`create_entitlement {entitlement {name: "db" resource: "db" actions: "read" requesters {subjects: "alice"}}}`)
	testutil.ExpectFailure(t, "omits required_approvals", func() error {
		if state.ValidateWrite(write) == nil {
			return errors.New("an entitlement that omits required_approvals is accepted, and needs no approval")
		}
		return nil
	})
}
