package election

import (
	"cmp"
	"slices"
	"time"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/peers"
	"polaris.example/grantd/internal/wire"
)

const (
	// successorTimeout is how recently a successor must have answered a round, and reported a decision interval.
	successorTimeout = 200 / clock.MillisecondsPerTick
	// ClocklessTimeout is how long a leader keeps leading without a decision interval.
	ClocklessTimeout = 500 / clock.MillisecondsPerTick
	// placementDelay is how long another voter must be better placed before it is given the leadership.
	placementDelay = 3000 / clock.MillisecondsPerTick
	// firstRetryDelay replaces placementDelay after a term's first handover, which can fail by chance:
	// Raft ignores it at a successor that has not applied a membership change. Each attempt stops
	// the log, so later ones wait for the whole delay.
	firstRetryDelay = 1500 / clock.MillisecondsPerTick
	// urgentDelay replaces placementDelay for a term's first handover if the successor is better connected, or if no
	// entry was released for stallTimeout. It outlasts the time that the voters take to agree on a change of a link.
	urgentDelay  = 500 / clock.MillisecondsPerTick
	stallTimeout = 1000 / clock.MillisecondsPerTick
	// placementMargin is the least gain that is worth a handover.
	placementMargin = 10 * time.Millisecond
)

// LeaderState is the leader's own condition.
type LeaderState struct {
	IsStopping, HasClock, HasQuorum bool
	// IsSlow is true while it applies the log much later than a majority.
	IsSlow        bool
	ReleasedIndex uint64
	// NeedsPin is true if this leader would have to exclude two voters, and Candidates would not.
	NeedsPin bool
	// IsReductionDue is true while this leader measures the silence of two of six voters, which a successor would start anew.
	IsReductionDue bool
	// Candidates are the other voters that keep up with the log.
	Candidates []*wire.Member
	// UnreleasedHolders are the other voters that have stored an entry after ReleasedIndex.
	UnreleasedHolders []*wire.Member
}

func (s LeaderState) isLagging() bool { return !s.HasQuorum || s.IsSlow }

// Handover selects the successor of a leader. It exists for one term.
type Handover struct {
	// The last ticks at which the clock was valid, and no voter was better placed.
	clockValidAt, wellPlacedAt clock.Ticks
	// releasedIndex was first observed at releasedAt.
	releasedIndex uint64
	releasedAt    clock.Ticks
	// hasReleased is true once releasedIndex has advanced in this term.
	hasReleased bool
	// attemptCounts is by the successor's Raft ID. An attempt that succeeds ends this term.
	attemptCounts     map[uint64]int
	totalAttemptCount int
	backoff           *PlacementBackoff
}

// NewHandover returns the Handover of a leader that was elected at now.
func NewHandover(now clock.Ticks, backoff *PlacementBackoff) *Handover {
	return &Handover{clockValidAt: now, wellPlacedAt: now, releasedAt: now, attemptCounts: map[uint64]int{}, backoff: backoff}
}

// GetClockValidAt returns the last tick at which the leader had a clock.
func (h *Handover) GetClockValidAt() clock.Ticks { return h.clockValidAt }

// SelectSuccessor returns the voter to hand over to now, or nil. A leader hands over
// if it is stopping, has no clock, lags, or is placed worse than another voter.
func (h *Handover) SelectSuccessor(cluster Cluster, leader LeaderState) (successor *wire.Member, cause string) {
	if leader.HasClock {
		h.clockValidAt = cluster.Now
	}
	if leader.ReleasedIndex != h.releasedIndex {
		h.hasReleased = h.releasedIndex != 0
		h.releasedIndex, h.releasedAt = leader.ReleasedIndex, cluster.Now
	}
	successor, cost := h.findBestCandidate(cluster, leader.Candidates, true)
	hasSuccessorWithClock := successor != nil
	ownCost := cluster.GetLeaderCost(!leader.isLagging())
	if !hasSuccessorWithClock && !leader.HasClock {
		// Revocations need a working and connected leader during a clock outage too.
		successor, cost = h.findBestCandidate(cluster, leader.Candidates, false)
		if !leader.IsStopping && !leader.isLagging() && compareConnectivity(cost, ownCost) >= 0 {
			successor = nil
		}
	}
	isStalled := h.releasedIndex != 0 && cluster.Now-h.releasedAt >= stallTimeout+2*cluster.ExtraDelay
	if successor == nil || cost+placementMargin >= ownCost {
		if holder := findBetterLinkedVoter(cluster, leader.UnreleasedHolders); isStalled && holder != nil {
			successor = holder
		} else {
			h.wellPlacedAt = cluster.Now
		}
	}
	isBetterConnected := compareConnectivity(cost, ownCost) < 0
	if successor != nil && isBetterConnected && !h.hasReleased && h.totalAttemptCount == 0 && !leader.isLagging() {
		// A new leader may never release an entry, so it does not wait again for links that the voters agreed on before its election.
		h.wellPlacedAt = min(h.wellPlacedAt, cluster.getLinksChangedAt(successor.Node))
	}
	cause = h.getCause(cluster, leader, isStalled || isBetterConnected, hasSuccessorWithClock)
	if cause == "" || successor == nil {
		return nil, ""
	}
	h.wellPlacedAt = cluster.Now
	h.attemptCounts[successor.RaftId]++
	h.totalAttemptCount++
	if cause == "placement" && !isStalled && !isBetterConnected && !leader.NeedsPin {
		h.backoff.recordAttempt(successor.RaftId, cluster.Now)
	}
	return successor, cause
}

