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

// Nothing distinguishes this retry from a new revoke by a program that cannot replace its operation ID.
func TestKnownIssueLostRevokeWithoutAReplaceableIDRunsAgain(t *testing.T) {
	lost, f := statetest.NewFixture(t), statetest.NewFixture(t)
	f.IssueGrant("alice", time.Hour)
	write := lost.NewRevoke(lost.IssueGrant("alice", time.Hour))
	write.GetRevoke().OperationId = lost.NewIDAt(lost.Now.Add(4 * time.Minute))
	original := lost.ExpectWrite("admin", write, statetest.Succeeded)
	f.ApplyEntry(statetest.NewDataLossEntry())
	f.AdvanceTime(time.Second)
	testutil.ExpectFailure(t, "another outcome", func() error {
		if retry := f.ApplyEntry(f.NewEntry(statetest.RecoveryCaller, write)).Results[0].Writes[0]; retry.Index > original.Index {
			return errors.New("the retry got another outcome")
		}
		return nil
	})
}
