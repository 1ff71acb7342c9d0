package sim

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"polaris.example/grantd/internal/wire"
)

// isolateLeaderAfterAppend leaves follower with a longer log than the other voters, so that it refuses each of them its vote.
func (s scenario) isolateLeaderAfterAppend(follower *machine) {
	leader := s.getLeader()
	s.network.partitionMachines([]*machine{leader}, s.getOthers(leader, follower))
	s.clients.sendWrite(leader, adminSubject, s.newPutOfC1(1), ignoreWrite)
	s.runFor(100 * time.Millisecond)
	s.network.partitionMachines([]*machine{leader}, []*machine{follower})
}

func TestRepeatedCampaignYieldsToALongerLog(t *testing.T) {
	runWithSeveralSeeds(t, func(t *testing.T, seed uint64) {
		s := newScenario(t, Options{Seed: seed, MayFreeze: true})
		refuser, candidate, firstTerm := s.getMachine("a1"), s.getMachine("c1"), s.getLeader().getStatus().Term
		s.isolateLeaderAfterAppend(refuser)
		// Only c1 may campaign in the next term, and only c1 and a1 in later ones.
		s.network.intercept = func(path link, envelope *wire.Envelope) bool {
			if envelope.GetRaft() == nil || path.from == candidate.name {
				return false
			}
			message := s.decodeRaftMessage(envelope)
			return message.GetType() == raftpb.MsgPreVote && (path.from != refuser.name || message.GetTerm() == firstTerm+1)
		}
		s.requireCondition("the campaign of c1", func() bool { return refuser.getStatus().Term > firstTerm })
		s.requireCondition("a leader", func() bool { return refuser.getStatus().Leader != "" })
		if status := refuser.getStatus(); status.Leader != refuser.name || status.Term != firstTerm+2 {
			t.Errorf("%s leads term %d, expected a1 in term %d", status.Leader, status.Term, firstTerm+2)
		}
	})
}
