//go:build integration

package sim

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/wire"
)

// The leases of the isolated voter do not end at a1, so a1 clears nothing, and the other three must exclude both.
func TestSlowClockBesideALostVoterStallsWritesBriefly(t *testing.T) {
	const maxStall = 2 * time.Second
	s := newScenario(t, Options{Seed: 1, MayFreeze: true, RetainLog: true})
	slow := s.getMachine("a1")
	slow.clockFaulty = true
	slow.setHostRate(0.01)
	s.isolateNodes("a2")
	startedAt := s.now
	s.requireGrant(s.getMachine("c1"), time.Hour)
	if stall := s.now - startedAt; stall > maxStall {
		t.Errorf("the write took %v, expected at most %v", stall, maxStall)
	}
}

// The leader's partner has four links, but loses the leader first, and so has a shorter log than a2 and c1.
func TestCandidateYieldsToNoVoterThatCannotWin(t *testing.T) {
	runWithSeveralSeeds(t, func(t *testing.T, seed uint64) {
		s := newScenario(t, Options{Seed: seed, MayFreeze: true})
		leader, a1, a2, c1 := s.getLeader(), s.getMachine("a1"), s.getMachine("a2"), s.getMachine("c1")
		s.network.partitionMachines([]*machine{leader}, s.getOthers(leader, a2, c1))
		s.network.partitionMachines([]*machine{a1}, []*machine{c1})
		s.network.blockTraffic([]*machine{a2, c1}, []*machine{leader})
		s.network.blockTraffic([]*machine{a2}, []*machine{c1})
		term, hasRequestedPin := a2.getStatus().Term, false
		s.network.intercept = func(_ link, envelope *wire.Envelope) bool {
			for _, state := range envelope.GetLinkHeartbeat().GetSyncStates() {
				hasRequestedPin = hasRequestedPin || state.RequestedTriple != 0
			}
			return false
		}
		s.requireCondition("the request of a pin", func() bool { return hasRequestedPin })
		if campaignCount := a2.getStatus().Term - term; campaignCount != 1 {
			t.Errorf("the request of a pin took %d terms, expected 1", campaignCount)
		}
		s.runFor(placementTimeout)
		s.verifyService([]*machine{a1, a2})
	})
}

// The reports of c1 still list the lost voters when the leader has already missed them.
func TestLeaderTakesNoOutdatedReportOfADistantVoterForALink(t *testing.T) {
	runWithSeveralSeeds(t, func(t *testing.T, seed uint64) {
		s := newDistantScenario(t, Options{Seed: seed, MayFreeze: true, RoundTrips: remoteSiteRoundTrips})
		leader, c1 := s.getLeader(), s.getMachine("c1")
		term := leader.getStatus().Term
		for _, m := range s.getOthers(leader, c1)[1:] {
			m.killProcess()
		}
		stall := s.measureWrite(leader)
		if leader.getStatus().Term != term {
			t.Errorf("%s handed over without a gain, and the write took %v", leader.name, stall)
		}
	})
}
