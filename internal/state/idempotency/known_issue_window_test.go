package idempotency_test

import (
	"errors"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/statetest"
)

func TestKnownIssueRetryAfterAnHourHasNoOutcome(t *testing.T) {
	f := statetest.NewFixture(t)
	write := f.NewGrant("alice", 24*time.Hour)
	f.ExpectWrite("admin", write, statetest.Succeeded)
	f.AdvanceTime(2 * time.Hour)
	testutil.ExpectFailure(t, apierror.RetryWindowClosed, func() error {
		if failure := f.ApplyWrites("admin", write)[0].Error; failure != nil {
			return errors.New(failure.Reason)
		}
		return nil
	})
}
