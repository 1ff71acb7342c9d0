//go:build integration || race

package index

import (
	"fmt"
	"testing"
)

func TestCheckpointDuringReadsAgreesWithModels(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			plain, graph, plainIndex, graphIndex := newHistory(seed), newGraphHistory(seed), New(), New()
			for range 20 {
				plainIndex = copyByCheckpoint(t, plainIndex, func() {
					applyWrites(plainIndex, plain.appendEntry())
					compareWithModel(t, plainIndex, plain)
				})
				graphIndex = copyByCheckpoint(t, graphIndex, func() {
					applyWrites(graphIndex, graph.appendEntry())
					compareDecisionWithGraph(t, graphIndex, graph.drawState(graph.getLastIndex()), graph.drawQuery())
				})
			}
		})
	}
}
