package exchange

import (
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/lease"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/peers"
	"polaris.example/grantd/internal/protocol/relay"
	"polaris.example/grantd/internal/protocol/sublease"
	"polaris.example/grantd/internal/wire"
)

// This file derives from the measured round trips when to report an index and when to acknowledge
// a write. A wrong estimate costs latency, and never an answer. See journal/decisions/racing-checks.md.

const (
	// maxTimedDelay bounds each predicted one-way delay, and so the cost of a wrong estimate.
	maxTimedDelay = 50 * time.Millisecond
	// arrivalMargin is the jitter that an acknowledgement allows for, and silenceMargin
	// how late another holder's report must be before this one holds its own back.
	arrivalMargin = 2 * time.Millisecond
	silenceMargin = 20 * time.Millisecond
	// minConfirmerReportDelay lets the other replicas of the site apply an entry first. All their checks would otherwise wait for that.
	minConfirmerReportDelay = 2 * time.Millisecond
)

// reportTiming is recomputed at each tick. The zero value delays nothing.
type reportTiming struct {
	isEnabled, isCheckReplica bool
	// isBulkLoad is the leader's statement that the time of an apply cannot be predicted. See journal/decisions/bulk-pacing.md.
	isBulkLoad bool
	// reportDelay is the time from applying an entry to reporting it.
	reportDelay time.Duration
	// subleaseDelay is the part of it that this replica's own subleases require.
	subleaseDelay time.Duration
	// relayDelay is how much later than a voter a check replica may learn of a release. It is 0 without any.
	relayDelay time.Duration
	// maxRoundTrip is that to the farthest live voter.
	maxRoundTrip time.Duration
	// commit is what this replica advertises. It may be nil.
	commit *wire.CommitTiming
}

func (e *Exchange) getOneWayDelay(roundTrip time.Duration) time.Duration {
	return min(max(roundTrip/2, 0), e.getMaxTimedDelay())
}

func (e *Exchange) getMaxTimedDelay() time.Duration {
	return maxTimedDelay + e.delays.Cluster.ToDuration()/2
}

// Topology is what the timing of reports depends on, besides the round trips.
type Topology struct {
	Nodes []*pb.Node
	// Leader is empty if none is known.
	Leader string
	// HasSyncLeases is true if an early commit takes four voters.
	HasSyncLeases bool
	// These describe this replica.
	IsCheckReplica, HasSubleases, HasConfirmers, IsSequencingBulkLoad bool
}

// DisableTiming makes reports and acknowledgements due at once, until the next UpdateTiming.
func (e *Exchange) DisableTiming() {
	e.timing = reportTiming{}
	e.reporter.CancelDelays()
	e.propagation = lease.Propagation{}
}

// UpdateTiming recomputes the delay of reports.
func (e *Exchange) UpdateTiming(tick clock.Ticks, topology Topology) {
	e.timing = reportTiming{isCheckReplica: topology.IsCheckReplica}
	// slack is how long every other voter waits for its farthest holder after this one's report has arrived.
	slack, subleaseDelay := e.getMaxTimedDelay(), time.Duration(0)
	var roundTrips []time.Duration
	for _, node := range topology.Nodes {
		peer := e.peers.GetPeer(node.Name)
		if peer.IsReachable(tick) {
			subleaseDelay = max(subleaseDelay, peer.SubleaseDelay)
		}
		if !node.Voter {
			e.timing.relayDelay = max(minProgressInterval, relay.GetProgressInterval(len(topology.Nodes)))
		}
		if peers.IsRecent(peer.RepliedAt, tick, quorumTimeout) {
			e.timing.maxRoundTrip = max(e.timing.maxRoundTrip, peer.RoundTrip)
			roundTrips = append(roundTrips, peer.RoundTrip)
			slack = min(slack, e.getOneWayDelay(peer.MaxRoundTrip-peer.RoundTrip))
		}
	}
	e.timing.commit = e.predictCommitTiming(tick, topology, roundTrips, slack)
	e.timing.isBulkLoad = e.timing.commit.GetBulkLoad()
	lead := e.getReportLead(e.timing.commit, 0, e.timing.maxRoundTrip, leaderCommit)
	if topology.Leader != e.self.Node {
		leader := e.peers.GetPeer(topology.Leader)
		e.timing.isBulkLoad = leader.CommitTiming.GetBulkLoad()
		lead = e.getReportLead(leader.CommitTiming, leader.RoundTrip, leader.MaxRoundTrip, e.predictCommitKind(tick, topology))
	}
	if topology.IsCheckReplica {
		// Its report waits at the relay.
		slack = 0
	}
	if topology.HasSubleases {
		e.timing.subleaseDelay = max(0, sublease.MaxDuration-lead-slack/2)
	}
	e.timing.isEnabled, e.timing.reportDelay = true, max(0, lead+slack/2+max(subleaseDelay, e.timing.subleaseDelay))
	if topology.HasConfirmers {
		e.timing.reportDelay = max(e.timing.reportDelay, minConfirmerReportDelay)
	}
}

