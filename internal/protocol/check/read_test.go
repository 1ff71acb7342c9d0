package check

import (
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/statetest"
)

func TestQuorumReadWaitsForARoundUnderALease(t *testing.T) {
	for _, isQuorum := range []bool{false, true} {
		view := newLeasedView()
		view.Machine, view.SentRound = statetest.NewFixture(t).Machine, 3
		checker, publisher := NewChecker(func() clock.Reading { return clock.Reading{} }, nil)
		publisher.PublishView(view)
		isExecuted := false
		read := &Read{Caller: statetest.NewCaller("admin"), Quorum: isQuorum, Query: func(*queries.Reader, model.Interval) error {
			isExecuted = true
			return nil
		}}
		checker.TryRead(read)
		testutil.RequireEqual(t, "the query ran under the lease", isExecuted, !isQuorum)
		if isQuorum {
			testutil.RequireEqual(t, "the awaited round", read.Wait.GetRound(), 4)
		}
	}
}
