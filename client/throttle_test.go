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
