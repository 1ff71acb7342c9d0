package client

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

func TestStalledCallOfABatchUsesTheClockOfAFasterOne(t *testing.T) {
	var clock batchClock
	recordAllow := func(clusterTime, sentAt, receivedAt time.Duration) time.Duration {
		decidedAt := time.Unix(0, 0).Add(clusterTime)
		return clock.recordDecision(Decision{Allowed: true, Earliest: decidedAt, Latest: decidedAt}, sentAt, receivedAt)
	}
	testutil.RequireEqual(t, "bound of a stalled first call", recordAllow(time.Second, 0, time.Second), 0)
	testutil.RequireEqual(t, "an equally slow call is repeatable", clock.isRepeatable(time.Second, 1), false)
	testutil.RequireEqual(t, "bound of a fast call", recordAllow(time.Second, time.Second, time.Second), time.Second)
	testutil.RequireEqual(t, "bound of a stalled request", recordAllow(2*time.Second, time.Second, 2*time.Second), 1999*time.Millisecond)
	testutil.RequireEqual(t, "bound of a stalled response", recordAllow(2*time.Second, 2*time.Second, 3*time.Second), 2*time.Second)
	testutil.RequireEqual(t, "a stalled call is repeatable", clock.isRepeatable(time.Second, 1), true)
	testutil.RequireEqual(t, "it is repeatable in the last round", clock.isRepeatable(time.Second, maxRepeatableRoundCount), false)
	testutil.RequireEqual(t, "bound after readClock stood still", recordAllow(time.Minute, 3*time.Second, 4*time.Second), 3*time.Second)
}
