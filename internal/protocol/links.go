package protocol

import (
	"time"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/continuity"
	"polaris.example/grantd/internal/protocol/lease"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/peers"
	"polaris.example/grantd/internal/wire"
)

// This file connects package continuity, which keeps a resumed memory image out of every majority, to the Node.

// forgottenLeaseLifetime outlasts the leases that an image has granted and forgotten.
const forgottenLeaseLifetime = clock.Ticks(lease.MaxHonoredDuration / TickInterval)

func getMessageKind(envelope *wire.Envelope) continuity.Kind {
	switch envelope.Body.(type) {
	case *wire.Envelope_LinkHeartbeat:
		return continuity.Heartbeat
	case *wire.Envelope_Raft, *wire.Envelope_RelayRequest, *wire.Envelope_RelayedAppend:
		if !envelope.Urgent {
			return continuity.Append
		}
	}
	return continuity.Unordered
}

// observeLinkHeader reports whether the member may handle envelope.
func (n *Node) observeLinkHeader(from string, envelope *wire.Envelope) bool {
	if from == n.config.Node {
		return true
	}
	now := n.links.readSample()
	header := continuity.Header{
		FromEpoch: envelope.FromEpoch, ToEpoch: envelope.ToEpoch, Counter: envelope.LinkCounter,
		RunTime: time.Duration(envelope.RunTimeNanos), NeverResumes: envelope.NeverResumes,
	}
	if heartbeat := envelope.GetLinkHeartbeat(); heartbeat != nil {
		header.Timebases = clock.Reading{Host: time.Duration(heartbeat.HostNanos), Counter: time.Duration(heartbeat.CounterNanos)}
		header.HasUnexplainedStep = heartbeat.HasUnexplainedStep
		n.clocks.tracker.ObserveReplacement(from, heartbeat.Baseline, now.Reading)
		n.peers.GetPeer(from).ExtraDelay = peers.NewExtraDelay(time.Duration(heartbeat.ExtraDelayNanos))
		n.trust.observeHeartbeat(from, heartbeat)
		if heartbeat.HasUnexplainedStep {
			n.clocks.tracker.ObservePeerStep()
		}
	}
	isTrusted := n.links.ObserveMessage(from, header, getMessageKind(envelope), now, n.sentRound)
	if states := envelope.GetLinkHeartbeat().GetSyncStates(); isTrusted && n.member != nil && len(states) > 0 {
		n.member.syncLeases.ObserveStates(from, states)
	}
	if n.member != nil && envelope.GetLeaseReply() != nil {
		n.member.discardRepliesOfImages()
	}
	return isTrusted
}

// discardRepliesOfImages keeps a reply that reveals an image from completing a majority with that image.
func (m *raftMember) discardRepliesOfImages() {
	for _, member := range m.Membership.Members {
		if member.Role != wire.Member_LEARNER && m.node.links.IsBehind(member.Node) {
			m.leases.DiscardReplies(member.RaftId)
			m.coverage.DiscardReplies(member.RaftId)
			m.leaderCoverage.DiscardReplies(member.RaftId)
		}
	}
}

func (m *raftMember) attachLogPosition(reply *wire.LeaseReply) {
	if m.consensus != nil {
		leader, _ := m.consensus.GetLeader()
		reply.LastIndex, reply.Term, reply.LeaderRaftId = m.consensus.GetLastIndex(), leader.Term, leader.RaftID
	} else {
		reply.LastIndex, _ = m.node.disk.GetLogPosition()
		reply.Term = m.node.disk.GetMetadata().Term
	}
}

// attachAcknowledgements gives recovery.LeaderCoverage its input, if this replica leads.
func (m *raftMember) attachAcknowledgements(reply *wire.LeaseReply) {
	if !m.isLeader() {
		return
	}
	indexes := m.leadership.consensus.GetAcknowledgedIndexes()
	for _, member := range m.Membership.Members {
		if membership.IsGrantor(member) {
			reply.Acknowledgements = append(reply.Acknowledgements, &wire.AcknowledgedIndex{RaftId: member.RaftId, Index: indexes[member.RaftId]})
		}
	}
}

// restoreTrust trusts the ignored voters that can no longer undo an entry by what they may have forgotten.
func (m *raftMember) restoreTrust() {
	if !m.node.links.HasUntrustedVoter() {
		return
	}
	covered := m.coverage.AdvanceRound(m.Membership, m.node.summary.Index)
	leaderRound := m.leaderCoverage.AdvanceRound(m.Membership, m.node.summary.Index, m.node.links.isIgnored)
	for _, voter := range m.node.links.ListVoters() {
		m.node.links.RestoreTrust(voter, leaderRound, forgottenLeaseLifetime)
		if covered.CoversAll || covered.LeaderID != 0 && voter == m.findNodeName(covered.LeaderID) {
			m.node.links.RestoreTrust(voter, covered.Round, forgottenLeaseLifetime)
		} else {
			m.node.links.RestoreTrust(voter, covered.EarlierRound, forgottenLeaseLifetime)
		}
	}
}

func (n *Node) tickLinks() {
	hasQuorum := n.member != nil && n.member.hasQuorum()
	if hasQuorum || n.member == nil {
		n.driver.quorumLostAt = n.tick
	}
	n.links.SetExtraDelay(n.delays.Own.ToTicks())
	wasStopped := n.links.Tick(n.links.readSample(), hasQuorum)
	if wasStopped {
		n.links.isDiskProved = false
		n.links.saveDiskProof()
	}
	if n.tick%heartbeatInterval == 0 && n.phase != phaseStarting && !n.links.IsRolledBack() {
		n.sendLinkHeartbeats()
	}
	if !n.diskWork.IsBusy() {
		n.driver.retireIfDiscontinuous()
	}
}

// sendLinkHeartbeats saves the counters before Flush sends them.
func (n *Node) sendLinkHeartbeats() {
	var syncLeases []byte
	if n.member != nil {
		syncLeases = n.member.startSyncRound()
	}
	n.links.savePage(syncLeases)
	now := n.links.readSample()
	timebases := n.links.GetTimebases(now)
	baseline := n.clocks.tracker.GetBaseline(now.Reading)
	for _, node := range n.links.ListPeers() {
		body := &wire.Envelope_LinkHeartbeat{LinkHeartbeat: &wire.LinkHeartbeat{
			HostNanos: int64(timebases.Host), CounterNanos: int64(timebases.Counter),
			HasUnexplainedStep: n.links.HasUnexplainedStep(), Baseline: baseline, ExtraDelayNanos: int64(n.delays.Own),
			TrustEpoch: n.trust.getVersion().Epoch, TrustGeneration: n.trust.getVersion().Generation,
		}}
		if n.member != nil {
			body.LinkHeartbeat.SyncStates = n.member.syncLeases.ListStates(node)
		}
		n.queueEnvelope(node, &wire.Envelope{Body: body})
	}
	n.driver.announceFork()
}
