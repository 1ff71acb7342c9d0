package bench

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"polaris.example/grantd/internal/wait"
)

const (
	// The generator's heap may grow by this fraction of memory between collections, up to maxHeapGrowthBytes.
	heapGrowthDivisor  = 8
	maxHeapGrowthBytes = 12 << 30
	// minGCPercent applies to a large live heap, and while the history is judged.
	minGCPercent = 40
)

// reduceGCFrequency makes garbage collections rare until ctx ends. With thousands of
// connections one collection delays checks by tens of milliseconds (journal/load-generator.md).
func reduceGCFrequency(ctx context.Context) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	growthBytes := min(getMemoryLimit()/heapGrowthDivisor, maxHeapGrowthBytes)
	// GOGC is relative to the live heap and the stacks.
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	for previous := uint64(0); ; {
		metrics.Read(samples)
		// SetGCPercent stops the world, so it is called only after a collection.
		if liveBytes := 1 + samples[0].Value.Uint64() + samples[1].Value.Uint64(); liveBytes != previous {
			debug.SetGCPercent(int(min(max(100*growthBytes/liveBytes, minGCPercent), 1<<20)))
			previous = liveBytes
		}
		if wait.Sleep(ctx, 100*time.Millisecond) != nil {
			return
		}
	}
}

// getMemoryLimit returns the size of RAM or the container's limit, whichever is lower.
func getMemoryLimit() uint64 {
	var system unix.Sysinfo_t
	_ = unix.Sysinfo(&system) // It fails only for an invalid pointer.
	limit := system.Totalram * uint64(system.Unit)
	text, _ := os.ReadFile("/sys/fs/cgroup/memory.max") // It is missing or "max" without a limit.
	if containerLimit, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64); err == nil {
		return min(limit, containerLimit)
	}
	return limit
}
