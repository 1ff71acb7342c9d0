package admission

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// runQuery runs a query of sliceCount slices, and reports whether it completed.
func runQuery(ctx context.Context, c *Controller, subject string, sliceCount int, sliceDuration time.Duration, isExpensive bool) bool {
	request, _ := c.StartRequest(subject, Bulk)
	defer request.Finish()
	err := request.StartLongStep(ctx)
	for index := 0; index < sliceCount && err == nil; index++ {
		if err = request.ContinueLongStep(ctx, isExpensive); err == nil {
			time.Sleep(sliceDuration)
		}
	}
	return err == nil
}

// runBesideSearches calls test while callers repeat searches of 100 ms, and returns the number that each completed.
func runBesideSearches(c *Controller, goroutineCounts []int, test func()) []atomic.Int64 {
	ctx, cancel := context.WithCancel(context.Background())
	searchCounts := make([]atomic.Int64, len(goroutineCounts))
	var searches sync.WaitGroup
	for index, goroutineCount := range goroutineCounts {
		for range goroutineCount {
			searches.Go(func() {
				for runQuery(ctx, c, fmt.Sprint("user:", index), 2, 50*time.Millisecond, true) {
					searchCounts[index].Add(1)
				}
			})
		}
	}
	test()
	cancel()
	searches.Wait()
	return searchCounts
}

func TestExpensiveQueriesDelayNoCheapOne(t *testing.T) {
	runWithController(t, 2, func(t *testing.T, c *Controller) {
		runBesideSearches(c, []int{1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 20}, func() {
			for range 100 {
				time.Sleep(37 * time.Millisecond)
				start := time.Now()
				runQuery(t.Context(), c, "explainer", 3, time.Millisecond, false)
				if duration := time.Since(start); duration != 3*time.Millisecond {
					t.Errorf("3 slices of 1 ms took %s of simulated time", duration)
				}
			}
		})
	})
}

func TestCallersGetEqualSharesOfExpensiveQueries(t *testing.T) {
	runWithController(t, 2, func(t *testing.T, c *Controller) {
		searchCounts := runBesideSearches(c, []int{1, 1, 1, 50}, func() { time.Sleep(20 * time.Second) })
		for index := range searchCounts {
			if count := searchCounts[index].Load(); count < 40 || count > 60 {
				t.Errorf("caller %d completed %d of 200 searches, expected about 50", index, count)
			}
		}
	})
}

func TestCheapQueriesStarveNoExpensiveOne(t *testing.T) {
	runWithController(t, 2, func(t *testing.T, c *Controller) {
		searchCounts := runBesideSearches(c, []int{1}, func() {
			measureShares(c, 10*time.Second,
				worker{"a", Bulk, 50, time.Millisecond}, worker{"b", Bulk, 50, time.Millisecond}, worker{"c", Bulk, 50, time.Millisecond})
		})
		if count := searchCounts[0].Load(); count < 40 {
			t.Errorf("%d searches completed, expected at least 40", count)
		}
	})
}
