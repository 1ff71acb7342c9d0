package eventloop

import (
	"sync/atomic"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

const sharingLoopCount = 4

func waitForAttachedCount(t *testing.T, group *Group, expected int, beforePoll func()) {
	t.Helper()
	testutil.WaitUntil(t, testTimeout, "the expected number of loops is attached", func() bool {
		beforePoll()
		counts := make(chan int, 1)
		group.shared.first.postTask(task{run: func() { counts <- len(group.shared.attached) }})
		return <-counts == expected
	})
}

// keepLoopBusy posts steps to c until isBusy is false.
func keepLoopBusy(c *Connection, isBusy *atomic.Bool) {
	c.Post(func() {
		for start := ReadClock(); ReadClock()-start < turnDuration; {
			if !isBusy.Load() {
				return
			}
		}
		keepLoopBusy(c, isBusy)
	})
}

func TestLoopsShareAThreadOnlyAtLowLoad(t *testing.T) {
	group := startGroupWithLoops(t, sharingLoopCount)
	var clients []*testClient
	for range sharingLoopCount {
		clients = append(clients, connectClient(t, group, "caller", nil))
	}
	busy := connectClient(t, group, "busy", nil).handler.Connection
	testutil.RequireEqual(t, "the busy connection is on the first loop", busy.loop == group.shared.first, true)
	requireEchoes := func() {
		for _, client := range clients {
			client.sendText("line\n")
			client.requireText("line\n")
		}
	}
	for range 3 {
		waitForAttachedCount(t, group, sharingLoopCount-1, requireEchoes)
		var isBusy atomic.Bool
		isBusy.Store(true)
		keepLoopBusy(busy, &isBusy)
		waitForAttachedCount(t, group, 0, requireEchoes)
		isBusy.Store(false)
	}
}

func TestBusyLoopLeavesTheSharedThread(t *testing.T) {
	group := startGroupWithLoops(t, 2)
	connectClient(t, group, "idle", nil)
	busy := connectClient(t, group, "busy", nil)
	waitForAttachedCount(t, group, 1, func() {})
	var isBusy atomic.Bool
	isBusy.Store(true)
	defer isBusy.Store(false)
	keepLoopBusy(busy.handler.Connection, &isBusy)
	waitForAttachedCount(t, group, 0, func() {})
}

func TestAttachedLoopsCloseConnectionsAtTheirTimeout(t *testing.T) {
	group := startGroupWithLoops(t, sharingLoopCount)
	var clients []*testClient
	for range sharingLoopCount {
		client := connectClient(t, group, "caller", func(h *lineHandler, _ string) bool {
			h.SetTimeout(sweepInterval / 2)
			h.PauseInput()
			return true
		})
		client.sendText("line\n")
		clients = append(clients, client)
	}
	for _, client := range clients {
		client.requireEnd()
	}
}

func TestLoadMeter(t *testing.T) {
	var now time.Duration
	meter := newLoadMeter(now)
	for _, phase := range []struct {
		workPercent  int64
		isOverloaded bool
	}{{10, false}, {sustainablePercent - 5, false}, {sustainablePercent + 5, true}, {100, true}, {sustainablePercent - 5, false}} {
		const period = 100 * time.Microsecond
		var percent int64
		for isIntervalOver := false; !isIntervalOver; now += period {
			percent, isIntervalOver = meter.observeWait(now+period*time.Duration(phase.workPercent)/100, now+period)
		}
		testutil.RequireEqual(t, "utilization", percent, phase.workPercent)
		testutil.RequireEqual(t, "isOverloaded", meter.isOverloaded(now), phase.isOverloaded)
	}
	testutil.RequireEqual(t, "isOverloaded after 2 ms of work", meter.isOverloaded(now+2*time.Millisecond), true)
}
