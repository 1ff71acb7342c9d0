//go:build integration

package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/replica/witness"
)

// measureLongestWrite writes through m without pause for duration, and returns the longest time until an acknowledgement.
func (s scenario) measureLongestWrite(m *machine, duration time.Duration) (longest time.Duration) {
	for end := s.now + duration; s.now < end; {
		longest = max(longest, s.measureWrite(m))
	}
	return longest
}

// expectLongStall marks the known issue that a write through the healthy m takes longer than a check may wait for it.
// Each of requiredEvents is a key of counts, and must occur during the writes.
func (s scenario) expectLongStall(m *machine, requiredEvents ...string) {
	previousCounts := maps.Clone(s.counts)
	stall := s.measureLongestWrite(m, placementTimeout)
	for _, event := range requiredEvents {
		if s.counts[event] == previousCounts[event] {
			s.t.Fatalf("the event %q did not occur during the writes", event)
		}
	}
	testutil.ExpectFailure(s.t, "a write took", func() error {
		if stall > maxCheckWait {
			return fmt.Errorf("a write took %v at %s, expected at most %v", stall, m.name, maxCheckWait)
		}
		return nil
	})
}

// The leader hands over to a better connected voter through its slow disk, and the election then waits for a pin.
func TestKnownIssueSlowLeaderInAPartialPartitionStallsWritesUnderSyncLeases(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true, RetainLog: true})
	leader, a1, a2 := s.getLeader(), s.getMachine("a1"), s.getMachine("a2")
	partner := s.getOthers(leader, a1, a2, s.getMachine("c1"))
	s.network.blockTraffic([]*machine{a1}, []*machine{leader, a2})
	s.network.blockTraffic([]*machine{a2}, partner)
	s.network.blockTraffic([]*machine{leader}, []*machine{a2})
	leader.process.slowDisk = 1400 * time.Millisecond
	s.expectLongStall(s.getMachine("c1"))
}

// The partner has the longest log and three votes, but the slow timebase of the old leader delays their pin. Each of its campaigns
// ends that of a healthy voter, and each term without a leader lengthens the election timeout.
func TestKnownIssueCandidateWhosePinNeedsASlowTimebaseStallsWrites(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true, CallersMayFreeze: true, RetainLog: true})
	leader, healthy := s.getLeader(), s.getMachines("a1", "a2", "c1")
	partner := s.getOthers(append(healthy, leader)...)
	s.network.blockTraffic(s.getMachines("a1"), partner)
	s.network.blockTraffic(partner, s.getMachines("c1"))
	s.network.blockTraffic([]*machine{leader}, healthy)
	leader.clockFaulty = true
	leader.setWitnessFault(witness.Fault{DriftPPM: -990_000})
	s.expectLongStall(s.getMachine("a2"))
}

// newDistantPartition breaks the link between the partner of the leader and b1, and returns the leader.
func newDistantPartition(t *testing.T, voterCount int) (s scenario, leader *machine) {
	s = newDistantScenario(t, Options{Seed: 1, MayFreeze: true, VoterCount: voterCount, RoundTrips: maxRoundTrips})
	leader = s.getLeader()
	testutil.RequireEqual(t, "the leader's site", leader.node.Site, "a")
	s.network.partitionMachines(slices.DeleteFunc(s.getMachines("a1", "a2"), (*machine).isLeader), s.getMachines("b1"))
	return s, leader
}

// The leader hears nobody, and its partner lacks one link. The election alone then takes about 8 s.
func TestKnownIssueDistantElectionBesideABrokenLinkStallsWrites(t *testing.T) {
	for _, voterCount := range []int{5, 6} {
		t.Run(fmt.Sprint(voterCount, " voters"), func(t *testing.T) {
			s, leader := newDistantPartition(t, voterCount)
			s.network.blockTraffic(s.machines, []*machine{leader})
			s.expectLongStall(s.getMachine("b1"))
		})
	}
}

// The leader hands over only once the voters have agreed on the broken links, and the handover stops the log for three round trips.
func TestKnownIssueDistantHandoverInAPartialPartitionStallsWrites(t *testing.T) {
	for _, voterCount := range []int{5, 6} {
		t.Run(fmt.Sprint(voterCount, " voters"), func(t *testing.T) {
			s, leader := newDistantPartition(t, voterCount)
			s.network.partitionMachines([]*machine{leader}, s.getMachines("b2"))
			s.expectLongStall(s.getMachine("b2"))
		})
	}
}
