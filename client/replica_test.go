package client

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

func measureFirstRedial(t *testing.T, r *replica) time.Duration {
	start := time.Now()
	r.lifetime = t.Context()
	r.waitForFirstRedial()
	return time.Since(start)
}

func TestFirstRedialsAreSpread(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		const clientCount, interval = 1000, 100 * time.Millisecond
		_, local, _ := newTestFailover(leaseCheckHedging, false)
		local.refusal.Store(errSilent)
		countByInterval := map[time.Duration]int{}
		for range clientCount {
			countByInterval[measureFirstRedial(t, local).Truncate(interval)]++
		}
		for start, count := range countByInterval {
			if count > clientCount/8 {
				t.Errorf("%d of %d clients redial in the %v after %v", count, clientCount, interval, start)
			}
		}
	})
}

func TestFirstRedialFollowsTheLossOfTheLastReplica(t *testing.T) {
	testutil.RunInBubble(t, func(t *testing.T) {
		for range 10 {
			_, local, remote := newTestFailover(leaseCheckHedging, false)
			local.refusal.Store(errSilent)
			time.AfterFunc(redialStep/2, func() { remote.refusal.Store(errSilent) })
			if delay := measureFirstRedial(t, local); delay > redialStep {
				t.Errorf("the redial waited %v, expected at most %v", delay, redialStep)
			}
		}
	})
}
