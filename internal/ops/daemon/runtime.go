package daemon

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"polaris.example/grantd/internal/base/threads"
	"polaris.example/grantd/internal/server"
)

const (
	// minHeapGrowthBytes keeps collections rare while the live heap is small.
	minHeapGrowthBytes   = 192 << 20
	checkHeapGrowthBytes = 32 << 20
	// minGCPercent keeps a large heap near its live size. The grant index has no
	// pointers, so a collection costs little more when the index is large.
	minGCPercent = 25
	// maxGCPercent bounds the overshoot if the live heap jumps between two adjustments.
	maxGCPercent   = 1600
	tuningInterval = 250 * time.Millisecond
)

// checkTimeSlice is the shortest time slice that Linux accepts.
const checkTimeSlice = 100 * time.Microsecond

// spareProcessorCount is how many more goroutines than cores may run at once. Go
// preempts a collection or a compaction only after 10 ms, and meanwhile a check
// waits for its processor. With spare ones the kernel schedules the check at
// once. journal/measurements/check-latency.md has the measurements.
const spareProcessorCount = 2

// coreCount is read before TuneRuntime raises GOMAXPROCS.
var coreCount = selectCoreCount(runtime.GOMAXPROCS(0), os.Getenv("GRANTD_CORE_COUNT"))

// selectCoreCount lowers availableCount to a pod's CPU request. The Go runtime sees only a CPU limit, and also assumes at least 2.
func selectCoreCount(availableCount int, request string) int {
	if requestedCount, err := strconv.Atoi(request); err == nil && requestedCount > 0 {
		return min(availableCount, max(requestedCount, 2))
	}
	return availableCount
}

// reservedProcessorCount is how many processors TuneRuntime has added for event loops.
var reservedProcessorCount int

// TuneRuntime prepares the Go runtime for serving checks, until ctx ends. The
// GOMAXPROCS and GOGC environment variables take precedence.
func TuneRuntime(ctx context.Context) {
	tuneRuntime(ctx, server.GetLoopCount(coreCount), minHeapGrowthBytes)
}

// tuneCheckProcess is TuneRuntime for a process that allocates little, and whose threads all work in short bursts.
// With a short time slice, the kernel lets them preempt the replica's threads as soon as they wake up.
// That needs no privilege and changes no share of the processors. A kernel before 6.12 ignores it.
func tuneCheckProcess(ctx context.Context) error {
	tuneRuntime(ctx, server.GetLoopCount(coreCount), checkHeapGrowthBytes)
	return threads.ConfigureAll(func(threadID int) error {
		attributes, err := unix.SchedGetAttr(threadID, 0)
		if err != nil || attributes.Policy != unix.SCHED_NORMAL {
			return err
		}
		attributes.Runtime = uint64(checkTimeSlice)
		return unix.SchedSetAttr(threadID, attributes, 0)
	})
}

func tuneRuntime(ctx context.Context, loopCount int, minGrowthBytes uint64) {
	if os.Getenv("GOMAXPROCS") == "" {
		reservedProcessorCount = loopCount
		runtime.GOMAXPROCS(coreCount + spareProcessorCount + reservedProcessorCount)
	}
	if os.Getenv("GOGC") == "" {
		go tuneGarbageCollector(ctx, minGrowthBytes)
	}
}

// tuneGarbageCollector adjusts the GC percentage to the live heap until ctx ends.
// The default of 100 collects a small heap many times a second, and doubles a
// large one.
func tuneGarbageCollector(ctx context.Context, minGrowthBytes uint64) {
	liveHeap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	ticks := time.Tick(tuningInterval)
	for currentPercent := 100; ; {
		metrics.Read(liveHeap)
		percent := computeGCPercent(liveHeap[0].Value.Uint64(), minGrowthBytes)
		// SetGCPercent stops the world, so small changes are skipped.
		if 5*percent < 4*currentPercent || 4*percent > 5*currentPercent {
			debug.SetGCPercent(percent)
			currentPercent = percent
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

func computeGCPercent(liveBytes, growthBytes uint64) int {
	return int(min(max(100*growthBytes/max(liveBytes, 1), minGCPercent), maxGCPercent))
}
