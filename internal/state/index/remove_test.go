package index

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/model"
)

func TestNewGrantsReuseTheMemoryOfRemovedOnes(t *testing.T) {
	const roundCount, grantCount = 16, 1000
	x, firstChunkCount := New(), 0
	for round := range uint64(roundCount) {
		getID := func(position int) model.ID { return model.NewID(2*round+1, position+1, [16]byte{}) }
		for position := range grantCount {
			name := fmt.Sprintf("%060d-%060d", round, position)
			x.Add(
				model.Record{
					ID:         getID(position),
					Subject:    "s" + name,
					ExpiresAt:  1 << 60,
					Permission: model.Permission{Resource: name, Actions: []string{name}},
				},
			)
		}
		for position := range grantCount {
			x.Revoke(getID(position), 2*round+2)
			x.Remove(getID(position))
		}
		x.Reclaim(model.Time(round)*model.Time(time.Hour), grantCount)
		// Each chunk is twice the previous one.
		if chunkCount := x.arena.GetUsage().ChunkCount; round == 0 {
			firstChunkCount = chunkCount
		} else if chunkCount > firstChunkCount+1 {
			t.Fatalf("the arena has %d chunks after round %d, and had %d after the first", chunkCount, round, firstChunkCount)
		}
	}
}
