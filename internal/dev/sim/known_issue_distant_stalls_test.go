//go:build integration

package sim

import (
	"slices"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/replica/witness"
)

const pinEvent = "replica: three voters may decide without the other two"

// newDistantSyncLeaseScenario returns five voters at maxRoundTrips, and their leader, which is in site a.
func newDistantSyncLeaseScenario(t *testing.T) (s scenario, leader *machine) {
	s = newDistantScenario(t, Options{Seed: 1, MayFreeze: true, RoundTrips: maxRoundTrips})
	leader = s.getLeader()
	testutil.RequireEqual(t, "the leader's site", leader.node.Site, "a")
	return s, leader
}

// No link is broken. The detection, the pre-vote, the vote, the pin and the first commit each take round trips, as in seed 5071000247.
func TestKnownIssueDistantElectionAfterTwoPausesStallsWrites(t *testing.T) {
	s, leader := newDistantSyncLeaseScenario(t)
	leader.process.paused, s.getMachine("c1").process.paused = true, true
	s.expectLongStall(s.getMachine("b1"), pinEvent)
}

// The leader hands over only once it has noticed its fault, and the other faulty voter delays its successor.
func TestKnownIssueDistantHandoverOfAFaultyLeaderStallsWrites(t *testing.T) {
	t.Run("hung disk, as in seed 5071000242", func(t *testing.T) {
		s, leader := newDistantSyncLeaseScenario(t)
		leader.process.minTaskDelay = time.Hour
		s.getMachine("c1").killProcess()
		s.expectLongStall(s.getMachine("b1"), "replica: handing over the leadership cause=lag")
	})
	t.Run("faulty witness, as in seed 9071000212", func(t *testing.T) {
		s, leader := newDistantSyncLeaseScenario(t)
		leader.clockFaulty = true
		leader.setWitnessFault(witness.Fault{Mode: witness.ModeSilent})
		s.getMachine("b2").process.slowDisk = time.Second
		s.expectLongStall(s.getMachine("b1"), "replica: handing over the leadership cause=clock")
	})
}

// The leader stays. Writes wait until the three healthy voters have completed their pin, as in seed 5071002027.
func TestKnownIssueDistantPinBesideAFastHostClockStallsWrites(t *testing.T) {
	s, _ := newDistantSyncLeaseScenario(t)
	s.stopVoters("b2")
	c1 := s.getMachine("c1")
	c1.clockFaulty = true
	c1.setHostRate(10)
	s.expectLongStall(s.getMachine("b1"), pinEvent)
}

// The stale process of the leader's partner campaigns first, and raises the term without winning. That voids the ordered campaigns,
// and those of Raft's random timer can split the four remaining votes between two sites, as they do twice in seed 9071000384.
func TestKnownIssueSplitVotesAtDistantSitesStallWrites(t *testing.T) {
	s := newDistantScenario(t, Options{Seed: 6, VoterCount: 6, RoundTrips: remoteSiteRoundTrips})
	leader := s.getLeader()
	partner := slices.DeleteFunc(s.listSiteMachines(leader.node.Site), (*machine).isLeader)[0]
	leader.process.paused = true
	replaceMachine(partner)
	s.expectLongStall(s.getMachine("c1"))
}
