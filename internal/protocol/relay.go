package protocol

import (
	"cmp"

	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/relay"
	"polaris.example/grantd/internal/wire"
)

func (m *raftMember) isCheckReplica() bool { return m.IsCheckReplica(m.node.getCluster()) }

// selectRelay returns the Raft ID of the voter that should forward appends to this replica, or 0.
func (m *raftMember) selectRelay() uint64 {
	if !m.isCheckReplica() {
		return 0
	}
	leaderID, _ := m.getLeader()
	site := membership.FindNode(m.node.nodes, m.node.config.Node).GetSite()
	var fallbackID uint64
	for _, member := range m.Membership.Members {
		if member.RaftId != leaderID && relay.CanRelay(m.node.tick, m.node.peers, member) &&
			membership.FindNode(m.node.nodes, member.Node).GetSite() == site {
			if !relay.HasRecentStall(m.node.tick, m.node.peers, member) {
				return member.RaftId
			}
			fallbackID = cmp.Or(fallbackID, member.RaftId)
		}
	}
	return fallbackID
}

func (m *raftMember) handleRelayRequest(request *wire.RelayRequest, precedingHash uint64) {
	body := &wire.Envelope_RelayedAppend{RelayedAppend: request.Append}
	for _, raftID := range request.RaftIds {
		if node := m.findNodeName(raftID); node != "" {
			m.sendTo(node, raftID, &wire.Envelope{PrecedingHash: precedingHash, Body: body})
		}
	}
}
