package cli_test

import (
	"context"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/ops/manifest"
)

func TestRunWithoutAFenceReportsTheTakeoverOfItsLock(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	f := newApplyFixture(t)
	ctx, cancel := context.WithCancel(t.Context())
	lock := manifest.NewLock(f.connectAs(""), "x", func() {})
	// This plan takes the lock and supports no fence, as one for a cluster of format 5.
	_, err := lock.AcquireWithPlan(ctx, func() (*manifest.Plan, error) { return &manifest.Plan{UnchangedCount: 1}, nil })
	cancel() // This ends the heartbeat, as a stalled connection does.
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, lock.VerifyHeld(t.Context()))
	f.applyFile(formatTeamFile("x", "u0", "a"), "")
	testutil.RequireEqual(t, "report of the lost lock", lock.VerifyHeld(t.Context()) != nil, true)
}
