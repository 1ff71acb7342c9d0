package removals_test

import (
	"errors"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/statetest"
)

func TestKnownIssueRetryOmitsAGrantThatExpiredDuringAClockOutage(t *testing.T) {
	f := statetest.NewFixture(t)
	f.IssueGrant("alice", 10*time.Minute)
	f.Now, f.ClockFailure = f.Now.Add(29*time.Minute), apierror.ClockEvidenceMissing
	write := f.NewRevokeSubject("alice")
	originalCount := reportRemovals(f, write)[0].GrantCount
	f.ClockFailure = ""
	for range 45 {
		f.AdvanceTime(time.Minute)
	}
	retryCount := reportRemovals(f, write)[0].GrantCount
	testutil.ExpectFailure(t, "another grant_count", func() error {
		if retryCount != originalCount {
			return errors.New("the retry reports another grant_count")
		}
		return nil
	})
}
