package state_test

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/statetest"
)

func TestOldOperationIDIsRefusedWithoutAClock(t *testing.T) {
	f := statetest.NewFixture(t)
	write := f.NewRevokeSubject("alice")
	f.AdvanceTime(59 * time.Minute)
	f.Now, f.ClockFailure = f.Now.Add(time.Hour), apierror.ClockEvidenceMissing
	f.ExpectWrite("admin", write, apierror.OperationIDSkewed)
	f.ExpectWrite("admin", f.NewRevokeSubject("alice"), statetest.Succeeded)
}

func TestLostRevocationFromAFastClockDoesNotRunAgain(t *testing.T) {
	f := statetest.NewFixture(t)
	lost := f.NewRevokeSubject("alice")
	lost.GetRevokeSubject().OperationId = f.NewIDAt(f.Now.Add(4 * time.Minute))
	f.LoseData()
	for range 10 {
		f.AdvanceTime(time.Minute)
		f.ExpectWrite("admin", lost, apierror.RetryWindowClosed)
	}
}
