package grpcapi

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/server/admission"
)

func TestTimedOutReadersContinueAtABoundedRate(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		const readerCount = 2 * timedOutReadsPerSecond
		controller := admission.NewController(1, 1<<30)
		running, _ := controller.StartRequest("user:running", admission.Check)
		defer running.Finish()
		testutil.RequireEqual(t, "error of the step", running.StartStep(t.Context()), nil)

		pacer := newReaderPacer(controller)
		var continuedCount atomic.Int32
		for range readerCount {
			go func() {
				pacer.waitForTurn(t.Context(), admission.Input{Subject: "user:noisy", Class: admission.Check, Timeout: pacingTimeout})
				continuedCount.Add(1)
			}()
		}
		time.Sleep(pacingTimeout + time.Second + time.Microsecond)
		synctest.Wait()
		testutil.RequireEqual(t, "readers that continued within a second", continuedCount.Load(), timedOutReadBurst+timedOutReadsPerSecond)
		running.Finish()
		synctest.Wait()
		testutil.RequireEqual(t, "readers that continued once the processor was free", continuedCount.Load(), readerCount)
	})
}
