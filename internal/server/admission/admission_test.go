package admission

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func acquireAll(limiter *Limiter, caller string, cost int) []Permit {
	var permits []Permit
	for {
		permit, isAdmitted := limiter.TryAcquire(caller, cost)
		if !isAdmitted {
			return permits
		}
		permits = append(permits, permit)
	}
}

func TestGreedyCallerLeavesRoomForRequestOfAnySize(t *testing.T) {
	limiter := NewLimiter(1000)
	permits := acquireAll(limiter, "greedy", 1)
	if len(permits) != 800 {
		t.Fatalf("one caller holds %d of 1000, expected 800", len(permits))
	}
	permit, isAdmitted := limiter.TryAcquire("other", 1_000_000)
	if !isAdmitted {
		t.Fatal("the second caller was refused")
	}
	for _, permit := range append(permits, permit) {
		permit.Release()
	}
	if limiter.usedCost != 0 || len(limiter.accounts) != 0 {
		t.Fatalf("after all releases: usedCost = %d, %d accounts", limiter.usedCost, len(limiter.accounts))
	}
}

func TestManyCallersStayWithinCapacity(t *testing.T) {
	limiter := NewLimiter(1000)
	for index := range 2000 {
		acquireAll(limiter, fmt.Sprint(index), 1+index%7)
	}
	if limiter.usedCost >= 1000 {
		t.Fatalf("usedCost = %d, expected less than the capacity 1000", limiter.usedCost)
	}
}

func TestGateServesCallersInTurnAndShedsExcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(1, 10)
		gate.Enter("first", 1)
		var order []string
		var shedCount atomic.Int32
		var group sync.WaitGroup
		startRequest := func(caller string) {
			group.Go(func() {
				if !gate.Enter(caller, 1) {
					shedCount.Add(1)
					return
				}
				order = append(order, caller)
				gate.Leave()
			})
		}
		for range 20 {
			startRequest("noisy")
		}
		synctest.Wait()
		startRequest("quiet")
		synctest.Wait()
		time.Sleep(refusalDelay)
		gate.Leave()
		group.Wait()
		if len(order) != 9 || shedCount.Load() != 12 || slices.Index(order, "quiet") != 1 {
			t.Fatalf("order = %v, expected 8 noisy requests with the quiet one second", order)
		}
	})
}

func TestTurnDoesNotWaitBehindAnotherLaneOfItsCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gate := NewGate(1, 1000)
		gate.Enter("first", 1)
		var floodCount atomic.Int32
		var group sync.WaitGroup
		for range 20 {
			group.Go(func() {
				gate.Enter("noisy", 1)
				floodCount.Add(1)
				time.Sleep(time.Millisecond)
				gate.Leave()
			})
		}
		synctest.Wait()
		group.Go(func() {
			if gate.TakeTurn("noisy", "Revoke"); floodCount.Load() > 2 {
				t.Errorf("the turn came after %d of 20 queued requests, expected at most 2", floodCount.Load())
			}
		})
		synctest.Wait()
		gate.Leave()
		group.Wait()
	})
}

func TestOnlySustainedWorkSaturates(t *testing.T) {
	var utilization Utilization
	now := time.Unix(1, 0)
	requireSaturation := func(count int, work, idle time.Duration, expected bool) {
		t.Helper()
		for range count {
			utilization.ObserveWork(now, work)
			now = now.Add(work + idle)
		}
		if utilization.IsSaturated() != expected {
			t.Fatalf("after %d times %v of work and %v idle: saturated is %t", count, work, idle, !expected)
		}
	}
	requireSaturation(200, time.Millisecond, time.Millisecond, false)
	requireSaturation(1, time.Minute, 0, false)
	requireSaturation(200, 900*time.Microsecond, 100*time.Microsecond, true)
	requireSaturation(2, time.Millisecond, time.Second, false)
}
