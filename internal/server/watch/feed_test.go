package watch

import (
	"context"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/wire"
)

func TestFeedContinuesAfterItsOwnCursorHasExpired(t *testing.T) {
	fixture, readCount := statetest.NewFixture(t), 0
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	hub := &Hub{
		GetShutdownError: func() *apierror.Error { return nil },
		Read: func(_ context.Context, _ *wire.Caller, query func(*queries.Reader, model.Interval) error) error {
			switch readCount++; readCount {
			case 2:
				fixture.AdvanceTime(3 * time.Hour)
			case 3:
				cancel()
			}
			return query(fixture.NewReader(), fixture.GetInterval())
		},
	}
	source := &feed{}
	source.current.Store(&feedState{replaced: make(chan struct{})})
	oldCursor := queries.GetEndCursor(fixture.Machine.GetSummary())
	testutil.RequireEqual(t, "error of the feed", hub.runFeed(ctx, source), context.Canceled)
	latest := source.current.Load()
	testutil.RequireEqual(t, "a new watcher has a page", latest.findPage(queries.GetEndCursor(fixture.Machine.GetSummary())) != nil, true)
	testutil.RequireEqual(t, "page of a watcher whose cursor has expired", latest.findPage(oldCursor), nil)
}
