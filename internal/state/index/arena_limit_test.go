package index

import (
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestIndexIsNearlyFullBeforeAnAllocationFails(t *testing.T) {
	x := New()
	x.arena.chunkCount = maxChunkCount - reservedChunkCount
	testutil.RequireEqual(t, "nearly full below the reserve", x.IsNearlyFull(), false)
	for range reservedChunkCount {
		x.arena.chunkBytes = 0 // Keeps the chunks small.
		x.arena.addChunk(1)
		testutil.RequireEqual(t, "nearly full within the reserve", x.IsNearlyFull(), true)
	}
}
