package webhook

import (
	"errors"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/statetest"
)

func TestKnownIssueOutcomeIsLostAfterALongOutageOfTheReceiver(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("bob", `deny_request {request_id: %q}`, createPendingRequest(f))
	testutil.RequireEqual(t, "outcome count before the outage", len(listOutcomeMessages(f)), 1)
	f.SkipDays(1)
	testutil.ExpectFailure(t, "no longer due", func() error {
		if len(listOutcomeMessages(f)) == 0 {
			return errors.New("the undelivered outcome is no longer due")
		}
		return nil
	})
}
