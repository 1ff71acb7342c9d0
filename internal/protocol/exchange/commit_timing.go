package exchange

import (
	"slices"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/earlycommit"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/peers"
	"polaris.example/grantd/internal/wire"
)

// This file predicts when each replica learns of a commit. A wrong prediction costs latency, and never an answer.

// commitKind is the earliest message from which a replica can learn of a commit.
type commitKind int

const (
	leaderCommit commitKind = iota
	conditionalCommit
	pairCommit
)

// hasVoterPair reports whether site has two voters that answer rounds.
func (e *Exchange) hasVoterPair(tick clock.Ticks, nodes []*pb.Node, site string) bool {
	count := 0
	for _, node := range nodes {
		if node.Voter && node.Site == site &&
			(node.Name == e.self.Node || peers.IsRecent(e.peers.GetPeer(node.Name).RepliedAt, tick, quorumTimeout)) {
			count++
		}
	}
	return count > 1
}

// predictCommitKind requires that this replica does not lead.
func (e *Exchange) predictCommitKind(tick clock.Ticks, topology Topology) commitKind {
	site := membership.FindNode(topology.Nodes, e.self.Node).GetSite()
	usesPairs := earlycommit.UsesPairCommits(e.applied.Quorum)
	switch {
	case usesPairs && site != membership.FindNode(topology.Nodes, topology.Leader).GetSite() && e.hasVoterPair(tick, topology.Nodes, site):
		return pairCommit
	case topology.IsCheckReplica && !usesPairs:
		return leaderCommit
	default:
		return conditionalCommit
	}
}

// predictCommitTiming returns the timing of a write under this replica as the leader, or nil with too few roundTrips.
func (e *Exchange) predictCommitTiming(
	tick clock.Ticks,
	topology Topology,
	roundTrips []time.Duration,
	slack time.Duration,
) *wire.CommitTiming {
	slices.Sort(roundTrips)
	if topology.HasSyncLeases && len(roundTrips) > 0 {
		roundTrips = roundTrips[1:]
	}
	requiredPeerCount := e.applied.Quorum.GetFaultModel().GetQuorumSize() - 1
	if requiredPeerCount < 2 || len(roundTrips) < requiredPeerCount {
		return nil
	}
	// A conditional commit leaves once the quorum lacks only one voter, and a pair commit once it lacks two.
	conditionalCommitAt, commitAt := roundTrips[requiredPeerCount-2], roundTrips[requiredPeerCount-1]
	var pairCommitAt time.Duration
	lastApplyAt := conditionalCommitAt + e.timing.maxRoundTrip/2
	if earlycommit.UsesPairCommits(e.applied.Quorum) {
		pairCommitAt = roundTrips[requiredPeerCount-3]
		lastApplyAt = e.predictLastApply(tick, topology.Nodes, pairCommitAt, conditionalCommitAt)
	} else if slices.ContainsFunc(topology.Nodes, func(node *pb.Node) bool { return !node.Voter }) {
		// A check replica completes no majority, so it waits for the leader's commit.
		lastApplyAt = commitAt + e.timing.maxRoundTrip/2
	}
	return &wire.CommitTiming{
		PairCommitNanos: int64(pairCommitAt), ConditionalCommitNanos: int64(conditionalCommitAt), CommitNanos: int64(commitAt),
		// The leader's site applies last, but its report may use the slack.
		ReportNanos: int64(max(lastApplyAt, commitAt-slack/2)),
		BulkLoad:    topology.IsSequencingBulkLoad,
	}
}

// predictLastApply returns when the last early commit arrives, if the leader sends the two kinds at the given times.
func (e *Exchange) predictLastApply(
	tick clock.Ticks,
	nodes []*pb.Node,
	pairCommitAt, conditionalCommitAt time.Duration,
) (at time.Duration) {
	for _, node := range nodes {
		switch peer := e.peers.GetPeer(node.Name); {
		case !peers.IsRecent(peer.RepliedAt, tick, quorumTimeout):
		case e.hasVoterPair(tick, nodes, node.Site):
			at = max(at, pairCommitAt+peer.RoundTrip/2)
		default:
			at = max(at, conditionalCommitAt+peer.RoundTrip/2)
		}
	}
	return at
}

// getReportLead returns the time from a replica's apply of an entry to the reports of the holders that are
// farthest from each other. timing and maxRoundTrip are the leader's, and roundTrip is the replica's to the leader.
func (e *Exchange) getReportLead(timing *wire.CommitTiming, roundTrip, maxRoundTrip time.Duration, kind commitKind) time.Duration {
	if timing == nil {
		// An entry is applied when the leader's commit message arrives, and last at the voter farthest from the leader.
		return e.getOneWayDelay(maxRoundTrip - roundTrip)
	}
	sentAt, conditionalCommitAt := time.Duration(timing.CommitNanos), time.Duration(timing.ConditionalCommitNanos)
	if kind == pairCommit && timing.PairCommitNanos != 0 {
		sentAt = time.Duration(timing.PairCommitNanos)
	} else if isNearest := 2*roundTrip < sentAt+conditionalCommitAt; kind != leaderCommit && !isNearest {
		sentAt = conditionalCommitAt
	}
	return min(time.Duration(timing.ReportNanos)-sentAt-roundTrip/2, e.getMaxTimedDelay())
}
