package admission

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

// A reader of canceled calls starts goroutines that take no step, so it always finds a processor free.
func TestPacedReaderLetsItsHandlersRun(t *testing.T) {
	const callsPerInput, inputCount = 16, 100
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	controller := NewController(1, 1<<30)
	var handlers sync.WaitGroup
	defer handlers.Wait()
	var unstartedCount atomic.Int32
	for range inputCount {
		for range callsPerInput {
			unstartedCount.Add(1)
			handlers.Go(func() { unstartedCount.Add(-1) })
		}
		if err := controller.PaceInput(t.Context(), Input{Subject: "a", Class: Check}); err != nil {
			t.Fatal(err)
		}
		// Go's scheduler sometimes prefers its global queue, so a yield can return early.
		if count := unstartedCount.Load(); count > 4*callsPerInput {
			t.Fatalf("%d handlers are in the run queue, expected at most %d", count, 4*callsPerInput)
		}
	}
}
