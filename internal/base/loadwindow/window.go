// Package loadwindow bounds the concurrent batches of a bulk load by its throughput. A fixed
// bound would either limit a load over long round trips, or make a slow cluster's batches time out.
package loadwindow

import (
	"sync"
	"time"
)

const (
	// period exceeds the latency of a batch at the longest supported round trips.
	period = time.Second
	// maxQueuedCount is the most writes that the window adds to those which the fastest
	// batch's latency explains. They wait at the leader, which refuses more than 30,000 of one caller.
	maxQueuedCount = 24_000
)

type completion struct {
	endedAt    time.Time
	writeCount int
}

// Window admits as many writes as were completed in the last period. It is safe for concurrent use.
type Window struct {
	minCount int

	hasCompleted *sync.Cond
	// completions are those of the last period in order, and completedCount is their sum.
	completions                  []completion
	pendingCount, completedCount int
	minLatency                   time.Duration
}

// New returns a Window that always admits minCount writes.
func New(minCount int) *Window {
	return &Window{minCount: minCount, hasCompleted: sync.NewCond(&sync.Mutex{}), minLatency: period}
}

// StartBatch waits until the window is not full. The caller must call endBatch once its writeCount writes are answered or have failed.
func (w *Window) StartBatch(writeCount int) (endBatch func()) {
	w.hasCompleted.L.Lock()
	defer w.hasCompleted.L.Unlock()
	for w.pendingCount >= w.computeLimit() {
		w.hasCompleted.Wait()
	}
	w.pendingCount += writeCount
	start := time.Now()
	return func() {
		w.hasCompleted.L.Lock()
		defer w.hasCompleted.L.Unlock()
		w.pendingCount -= writeCount
		w.completedCount += writeCount
		w.completions = append(w.completions, completion{time.Now(), writeCount})
		w.minLatency = min(w.minLatency, time.Since(start))
		w.hasCompleted.Broadcast()
	}
}

func (w *Window) computeLimit() int {
	for ; len(w.completions) > 0 && time.Since(w.completions[0].endedAt) > period; w.completions = w.completions[1:] {
		w.completedCount -= w.completions[0].writeCount
	}
	inTransitCount := int(time.Duration(w.completedCount) * w.minLatency / period)
	return max(w.minCount, min(w.completedCount, inTransitCount+maxQueuedCount))
}
