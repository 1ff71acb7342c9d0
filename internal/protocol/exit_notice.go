package protocol

import (
	"polaris.example/grantd/internal/protocol/lease"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/wire"
)

// ObserveExit handles a notice that another node's witness sent when its replica's process ended.
//
// It forwards the notice, because that witness may lack a connection to some voter. A forwarded notice
// goes no further: a voter remembers one incarnation of each node, so those of two would circulate forever.
func (n *Node) ObserveExit(notice *wire.ExitNotice) {
	m := n.member
	if m == nil || !m.handleExitNotice(notice) {
		return
	}
	for _, other := range m.Membership.Members {
		if membership.IsGrantor(other) && other != m.Self && other.Node != notice.Node {
			m.sendTo(other.Node, other.RaftId, &wire.Envelope{Body: &wire.Envelope_ExitNotice{ExitNotice: notice}})
		}
	}
}

// handleExitNotice spares the cluster the timeouts of a lease and of a leader.
func (m *raftMember) handleExitNotice(notice *wire.ExitNotice) (isNew bool) {
	if !m.leases.HandleExit(m.node.clocks.getLeaseClock(), lease.HolderID{Node: notice.Node, Incarnation: notice.Incarnation}) ||
		!membership.IsGrantor(m.Self) {
		return false
	}
	m.node.logger.Info("a peer's process has ended", "peer", notice.Node)
	if _, leader := m.getLeader(); leader == notice.Node && m.node.peers.GetPeer(leader).Incarnation == notice.Incarnation {
		m.consensus.ObserveLeaderExit()
	}
	return true
}
