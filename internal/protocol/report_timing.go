package protocol

import (
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/protocol/lease"
	"polaris.example/grantd/internal/protocol/peers"
	"polaris.example/grantd/internal/protocol/sublease"
	"polaris.example/grantd/internal/wire"
)

// This file derives from the measured round trips when to report an index and when to acknowledge
// a write. A wrong estimate costs latency, and never an answer. See journal/racing-checks.md.

const (
	// maxTimedDelay bounds each predicted one-way delay, and so the cost of a wrong estimate.
	maxTimedDelay = 50 * time.Millisecond
	// arrivalMargin is the jitter that an acknowledgement allows for, and silenceMargin
	// how late another holder's report must be before this one holds its own back.
	arrivalMargin = 2 * time.Millisecond
	silenceMargin = 20 * time.Millisecond
)

// reportTiming is recomputed at each tick. The zero value delays nothing.
type reportTiming struct {
	isEnabled bool
	// isBulkLoad is the leader's statement that the time of an apply cannot be predicted. See journal/bulk-pacing.md.
	isBulkLoad bool
	// reportDelay is the time from applying an entry to reporting it.
	reportDelay time.Duration
	// subleaseDelay is the part of it that this replica's own subleases require.
	subleaseDelay time.Duration
	// maxRoundTrip is that to the farthest live voter.
	maxRoundTrip time.Duration
	// commit is what this replica advertises. It may be nil.
	commit *wire.CommitTiming
}

func getOneWayDelay(roundTrip time.Duration) time.Duration {
	return min(max(roundTrip/2, 0), maxTimedDelay)
}

func (l *leaseExchange) updateTiming() {
	n := l.node
	l.timing = reportTiming{}
	if n.config.DisableLeases || n.stopping || n.timebases.HasDisagreement() || n.getClockFailure() != nil {
		l.reporter.CancelDelays()
		l.propagation = lease.Propagation{}
		return
	}
	// slack is how long every other voter waits for its farthest holder after this one's report has arrived.
	slack, subleaseDelay := maxTimedDelay, time.Duration(0)
	var roundTrips []time.Duration
	for _, node := range n.nodes {
		peer := n.peers.GetPeer(node.Name)
		if peer.IsReachable(n.tick) {
			subleaseDelay = max(subleaseDelay, peer.SubleaseDelay)
		}
		if peers.IsRecent(peer.RepliedAt, n.tick, quorumTimeout) {
			l.timing.maxRoundTrip = max(l.timing.maxRoundTrip, peer.RoundTrip)
			roundTrips = append(roundTrips, peer.RoundTrip)
			slack = min(slack, getOneWayDelay(peer.MaxRoundTrip-peer.RoundTrip))
		}
	}
	l.timing.commit = l.predictCommitTiming(roundTrips, slack)
	l.timing.isBulkLoad = l.timing.commit.GetBulkLoad()
	lead := getReportLead(l.timing.commit, 0, l.timing.maxRoundTrip, false)
	if _, name := l.member.getLeader(); name != n.config.Node {
		leader := n.peers.GetPeer(name)
		l.timing.isBulkLoad = leader.CommitTiming.GetBulkLoad()
		lead = getReportLead(leader.CommitTiming, leader.RoundTrip, leader.MaxRoundTrip, !l.member.isCheckReplica())
	}
	if l.member.isCheckReplica() {
		// Its report waits at the relay.
		slack = 0
	}
	if !n.parent.ledger.IsEmpty() {
		l.timing.subleaseDelay = max(0, sublease.MaxDuration-lead-slack/2)
	}
	l.timing.isEnabled, l.timing.reportDelay = true, max(0, lead+slack/2+max(subleaseDelay, l.timing.subleaseDelay))
}

