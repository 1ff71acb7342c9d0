package consensus

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/protocol/exchange"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/relay"
	"polaris.example/grantd/internal/wire"
)

// queueForRelay reports whether it has queued message for the relay that node asked for.
func (r *Raft) queueForRelay(node string, message *raftpb.Message) bool {
	// The backlog of a lagging replica would delay the relay's own appends.
	if message.GetType() != raftpb.MsgApp || message.GetIndex() < r.replica.GetReleasedIndex() {
		return false
	}
	voter := membership.FindMember(r.member.Membership, r.replica.GetCluster().Peers.GetPeer(node).RelayRaftID)
	if !relay.CanRelay(r.replica.GetCluster().Now, r.replica.GetCluster().Peers, voter) {
		return false
	}
	r.relayedAppends.AddMessage(voter, message)
	return true
}

func (r *Raft) sendRelayedAppends() {
	for _, queued := range r.relayedAppends {
		request := &wire.RelayRequest{Append: r.encodeRaftMessage(queued.Message), RaftIds: queued.RaftIDs}
		r.replica.Send(queued.Relay.Node, queued.Relay.RaftId, &wire.Envelope{
			PrecedingHash: r.log.getMessageHash(queued.Message), Body: &wire.Envelope_RelayRequest{RelayRequest: request},
		})
	}
	r.relayedAppends = nil
}

// handleRelayedAppend is handleMessage for a leader's append that the voter from has forwarded to this check replica.
func (r *Raft) handleRelayedAppend(from exchange.Identity, encoded []byte, precedingHash uint64) {
	if !r.member.IsCheckReplica(r.replica.GetCluster()) {
		return
	}
	message := &raftpb.Message{}
	if err := proto.Unmarshal(encoded, message); err != nil || message.GetType() != raftpb.MsgApp {
		r.logger.Warn("dropped a malformed relayed append", "from", from.Node, "error", err)
		return
	}
	message.To = new(r.member.RaftID)
	leader := exchange.Identity{RaftID: message.GetFrom()}
	if leader.Node = r.findNodeName(leader.RaftID); leader.Node != "" && !r.refuseConflictingAppend(leader, message, precedingHash) {
		r.stepRaft(message)
	}
}

// SendDeferredAcknowledgement sends the latest acknowledgement of a check replica. No commit waits for it, so one in each round suffices.
func (r *Raft) SendDeferredAcknowledgement() {
	if message := r.acknowledgement.TakeMessage(); message != nil {
		if node := r.findNodeName(message.GetTo()); node != "" {
			r.sendRaftEnvelope(node, message)
		}
	}
}
