// Package peers records what the latest messages of the other nodes revealed. It is pure.
// Its content selects routes and leaders, and no answer depends on it.
package peers

import (
	"slices"
	"time"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

// reachableTimeout is how long after its last message a node counts as reachable.
const reachableTimeout = 1000 / clock.MillisecondsPerTick

// applyStallTimeout is how long a node may apply nothing although entries wait, before it counts as stalled.
const applyStallTimeout = 5000 / clock.MillisecondsPerTick

// RelayTimeout is how recently a relay must have answered a round. It leaves time to
// resend what a dead relay lost before its check replicas lag enough to lose their leases.
const RelayTimeout = 100 / clock.MillisecondsPerTick

// Peer describes one node. A tick field is 0 if its event never happened.
type Peer struct {
	HeardAt             clock.Ticks
	RaftID, Incarnation uint64
	AppliedIndex        uint64
	// ClockValidAt is when the node last reported a decision interval; 0 if its latest report had none.
	ClockValidAt clock.Ticks
	// RepliedAt is when the node last answered a lease round, which takes both directions of the link.
	RepliedAt clock.Ticks
	// ResumedAt is the last reply that followed the previous one by more than RelayTimeout, or 0.
	ResumedAt clock.Ticks
	RoundTrip time.Duration
	// ProbeRoundTrip is the shortest time in which the node has answered a recovery probe, or 0.
	// A replica without a Raft ID has no RoundTrip.
	ProbeRoundTrip time.Duration
	// RequestedAt is when the node last sent a lease round.
	RequestedAt clock.Ticks
	// ProbedAt is when the node last sent a recovery probe that echoed a status, which takes both directions too.
	ProbedAt clock.Ticks
	// MinRound is the first lease round after the node's machine or address changed.
	MinRound uint64
	// MaxRoundTrip is the node's longest round trip to a voter; 0 if it does not time its reports.
	MaxRoundTrip time.Duration
	// QuorumRoundTrip is its round trip to its nearest quorum, or 0.
	QuorumRoundTrip time.Duration
	// ExtraDelay is the node's ExtraDelays.Own.
	ExtraDelay    ExtraDelay
	SubleaseDelay time.Duration
	LeaderCost    time.Duration
	// UnlinkedVoters and IsOutsideConnectedMajority describe the node's links, as in wire.LeaseRequest.
	UnlinkedVoters             []string
	IsOutsideConnectedMajority bool
	// LinksChangedAt is when UnlinkedVoters last changed.
	LinksChangedAt clock.Ticks
	// CommitTiming may be nil.
	CommitTiming *wire.CommitTiming
	// RelayRaftID is the voter through which the node asks for appends, or 0.
	RelayRaftID uint64
	// SupportedFormat is 0 until the first message.
	SupportedFormat migration.Format
	// IsRefused is true if the latest message was dropped because of its SupportedFormat.
	IsRefused bool
	// ResourcesLow is true while the node is short of disk space or memory.
	ResourcesLow bool
	// CapacityScarce is true while the node has too little of either for usage beyond the quotas.
	CapacityScarce bool

	path pathMeter
	// waitingIndex has been the node's AppliedIndex since waitingSince, although later entries exist. waitingSince is otherwise 0.
	waitingIndex uint64
	waitingSince clock.Ticks
}

// Table holds the peers by node name.
type Table map[string]*Peer

// GetPeer returns the entry of node, which it creates if needed.
func (t Table) GetPeer(node string) *Peer {
	peer := t[node]
	if peer == nil {
		peer = &Peer{}
		t[node] = peer
	}
	return peer
}

// ObserveApplyProgress updates IsApplyStalled of every peer. lastIndex is the end of the local log.
func (t Table) ObserveApplyProgress(now clock.Ticks, lastIndex uint64) {
	for _, peer := range t {
		if peer.HasRecentRequest(now) {
			lastIndex = max(lastIndex, peer.AppliedIndex)
		}
	}
	for _, peer := range t {
		if peer.AppliedIndex >= lastIndex || !peer.HasRecentRequest(now) {
			peer.waitingSince = 0
		} else if peer.waitingSince == 0 || peer.waitingIndex != peer.AppliedIndex {
			peer.waitingIndex, peer.waitingSince = peer.AppliedIndex, now
		}
	}
}

// IsApplyStalled reports whether the node has applied nothing for applyStallTimeout although entries wait, as with a hung disk.
func (p *Peer) IsApplyStalled(now clock.Ticks) bool {
	return p.waitingSince != 0 && p.waitingIndex == p.AppliedIndex && now-p.waitingSince > applyStallTimeout
}

// IsRecent reports whether an event happened, at most timeout before now.
func IsRecent(happenedAt, now, timeout clock.Ticks) bool {
	return happenedAt != 0 && now-happenedAt <= timeout
}

// IsReachable reports whether a message from the node arrived recently.
func (p *Peer) IsReachable(now clock.Ticks) bool { return IsRecent(p.HeardAt, now, reachableTimeout) }

// HasRoundTrip reports whether RoundTrip is a recent measurement.
func (p *Peer) HasRoundTrip(now clock.Ticks) bool {
	return IsRecent(p.RepliedAt, now, reachableTimeout)
}

// HasRecentRequest reports whether the hints of ObserveRequest are recent.
func (p *Peer) HasRecentRequest(now clock.Ticks) bool {
	return IsRecent(p.RequestedAt, now, reachableTimeout)
}

// ObserveRequest records the hints in the node's lease request.
func (p *Peer) ObserveRequest(now clock.Ticks, request *wire.LeaseRequest) {
	p.RequestedAt = now
	p.ClockValidAt, p.LeaderCost = 0, time.Duration(request.LeaderCostNanos)
	p.QuorumRoundTrip = time.Duration(request.QuorumRoundTripNanos)
	p.RelayRaftID, p.CommitTiming = request.RelayRaftId, request.CommitTiming
	if !slices.Equal(p.UnlinkedVoters, request.UnlinkedVoters) {
		p.LinksChangedAt = now
	}
	p.UnlinkedVoters, p.IsOutsideConnectedMajority = request.UnlinkedVoters, request.OutsideConnectedMajority
	if request.ClockValid {
		p.ClockValidAt = now
	}
}

// ObserveRoundTrip tracks the path's delay without its queueing: the estimate falls at once and rises slowly.
func (p *Peer) ObserveRoundTrip(now clock.Ticks, sample time.Duration) {
	if p.RepliedAt != 0 && !IsRecent(p.RepliedAt, now, RelayTimeout) {
		p.ResumedAt = now
	}
	p.RepliedAt = now
	p.path.addSample(now, sample)
	if p.RoundTrip == 0 || sample < p.RoundTrip {
		p.RoundTrip = sample
	} else {
		p.RoundTrip += min(sample-p.RoundTrip, p.RoundTrip) / 64
	}
}
