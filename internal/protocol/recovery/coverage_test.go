package recovery

import (
	"testing"

	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/wire"
)

// The leader appends nothing, so the ignored voter e is trusted only once the four other nodes have reported their logs.
func TestCoverageCountsANodeOnceDuringItsSwap(t *testing.T) {
	const leaderID, oldID, newID, lastIndex = 1, 3, 6, 10
	for name, swapMembers := range map[string][]*wire.Member{
		"learner":  {{RaftId: oldID, Node: "c", Role: wire.Member_VOTER}, {RaftId: newID, Node: "c", Role: wire.Member_LEARNER}},
		"joint":    {{RaftId: oldID, Node: "c", Role: wire.Member_LEAVING}, {RaftId: newID, Node: "c", Role: wire.Member_ENTERING}},
		"complete": {{RaftId: newID, Node: "c", Role: wire.Member_VOTER}},
	} {
		t.Run(name, func(t *testing.T) {
			current := &wire.Membership{Members: swapMembers}
			for raftID, node := range map[uint64]string{leaderID: "a", 2: "b", 4: "d", 5: "e"} {
				current.Members = append(current.Members, &wire.Member{RaftId: raftID, Node: node, Role: wire.Member_VOTER})
			}
			var coverage Coverage
			observeReplies := func(raftIDs ...uint64) CoveredRound {
				for _, raftID := range raftIDs {
					coverage.ObserveReply(raftID, 1, &wire.LeaseReply{LastIndex: lastIndex, Term: 1, LeaderRaftId: leaderID})
				}
				coverage.AdvanceRound(current, lastIndex)
				return coverage.AdvanceRound(current, lastIndex)
			}
			if covered := observeReplies(leaderID, 2, oldID, newID); covered.Round != 1 || covered.CoversAll {
				t.Errorf("without a reply of d: %+v, expected round 1 for the leader only", covered)
			}
			if covered, expected := observeReplies(4), !membership.IsJoint(current); covered.CoversAll != expected {
				t.Errorf("with the reply of d: %+v, expected CoversAll = %t", covered, expected)
			}
		})
	}
}

// A candidate that holds a forgotten vote can replace the log until the leader has committed an entry after its reply.
func TestCoverageWaitsForAnEntryThatDefeatsEarlierCandidates(t *testing.T) {
	const leaderID, lastIndex = 1, 10
	current := &wire.Membership{}
	var coverage Coverage
	for raftID := uint64(1); raftID <= 5; raftID++ {
		current.Members = append(current.Members, &wire.Member{RaftId: raftID, Role: wire.Member_VOTER})
		if raftID <= 3 {
			coverage.ObserveReply(raftID, 1, &wire.LeaseReply{LastIndex: lastIndex, Term: 1, LeaderRaftId: leaderID})
		}
	}
	coverage.AdvanceRound(current, lastIndex)
	for _, appliedIndex := range []uint64{lastIndex, lastIndex + 1} {
		if covered, expected := coverage.AdvanceRound(current, appliedIndex), appliedIndex > lastIndex; covered.CoversAll != expected {
			t.Errorf("at applied index %d: %+v, expected CoversAll = %t", appliedIndex, covered, expected)
		}
	}
}

// Under steady writes at distant sites, each round's reply of the leader is covered after those of a majority.
func TestCoverageAdvancesWhileTheLeadersReplyTrails(t *testing.T) {
	const leaderID = 1
	current := &wire.Membership{}
	for raftID := uint64(1); raftID <= 5; raftID++ {
		current.Members = append(current.Members, &wire.Member{RaftId: raftID, Role: wire.Member_VOTER})
	}
	var coverage Coverage
	observeReply := func(raftID, round, lastIndex uint64) {
		coverage.ObserveReply(raftID, round, &wire.LeaseReply{LastIndex: lastIndex, Term: 1, LeaderRaftId: leaderID})
	}
	observeReply(leaderID, 1, 10)
	for raftID := uint64(2); raftID <= 3; raftID++ {
		observeReply(raftID, 2, 10)
	}
	observeReply(4, 3, 10)
	coverage.AdvanceRound(current, 10)
	// Four nodes have replied since round 1, but only three since round 2.
	if covered := coverage.AdvanceRound(current, 11); covered != (CoveredRound{Round: 2, LeaderID: leaderID, EarlierRound: 1}) {
		t.Errorf("%+v, expected round 2 for the leader and round 1 for the other voters", covered)
	}
	// The leader of a later term has not replied, so no round covers all voters.
	coverage.ObserveReply(4, 4, &wire.LeaseReply{LastIndex: 10, Term: 2, LeaderRaftId: 5})
	coverage.AdvanceRound(current, 11)
	if covered := coverage.AdvanceRound(current, 11); covered.CoversAll || covered.EarlierRound != 0 {
		t.Errorf("in term 2: %+v, expected no round for the other voters", covered)
	}
}
