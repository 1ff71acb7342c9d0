package protocol

import (
	"time"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/continuity"
	"polaris.example/grantd/internal/protocol/lease"
	"polaris.example/grantd/internal/protocol/recovery"
	"polaris.example/grantd/internal/wire"
)

// This file connects package continuity, which keeps a resumed memory image out of every majority, to the Node.

// forgottenLeaseLifetime outlasts the leases that an image has granted and forgotten.
const forgottenLeaseLifetime = clock.Ticks(lease.MaxHonoredDuration / TickInterval)

func (n *Node) readSample() continuity.Sample {
	return continuity.Sample{Reading: n.environment.ReadClocks(), WitnessRunTime: n.environment.GetWitnessRunTime()}
}

// loadLinks returns the previous process's isDiskProved, unless the machine has been stopped since.
func (n *Node) loadLinks(options NodeOptions) (wasDiskProved bool) {
	// If the mark is outdated, a later process ran without this page, whose counters would make the machine appear to be a memory image.
	if metadata := n.disk.GetMetadata(); !recovery.IsMarkOutdated(options.Mark, metadata.Token, metadata.PreviousToken) {
		n.links.LoadState(options.Links)
		n.savedSyncLeases = options.Links.GetSyncLeases()
	}
	wasStopped := n.links.Tick(n.readSample(), false)
	return options.Links.HasDiskProof() && !wasStopped
}

// saveLinks stores the links and the sync leases in the witness page, for the next process.
func (n *Node) saveLinks() {
	n.savedLinks = append(n.links.EncodeState(), n.encodeSyncLeases()...)
	n.saveDiskProof()
}

// saveDiskProof keeps isDiskProved across a crash in a cold start, when the disk has no Raft ID for the mark to prove.
func (n *Node) saveDiskProof() {
	n.environment.WriteLinks(continuity.AppendDiskProof(n.savedLinks, n.isDiskProved))
}

func (n *Node) attachLinkHeader(node string, envelope *wire.Envelope) {
	now := n.readSample()
	header := n.links.GetHeader(node, now)
	envelope.FromEpoch = header.FromEpoch
	envelope.ToEpoch = header.ToEpoch
	envelope.LinkCounter = header.Counter
	envelope.RunTimeNanos = int64(header.RunTime)
	envelope.NeverResumes = header.NeverResumes
}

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
	now := n.readSample()
	header := continuity.Header{
		FromEpoch: envelope.FromEpoch, ToEpoch: envelope.ToEpoch, Counter: envelope.LinkCounter,
		RunTime: time.Duration(envelope.RunTimeNanos), NeverResumes: envelope.NeverResumes,
	}
	if heartbeat := envelope.GetLinkHeartbeat(); heartbeat != nil {
		header.Timebases = clock.Reading{Host: time.Duration(heartbeat.HostNanos), Counter: time.Duration(heartbeat.CounterNanos)}
		header.HasUnexplainedStep = heartbeat.HasUnexplainedStep
		n.tracker.ObserveReplacement(from, heartbeat.Baseline, now.Reading)
		if heartbeat.HasUnexplainedStep {
			n.tracker.ObservePeerStep()
		}
	}
	isTrusted := n.links.ObserveMessage(from, header, getMessageKind(envelope), now, n.sentRound)
	if states := envelope.GetLinkHeartbeat().GetSyncStates(); isTrusted && len(states) > 0 {
		n.observeSyncStates(from, states)
	}
	if n.member != nil && envelope.GetLeaseReply() != nil {
		n.member.discardRepliesOfImages()
	}
	return isTrusted
}

// discardRepliesOfImages keeps a reply that reveals an image from completing a majority with that image.
func (m *raftMember) discardRepliesOfImages() {
	for _, member := range m.membership.Members {
		if member.Role != wire.Member_LEARNER && m.node.links.IsBehind(member.Node) {
			m.leases.DiscardReplies(member.RaftId)
			m.coverage.DiscardReplies(member.RaftId)
		}
	}
}

func (m *raftMember) attachLogPosition(reply *wire.LeaseReply) {
	if c := m.consensus; c != nil {
		reply.LastIndex = c.lastIndex
		reply.Term, reply.LeaderRaftId = c.leader.Term, c.leader.RaftID
	} else {
		reply.LastIndex, _ = m.node.disk.getLogPosition()
		reply.Term = m.node.disk.GetMetadata().Term
	}
}

// restoreTrust trusts the ignored voters that can no longer undo an entry by what they may have forgotten.
func (m *raftMember) restoreTrust() {
	if !m.node.links.HasUntrustedVoter() {
		return
	}
	covered := m.coverage.AdvanceRound(m.membership, m.node.summary.Index)
	for _, voter := range m.node.links.ListVoters() {
		if covered.CoversAll || covered.LeaderID != 0 && voter == m.findNodeName(covered.LeaderID) {
			m.node.links.RestoreTrust(voter, covered.Round, forgottenLeaseLifetime)
		}
	}
}

func (n *Node) tickLinks() {
	hasQuorum := n.member != nil && n.member.hasQuorum()
	if hasQuorum || n.member == nil {
		n.quorumLostAt = n.tick
	}
	wasStopped := n.links.Tick(n.readSample(), hasQuorum)
	if wasStopped {
		n.isDiskProved = false
		n.saveDiskProof()
	}
	if n.tick%heartbeatInterval == 0 && n.started && !n.links.IsRolledBack() {
		n.sendLinkHeartbeats()
	}
	if !n.diskWork.acting && !n.diskWork.fetching {
		n.retireIfDiscontinuous()
	}
}

// sendLinkHeartbeats saves the counters before Flush sends them.
func (n *Node) sendLinkHeartbeats() {
	n.startSyncRound()
	n.saveLinks()
	now := n.readSample()
	timebases := n.links.GetTimebases(now)
	baseline := n.tracker.GetBaseline(now.Reading)
	for _, node := range n.links.ListPeers() {
		body := &wire.Envelope_LinkHeartbeat{LinkHeartbeat: &wire.LinkHeartbeat{
			HostNanos: int64(timebases.Host), CounterNanos: int64(timebases.Counter),
			HasUnexplainedStep: n.links.HasUnexplainedStep(), Baseline: baseline, SyncStates: n.listSyncStates(node),
		}}
		n.queueEnvelope(node, &wire.Envelope{Body: body})
	}
	n.announceFork()
}

// retireIfDiscontinuous gives up the Raft ID if this node may have forgotten what it promised under it.
// The links keep the evidence until that is durable, so that the next process finds it again after a failed sync.
func (n *Node) retireIfDiscontinuous() {
	switch {
	case n.links.IsRolledBack():
		n.logger.Warn("a peer has received messages that this node has forgotten, so the machine has resumed from a memory image")
		n.driver.markDiskOld(recovery.CauseRollback)
		n.diskWork.afterAction = n.links.ResetLinks
	case n.fork.isPending:
		n.driver.markDiskOld(recovery.CauseFork)
		n.fork.isPending = false
	case n.member != nil && n.member.conflictCause != "":
		n.driver.Retire(n.member.conflictCause)
	// Without a Raft ID the gap stays pending, because the candidate ID may have been used after the image was taken.
	case n.member != nil && n.links.HasMissedTime():
		n.logger.Warn("the machine did not run for several seconds, and may have resumed from a memory image", "max_gap", continuity.MaxGap)
		n.driver.Retire(recovery.CauseUnobservedTime)
		n.diskWork.afterAction = n.links.AcceptMissedTime
	}
}
