package sim

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"polaris.example/grantd/internal/wire"
)

func TestSplitVoteIsRepeatedWithoutBackoff(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	leader := s.getLeader()
	voters, firstTerm := s.getOthers(leader), leader.getStatus().Term
	refuser := voters[0]
	// A longer log makes a voter refuse each vote, as a rival does in a split vote.
	s.network.partitionMachines([]*machine{leader}, voters[1:])
	s.clients.sendWrite(leader, adminSubject, s.newPutOfC1(1), ignoreWrite)
	mayWin := false
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		if envelope.GetRaft() == nil || mayWin && path.to == refuser.name {
			return false
		}
		kind := s.decodeRaftMessage(envelope).GetType()
		return kind == raftpb.MsgVoteResp || kind == raftpb.MsgPreVoteResp && path.to == refuser.name
	}
	s.runFor(100 * time.Millisecond)
	leader.crashProcess()
	if !s.runUntil(time.Minute, func() bool { return refuser.getStatus().Term >= firstTerm+6 }) {
		t.Fatal("fewer than six elections have failed")
	}
	s.runFor(500 * time.Millisecond)
	mayWin = true
	if !s.runUntil(2*time.Second, refuser.isLeader) {
		t.Errorf("%s does not lead 2.5 s after it refused a vote", refuser.name)
	}
}
