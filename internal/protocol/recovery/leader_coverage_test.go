package recovery

import (
	"fmt"
	"testing"

	"polaris.example/grantd/internal/wire"
)

func TestLeaderCoverageNeedsALaterEntryAtAMajorityWithoutTheIgnoredVoter(t *testing.T) {
	const leaderID, ignoredNode, lastIndex, round = 1, "node5", 10, 7
	current := &wire.Membership{}
	for raftID := uint64(1); raftID <= 5; raftID++ {
		current.Members = append(current.Members, &wire.Member{RaftId: raftID, Node: fmt.Sprint("node", raftID), Role: wire.Member_VOTER})
	}
	newReply := func(term, index uint64, raftIDs ...uint64) *wire.LeaseReply {
		reply := &wire.LeaseReply{LastIndex: index, Term: term}
		for _, raftID := range raftIDs {
			reply.Acknowledgements = append(reply.Acknowledgements, &wire.AcknowledgedIndex{RaftId: raftID, Index: index})
		}
		return reply
	}
	for name, test := range map[string]struct {
		laterReply                  *wire.LeaseReply
		appliedIndex, expectedRound uint64
	}{
		"covered":           {newReply(1, lastIndex+1, 1, 2, 3), lastIndex + 1, round},
		"not applied":       {newReply(1, lastIndex+1, 1, 2, 3), lastIndex, 0},
		"earlier entry":     {newReply(1, lastIndex, 1, 2, 3), lastIndex + 1, 0},
		"ignored voter":     {newReply(1, lastIndex+1, 1, 2, 5), lastIndex + 1, 0},
		"another term":      {newReply(2, lastIndex+1, 1, 2, 3), lastIndex + 1, 0},
		"no longer leading": {newReply(1, lastIndex+1), lastIndex + 1, 0},
	} {
		var coverage LeaderCoverage
		coverage.ObserveReply(leaderID, round, newReply(1, lastIndex, 1, 2, 3, 4, 5))
		coverage.ObserveReply(leaderID, round+1, test.laterReply)
		actual := coverage.AdvanceRound(current, test.appliedIndex, func(node string) bool { return node == ignoredNode })
		if actual != test.expectedRound {
			t.Errorf("%s: the covered round is %d, expected %d", name, actual, test.expectedRound)
		}
	}
}
