package local

import (
	"context"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/protocol/mirror"
	"polaris.example/grantd/internal/replica/hostclock"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/internal/state/feed"
)

func TestWaitUntilReadyRequestsSubleasesAfterAnIdlePeriod(t *testing.T) {
	scope, _ := feed.ParseScope([]string{"**"})
	d := &Decider{mirror: mirror.New(scope, witness.NewCounterReader("", hostclock.New()).ReadClocks)}
	for range 2 * time.Minute / mirror.TickInterval {
		d.mirror.Tick()
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	testutil.RequireEqual(t, "readiness without a parent", d.WaitUntilReady(ctx) == nil, false)
	testutil.RequireEqual(t, "a sublease is requested", d.mirror.Tick().GetSubleaseRequested(), true)
}
