package client

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

func TestClockCountsSuspensionsAndIgnoresStepsOfTheWallClock(t *testing.T) {
	var suspended time.Duration
	clock := suspendAwareClock{readSuspendedDuration: func() time.Duration { return suspended }}
	testutil.RequireEqual(t, "after a step", clock.addSuspensions(time.Second, int64(time.Hour)), time.Second)
	suspended = time.Minute
	testutil.RequireEqual(t, "after a suspension", clock.addSuspensions(time.Second, int64(time.Hour+suspended)), time.Second+suspended)
	testutil.RequireEqual(t, "after a step back", clock.addSuspensions(time.Second, 0), time.Second+suspended)
}
