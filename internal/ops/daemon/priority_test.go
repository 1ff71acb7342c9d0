package daemon

import "testing"

func TestPriorityDropsAtOnceAndRisesAfterASecond(t *testing.T) {
	var policy priorityPolicy
	for _, phase := range []struct {
		intervalCount int
		utilization   float64
		isRaised      bool
	}{{19, 0.2, false}, {100, 0.2, true}, {1, 0.9, false}, {19, 0.2, false}, {1, 0.5, true}, {100, 0.51, false}} {
		for interval := range phase.intervalCount {
			if isRaised := policy.observeUtilization(phase.utilization); isRaised != phase.isRaised {
				t.Fatalf("isRaised = %t in interval %d of the phase %+v", isRaised, interval, phase)
			}
		}
	}
}

func TestPriorityStaysNormalAfterTheReplicaWasNotReady(t *testing.T) {
	policy := priorityPolicy{lowIntervalCount: minLowIntervalCount}
	policy.observeUnreadiness()
	policy.observeUtilization(1)
	intervalCount := 2
	for !policy.observeUtilization(0) {
		intervalCount++
	}
	if expected := unreadyIntervalCount + minLowIntervalCount; intervalCount != expected {
		t.Errorf("the priority rose in interval %d, expected %d", intervalCount, expected)
	}
}