// getCause returns "" if the leader should keep leading.
func (h *Handover) getCause(cluster Cluster, leader LeaderState, isUrgent, hasSuccessorWithClock bool) string {
	now, delay := cluster.Now, placementDelay
	switch {
	case h.totalAttemptCount == 1:
		delay = firstRetryDelay
	case h.totalAttemptCount == 0 && isUrgent:
		// A returning voter needs three round trips to connect, and the others two to learn of its links.
		delay = urgentDelay + 5*cluster.ExtraDelay
	case !isUrgent && !leader.isLagging():
		delay = h.backoff.getDelay()
	}
	switch {
	case leader.IsStopping:
		return "stop"
	case now-h.clockValidAt >= ClocklessTimeout && hasSuccessorWithClock:
		return "clock"
	case leader.NeedsPin:
		return "placement"
	case now-h.wellPlacedAt < delay:
		return ""
	case leader.isLagging():
		return "lag"
	case leader.IsReductionDue && !isUrgent:
		return ""
	default:
		return "placement"
	}
}

// getLinksChangedAt returns when this replica or node last reported a change of its links, or Now if such a report is due.
func (c Cluster) getLinksChangedAt(node string) clock.Ticks {
	own := c.Peers.GetPeer(c.Self)
	if !slices.Equal(own.UnlinkedVoters, c.ListUnlinkedVoters()) {
		return c.Now
	}
	return max(own.LinksChangedAt, c.Peers.GetPeer(node).LinksChangedAt)
}

// findBetterLinkedVoter returns the one of voters that lacks the fewest links, or nil unless that is fewer than this replica lacks.
// It ignores their leader costs, because a stalled log can leave every voter without a quorum, and so ineligible.
func findBetterLinkedVoter(cluster Cluster, voters []*wire.Member) (best *wire.Member) {
	if len(voters) == 0 {
		return nil
	}
	minUnlinkedCount := len(cluster.ListUnlinkedVoters())
	for _, member := range voters {
		peer := cluster.Peers.GetPeer(member.Node)
		isAnswering := peers.IsRecent(peer.RepliedAt, cluster.Now, successorTimeout) && peer.HasRecentRequest(cluster.Now)
		if member.RaftId == peer.RaftID && isAnswering && len(peer.UnlinkedVoters) < minUnlinkedCount {
			best, minUnlinkedCount = member, len(peer.UnlinkedVoters)
		}
	}
	return best
}

// findBestCandidate returns the best-placed candidate, or nil.
func (h *Handover) findBestCandidate(cluster Cluster, candidates []*wire.Member, needsClock bool) (best *wire.Member, cost time.Duration) {
	for _, member := range candidates {
		peer := cluster.Peers.GetPeer(member.Node)
		lacksClock := needsClock && !peers.IsRecent(peer.ClockValidAt, cluster.Now, successorTimeout)
		if member.RaftId != peer.RaftID || lacksClock || !peers.IsRecent(peer.RepliedAt, cluster.Now, successorTimeout) {
			continue
		}
		// A handover stops the log, so a voter with a hung disk stays caught up. Those that failed to take over go last.
		byAttempts := cmp.Compare(h.attemptCounts[member.RaftId], h.attemptCounts[best.GetRaftId()])
		if best == nil || cmp.Or(byAttempts, cmp.Compare(peer.LeaderCost, cost)) < 0 {
			best, cost = member, peer.LeaderCost
		}
	}
	return best, cost
}
