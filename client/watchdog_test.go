package client

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

func TestHeartbeatIntervalOfAStandby(t *testing.T) {
	const now = time.Hour
	for name, test := range map[string]struct {
		needsCallerClock        bool
		otherResultAt, expected time.Duration
	}{
		"may freeze":            {true, now - time.Second, standbyInterval},
		"continuous clock":      {false, now - time.Second, spareInterval},
		"idle client":           {true, now - 2*activeDuration, spareInterval},
		"client without checks": {true, 0, spareInterval},
	} {
		_, local, remote := newTestFailover(leaseCheckHedging, false)
		local.resultAt.Store(int64(test.otherResultAt))
		standby := checkStream{replica: remote, lastSentAt: now, answeredHeartbeatCount: initialHeartbeatCount}
		standby.needsCallerClock = test.needsCallerClock
		testutil.RequireEqual(t, name+": interval", standby.getNextHeartbeatTime()-now, test.expected)
	}
}

func TestHeartbeatIntervalAfterACheck(t *testing.T) {
	const now = time.Hour
	for needsCallerClock, expected := range map[bool]time.Duration{true: probeInterval, false: heartbeatInterval} {
		_, local, _ := newTestFailover(leaseCheckHedging, false)
		stream := checkStream{replica: local, lastSentAt: now, lastResultAt: now, answeredHeartbeatCount: initialHeartbeatCount}
		stream.needsCallerClock = needsCallerClock
		testutil.RequireEqual(t, "interval", stream.getNextHeartbeatTime()-now, expected)
	}
}

func TestRenewalOfTheStreamKeepsTheStallOfItsReplica(t *testing.T) {
	const stallStart, now = time.Second, 2 * time.Second
	_, local, _ := newTestFailover(leaseCheckHedging, false)
	superseded := &checkStream{replica: local, cancel: func() {}, watchdog: time.NewTimer(time.Hour), answeredHeartbeatCount: 1}
	successor := &checkStream{replica: local, heartbeatQueuedAt: now}
	local.stream.Store(successor)
	for name, runEvent := range map[string]func(){
		"the watchdog of the superseded stream": func() { superseded.updateStall(now) },
		"its end":                               func() { superseded.closeStream(errSilent) },
		"the watchdog of the successor":         func() { successor.updateStall(now + failedStallDuration) },
	} {
		local.stalledSince.Store(int64(stallStart))
		if runEvent(); local.getStall(now) != now-stallStart {
			t.Errorf("the stall is %s after %s, expected %s", local.getStall(now), name, now-stallStart)
		}
	}
	successor.heartbeatQueuedAt, successor.answeredHeartbeatCount = 0, 1
	successor.updateStall(now)
	testutil.RequireEqual(t, "the stall after an answer", local.getStall(now), 0)
}
