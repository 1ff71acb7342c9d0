package protocol

import (
	"cmp"

	"polaris.example/grantd/internal/protocol/check"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/consensus"
	"polaris.example/grantd/internal/protocol/divergence"
	"polaris.example/grantd/internal/protocol/election"
	"polaris.example/grantd/internal/protocol/exchange"
	"polaris.example/grantd/internal/protocol/lease"
	"polaris.example/grantd/internal/protocol/localdisk"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/recovery"
	"polaris.example/grantd/internal/protocol/synclease"
	"polaris.example/grantd/internal/wire"
)

// leaderSilenceTimeout is how long a silent leader still counts as one in recovery.
const leaderSilenceTimeout = 350 / clock.MillisecondsPerTick

// raftMember is the state of a Node under one Raft ID.
type raftMember struct {
	consensus.Member
	node *Node
	// holderIncarnation keys the leases that this member holds.
	holderIncarnation uint64

	// consensus is nil while a transfer is being installed.
	consensus *consensus.Raft
	// conflictCause is set if the log has an uncommitted entry of a memory image, which only a rejoin removes.
	conflictCause string
	// missedTime is set while the member ignores all peers, because its machine may have resumed from a memory image.
	missedTime *missedTime
	// placementBackoff outlasts the terms in which the member leads.
	placementBackoff election.PlacementBackoff

	// accessHistory is as of AppliedIndex.
	accessHistory *check.AccessHistory
	releasedFloor check.ReleasedFloor

	leases         *exchange.Exchange
	probedReplies  probedReplies
	coverage       recovery.Coverage
	leaderCoverage recovery.LeaderCoverage
	divergence     divergence.Detector
	entryAge       entryAge
	syncLeases     synclease.Guard
	// leadership is nil unless this replica leads.
	leadership *leadership
}

// newRaftMember returns the member for the Raft ID on the disk of n.
func newRaftMember(n *Node) *raftMember {
	m := &raftMember{node: n, holderIncarnation: n.random.Uint64()}
	m.RaftID, m.probedReplies.probedRoundIDs = n.disk.GetMetadata().RaftID, map[string]uint64{}
	m.leases, m.syncLeases, m.divergence.RaftID = m.newExchange(), m.newSyncLeases(), m.RaftID
	n.environment.SetExitNotice(&wire.ExitNotice{Node: n.config.Node, Incarnation: m.holderIncarnation})
	return m
}

// startConsensus starts Raft from a disk whose committed entries are all applied.
func (m *raftMember) startConsensus() {
	m.observeApplied()
	var err error
	m.consensus, err = consensus.Start(consensus.Config{
		Member: &m.Member, Disk: m.node.disk, DiskWork: m.node.diskWork, SyncLeases: m.syncLeases,
		Replica: consensusEffects{node: m.node, member: m}, Logger: m.node.logger,
	})
	if err != nil {
		m.node.environment.Halt(err)
	}
}

func (m *raftMember) stopConsensus() {
	if m.consensus != nil {
		m.consensus.Stop()
	}
	m.consensus, m.leadership = nil, nil
}

// observeApplied passes a new summary to the leases.
func (m *raftMember) observeApplied() {
	m.accessHistory = m.accessHistory.AddSummary(m.AppliedIndex, m.node.summary)
	if m.SetApplied(m.node.summary.Index, m.node.summary.Membership) {
		m.node.logger.Info("membership changed", "index", m.Membership.Index, "members", membership.Format(m.Membership))
	}
	if err := m.syncLeases.CheckMembership(m.Membership); err != nil {
		m.node.environment.Halt(err)
	}
	m.releasedFloor.ObserveApplied(m.node.summary.Index, m.node.summary.Floor)
	m.leases.SetApplied(m.node.clocks.getLeaseClock(), exchange.Applied{
		Index: m.node.summary.Index, Hash: localdisk.TruncateHash(m.node.summary.Hash), OutcomeHash: m.node.summary.GetOutcomeHash(),
		Membership: m.Membership, Quorum: m.Quorum, IsGrantor: membership.IsGrantor(m.Self),
	})
	m.compareDigest(m.RaftID, m.getLocalDigest())
}

// isServing reports whether the replica may answer: it is a voter whose rejoin is complete, or a check replica.
// A check replica continues to serve during its promotion.
func (m *raftMember) isServing() bool {
	return m.Self.GetRole() == wire.Member_VOTER || m.isCheckReplica() ||
		m.IsOutsideFiveVoters && membership.FindNode(m.node.nodes, m.node.config.Node) != nil
}

func (m *raftMember) isLeader() bool { return m.leadership != nil }

func (m *raftMember) getRole() recovery.Role {
	if m.isLeader() {
		return recovery.RoleLeader
	}
	if m.consensus != nil {
		// A learner never campaigns, so Raft remembers its leader forever.
		if leader, _ := m.consensus.GetLeader(); leader.RaftID != 0 && m.node.tick-leader.HeardAt <= leaderSilenceTimeout {
			return recovery.RoleFollower
		}
	}
	return recovery.RoleLeaderless
}

