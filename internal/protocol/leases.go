package protocol

import (
	"time"

	"polaris.example/grantd/internal/protocol/exchange"
	"polaris.example/grantd/internal/protocol/lease"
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

func (m *raftMember) newExchange() *exchange.Exchange {
	n := m.node
	lastIndex, _ := n.disk.getLogPosition()
	return exchange.New(exchange.Config{
		Self:      exchange.Identity{HolderID: lease.HolderID{Node: n.config.Node, Incarnation: m.holderIncarnation}, RaftID: m.raftID},
		Durations: lease.GetDurations(n.config.MayFreeze),
		Holder:    lease.NewHolder(n.sentRound, n.summary.Index),
		Grantor:   lease.NewGrantor(&n.timebases, n.getLeaseClock(), n.summary.Index, lastIndex),
		Peers:     n.peers,
		Effects:   leaseEffects{m},
	})
}

func (m *raftMember) hasQuorum() bool { return m.leases.HasQuorum(m.node.tick) }

func (m *raftMember) tickLeases() {
	n := m.node
	hasClock := n.getClockFailure() == nil
	if n.config.DisableLeases || n.stopping || n.timebases.HasDisagreement() || !hasClock {
		m.leases.DisableTiming()
	} else {
		_, leader := m.getLeader()
		m.leases.UpdateTiming(n.tick, exchange.Topology{
			Nodes: n.nodes, Leader: leader, HasSyncLeases: m.sync.table.HasResumableVoter(),
			IsCheckReplica: m.isCheckReplica(), HasSubleases: !n.parent.ledger.IsEmpty(),
			IsSequencingBulkLoad: m.isLeader() && m.leadership.sequencer.IsBulkLoad(n.tick),
		})
	}
	m.leases.SampleLag(n.tick)
	if !hasClock {
		m.leases.ReturnLeases()
	}
	if n.tick%roundInterval == 0 {
		m.sendRound()
		m.sendDeferredAcknowledgement()
	}
}

func (m *raftMember) flushLeases() {
	n := m.node
	hasConfirmedRound := m.leases.Flush(n.getLeaseClock(), exchange.Local{
		Tick: n.tick, NodeCount: len(n.nodes), IsCheckReplica: m.isCheckReplica(), RelayRaftID: m.selectRelay(),
		ReportLimit: n.parent.limitReport(n.summary.Index), HasPendingWrites: !n.forwarder.IsIdle(), Endorsement: m.getEndorsements().Release,
	})
	if hasConfirmedRound {
		n.isDiskProved = true
		n.links.ObserveConfirmedRound(m.leases.GetConfirmedRound())
	}
	m.restoreTrust()
}

func (m *raftMember) sendRequestedRound() bool {
	if !m.node.views.IsRoundRequested() {
		return false
	}
	m.sendRound()
	return true
}

func (m *raftMember) sendRound() {
	n := m.node
	// A call that can count this round has arrived before the nonce exists, so no memory image contains the nonce without the call.
	n.views.CloseRound(n.sentRound + 1)
	nonce := n.environment.DrawNonce()
	isClockValid := n.getClockFailure() == nil && !n.stopping
	cluster := n.getElectionInput()
	n.sentRound = m.leases.SendRound(n.environment.ReadClocks(), nonce, &wire.LeaseRequest{
		LeaseRequested:           isClockValid && m.isServing() && !n.config.DisableLeases,
		ClockValid:               isClockValid,
		LeaderCostNanos:          int64(cluster.GetLeaderCost(m.hasQuorum())),
		UnlinkedVoters:           cluster.ListUnlinkedVoters(),
		OutsideConnectedMajority: !cluster.IsInConnectedMajority(),
		RelayRaftId:              m.selectRelay(),
	})
}

func (m *raftMember) handleLeaseRequest(from exchange.Identity, request *wire.LeaseRequest) {
	n := m.node
	n.peers.GetPeer(from.Node).ObserveRequest(n.tick, request)
	reply := m.leases.HandleRequest(n.getLeaseClock(), from, request)
	if reply == nil {
		return
	}
	now := n.environment.ReadClocks()
	reply.Evidence = n.tracker.GetLocalEvidence(now)
	reply.Baseline = n.tracker.GetBaseline(now)
	reply.LowerBoundUnixNanos = int64(n.tracker.GetSavedLowerBound(now))
	m.attachLogPosition(reply)
	m.sendTo(from.Node, from.RaftID, &wire.Envelope{Body: &wire.Envelope_LeaseReply{LeaseReply: reply}})
}

func (m *raftMember) handleLeaseReply(from exchange.Identity, reply *wire.LeaseReply) {
	n := m.node
	round, sentAt := m.leases.HandleReply(n.getLeaseClock(), from, reply)
	if round == 0 {
		return
	}
	if n.links.HasUntrustedVoter() {
		m.coverage.ObserveReply(from.RaftID, round, reply)
	}
	if leaderID, _ := m.getLeader(); from.RaftID == leaderID {
		m.entryAge.observeLeaderReply(reply.LastIndex, sentAt, n.summary.Index)
	}
	if from.Node != n.config.Node {
		now := n.environment.ReadClocks()
		if peer := n.peers.GetPeer(from.Node); round >= peer.MinRound {
			peer.ObserveRoundTrip(n.tick, now.MaxElapsedSince(sentAt))
		}
		n.tracker.ObserveBaseline(from.Node, reply.Baseline, sentAt, now)
		n.tracker.ObserveLowerBound(from.Node, reply, sentAt, now)
		n.tracker.ObserveRemote(from.Node, reply.Evidence, round, sentAt, now)
		n.estimate = nil
	}
}
