package idempotency_test

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

func TestLoweredFloorClosesTheIDsBetweenTwoClockSteps(t *testing.T) {
	for format, expected := range map[migration.Format]string{
		migration.Format5: statetest.Succeeded, migration.Format6: apierror.RetryWindowClosed,
	} {
		f := statetest.NewFixtureOfFormat(t, format)
		f.ExpectWrite("admin", f.NewAuditRetention(time.Hour, 0), statetest.Succeeded)
		lastCorrectTime := f.Now
		f.AdvanceTime(24 * time.Hour)
		wrongTime, write := f.Now, f.NewGrant("alice", 72*time.Hour)
		f.ExpectWrite("admin", f.NewRevoke(f.ExpectWrite("admin", write, statetest.Succeeded).Grant), statetest.Succeeded)
		f.AdvanceTime(24 * time.Hour)
		for range 18 {
			f.AdvanceTime(10 * time.Minute)
			f.IssueGrant("other", time.Minute)
		}
		f.Now = lastCorrectTime.Add(3 * time.Hour)
		f.RestoreState(lastCorrectTime)
		f.AcceptGrantsAsRecovery()
		// The IDs of the times that the floor has skipped stay open.
		f.AdvanceTime(wrongTime.Sub(f.Now) - time.Hour)
		f.IssueGrant("bob", time.Minute)
		f.AdvanceTime(time.Hour)
		f.ExpectWrite("admin", write, expected)
		f.AdvanceTime(time.Hour)
		f.IssueGrant("bob", time.Minute)
	}
}
