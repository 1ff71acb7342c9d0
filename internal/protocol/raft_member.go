package protocol

import (
	"go.etcd.io/raft/v3"

	"polaris.example/grantd/internal/protocol/check"
	"polaris.example/grantd/internal/protocol/divergence"
	"polaris.example/grantd/internal/protocol/exchange"
	"polaris.example/grantd/internal/protocol/lease"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/recovery"
	"polaris.example/grantd/internal/wire"
)

// raftMember is the state of a Node under one Raft ID.
type raftMember struct {
	node   *Node
	raftID uint64
	// holderIncarnation keys the leases that this member holds.
	holderIncarnation uint64

	// consensus is nil while a transfer is being installed.
	consensus *consensus
	// conflictCause is set if the log has an uncommitted entry of a memory image, which only a rejoin removes.
	conflictCause string
	// membership is that of summary; self is this replica's entry in it, or nil.
	membership *wire.Membership
	self       *wire.Member
	quorum     membership.Quorum

	// accessHistory is as of appliedIndex.
	accessHistory *check.AccessHistory
	appliedIndex  uint64
	releasedFloor check.ReleasedFloor
	// hasCaughtUp ends the precedence of Config.Nodes, even if the floor stays before Config.NodesAsOf.
	hasCaughtUp bool

	leases     *exchange.Exchange
	coverage   recovery.Coverage
	divergence divergence.Detector
	entryAge   entryAge
	sync       syncLeases
	// leadership is nil unless this replica leads.
	leadership *leadership
}

// startMember makes the replica current under the Raft ID on its disk.
func (n *Node) startMember() {
	m := &raftMember{node: n, raftID: n.disk.GetMetadata().RaftID, holderIncarnation: n.random.Uint64()}
	m.leases, m.divergence.RaftID = m.newExchange(), m.raftID
	n.member, n.isDiskProved = m, true
	n.fork = forkState{}
	n.recovery.ObserveCurrent()
	n.environment.SetExitNotice(&wire.ExitNotice{Node: n.config.Node, Incarnation: m.holderIncarnation})
	m.observeApplied()
	m.startConsensus()
	n.logger.Info("started Raft", "raft_id", membership.FormatRaftID(m.raftID), "applied_index", n.summary.Index)
}

// observeApplied passes a new summary to the leases.
func (m *raftMember) observeApplied() {
	if m.membership != m.node.summary.Membership {
		m.membership = m.node.summary.Membership
		m.self = membership.FindMember(m.membership, m.raftID)
		m.quorum = membership.NewQuorum(m.membership)
		m.node.logger.Info("membership changed", "index", m.membership.Index, "members", membership.Format(m.membership))
	}
	m.startSyncLeases()
	m.accessHistory, m.appliedIndex = m.accessHistory.AddSummary(m.appliedIndex, m.node.summary), m.node.summary.Index
	m.releasedFloor.ObserveApplied(m.node.summary.Index, m.node.summary.Floor)
	m.leases.SetApplied(m.node.getLeaseClock(), exchange.Applied{
		Index: m.node.summary.Index, Hash: truncateHash(m.node.summary.Hash), OutcomeHash: m.node.summary.GetOutcomeHash(),
		Membership: m.membership, Quorum: m.quorum, IsGrantor: membership.IsGrantor(m.self),
	})
	m.compareDigest(m.raftID, m.getLocalDigest())
}

// isServing reports whether the replica may answer: it is a voter whose rejoin
// is complete, or a check replica.
func (m *raftMember) isServing() bool {
	if m.self.GetRole() == wire.Member_LEARNER {
		node := membership.FindNode(m.node.nodes, m.node.config.Node)
		return node != nil && !node.Voter
	}
	return m.self.GetRole() == wire.Member_VOTER
}

func (m *raftMember) isLeader() bool { return m.leadership != nil }

func (m *raftMember) getRole() recovery.Role {
	switch leaderID, _ := m.getLeader(); {
	case m.isLeader():
		return recovery.RoleLeader
	// A learner never campaigns, so Raft remembers its leader forever.
	case leaderID != raft.None && m.node.tick-m.consensus.leader.HeardAt <= leaderSilenceTimeout:
		return recovery.RoleFollower
	default:
		return recovery.RoleLeaderless
	}
}

// getLeader returns the leader's Raft ID and node name, or zero values.
func (m *raftMember) getLeader() (raftID uint64, node string) {
	if m.consensus == nil || m.consensus.leader.RaftID == raft.None {
		return 0, ""
	}
	return m.consensus.leader.RaftID, m.findNodeName(m.consensus.leader.RaftID)
}

