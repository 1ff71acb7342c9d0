package peers

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/protocol/clock"
)

func TestExtraDelayFollowsOnlyLastingRoundTrips(t *testing.T) {
	table, now := Table{}, clock.Ticks(1)
	for _, step := range []struct {
		name                          string
		roundTrip, duration, expected time.Duration
	}{
		{"first reply", time.Second, clock.TickInterval, 0},
		{"near voter", 75 * time.Millisecond, time.Second, 0},
		{"congestion", 230 * time.Millisecond, 29 * time.Second, 0},
		{"longer route", 230 * time.Millisecond, 31 * time.Second, 130 * time.Millisecond},
		{"unsupported distance", 2 * time.Second, time.Minute, MaxExtraDelay},
		{"shorter route", 120 * time.Millisecond, clock.TickInterval, 20 * time.Millisecond},
	} {
		for range step.duration / clock.TickInterval {
			now++
			table.GetPeer("c1").ObserveRoundTrip(now, step.roundTrip)
		}
		testutil.RequireEqual(t, step.name, table.GetExtraDelays(now).Own.ToDuration(), step.expected)
	}
	testutil.RequireEqual(t, "silent voter", table.GetExtraDelays(now+reachableTimeout+1), ExtraDelays{})
}

func TestExtraDelayOfAPeerIsBoundedAndNotPassedOn(t *testing.T) {
	table := Table{}
	table.GetPeer("d1").HeardAt = 1
	table.GetPeer("d1").ExtraDelay = NewExtraDelay(time.Hour)
	testutil.RequireEqual(t, "delays", table.GetExtraDelays(1), ExtraDelays{Cluster: ExtraDelay(MaxExtraDelay)})
}
