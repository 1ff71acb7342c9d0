package authn

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

func isNeverDisconnected() bool { return false }

func TestOnlyHostsThatAbandonChecksHaveTheirHandshakesPaced(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		const interval = 10 * time.Millisecond
		p := &reconnectPacer{interval: interval}
		measureWaits := func(host string) (waits [3]time.Duration) {
			start := time.Now()
			var handshakes sync.WaitGroup
			for index := range waits {
				handshakes.Go(func() {
					testutil.RequireNoError(t, p.waitForTurn(t.Context(), host, isNeverDisconnected))
					waits[index] = time.Since(start)
				})
				synctest.Wait()
			}
			handshakes.Wait()
			return waits
		}
		for index := range answersPerAbandonment {
			p.observeAnswer("occasional", index == 0)
			p.observeAnswer("frequent", index < 2)
		}
		testutil.RequireEqual(t, "waits of frequent", measureWaits("frequent"), [3]time.Duration{0, 2 * interval, interval})
		testutil.RequireEqual(t, "waits of occasional", measureWaits("occasional"), [3]time.Duration{})
		testutil.RequireEqual(t, "waits of a new host", measureWaits("new"), [3]time.Duration{})

		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		testutil.RequireEqual(t, "error of a canceled wait", p.waitForTurn(ctx, "frequent", isNeverDisconnected), context.Canceled)
		time.Sleep(2 * abandonmentWindow)
		testutil.RequireEqual(t, "later waits of frequent", measureWaits("frequent"), [3]time.Duration{})
		testutil.RequireEqual(t, "remembered hosts", len(p.counts)+len(p.previousCounts), 0)
	})
}

func TestPacedHandshakesGetTheirShareOfTheProcessors(t *testing.T) {
	var p reconnectPacer
	p.observeHandshake(time.Hour, 2)
	for range 100 {
		p.observeHandshake(time.Millisecond, 2)
	}
	testutil.RequireEqual(t, "interval", p.interval.Round(100*time.Microsecond), 2*time.Millisecond)
}

func TestPacedHandshakeIsNotStarvedByThoseThatTimeOut(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		const interval, checkTimeout, arrivalsPerInterval = 10 * time.Millisecond, 100 * time.Millisecond, 4
		p := &reconnectPacer{interval: interval}
		p.observeAnswer("host", true)
		ctx, cancel := context.WithCancel(t.Context())
		var handshakes sync.WaitGroup
		startChecks := func(count int) {
			for range count {
				deadline := time.Now().Add(checkTimeout)
				handshakes.Go(func() { _ = p.waitForTurn(ctx, "host", func() bool { return time.Now().After(deadline) }) })
				time.Sleep(interval / arrivalsPerInterval)
			}
		}
		startChecks(101)
		var revocationError error
		handshakes.Go(func() { revocationError = p.waitForTurn(ctx, "host", isNeverDisconnected) })
		synctest.Wait()
		startChecks(2 * turnsPerOldestWaiter * arrivalsPerInterval)
		cancel()
		handshakes.Wait()
		testutil.RequireNoError(t, revocationError)
	})
}
