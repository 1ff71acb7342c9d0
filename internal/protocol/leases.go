package protocol

import (
	"time"

	"polaris.example/grantd/internal/protocol/exchange"
	"polaris.example/grantd/internal/protocol/lease"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/wire"
)

// This file gives package exchange its input and carries out its effects. Lease rounds
// also carry the hints for elections, clock evidence and log positions, which are added and read here.

// leaseEffects implements exchange.Effects.
type leaseEffects struct{ *raftMember }

func (e leaseEffects) Send(node string, raftID uint64, envelope *wire.Envelope) {
	e.sendTo(node, raftID, envelope)
}

func (e leaseEffects) SendAfterSubleases(node string, raftID uint64, envelope *wire.Envelope) {
	e.node.parent.ledger.DeferAction(func() { e.sendTo(node, raftID, envelope) })
}

func (e leaseEffects) RequestWakeup(now, at time.Duration) { e.node.requestWakeup(now, at) }

func (e leaseEffects) PublishView() { e.node.publishView() }

func (m *raftMember) newExchange() *exchange.Exchange {
	n := m.node
	lastIndex, _ := n.disk.GetLogPosition()
	return exchange.New(exchange.Config{
		Self:    exchange.Identity{HolderID: lease.HolderID{Node: n.config.Node, Incarnation: m.holderIncarnation}, RaftID: m.RaftID},
		Holder:  lease.NewHolder(n.sentRound, n.summary.Index),
		Grantor: lease.NewGrantor(&n.clocks.timebases, n.clocks.getLeaseClock(), n.summary.Index, lastIndex),
		Peers:   n.peers,
		Effects: leaseEffects{m},
	})
}

func (m *raftMember) hasQuorum() bool { return m.leases.HasQuorum(m.node.tick) }

func (m *raftMember) getLeaseDurations() lease.Durations {
	n := m.node
	// The guarantees of five voters bound the stale answers after an undeclared freeze by constant durations. Those are also
	// necessary while version 0.4.0 can be in the cluster, because its grantor lets a shorter request end a longer lease.
	if m.Quorum.GetFaultModel().GetQuorumOverlap() <= 1 {
		return lease.GetDurations(n.config.MayFreeze, 0)
	}
	durations := lease.GetDurations(n.config.MayFreeze, n.delays.Own)
	if !n.config.canUseCallerClocks() {
		return durations.OmitCallerMargin()
	}
	return durations
}

func (m *raftMember) tickLeases() {
	n := m.node
	m.sendOverdueReplies()
	m.leases.SetExtraDelays(n.delays)
	hasClock := n.clocks.getClockFailure() == nil
	if n.config.DisableLeases || n.stopping || n.clocks.timebases.HasDisagreement() || !hasClock {
		m.leases.DisableTiming()
	} else {
		_, leader := m.getLeader()
		m.leases.UpdateTiming(n.tick, exchange.Topology{
			Nodes: n.nodes, Leader: leader, HasSyncLeases: m.syncLeases.HasResumableVoter(),
			IsCheckReplica: m.isCheckReplica(), HasSubleases: !n.parent.ledger.IsEmpty(), HasConfirmers: n.config.HasConfirmers(),
			IsSequencingBulkLoad: m.isLeader() && m.leadership.sequencer.IsBulkLoad(n.tick),
		})
	}
	m.leases.SampleLag(n.tick)
	if !hasClock {
		m.leases.ReturnLeases()
	}
	if n.tick%roundInterval == 0 {
		m.leases.UpdateRoundPlan(n.tick, n.config.listConfirmers(n.nodes))
		m.sendRound(nil)
		if m.consensus != nil {
			m.consensus.SendDeferredAcknowledgement()
		}
	}
}