// observeReport records the report of a holder that this replica reaches as peer, or of its own with a zero round trip.
func (e *Exchange) observeReport(now time.Duration, holder lease.HolderID, index uint64, holding bool, peer *peers.Peer) {
	e.grantor.ObserveReport(holder, index, holding)
	if firstIndex := e.release.ObserveReport(holder.Incarnation, index); firstIndex != 0 && e.timing.isEnabled && !e.timing.isCheckReplica {
		delay := e.getOneWayDelay(peer.MaxRoundTrip - e.estimateRoundTrip(peer))
		e.propagation.ObserveReport(firstIndex, now+delay+arrivalMargin+e.timing.relayDelay)
	}
}

// estimateRoundTrip takes the round trip to a check replica, which answers no round, for that to its relay.
func (e *Exchange) estimateRoundTrip(peer *peers.Peer) time.Duration {
	if peer.RelayRaftID != 0 {
		if voter := membership.FindMember(e.applied.Membership, peer.RelayRaftID); voter != nil {
			return e.peers.GetPeer(voter.Node).RoundTrip
		}
	}
	return peer.RoundTrip
}

// observeAnnouncement gives a check replica a voter's prediction. It gets the reports too late to make its own.
func (e *Exchange) observeAnnouncement(now time.Duration, progress *wire.Progress, peer *peers.Peer) {
	if progress.GetReleasedIndex() > e.announcedIndex && e.timing.isCheckReplica {
		delay := e.getOneWayDelay(2*time.Duration(progress.PropagationNanos) - peer.RoundTrip)
		e.propagation.ObserveReport(e.announcedIndex+1, now+delay)
	}
	e.announcedIndex = max(e.announcedIndex, progress.GetReleasedIndex())
}

// advanceReport is the only place that raises reportedIndex. While an honored holder is silent
// nothing can be released, so a further report would only make more checks wait for its lease to end.
func (e *Exchange) advanceReport(now time.Duration, reportLimit uint64) {
	overdueIndex := e.reporter.FindOverdueIndex(e.releasedIndex, now-e.getOneWayDelay(e.timing.maxRoundTrip)-silenceMargin)
	e.isHoldingReport = overdueIndex != 0 && e.timing.isEnabled && !e.timing.isBulkLoad && e.grantor.IsReportMissing(overdueIndex)
	if !e.isHoldingReport {
		if e.timing.isBulkLoad {
			// A replica that is slow to apply the load would otherwise prolong the waits of racing checks here.
			reportLimit = min(reportLimit, e.grantor.GetCommonAppliedIndex(e.self.Node))
		}
		e.reportedIndex = e.reporter.AdvanceReported(now, reportLimit)
		// A report that is already due waits for a sublease, whose end has its own timer.
		if dueAt, isScheduled := e.reporter.GetNextDueTime(); isScheduled && dueAt > now {
			e.effects.RequestWakeup(now, dueAt)
		}
	}
	e.observeReport(now, e.self.HolderID, e.reportedIndex, e.isHoldingReport, &peers.Peer{MaxRoundTrip: e.timing.maxRoundTrip})
}

// advanceAcknowledged follows releasedIndex once the other voters are predicted to know of it.
func (e *Exchange) advanceAcknowledged(now time.Duration, hasPendingWrites bool) {
	index, nextAt := e.propagation.GetKnownIndex(now, e.releasedIndex)
	if e.acknowledgedIndex = index; e.timing.isCheckReplica {
		e.acknowledgedIndex = min(index, e.announcedIndex)
	}
	if index < e.releasedIndex && hasPendingWrites {
		e.effects.RequestWakeup(now, nextAt)
	}
}
