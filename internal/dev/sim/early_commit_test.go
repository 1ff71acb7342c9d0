//go:build integration

package sim

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/wire"
)

func TestWriteTakesNoRoundTripForItsCommit(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	// The network's share is 80 ms, and a write waits up to 24 ms for its entry. The round trip would add 30 ms.
	const limit = 115 * time.Millisecond
	for range 10 {
		if latency := s.measureWrite(s.getMachine("c1")); latency > limit {
			t.Errorf("the write took %v of simulated time, expected at most %v", latency, limit)
		}
	}
}

// The entry reaches two disks, and the other three voters then replace it.
func TestFollowerAppliesNoEntryThatLacksAMajority(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	leader, follower := s.getLeader(), s.getMachine("c1")
	s.network.partitionMachines([]*machine{leader, follower}, s.getOthers(leader, follower))
	s.streamGrants(leader, 100*time.Millisecond)
	s.requireGrant(s.getMachine("a1"), time.Hour)
	s.runFor(time.Second)
}

// c1 gets a conditional commit without its entries. The next leader puts other entries at those indexes, and only c1 syncs them.
func TestConditionalCommitCoversNoEntryOfAnotherTerm(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, RetainLog: true})
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		return (path.from[0] == 'b') != (path.to[0] == 'b') && envelope.GetConditionalCommit() == nil
	}
	s.streamGrants(s.getLeader(), 400*time.Millisecond)
	s.runUntil(time.Second, func() bool { return s.getMachine("a1").isLeader() })
	s.streamGrants(s.getMachine("a1"), 200*time.Millisecond)
	s.network.intercept = nil
	s.network.partitionMachines(s.getMachines("a1", "c1"), s.getMachines("a2", "b1", "b2"))
	s.requireGrant(s.getMachine("a2"), time.Hour)
	s.runFor(2 * time.Second)
}

// The commit stands for one that an image of the leader sends about its own entry at that index.
func TestConditionalCommitCoversNoEntryOfAnotherHistory(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	leader, follower := s.getLeader(), s.getMachine("c1")
	s.network.partitionMachines([]*machine{leader, follower}, s.getOthers(leader, follower))
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		if entries := s.decodeRaftMessage(envelope).GetEntries(); path.from == leader.name && len(entries) > 0 {
			commit := &wire.ConditionalCommit{Term: entries[0].GetTerm(), Index: entries[0].GetIndex(), Hash: 1}
			copied := proto.CloneOf(envelope)
			copied.Body = &wire.Envelope_ConditionalCommit{ConditionalCommit: commit}
			s.network.sendEnvelope(path.from, path.to, copied)
		}
		return false
	}
	s.streamGrants(leader, 100*time.Millisecond)
	s.requireGrant(s.getMachine("a1"), time.Hour)
	s.runFor(time.Second)
}