// getLeader returns the leader's Raft ID and node name, or zero values.
func (m *raftMember) getLeader() (raftID uint64, node string) {
	if m.consensus == nil {
		return 0, ""
	}
	leader, node := m.consensus.GetLeader()
	return leader.RaftID, node
}

// getLeaderSender returns a function that sends to the leader, or nil without one.
func (m *raftMember) getLeaderSender() func(*wire.Envelope) {
	raftID, node := m.getLeader()
	if node == "" {
		return nil
	}
	return func(envelope *wire.Envelope) { m.sendTo(node, raftID, envelope) }
}

func (m *raftMember) findNodeName(raftID uint64) string {
	return m.FindNodeName(m.node.getCluster(), raftID)
}

// sendTo queues envelope for the process of node that has raftID.
func (m *raftMember) sendTo(node string, raftID uint64, envelope *wire.Envelope) {
	envelope.FromRaftId = m.RaftID
	envelope.FromIncarnation = m.holderIncarnation
	envelope.ToRaftId = raftID
	m.syncLeases.AttachEndorsement(node, envelope)
	if m.isLeader() {
		envelope.ProposalReceipts = m.leadership.takeReceipts(raftID)
	}
	m.node.queueEnvelope(node, envelope)
}

// getProgress returns nil unless the body of envelope has one.
func getProgress(envelope *wire.Envelope) *wire.Progress {
	return cmp.Or(envelope.GetProgress(), envelope.GetLeaseRequest().GetProgress(), envelope.GetLeaseReply().GetProgress())
}

func (m *raftMember) handleEnvelope(from string, envelope *wire.Envelope) {
	peer := m.node.peers.GetPeer(from)
	peer.RaftID, peer.Incarnation = envelope.FromRaftId, envelope.FromIncarnation
	sender := exchange.Identity{RaftID: envelope.FromRaftId, HolderID: lease.HolderID{Node: from, Incarnation: envelope.FromIncarnation}}
	sender.Endorsements = m.syncLeases.DecodeEndorsements(from, envelope.Endorsement)
	m.node.forwarder.HandleReceipts(m.node.tick, envelope.ProposalReceipts)
	if progress := getProgress(envelope); progress != nil && m.consensus != nil {
		m.consensus.ObserveApplied(sender.RaftID, progress.AppliedIndex, progress.AppliedHash)
	}
	switch body := envelope.Body.(type) {
	case *wire.Envelope_Raft, *wire.Envelope_ConditionalCommit, *wire.Envelope_RelayedAppend,
		*wire.Envelope_PairCommit, *wire.Envelope_PartnerAcknowledgement:
		if m.consensus != nil {
			m.consensus.HandleEnvelope(sender, envelope)
		}
	case *wire.Envelope_AppendConflict:
		m.node.links.ObserveRollback()
	case *wire.Envelope_RelayRequest:
		m.handleRelayRequest(body.RelayRequest, envelope.PrecedingHash)
	case *wire.Envelope_LeaseRequest:
		m.handleLeaseRequest(sender, body.LeaseRequest)
	case *wire.Envelope_LeaseReply:
		m.handleLeaseReply(sender, body.LeaseReply)
	case *wire.Envelope_LeaseReturn:
		m.leases.HandleReturn(sender, body.LeaseReturn)
	case *wire.Envelope_ExitNotice:
		m.handleExitNotice(body.ExitNotice)
	case *wire.Envelope_Progress:
		m.leases.HandleProgress(m.node.clocks.getLeaseClock(), sender, body.Progress)
	case *wire.Envelope_Proposal:
		if m.isLeader() {
			m.leadership.handleProposal(sender, body.Proposal)
		}
	case *wire.Envelope_ProposalRefusal:
		m.node.forwarder.HandleRefusal(body.ProposalRefusal)
	}
}

func (m *raftMember) advanceTimers() {
	if m.consensus != nil {
		m.consensus.Tick()
	}
	m.tickLeases()
	m.catchUpWithoutLeader()
	leaderID, _ := m.getLeader()
	m.placementBackoff.ObserveLeader(leaderID, m.node.tick)
	if m.isLeader() {
		m.leadership.evaluateHandover()
		m.leadership.consensus.AdvanceMembership()
		m.leadership.collectReceipts()
	}
}

func (m *raftMember) flushPendingWork() {
	if !m.node.forwarder.IsIdle() {
		if send := m.getLeaderSender(); send != nil {
			leader, _ := m.consensus.GetLeader()
			m.node.forwarder.SendWrites(m.node.tick, leader.Term, send)
		}
	}
	if m.consensus != nil {
		m.consensus.ProcessReady()
	}
	m.flushLeases()
	if !m.node.isFlushRateLimited && m.isLeader() && m.leadership.appendEntry() {
		m.consensus.ProcessReady()
		m.node.isFlushRateLimited = true
		m.node.environment.StartCooldown()
	}
	m.sendRequestedRound()
}
