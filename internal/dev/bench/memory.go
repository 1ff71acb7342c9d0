package bench

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/replica/resources"
)

const (
	// The heaps of the generator's processes may grow to this fraction of memory, up to maxHeapBytes, before they are collected.
	heapDivisor  = 2
	maxHeapBytes = 48 << 30
	// maxSearchHeapBytes replaces maxHeapBytes at the rates of a saturation search, where page faults cost more than collections.
	maxSearchHeapBytes = 1 << 30
	// minGCPercent applies to a large live heap, and while the history is verified.
	minGCPercent = 40
)

// reduceGCFrequency makes garbage collections rare until ctx ends. With thousands of
// connections one collection delays checks by up to 200 ms (journal/decisions/load-generator.md).
// It sets a memory limit instead of GOGC, with which Go also collects every two minutes.
func reduceGCFrequency(ctx context.Context, workload *Workload, processCount int) {
	limitBytes, err := resources.ReadMemoryLimit()
	if err != nil {
		return // Without /proc, the runtime's default frequency applies.
	}
	heapBytes := min(limitBytes/heapDivisor, maxHeapBytes) / uint64(processCount)
	// GOMEMLIMIT lets several generators share a machine.
	heapBytes = min(heapBytes, uint64(debug.SetMemoryLimit(-1)))
	if workload.HasSaturationSearch() {
		heapBytes = min(heapBytes, maxSearchHeapBytes)
	}
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(int64(heapBytes)))
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	liveHeap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for wait.Sleep(ctx, 100*time.Millisecond) == nil {
		metrics.Read(liveHeap)
		if needed := liveHeap[0].Value.Uint64() * (100 + minGCPercent) / 100; needed > heapBytes {
			heapBytes = needed
			debug.SetMemoryLimit(int64(heapBytes))
		}
	}
}
