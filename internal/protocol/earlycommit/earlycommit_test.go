package earlycommit

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/wire"
)

// newLeader returns the leader 1 of five voters, whose term began at index 10. It and voter 2 have synced index 20.
func newLeader(appliedIndex uint64) (*Leader, Log) {
	voters := &wire.Membership{}
	for raftID := uint64(1); raftID <= 5; raftID++ {
		voters.Members = append(voters.Members, &wire.Member{RaftId: raftID, Role: wire.Member_VOTER})
	}
	leader := &Leader{}
	leader.ObserveAppended([]*raftpb.Entry{{Index: new(uint64(10))}, {Index: new(uint64(11))}})
	return leader, Log{
		CommitIndex: appliedIndex, AppliedIndex: appliedIndex, OwnSyncedIndex: 25,
		Quorum: membership.NewQuorum(voters), SyncedIndexes: membership.Values{1: 25, 2: 20},
	}
}

func TestConditionalCommitWaitsForTheFirstEntryOfTheTerm(t *testing.T) {
	for appliedIndex, expected := range map[uint64]uint64{9: 0, 10: 20} {
		leader, log := newLeader(appliedIndex)
		testutil.RequireEqual(t, "index for a third voter", leader.AdvanceCommit(log, 3), expected)
		testutil.RequireEqual(t, "repeated index", leader.AdvanceCommit(log, 3), 0)
		testutil.RequireEqual(t, "index for the second voter", leader.AdvanceCommit(log, 2), 0)
	}
}

func TestConditionalCommitWaitsForAMembershipChange(t *testing.T) {
	for appliedIndex, expected := range map[uint64]uint64{11: 0, 12: 20} {
		leader, log := newLeader(appliedIndex)
		leader.ObserveAppended([]*raftpb.Entry{{Index: new(uint64(12)), Type: raftpb.EntryConfChangeV2.Enum()}})
		testutil.RequireEqual(t, "index", leader.AdvanceCommit(log, 3), expected)
	}
}

func TestOnlyTheFirstEmptyAppendIsOmitted(t *testing.T) {
	leader, log := newLeader(10)
	message := &raftpb.Message{Type: raftpb.MsgApp.Enum(), To: new(uint64(3)), Index: new(uint64(20)), Commit: new(uint64(20))}
	testutil.RequireEqual(t, "omitted without a conditional commit", leader.OmitMessage(message), false)
	leader.AdvanceCommit(log, 3)
	testutil.RequireEqual(t, "omitted", leader.OmitMessage(message), true)
	testutil.RequireEqual(t, "omitted again", leader.OmitMessage(message), false)
}
