package loadwindow

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestLoadApproachesTheCapacityWithABoundedQueue(t *testing.T) {
	const batchLength, minCount, duration = 1000, 12_000, time.Minute
	for _, writesPerSecond := range []int{2000, 40_000, 120_000} {
		for _, latency := range []time.Duration{5 * time.Millisecond, 500 * time.Millisecond} {
			synctest.Test(t, func(t *testing.T) {
				var batches sync.WaitGroup
				w, start, sentCount := New(minCount), time.Now(), 0
				serviceTime := batchLength * time.Second / time.Duration(writesPerSecond)
				for busyUntil := time.Duration(0); time.Since(start) < duration; sentCount += batchLength {
					endBatch := w.StartBatch(batchLength)
					queueDelay := max(busyUntil-time.Since(start), 0)
					if queuedCount := int(queueDelay/serviceTime) * batchLength; queuedCount > min(max(minCount, writesPerSecond), 30_000) {
						t.Errorf("%d writes are queued at %d writes/s and a latency of %s", queuedCount, writesPerSecond, latency)
					}
					busyUntil = time.Since(start) + queueDelay + serviceTime
					batches.Go(func() {
						time.Sleep(queueDelay + serviceTime + latency)
						endBatch()
					})
				}
				batches.Wait()
				if rate := float64(sentCount) / time.Since(start).Seconds(); rate < 0.9*float64(writesPerSecond) {
					t.Errorf("the rate is %.0f at a capacity of %d writes/s and a latency of %s", rate, writesPerSecond, latency)
				}
			})
		}
	}
}
