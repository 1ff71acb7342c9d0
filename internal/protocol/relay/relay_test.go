package relay

import (
	"fmt"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/protocol/peers"
	"polaris.example/grantd/internal/wire"
)

func newMessage(messageType raftpb.MessageType, to, index uint64) *raftpb.Message {
	return &raftpb.Message{Type: messageType.Enum(), To: new(to), Term: new(uint64(1)), Index: new(index)}
}

func TestEqualAppendsMergeWithoutReordering(t *testing.T) {
	var appends Appends
	voter := &wire.Member{RaftId: 1}
	for _, recipientAndIndex := range [][2]uint64{{7, 10}, {8, 10}, {9, 11}, {9, 10}} {
		appends.AddMessage(voter, newMessage(raftpb.MsgApp, recipientAndIndex[0], recipientAndIndex[1]))
	}
	var actual string
	for _, queued := range appends {
		actual += fmt.Sprint(queued.Message.GetIndex(), queued.RaftIDs, " ")
	}
	testutil.RequireEqual(t, "appends", actual, "10 [7 8] 11 [9] 10 [9] ")
}

func TestOnlyTheNewestAcknowledgementIsDeferred(t *testing.T) {
	var acknowledgement Acknowledgement
	rejection := newMessage(raftpb.MsgAppResp, 1, 20)
	rejection.Reject = new(true)
	testutil.RequireEqual(t, "rejection deferred", acknowledgement.DeferMessage(rejection), false)
	for _, index := range []uint64{5, 7, 6} {
		testutil.RequireEqual(t, "deferred", acknowledgement.DeferMessage(newMessage(raftpb.MsgAppResp, 1, index)), true)
	}
	testutil.RequireEqual(t, "index", acknowledgement.TakeMessage().GetIndex(), 7)
	testutil.RequireEqual(t, "second message", acknowledgement.TakeMessage(), nil)
}

func TestSilentVoterIsNoRelay(t *testing.T) {
	table, voter := peers.Table{"a1": {RepliedAt: 10}}, &wire.Member{Node: "a1", Role: wire.Member_VOTER}
	testutil.RequireEqual(t, "within the timeout", CanRelay(10+peers.RelayTimeout, table, voter), true)
	testutil.RequireEqual(t, "after the timeout", CanRelay(11+peers.RelayTimeout, table, voter), false)
}