// getLeaderSender returns a function that sends to the leader, or nil without one.
func (m *raftMember) getLeaderSender() func(*wire.Envelope) {
	raftID, node := m.getLeader()
	if node == "" {
		return nil
	}
	return func(envelope *wire.Envelope) { m.sendTo(node, raftID, envelope) }
}

// findNodeName returns the node that has raftID, or "". A replica that
// lags must be able to answer a leader that is missing from its own membership.
func (m *raftMember) findNodeName(raftID uint64) string {
	if member := membership.FindMember(m.membership, raftID); member != nil {
		return member.Node
	}
	for _, node := range m.node.nodes {
		if m.node.peers.GetPeer(node.Name).RaftID == raftID {
			return node.Name
		}
	}
	return ""
}

// sendTo queues envelope for the process of node that has raftID.
func (m *raftMember) sendTo(node string, raftID uint64, envelope *wire.Envelope) {
	envelope.FromRaftId = m.raftID
	envelope.FromIncarnation = m.holderIncarnation
	envelope.ToRaftId = raftID
	m.attachEndorsement(node, envelope)
	if m.isLeader() {
		envelope.ProposalReceipts = m.leadership.takeReceipts(raftID)
	}
	m.node.queueEnvelope(node, envelope)
}

func (m *raftMember) handleEnvelope(from string, envelope *wire.Envelope) {
	peer := m.node.peers.GetPeer(from)
	peer.RaftID, peer.Incarnation = envelope.FromRaftId, envelope.FromIncarnation
	sender := exchange.Identity{RaftID: envelope.FromRaftId, HolderID: lease.HolderID{Node: from, Incarnation: envelope.FromIncarnation}}
	sender.Endorsements = m.decodeEndorsement(from, envelope.Endorsement)
	m.node.forwarder.HandleReceipts(m.node.tick, envelope.ProposalReceipts)
	switch body := envelope.Body.(type) {
	case *wire.Envelope_Raft:
		m.handleRaftMessage(sender, body.Raft, envelope.PrecedingHash)
	case *wire.Envelope_AppendConflict:
		m.node.links.ObserveRollback()
	case *wire.Envelope_ConditionalCommit:
		m.handleConditionalCommit(body.ConditionalCommit)
	case *wire.Envelope_RelayRequest:
		m.handleRelayRequest(body.RelayRequest, envelope.PrecedingHash)
	case *wire.Envelope_RelayedAppend:
		m.handleRelayedAppend(sender, body.RelayedAppend, envelope.PrecedingHash)
	case *wire.Envelope_LeaseRequest:
		m.handleLeaseRequest(sender, body.LeaseRequest)
	case *wire.Envelope_LeaseReply:
		m.handleLeaseReply(sender, body.LeaseReply)
	case *wire.Envelope_LeaseReturn:
		m.leases.HandleReturn(sender, body.LeaseReturn)
	case *wire.Envelope_ExitNotice:
		m.handleExitNotice(body.ExitNotice)
	case *wire.Envelope_Progress:
		m.leases.HandleProgress(m.node.getLeaseClock(), sender, body.Progress)
	case *wire.Envelope_Proposal:
		if m.isLeader() {
			m.leadership.handleProposal(sender, body.Proposal)
		}
	case *wire.Envelope_ProposalRefusal:
		m.node.forwarder.HandleRefusal(body.ProposalRefusal)
	}
}

func (m *raftMember) advanceTimers() {
	if m.isLeader() {
		for range m.node.getElectionInput().GetLeaderTickCount() {
			m.consensus.raft.Tick()
		}
	} else if m.consensus != nil && m.isElectionTickDue() {
		m.consensus.raft.Tick()
	}
	m.advanceElection()
	m.tickLeases()
	m.catchUpWithoutLeader()
	if m.isLeader() {
		m.leadership.evaluateHandover()
		m.leadership.advanceMembership()
		m.leadership.collectReceipts()
	}
}

func (m *raftMember) flushPendingWork() {
	if !m.node.forwarder.IsIdle() {
		if send := m.getLeaderSender(); send != nil {
			m.node.forwarder.SendWrites(m.node.tick, m.consensus.leader.Term, send)
		}
	}
	m.processReady()
	m.flushLeases()
	if m.node.isFlushRateLimited {
		return
	}
	sequenced := m.isLeader() && m.leadership.appendEntry()
	if sequenced {
		m.processReady()
	}
	requested := m.sendRequestedRound()
	if sequenced || requested {
		m.node.isFlushRateLimited = true
		m.node.environment.StartCooldown()
	}
}
