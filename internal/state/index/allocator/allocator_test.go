package allocator

import (
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestAllocatorIsNearlyFullBeforeAnAllocationFails(t *testing.T) {
	a := &Allocator{Memory: &Memory{}}
	a.chunkCount = maxChunkCount - reservedChunkCount
	testutil.RequireEqual(t, "nearly full below the reserve", a.IsNearlyFull(), false)
	for range reservedChunkCount {
		a.chunkBytes = 0 // Keeps the chunks small.
		a.addChunk(1)
		testutil.RequireEqual(t, "nearly full within the reserve", a.IsNearlyFull(), true)
	}
}
