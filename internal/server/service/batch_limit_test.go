package service

import (
	"testing"
	"testing/synctest"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

func TestBatchesAreLimitedOnlyAfterARefusalOfTheLeader(t *testing.T) {
	var limiter batchLimiter
	now := time.Unix(1_800_000_000, 0)
	countStarts := func(subject string) (startCount int) {
		for startCount < 100 && limiter.tryStartBatch(subject, 100, now) == nil {
			startCount++
		}
		return startCount
	}
	finishBatches := func(batchCount int, isRefused bool) {
		for range batchCount {
			limiter.finishBatch("loader", 100, isRefused, now)
		}
	}
	testutil.RequireEqual(t, "batches before a refusal", countStarts("loader"), 100)
	finishBatches(60, true)
	testutil.RequireEqual(t, "batches after the refusals", countStarts("loader"), 0)
	testutil.RequireEqual(t, "batches of another caller", countStarts("other"), 100)
	finishBatches(5, false)
	testutil.RequireEqual(t, "batches that replace finished ones", countStarts("loader"), 5)
	now = now.Add(batchLimitDoublingTime)
	testutil.RequireEqual(t, "batches once the limit has doubled", countStarts("loader"), 40)
	finishBatches(80, true)
	testutil.RequireEqual(t, "batches after all have finished", countStarts("loader"), 100)
}

func TestBatchWaitsForAnEarlierOneUntilItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limiter batchLimiter
		for range 3 {
			limiter.startBatch(t.Context(), "loader", 5000)
		}
		limiter.finishBatch("loader", 5000, true, time.Now())
		testutil.RequireEqual(t, "started while none finishes", limiter.startBatch(t.Context(), "loader", 5000), false)
		limiter.finishBatch("loader", 0, true, time.Now())
		time.AfterFunc(time.Second, func() { limiter.finishBatch("loader", 5000, false, time.Now()) })
		testutil.RequireEqual(t, "started after one has finished", limiter.startBatch(t.Context(), "loader", 5000), true)
	})
}
