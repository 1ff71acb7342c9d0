package client

import (
	"testing"
	"time"
)

func TestThrottleHalvesOncePerRoundTripAndExpires(t *testing.T) {
	var limiter throttle
	requireLimit := func(now time.Duration, expected int) {
		t.Helper()
		if limit := limiter.getLimit(now); limit != expected {
			t.Fatalf("at %v: got limit %d, expected %d", now, limit, expected)
		}
	}
	requireLimit(1, maxPendingCheckCount)
	limiter.observeOverload(20, 10, 1000)
	limiter.observeOverload(21, 11, 900)
	requireLimit(22, 500)
	limiter.observeOverload(40, 30, 900)
	requireLimit(41, 250)
	limiter.observeOverload(60, 50, 1)
	requireLimit(61, minThrottledCheckCount)
	requireLimit(60+throttleDuration, maxPendingCheckCount)
}

// queueModel is a replica that answers capacityPerStep checks per millisecond, in order.
type queueModel struct {
	throttle
	now      time.Duration
	queuedAt []time.Duration
}

const capacityPerStep = 100

// offerChecks returns the counts and the longest latency of duration.
func (m *queueModel) offerChecks(duration time.Duration, countPerStep int, isPaused bool) (answeredCount, refusedCount int, maxLatency time.Duration) {
	for end := m.now + duration; m.now < end; {
		m.now += time.Millisecond
		for range countPerStep {
			if len(m.queuedAt) < m.getLimit(m.now) {
				m.queuedAt = append(m.queuedAt, m.now)
			} else {
				refusedCount++
			}
		}
		if count := min(len(m.queuedAt), capacityPerStep); count > 0 && !isPaused {
			latency := m.now - m.queuedAt[0]
			m.observeResults(m.now, latency, 0, count)
			m.queuedAt, answeredCount, maxLatency = m.queuedAt[count:], answeredCount+count, max(maxLatency, latency)
		}
	}
	return answeredCount, refusedCount, maxLatency
}

func TestThrottleBoundsAStandingQueueAndKeepsTheThroughput(t *testing.T) {
	var model queueModel
	model.offerChecks(time.Second, 3*capacityPerStep, false)
	answeredCount, _, maxLatency := model.offerChecks(5*time.Second, 3*capacityPerStep, false)
	if answeredCount != 5000*capacityPerStep || maxLatency > throttledQueueDelay {
		t.Errorf("%d answers within %v, expected %d within %v", answeredCount, maxLatency, 5000*capacityPerStep, throttledQueueDelay)
	}
	if _, refusedCount, _ := model.offerChecks(time.Second, capacityPerStep/2, false); refusedCount > 0 {
		t.Errorf("%d checks were refused after the overload, expected none", refusedCount)
	}
}

func TestThrottleRefusesNothingAfterAPause(t *testing.T) {
	var model queueModel
	for range 3 {
		_, refusedInPause, _ := model.offerChecks(300*time.Millisecond, capacityPerStep/10, true)
		if _, refusedCount, _ := model.offerChecks(10*time.Millisecond, capacityPerStep/10, false); refusedInPause+refusedCount > 0 {
			t.Fatalf("%d checks were refused, expected none", refusedInPause+refusedCount)
		}
	}
}
