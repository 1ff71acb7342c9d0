//go:build integration

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// The leader and site a each lack one link, but only the leader's leads to a voter that must serve.
func TestConnectedMajorityServesBesideAPartlyConnectedLeader(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	leader, far := s.getLeader(), s.getMachine("c1")
	healthy := s.getOthers(s.getMachines("b1", "b2")...)
	s.network.partitionMachines([]*machine{leader}, []*machine{far})
	s.network.partitionMachines(s.getOthers(leader, far, s.getMachine("a1"), s.getMachine("a2")), healthy)
	s.runFor(2 * time.Second)
	s.verifyService(healthy)
}

// Without leases no release waits for c1, so under load it never has every released entry.
func TestDistantVoterWithAllLinksTakesOverUnderLoad(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, DisableLeases: true})
	leader, far := s.getLeader(), s.getMachine("c1")
	s.streamGrants(far, 3*time.Second)
	s.network.partitionMachines([]*machine{leader}, s.getMachines("a1"))
	s.network.partitionMachines(s.getMachines("a2"), s.getOthers(leader, far))
	if s.runFor(2 * time.Second); !far.isLeader() {
		t.Error("c1 does not lead, expected the only voter with all links")
	}
}

// The other voter of the leader's site would campaign first, if it had all its links.
func TestElectionPrefersAVoterWithAllLinks(t *testing.T) {
	for name, endLeader := range map[string]func(*machine){"kill": (*machine).killProcess, "crash": (*machine).crashProcess} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			leader, healthy := s.getLeader(), s.getMachines("a1", "a2", "c1")
			s.requireGrant(leader, time.Hour)
			s.network.partitionMachines(s.getOthers(append(healthy, leader)...), s.getMachines("c1"))
			s.runFor(4 * time.Second)
			endLeader(leader)
			s.streamChecks(healthy, failoverTimeout, s.expectAllowed, modeUnary)
			if latency := s.measureWrite(s.getMachine("c1")); latency > 600*time.Millisecond {
				t.Errorf("the write took %v of simulated time, expected one election and no handover", latency)
			}
			s.runFor(failoverTimeout)
			s.verifyService(healthy)
		})
	}
}

// Only a2 still hears the leader, so it has the longest log and votes for nobody. The hung
// voter grants a pre-vote and no vote, so a failed election leaves a2 with the lowest term.
func TestVoterThatHearsAnIsolatedLeaderDelaysTheElectionBriefly(t *testing.T) {
	for seed := range uint64(5) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newScenario(t, Options{Seed: seed})
			leader, healthy := s.getLeader(), s.getMachines("a1", "a2", "c1")
			s.runFor(s.drawDuration(0, time.Second))
			s.network.blockTraffic(s.machines, []*machine{leader})
			s.network.blockTraffic([]*machine{leader}, s.getOthers(s.getMachine("a2")))
			s.getOthers(append(healthy, leader)...)[0].process.minTaskDelay = time.Hour
			if latency := s.measureWrite(s.getMachine("c1")); latency > 1800*time.Millisecond {
				t.Errorf("the write took %v of simulated time, expected at most 1.8s", latency)
			}
		})
	}
}

func TestConnectedMajorityServesInRandomPartialPartitions(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newScenario(t, Options{Seed: seed})
			faulty, healthy := splitMachines(s.getLeader(), maxFaultyCount)
			s.breakRandomLinks(faulty)
			s.runFor(failoverTimeout)
			s.verifyService(healthy)
		})
	}
}

func TestLeaderWithABrokenLinkHandsOverDuringAClockOutage(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	far := s.getMachine("c1")
	target := s.requireGrant(far, time.Hour)
	for _, m := range s.machines {
		stopWitness(m)
	}
	s.runFor(2 * evidenceLifetime)
	s.network.partitionMachines([]*machine{s.getLeader()}, []*machine{far})
	s.runFor(failoverTimeout)
	if _, failure := s.writeAndWait(far, newRevokeWrite(s.newOperationID(), target.GrantId)); failure != nil {
		t.Errorf("the revoke failed: %v", failure)
	}
}

// The leader's partner and a1 lose it first, and campaign while a2 and c1 still follow it and extend their logs.
func TestNoCampaignWaitsForAVoterThatHasCampaignedInVain(t *testing.T) {
	const maxElectionDuration = 1600 * time.Millisecond
	runWithSeveralSeeds(t, func(t *testing.T, seed uint64) {
		s := newDistantScenario(t, Options{Seed: seed, RoundTrips: globalRoundTrips})
		leader, followers := s.getLeader(), s.getMachines("a2", "c1")
		survivors := s.getOthers(leader)
		s.network.blockTraffic([]*machine{leader}, s.getOthers(append(followers, leader)...))
		s.network.blockTraffic(s.getMachines("a1", "a2"), []*machine{leader})
		brokenAt := s.now
		s.requireCondition("a new leader", func() bool { return slices.ContainsFunc(survivors, (*machine).isLeader) })
		if duration := s.now - brokenAt; duration > maxElectionDuration {
			t.Errorf("the election took %v of simulated time, expected at most %v", duration, maxElectionDuration)
		}
	})
}
