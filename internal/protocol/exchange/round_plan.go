package exchange

import (
	"cmp"
	"slices"
	"time"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/peers"
	"polaris.example/grantd/internal/wire"
)

// A periodic round goes to every voter. This file decides which voters get a requested round, which is one that a
// call waits for, and how often a replica sends those. Their messages are most of what a check costs without a lease.
// A wrong choice costs latency, and never an answer. See journal/decisions/quorum-rounds.md.

const (
	// The replica with the longest round trip to a quorum sets the worst latency of the cluster, and sends a requested
	// round every minRequestInterval. Any other adds half of its lead over that replica, up to maxRequestInterval.
	minRequestInterval = 4 * time.Millisecond
	maxRequestInterval = 10 * time.Millisecond
	// replyTimeout is how long after its last reply a voter is left out of the nearest quorum.
	replyTimeout = 125 / clock.MillisecondsPerTick
	// Once a round is unproven for overdueMargin longer than its round trip, every second requested round goes
	// to all voters for broadcastDuration. The cause can be overload, which broadcasting each round would worsen.
	overdueMargin     = 15 * time.Millisecond
	broadcastDuration = 250 / clock.MillisecondsPerTick
)

// roundPlan is recomputed at each periodic round. The zero value sends to every voter.
type roundPlan struct {
	// recipients has the Raft IDs of the nearest responsive voters that form a quorum, or is nil.
	// At a replica with confirmers, it has all responsive voters.
	recipients membership.Values
	// quorumRoundTrip is the round trip to the farthest voter of the nearest quorum.
	quorumRoundTrip time.Duration
	// extraInterval is what this replica adds to minRequestInterval.
	extraInterval time.Duration
}

func (e *Exchange) planRounds(tick clock.Ticks, confirmers []string) roundPlan {
	var longestRoundTrip time.Duration
	var voters []*wire.Member
	for _, member := range e.applied.Membership.Members {
		if peer := e.peers[member.Node]; peer != nil && member.Node != e.self.Node && peer.IsReachable(tick) {
			longestRoundTrip = max(longestRoundTrip, peer.QuorumRoundTrip)
			if member.Role != wire.Member_LEARNER && peer.ClockValidAt != 0 && peers.IsRecent(peer.RepliedAt, tick, replyTimeout) {
				voters = append(voters, member)
			}
		}
	}
	slices.SortStableFunc(voters, func(left, right *wire.Member) int {
		return cmp.Compare(e.peers[left.Node].RoundTrip, e.peers[right.Node].RoundTrip)
	})
	// A call usually requests a round because a confirmer has just failed, so the quorum must not depend on one.
	selected, reliable := membership.Values{e.self.RaftID: 1}, membership.Values{e.self.RaftID: 1}
	if len(confirmers) > 0 {
		// A voter of another site may have failed with it. Such rounds are rare, so the further recipients cost little.
		for _, voter := range voters {
			selected[voter.RaftId] = 1
		}
	}
	for _, voter := range voters {
		if selected[voter.RaftId] = 1; !slices.Contains(confirmers, voter.Node) {
			reliable[voter.RaftId] = 1
		}
		if e.holder.IsQuorum(e.applied.Quorum, reliable) {
			roundTrip := e.peers[voter.Node].RoundTrip
			extraInterval := min(max(0, longestRoundTrip-roundTrip)/2, maxRequestInterval-minRequestInterval)
			return roundPlan{recipients: selected, quorumRoundTrip: roundTrip, extraInterval: extraInterval}
		}
	}
	return roundPlan{}
}

// UpdateRoundPlan must precede each periodic round. confirmers names the nodes that confirm this replica's calls.
func (e *Exchange) UpdateRoundPlan(tick clock.Ticks, confirmers []string) {
	e.roundPlan = e.planRounds(tick, confirmers)
}

// PlanRequestedRound returns the recipients of a requested round for SendRound, and the time
// until the next one may be sent. provenRound is the latest round that proves the waiting calls.
func (e *Exchange) PlanRequestedRound(now clock.Reading, tick clock.Ticks, provenRound uint64) (membership.Values, time.Duration) {
	sentAt, isSent := e.holder.GetSentAt(provenRound + 1)
	if isSent && now.MaxElapsedSince(sentAt) > e.roundPlan.quorumRoundTrip+overdueMargin {
		e.broadcastUntil = tick + broadcastDuration
	}
	interval := minRequestInterval + e.roundPlan.extraInterval
	if e.hasBroadcast = tick < e.broadcastUntil && !e.hasBroadcast; e.hasBroadcast {
		return nil, interval
	}
	return e.roundPlan.recipients, interval
}
