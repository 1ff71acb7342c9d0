package client

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

func TestFirstRedialIsSpreadUnlessNoReplicaIsLeft(t *testing.T) {
	const clientCount, interval = 5000, 100 * time.Millisecond
	_, local, remote := newTestFailover(leaseCheckHedging, false)
	local.refusal.Store(errSilent)
	countByInterval := map[time.Duration]int{}
	for range clientCount {
		countByInterval[local.getFirstReconnectDelay().Truncate(interval)]++
	}
	for start, count := range countByInterval {
		if count > clientCount/10 {
			t.Errorf("%d of %d clients redial in the %v after %v", count, clientCount, interval, start)
		}
	}
	remote.refusal.Store(errSilent)
	testutil.RequireEqual(t, "delay without another replica", local.getFirstReconnectDelay(), 0)
}