func (m *raftMember) flushLeases() {
	n := m.node
	hasConfirmedRound := m.leases.Flush(n.clocks.getLeaseClock(), exchange.Local{
		Tick:             n.tick,
		NodeCount:        len(n.nodes),
		IsCheckReplica:   m.isCheckReplica(),
		RelayRaftID:      m.selectRelay(),
		ReportLimit:      n.parent.limitReport(n.summary.Index),
		HasPendingWrites: !n.forwarder.IsIdle(),
		Endorsement:      m.syncLeases.GetEndorsements().Release,
	})
	if hasConfirmedRound {
		n.links.isDiskProved = true
		n.links.ObserveConfirmedRound(m.leases.GetConfirmedRound())
	}
	m.restoreTrust()
}

// sendRequestedRound sends a round if a call waits for one, unless the previous one is too recent.
func (m *raftMember) sendRequestedRound() {
	if n := m.node; n.roundRequests.TakeRequest(n.sentRound) {
		recipients, interval := m.leases.PlanRequestedRound(n.environment.ReadClocks(), n.tick, n.GetView().GetProvenRound())
		m.sendRound(recipients)
		n.environment.ScheduleEvent(interval, n.roundRequests.EndPause)
	}
}

func (m *raftMember) sendRound(recipients membership.Values) {
	n := m.node
	// A call that can count this round has arrived before the nonce exists, so no memory image contains the nonce without the call.
	n.views.CloseRound(n.sentRound + 1)
	nonce := n.environment.DrawNonce()
	isClockValid := n.clocks.getClockFailure() == nil && !n.stopping
	cluster := n.getCluster()
	n.sentRound = m.leases.SendRound(n.environment.ReadClocks(), nonce, m.getLeaseDurations(), recipients, &wire.LeaseRequest{
		LeaseRequested:           isClockValid && m.isServing() && !n.config.DisableLeases && !m.divergence.MayHaveDiverged(),
		ClockValid:               isClockValid,
		LeaderCostNanos:          int64(cluster.GetLeaderCost(m.hasQuorum())),
		UnlinkedVoters:           cluster.ListUnlinkedVoters(),
		OutsideConnectedMajority: !cluster.IsInConnectedMajority(),
		RelayRaftId:              m.selectRelay(),
		IgnoresVoter:             n.links.HasUntrustedVoter(),
	})
	n.probeWitness()
}

func (m *raftMember) handleLeaseRequest(from exchange.Identity, request *wire.LeaseRequest) {
	n := m.node
	n.peers.GetPeer(from.Node).ObserveRequest(n.tick, request)
	if m.divergence.MayHaveDiverged() {
		// A restarted replica has compared no hash yet, and would serve with this reply.
		return
	}
	reply := m.leases.HandleRequest(n.clocks.getLeaseClock(), from, request)
	if reply == nil {
		return
	}
	m.attachLogPosition(reply)
	if request.IgnoresVoter {
		m.attachAcknowledgements(reply)
	}
	m.sendReplyAfterProbe(from, reply)
}

func (m *raftMember) handleLeaseReply(from exchange.Identity, reply *wire.LeaseReply) {
	n := m.node
	round, sentAt := m.leases.HandleReply(n.clocks.getLeaseClock(), from, reply)
	if round == 0 {
		return
	}
	if n.links.HasUntrustedVoter() {
		m.coverage.ObserveReply(from.RaftID, round, reply)
		m.leaderCoverage.ObserveReply(from.RaftID, round, reply)
	}
	if leaderID, _ := m.getLeader(); from.RaftID == leaderID {
		m.entryAge.observeLeaderReply(reply.LastIndex, sentAt, n.summary.Index)
	}
	if from.Node != n.config.Node {
		now := n.environment.ReadClocks()
		if peer := n.peers.GetPeer(from.Node); round >= peer.MinRound {
			peer.ObserveRoundTrip(n.tick, now.MaxElapsedSince(sentAt))
		}
		n.clocks.tracker.ObserveBaseline(from.Node, reply.Baseline, sentAt, now)
		n.clocks.tracker.ObserveRemote(from.Node, reply.Evidence, m.getEvidenceRound(reply, round), sentAt, now)
		n.clocks.invalidateEstimate()
	}
}
