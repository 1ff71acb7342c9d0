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
		"continuous clock":      {false, now - time.Second, heartbeatInterval},
		"idle client":           {true, now - 2*activeDuration, heartbeatInterval},
		"client without checks": {true, 0, heartbeatInterval},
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
	for needsCallerClock, expected := range map[bool]time.Duration{true: probeInterval, false: activeInterval} {
		_, local, _ := newTestFailover(leaseCheckHedging, false)
		stream := checkStream{replica: local, lastSentAt: now, lastResultAt: now, answeredHeartbeatCount: initialHeartbeatCount}
		stream.needsCallerClock = needsCallerClock
		testutil.RequireEqual(t, "interval", stream.getNextHeartbeatTime()-now, expected)
	}
}
