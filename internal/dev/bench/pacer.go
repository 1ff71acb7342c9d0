package bench

import (
	"context"
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/dev/history"
)

// maxSleep bounds how long a pacer takes to notice cancellation.
const maxSleep = 50 * time.Millisecond

// maxLockedRate is the rate above which a pacer rarely sleeps. A locked thread would then only make each wait for a mutex expensive.
const maxLockedRate = 75_000

// runClock is the wall time at its creation, advanced by the monotonic clock, so that recorded times never step.
type runClock struct{ origin time.Time }

func (c runClock) getTime() history.Time {
	return history.Time(c.origin.UnixNano() + int64(time.Since(c.origin)))
}

// sleepUntil uses a Go timer, and so can return a millisecond late.
func (c runClock) sleepUntil(ctx context.Context, due history.Time) error {
	return wait.Sleep(ctx, time.Duration(due-c.getTime()))
}

// paceArrivals calls send for each arrival of a Poisson process in [start, end).
// The schedule depends only on random, so a late send does not delay the next.
//
// It sleeps in nanosleep on a thread of its own, because an idle Go scheduler
// rounds timers up to a millisecond (journal/decisions/load-generator.md).
func (c runClock) paceArrivals(
	ctx context.Context,
	start, end history.Time,
	rate float64,
	random *rand.Rand,
	send func(scheduled, now history.Time),
) {
	// A pacer of a later segment needs no thread yet.
	if rate <= 0 || c.sleepUntil(ctx, start-history.Time(pacerLeadTime)) != nil {
		return
	}
	if rate < maxLockedRate {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		// A failure leaves the default slack of 50 µs, which the reported lateness then includes.
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0)
	}

	for offset := random.ExpFloat64() / rate * 1e9; offset < float64(end-start); offset += random.ExpFloat64() / rate * 1e9 {
		scheduled, now := start+history.Time(offset), c.getTime()
		for ; now < scheduled && !isCancelled(ctx); now = c.getTime() {
			sleep := unix.NsecToTimespec(int64(min(time.Duration(scheduled-now), maxSleep)))
			_ = unix.Nanosleep(&sleep, nil) // after EINTR the loop sleeps again
		}
		if isCancelled(ctx) {
			return
		}
		send(scheduled, now)
	}
}

func isCancelled(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		return true
	default:
		return false
	}
}
