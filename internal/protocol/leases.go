package protocol

import (
	"time"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/lease"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/recovery"
	"polaris.example/grantd/internal/protocol/relay"
	"polaris.example/grantd/internal/protocol/sublease"
	"polaris.example/grantd/internal/wire"
)

// quorumTimeout is how long without a confirmed round a replica refuses calls
// at once, so that its clients fail over instead of waiting.
const quorumTimeout = 500 / clock.MillisecondsPerTick

// leaseExchange connects the lease cores of one Raft ID to the network: rounds here, and indexes in progress.go.
type leaseExchange struct {
	node   *Node
	member *raftMember

	holder      *lease.Holder
	grantor     *lease.Grantor
	release     *lease.Release
	reporter    lease.Reporter
	propagation lease.Propagation
	relayed     relay.Progress
	coverage    recovery.Coverage
	timing      reportTiming

	// Each is at most the applied index, and acknowledgedIndex <= releasedIndex.
	reportedIndex, clearedIndex, releasedIndex, acknowledgedIndex uint64
	promise                                                       lease.Promise
	// holding is true while reportedIndex is held back.
	holding bool
	// confirmedRound last rose at confirmedAt; 0 if it never did.
	confirmedRound uint64
	confirmedAt    clock.Ticks
	lag            applyLag

	// sentProgress is the latest progress message to the voters, and relayedIndex the released index
	// in that to check replicas. The times are on the lease clock.
	sentProgress      *wire.Progress
	relayedIndex      uint64
	sentAt, relayedAt time.Duration
}

func (l *leaseExchange) hasQuorum() bool {
	return l.confirmedAt != 0 && l.node.tick-l.confirmedAt <= quorumTimeout
}

func (l *leaseExchange) tickLeases() {
	l.updateTiming()
	l.lag.recordSample(l.node.tick, l.member.quorum)
	if l.node.getClockFailure() != nil {
		l.returnLeases()
	}
	if l.node.tick%roundInterval == 0 {
		l.sendRound()
		l.member.sendDeferredAcknowledgement()
	}
}

func (l *leaseExchange) sendRequestedRound() bool {
	if !l.node.roundRequested.Load() {
		return false
	}
	l.sendRound()
	return true
}

func (l *leaseExchange) sendRound() {
	l.node.roundRequested.Store(false)
	clockValid := l.node.getClockFailure() == nil && !l.node.stopping
	l.node.sentRound = l.holder.StartRound(l.node.environment.ReadClocks())
	cluster := l.node.getElectionInput()
	body := &wire.Envelope_LeaseRequest{LeaseRequest: &wire.LeaseRequest{
		Round:                    l.node.sentRound,
		LeaseRequested:           clockValid && l.member.isServing() && !l.node.config.DisableLeases,
		ExitGraceNanos:           int64(sublease.MaxDuration),
		HonoredNanos:             int64(lease.GetDurations(l.node.config.MayFreeze).Honored),
		Progress:                 l.getProgress(),
		ClockValid:               clockValid,
		LeaderCostNanos:          int64(cluster.GetLeaderCost(l.hasQuorum())),
		UnlinkedVoters:           cluster.ListUnlinkedVoters(),
		OutsideConnectedMajority: !cluster.IsInConnectedMajority(),
		CommitTiming:             l.timing.commit,
		RelayRaftId:              l.member.selectRelay(),
	}}
	for _, member := range l.member.membership.Members {
		if member.Role != wire.Member_LEARNER {
			l.member.sendTo(member.Node, member.RaftId, &wire.Envelope{Body: body})
		}
	}
}

func (l *leaseExchange) handleLeaseRequest(from sender, request *wire.LeaseRequest) {
	l.handleProgress(from, request.Progress)
	peer := l.node.peers.GetPeer(from.Node)
	peer.ObserveRequest(l.node.tick, request)
	if !membership.IsGrantor(l.member.self) {
		return
	}
	decoded := lease.Request{
		Round: request.Round, ReportedIndex: request.Progress.GetReportedIndex(), AppliedIndex: request.Progress.GetAppliedIndex(),
		ExitGrace: time.Duration(request.ExitGraceNanos),
	}
	if request.LeaseRequested && membership.FindMember(l.member.membership, from.raftID) != nil {
		decoded.HonoredDuration = time.Duration(request.HonoredNanos)
	}
	reply := l.grantor.HandleRequest(l.node.getLeaseClock(), from.HolderID, decoded)
	now := l.node.environment.ReadClocks()
	message := &wire.LeaseReply{
		HolderIncarnation: from.Incarnation,
		Round:             reply.Round,
		BarrierIndex:      reply.BarrierIndex,
		Granted:           reply.Granted,
		Progress:          l.getProgress(),
		Evidence:          l.node.tracker.GetLocalEvidence(now),
		Baseline:          l.node.tracker.GetBaseline(now),
	}
	l.member.attachLogPosition(message)
	l.member.sendTo(from.Node, from.raftID, &wire.Envelope{Body: &wire.Envelope_LeaseReply{LeaseReply: message}})
}

func (l *leaseExchange) handleLeaseReply(from sender, reply *wire.LeaseReply) {
	l.handleProgress(from, reply.Progress)
	sentAt, known := l.holder.GetSentAt(reply.Round)
	if !known || reply.HolderIncarnation != l.member.holderIncarnation {
		return
	}
	l.holder.ObserveReply(from.raftID, lease.Reply{Round: reply.Round, BarrierIndex: reply.BarrierIndex, Granted: reply.Granted})
	if l.node.links.HasUntrustedVoter() {
		l.coverage.ObserveReply(from.raftID, reply)
	}
	// A refused renewal means that writes wait for this replica. Returning the
	// lease ends their wait now instead of at its expiry.
	if !reply.Granted && l.holder.HasLease(from.raftID) {
		l.returnLease(from.Node, from.raftID)
	}
	if from.Node != l.node.config.Node {
		now := l.node.environment.ReadClocks()
		l.node.peers.GetPeer(from.Node).ObserveRoundTrip(l.node.tick, now.MaxElapsedSince(sentAt))
		l.node.tracker.ObserveBaseline(from.Node, reply.Baseline, sentAt, now)
		l.node.tracker.ObserveRemote(from.Node, reply.Evidence, reply.Round, sentAt, now)
		l.node.estimate = nil
	}
}

func (l *leaseExchange) returnLeases() {
	for _, member := range l.member.membership.Members {
		l.returnLease(member.Node, member.RaftId)
	}
}

func (l *leaseExchange) returnLease(node string, raftID uint64) {
	if round, honored := l.holder.ReturnLease(raftID); honored {
		// Checks here stop counting the lease at once, but agents count on it until their subleases end.
		l.node.parent.ledger.DeferAction(func() {
			l.member.sendTo(node, raftID, &wire.Envelope{Body: &wire.Envelope_LeaseReturn{LeaseReturn: &wire.LeaseReturn{Round: round}}})
		})
	}
}
