package sim

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/wire"
)

// newDistantColdStart reboots six voters at the longest supported distance, so that none of them has measured a round trip.
func newDistantColdStart(t *testing.T) scenario {
	testutil.SkipInQuickSuite(t)
	s := newScenario(t, Options{Seed: 1, VoterCount: 6, MayFreeze: true, RoundTrips: maxRoundTrips})
	s.bootAll()
	return s
}

// loseLeaderAfterColdStart repairs the link between a2 and c2 at repairDelay after the first probe of an attempt.
// It kills the first leader a1 and b2 once only a2 has the longest log, and returns the other four after the failover.
func (s scenario) loseLeaderAfterColdStart(repairDelay time.Duration) (survivors []*machine) {
	s.network.partitionMachines(s.getMachines("a2"), s.getMachines("c2"))
	s.network.intercept = func(_ link, envelope *wire.Envelope) bool {
		if envelope.GetRecoveryProbe().GetAttempt() != 0 {
			s.network.intercept = nil
			s.scheduleEvent(repairDelay, s.network.healPartitions)
		}
		return false
	}
	s.requireCondition("the election of a1", s.getMachine("a1").isLeader)
	s.network.blockTraffic(s.getMachines("a1"), s.getMachines("b1", "c1", "c2"))
	s.runFor(150 * time.Millisecond)
	s.killReplicas("a1", "b2")
	s.runFor(placementTimeout)
	return s.getMachines("a2", "b1", "c1", "c2")
}

func TestColdStartWaitsForADistantLinkThatIsConnecting(t *testing.T) {
	s := newDistantColdStart(t)
	s.verifyService(s.loseLeaderAfterColdStart(300 * time.Millisecond))
}

func TestColdStartAtDistantSitesCompletesBesideAOneWayLink(t *testing.T) {
	s := newDistantColdStart(t)
	s.network.blockTraffic(s.getMachines("a2"), s.getMachines("c2"))
	s.requireReady(s.machines[0])
}
