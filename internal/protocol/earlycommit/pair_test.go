package earlycommit

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/wire"
)

func TestPairCommitNeedsAQuorumOfEachHalf(t *testing.T) {
	const voter, entering, leaving = wire.Member_VOTER, wire.Member_ENTERING, wire.Member_LEAVING
	for name, test := range map[string]struct {
		roles                        []wire.Member_Role
		partnerRaftID, expectedIndex uint64
	}{
		"six voters":                  {[]wire.Member_Role{voter, voter, voter, voter, voter, voter}, 4, 20},
		"the partner already counts":  {[]wire.Member_Role{voter, voter, voter, voter, voter, voter}, 2, 0},
		"the second disk is leaving":  {[]wire.Member_Role{voter, leaving, voter, voter, voter, voter, entering}, 4, 0},
		"the second disk is entering": {[]wire.Member_Role{voter, entering, voter, voter, voter, voter, leaving}, 4, 0},
		"another voter is swapped":    {[]wire.Member_Role{voter, voter, voter, voter, voter, leaving, entering}, 4, 20},
	} {
		voters := &wire.Membership{}
		for index, role := range test.roles {
			voters.Members = append(voters.Members, &wire.Member{RaftId: uint64(index + 1), Role: role})
		}
		leader, log := newLeader(10)
		log.Quorum = membership.NewQuorum(voters)
		testutil.RequireEqual(t, name+": conditional commit", leader.AdvanceCommit(log, 3), 0)
		testutil.RequireEqual(t, name, leader.AdvancePairCommit(log, 3, test.partnerRaftID), test.expectedIndex)
		testutil.RequireEqual(t, name+": repetition", leader.AdvancePairCommit(log, 3, test.partnerRaftID), 0)
		announcement := &raftpb.Message{Type: raftpb.MsgApp.Enum(), To: new(uint64(3)), Index: new(uint64(20)), Commit: new(uint64(20))}
		testutil.RequireEqual(t, name+": omitted", leader.OmitMessage(announcement), false)
	}
}

func TestPairCommitNeedsBothAcknowledgements(t *testing.T) {
	getEntryHash := func(index, term uint64) uint64 { return 100*term + index }
	for name, test := range map[string]struct {
		partner                 partnerPosition
		ownIndex, expectedIndex uint64
	}{
		"both":                {partnerPosition{4, 2, 20, 220}, 20, 20},
		"the partner leads":   {partnerPosition{4, 2, 21, 221}, 20, 20},
		"the partner trails":  {partnerPosition{4, 2, 19, 219}, 20, 0},
		"the follower trails": {partnerPosition{4, 2, 20, 220}, 19, 0},
		"another Raft ID":     {partnerPosition{7, 2, 20, 220}, 20, 0},
		"another term":        {partnerPosition{4, 3, 21, 321}, 20, 0},
		"another version":     {partnerPosition{4, 2, 20, 1}, 20, 0},
	} {
		var follower Follower
		follower.ObservePartner(test.partner.raftID,
			&wire.PartnerAcknowledgement{Term: test.partner.term, Index: test.partner.index, Hash: test.partner.hash})
		// The acknowledgement arrives before the entry.
		follower.ResolvePairCommits(func(_, _ uint64) uint64 { return 0 })
		follower.AddPairCommit(&wire.PairCommit{Commit: &wire.ConditionalCommit{Term: 2, Index: 20}, PartnerRaftId: 4})
		follower.ObserveSent(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), Term: new(uint64(2)), Index: &test.ownIndex})
		follower.ResolvePairCommits(getEntryHash)
		testutil.RequireEqual(t, name, follower.TakeCommit().GetIndex(), test.expectedIndex)
	}
}
