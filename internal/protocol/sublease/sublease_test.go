package sublease

import (
	"math"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/wire"
)

func TestLedgerHoldsReportsAndActionsUntilEarlierPromisesEnd(t *testing.T) {
	var ledger Ledger
	hasRun := false
	ledger.AddPromise(35, 7, &Terms{})
	ledger.AddPromise(20, 8, &Terms{})
	ledger.DeferAction(func() { hasRun = true })
	ledger.AddPromise(65, 9, &Terms{})
	for _, step := range []struct {
		now           time.Duration
		expectedLimit uint64
	}{{34, 7}, {35, 9}, {64, 9}, {65, math.MaxUint64}} {
		ledger.ExpirePromises(step.now, model.MinTime)
		testutil.RequireEqual(t, "limit at "+step.now.String(), ledger.GetReportLimit(), step.expectedLimit)
		testutil.RequireEqual(t, "action has run at "+step.now.String(), hasRun, step.now >= 35)
	}
}

func TestAnchorIsTheLeastDelayedBeforeTheRound(t *testing.T) {
	var retained anchors
	for position, delay := range []time.Duration{20 * time.Millisecond, 5 * time.Millisecond, 30 * time.Millisecond, 0} {
		sentAt := time.Duration(position) * time.Second
		retained.addAnchor(anchor{
			reading:    &wire.FeedAnchor{HostNanos: int64(sentAt)},
			receivedAt: clock.Reading{Host: sentAt + delay, Counter: sentAt + delay}, sentRound: uint64(position),
		})
	}
	terms := &Terms{StartedAt: clock.Reading{Host: 4 * time.Second, Counter: 4 * time.Second}, Round: 3}
	selected, _ := retained.selectAnchor(terms)
	testutil.RequireEqual(t, "anchor", time.Duration(selected.GetHostNanos()), time.Second)
	terms.Round = 0
	selected, _ = retained.selectAnchor(terms)
	testutil.RequireEqual(t, "anchor before the first round", selected, nil)
}