// predictCommitTiming returns the timing of a write under this replica as the leader, or nil without early commits.
func (l *leaseExchange) predictCommitTiming(roundTrips []time.Duration, slack time.Duration) *wire.CommitTiming {
	if len(roundTrips) < 2 || !l.node.canCommitEarly() {
		return nil
	}
	// The leader and its nearest voter lack one for a majority of five.
	slices.Sort(roundTrips)
	conditionalCommitAt, commitAt := roundTrips[0], roundTrips[1]
	// The leader's site applies last, but its report may use the slack.
	reportAt := max(conditionalCommitAt+l.timing.maxRoundTrip/2, commitAt-slack/2)
	if slices.ContainsFunc(l.node.nodes, func(node *pb.Node) bool { return !node.Voter }) {
		// A check replica completes no majority, so it waits for the leader's commit.
		reportAt = commitAt + l.timing.maxRoundTrip/2
	}
	return &wire.CommitTiming{
		ConditionalCommitNanos: int64(conditionalCommitAt), CommitNanos: int64(commitAt), ReportNanos: int64(reportAt),
		BulkLoad: l.member.isLeader() && l.member.leadership.sequencer.IsBulkLoad(l.node.tick),
	}
}

// getReportLead returns the time from a replica's apply of an entry to the reports of the holders that are
// farthest from each other. timing and maxRoundTrip are the leader's, and roundTrip is the replica's to the leader.
func getReportLead(timing *wire.CommitTiming, roundTrip, maxRoundTrip time.Duration, isVotingFollower bool) time.Duration {
	if timing == nil {
		// An entry is applied when the leader's commit message arrives, and last at the voter farthest from the leader.
		return getOneWayDelay(maxRoundTrip - roundTrip)
	}
	sentAt, conditionalCommitAt := time.Duration(timing.CommitNanos), time.Duration(timing.ConditionalCommitNanos)
	if isNearest := 2*roundTrip < sentAt+conditionalCommitAt; isVotingFollower && !isNearest {
		sentAt = conditionalCommitAt
	}
	return min(time.Duration(timing.ReportNanos)-sentAt-roundTrip/2, maxTimedDelay)
}

// observeReport records the report of a holder that this replica reaches as peer, or of its own with a zero round trip.
func (l *leaseExchange) observeReport(now time.Duration, holder lease.HolderID, index uint64, holding bool, peer *peers.Peer) {
	l.grantor.ObserveReport(holder, index, holding)
	if firstIndex := l.release.ObserveReport(holder.Incarnation, index); firstIndex != 0 && l.timing.isEnabled {
		l.propagation.ObserveReport(firstIndex, now+getOneWayDelay(peer.MaxRoundTrip-peer.RoundTrip)+arrivalMargin)
	}
}

// advanceReport is the only place that raises reportedIndex. While an honored holder is silent
// nothing can be released, so a further report would only make more checks wait for its lease to end.
func (l *leaseExchange) advanceReport(now time.Duration) {
	overdueIndex := l.reporter.FindOverdueIndex(l.releasedIndex, now-getOneWayDelay(l.timing.maxRoundTrip)-silenceMargin)
	l.holding = overdueIndex != 0 && l.timing.isEnabled && !l.timing.isBulkLoad && l.grantor.IsReportMissing(overdueIndex)
	if !l.holding {
		l.reportedIndex = l.reporter.AdvanceReported(now, l.getReportLimit())
		// A report that is already due waits for a sublease, whose end has its own timer.
		if dueAt, isScheduled := l.reporter.GetNextDueTime(); isScheduled && dueAt > now {
			l.node.requestWakeup(now, dueAt)
		}
	}
	self := lease.HolderID{Node: l.node.config.Node, Incarnation: l.member.holderIncarnation}
	l.observeReport(now, self, l.reportedIndex, l.holding, &peers.Peer{MaxRoundTrip: l.timing.maxRoundTrip})
}

// getReportLimit keeps a replica that is slow to apply a bulk load from prolonging the waits of racing checks here.
func (l *leaseExchange) getReportLimit() uint64 {
	limit := l.node.parent.limitReport(l.node.summary.Index)
	if l.timing.isBulkLoad {
		return min(limit, l.grantor.GetCommonAppliedIndex(l.node.config.Node))
	}
	return limit
}

// advanceAcknowledged follows releasedIndex once the other voters are predicted to know of it.
func (l *leaseExchange) advanceAcknowledged(now time.Duration) {
	index, nextAt := l.propagation.GetKnownIndex(now, l.releasedIndex)
	if l.acknowledgedIndex = index; index < l.releasedIndex && !l.node.forwarder.IsIdle() {
		l.node.requestWakeup(now, nextAt)
	}
}
