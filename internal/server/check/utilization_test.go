package check

import (
	"testing"
	"time"
)

func TestOnlySustainedWorkSaturates(t *testing.T) {
	var observed utilization
	now := time.Second
	requireSaturation := func(count int, work, idle time.Duration, expected bool) {
		t.Helper()
		for range count {
			observed.observeWork(now, now+work)
			now += work + idle
		}
		if observed.isSaturated() != expected {
			t.Fatalf("after %d times %v of work and %v idle: saturated is %t", count, work, idle, !expected)
		}
	}
	requireSaturation(200, time.Millisecond, time.Millisecond, false)
	requireSaturation(1, time.Minute, 0, false)
	requireSaturation(200, 900*time.Microsecond, 100*time.Microsecond, true)
	requireSaturation(2, time.Millisecond, time.Second, false)
}
