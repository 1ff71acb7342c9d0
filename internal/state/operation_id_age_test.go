package state_test

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/base/operationid"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/migration"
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

func TestLostRevokeWithAReplaceableIDDoesNotRunAgain(t *testing.T) {
	f := statetest.NewFixture(t)
	lost := f.NewRevoke(f.IssueGrant("alice", time.Hour))
	lost.GetRevoke().OperationId = operationid.NewReplaceable(f.Now.Add(4 * time.Minute).ToTime())
	f.LoseData()
	for range 10 {
		f.AdvanceTime(time.Minute)
		f.ExpectWrite("admin", lost, apierror.RetryWindowClosed)
	}
}

func TestNewRevokeRunsAfterADataLossOnceItsIDIsReplaced(t *testing.T) {
	f := statetest.NewFixture(t)
	revoke := f.NewRevoke(f.IssueGrant("alice", time.Hour))
	f.LoseData()
	f.AdvanceTime(time.Second)
	f.AdvanceTime(time.Second)
	revoke.GetRevoke().OperationId = operationid.NewReplaceable(f.Now.ToTime())
	minTime, isRefused := apierror.FindMinOperationTime(apierror.FromProto(f.ApplyWrites("admin", revoke)[0].Error))
	testutil.RequireEqual(t, "has min_operation_time", isRefused, true)
	revoke.GetRevoke().OperationId = operationid.NewReplaceable(minTime)
	f.ExpectWrite("admin", revoke, statetest.Succeeded)
}

func TestFormat4IgnoresThatAnIDIsReplaceable(t *testing.T) {
	f := statetest.NewFixtureOfFormat(t, migration.Format4)
	lost := f.NewRevoke(f.IssueGrant("alice", time.Hour))
	lost.GetRevoke().OperationId = operationid.NewReplaceable(f.Now.Add(4 * time.Minute).ToTime())
	f.LoseData()
	f.AdvanceTime(time.Minute)
	f.ExpectWrite("admin", lost, statetest.Succeeded)
}
