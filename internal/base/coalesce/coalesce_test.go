package coalesce

import (
	"testing"
	"testing/synctest"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

const testInterval = time.Millisecond

func TestItemsAtTheRateAreNotDeferred(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := NewQueue(testInterval, func([]int) {})
		for item := range 10 * BurstCount {
			testutil.RequireEqual(t, "item is deferred", queue.DeferItem(item), false)
			time.Sleep(testInterval)
		}
	})
}

func TestItemsBeyondTheBurstFormOneGroupPerInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const groupLength = 5
		groups := make(chan []int, 1)
		queue := NewQueue(testInterval, func(group []int) { groups <- group })
		for item := range BurstCount {
			testutil.RequireEqual(t, "item of the burst is deferred", queue.DeferItem(item), false)
		}
		for range 3 {
			start := time.Now()
			for item := range groupLength {
				testutil.RequireEqual(t, "item is deferred", queue.DeferItem(item), true)
			}
			testutil.RequireEqual(t, "group", [groupLength]int(<-groups), [groupLength]int{0, 1, 2, 3, 4})
			testutil.RequireEqual(t, "delay", time.Since(start), testInterval)
		}
	})
}
