package protocol

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/protocol/exchange"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/relay"
	"polaris.example/grantd/internal/wire"
)

func (m *raftMember) isCheckReplica() bool {
	return m.self.GetRole() == wire.Member_LEARNER && m.isServing()
}

// selectRelay returns the Raft ID of the voter that should forward appends to this replica, or 0.
func (m *raftMember) selectRelay() uint64 {
	if !m.isCheckReplica() {
		return 0
	}
	leaderID, _ := m.getLeader()
	site := membership.FindNode(m.node.nodes, m.node.config.Node).GetSite()
	for _, member := range m.membership.Members {
		if member.RaftId != leaderID && relay.CanRelay(m.node.tick, m.node.peers, member) &&
			membership.FindNode(m.node.nodes, member.Node).GetSite() == site {
			return member.RaftId
		}
	}
	return 0
}

// queueForRelay reports whether it has queued message for the relay that node asked for.
func (m *raftMember) queueForRelay(node string, message *raftpb.Message) bool {
	// The backlog of a lagging replica would delay the relay's own appends.
	if message.GetType() != raftpb.MsgApp || message.GetIndex() < m.leases.GetReleasedIndex() {
		return false
	}
	voter := membership.FindMember(m.membership, m.node.peers.GetPeer(node).RelayRaftID)
	if !relay.CanRelay(m.node.tick, m.node.peers, voter) {
		return false
	}
	m.consensus.relayedAppends.AddMessage(voter, message)
	return true
}

func (m *raftMember) sendRelayedAppends() {
	for _, queued := range m.consensus.relayedAppends {
		request := &wire.RelayRequest{Append: m.encodeRaftMessage(queued.Message), RaftIds: queued.RaftIDs}
		m.sendTo(queued.Relay.Node, queued.Relay.RaftId, &wire.Envelope{
			PrecedingHash: m.consensus.log.getMessageHash(queued.Message), Body: &wire.Envelope_RelayRequest{RelayRequest: request},
		})
	}
	m.consensus.relayedAppends = nil
}

func (m *raftMember) handleRelayRequest(request *wire.RelayRequest, precedingHash uint64) {
	body := &wire.Envelope_RelayedAppend{RelayedAppend: request.Append}
	for _, raftID := range request.RaftIds {
		if node := m.findNodeName(raftID); node != "" {
			m.sendTo(node, raftID, &wire.Envelope{PrecedingHash: precedingHash, Body: body})
		}
	}
}

func (m *raftMember) handleRelayedAppend(from exchange.Identity, encoded []byte, precedingHash uint64) {
	if m.consensus == nil || !m.isCheckReplica() {
		return
	}
	message := &raftpb.Message{}
	if err := proto.Unmarshal(encoded, message); err != nil || message.GetType() != raftpb.MsgApp {
		m.node.logger.Warn("dropped a malformed relayed append", "from", from.Node, "error", err)
		return
	}
	message.To = new(m.raftID)
	leader := exchange.Identity{RaftID: message.GetFrom()}
	if leader.Node = m.findNodeName(leader.RaftID); leader.Node != "" && !m.refuseConflictingAppend(leader, message, precedingHash) {
		m.stepRaft(message)
	}
}

func (m *raftMember) sendDeferredAcknowledgement() {
	if m.consensus == nil {
		return
	}
	if message := m.consensus.acknowledgement.TakeMessage(); message != nil {
		if node := m.findNodeName(message.GetTo()); node != "" {
			m.sendRaftEnvelope(node, message)
		}
	}
}
