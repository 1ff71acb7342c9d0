package scim

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

func TestRequestThatIsReadAfterAStallGetsTheIndexFromBeforeIt(t *testing.T) {
	now, index := time.Unix(1, 0), uint64(1)
	tracker := &ArrivalTracker{getAppliedIndex: func() uint64 { return index }, getTime: func() time.Time { return now }, sampledAt: now}
	advanceTime := func(duration, step time.Duration) {
		for range duration / step {
			now, index = now.Add(step), index+1
			tracker.GetArrivalIndex()
		}
	}
	advanceTime(time.Second, samplePeriod)
	testutil.RequireEqual(t, "index without a stall", tracker.GetArrivalIndex(), index)
	indexBeforeStall := index
	for range 2 {
		advanceTime(minStall, minStall)
		advanceTime(backlogPeriod/2, samplePeriod)
		testutil.RequireEqual(t, "index after a stall", tracker.GetArrivalIndex(), indexBeforeStall)
	}
	advanceTime(backlogPeriod/2, samplePeriod)
	testutil.RequireEqual(t, "index after the backlog", tracker.GetArrivalIndex(), index)
}
