// Package exchange is the lease protocol of one Raft ID. It turns lease and progress messages into
// calls of package lease, and decides when to send its own. It is pure: the caller passes the time and
// the replica's state to each call, and receives the output through Effects.
package exchange

import (
	"time"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/lease"
	"polaris.example/grantd/internal/protocol/membership"
	"polaris.example/grantd/internal/protocol/peers"
	"polaris.example/grantd/internal/protocol/relay"
	"polaris.example/grantd/internal/protocol/synclease"
	"polaris.example/grantd/internal/wire"
)

// quorumTimeout is how long without a confirmed round a replica refuses calls
// at once, so that its clients fail over instead of waiting.
const quorumTimeout = 500 / clock.MillisecondsPerTick

// Identity names one process of a node under one Raft ID.
type Identity struct {
	lease.HolderID
	RaftID uint64
	// Endorsements are those of the message that the process has sent.
	synclease.Endorsements
}

// Effects receives the output of an Exchange.
type Effects interface {
	// Send queues envelope for the process of node that has raftID.
	Send(node string, raftID uint64, envelope *wire.Envelope)
	// SendAfterSubleases is Send, once every sublease that is now running has ended.
	SendAfterSubleases(node string, raftID uint64, envelope *wire.Envelope)
	// RequestWakeup arranges a call of Flush no later than at, on the lease clock.
	RequestWakeup(now, at time.Duration)
	// PublishView makes every later check of this replica, in either of its processes, read at GetReadIndex or above.
	PublishView()
}

// Config is what an Exchange starts from.
type Config struct {
	Self    Identity
	Holder  *lease.Holder
	Grantor *lease.Grantor
	// Peers is shared with the caller. The Exchange records each node's progress in it.
	Peers   peers.Table
	Effects Effects
}

// Applied describes the replica's applied state.
type Applied struct {
	Index uint64
	// Hash is the first 8 bytes of the log's hash at Index.
	Hash uint64
	// OutcomeHash is that of wire.Progress.
	OutcomeHash uint64
	Membership  *wire.Membership
	Quorum      membership.Quorum
	IsGrantor   bool
}

// Local is the rest of the replica's state at the time of a call.
type Local struct {
	Tick           clock.Ticks
	NodeCount      int
	IsCheckReplica bool
	// RelayRaftID is the voter that forwards this check replica's reports, or 0.
	RelayRaftID uint64
	// ReportLimit is the highest index that the running subleases let this replica report.
	ReportLimit uint64
	// HasPendingWrites is true while a write waits for GetAcknowledgedIndex to rise.
	HasPendingWrites bool
	// Endorsement is that of this voter's own promise.
	Endorsement membership.Endorsement
}

// Exchange is not safe for concurrent use. Each parameter now is a reading of the lease clock, unless it is a clock.Reading.
type Exchange struct {
	self    Identity
	peers   peers.Table
	effects Effects
	applied Applied
	delays  peers.ExtraDelays

	holder      *lease.Holder
	grantor     *lease.Grantor
	release     *lease.Release
	reporter    lease.Reporter
	propagation lease.Propagation
	relayed     relay.Progress
	timing      reportTiming
	lag         applyLag
	roundPlan   roundPlan
	// Until broadcastUntil, a requested round goes to all voters unless the previous one did, which hasBroadcast records.
	broadcastUntil clock.Ticks
	hasBroadcast   bool

	// Each is at most the applied index, and acknowledgedIndex <= releasedIndex.
	reportedIndex, clearedIndex, releasedIndex, acknowledgedIndex uint64

	// announcedIndex is the highest released index in the progress of a peer.
	announcedIndex uint64

	promise lease.Promise
	// isHoldingReport is true while reportedIndex is held back.
	isHoldingReport bool
	// confirmedRound last rose at confirmedAt; 0 if it never did.
	confirmedRound uint64
	confirmedAt    clock.Ticks

	// sentProgress is the latest progress message to the voters, and relayedIndex the released index
	// in that to check replicas. The times are on the lease clock.
	sentProgress                 *wire.Progress
	relayedIndex                 uint64
	sentAt, relayedAt, flushedAt time.Duration
}

// New returns an Exchange. SetApplied must be its first call.
func New(config Config) *Exchange {
	return &Exchange{
		self: config.Self, peers: config.Peers, effects: config.Effects,
		holder: config.Holder, grantor: config.Grantor, release: lease.NewRelease(),
	}
}

// SetApplied records a new applied state, and schedules its report.
func (e *Exchange) SetApplied(now time.Duration, applied Applied) {
	e.applied = applied
	e.holder.SetApplied(applied.Index)
	e.grantor.SetApplied(now, applied.Index)
	e.reporter.ScheduleReport(applied.Index, now+e.timing.reportDelay)
}

// SetExtraDelays adapts the timeouts to the distances in the cluster.
func (e *Exchange) SetExtraDelays(delays peers.ExtraDelays) {
	e.delays = delays
	e.grantor.SetExtraDelay(delays.Cluster.ToDuration())
}

// ObserveTruncation records that the log now ends at lastIndex.
func (e *Exchange) ObserveTruncation(lastIndex uint64) { e.grantor.ObserveTruncation(lastIndex) }

// Flush recomputes the indexes, and sends the progress messages that are due. It reports whether the confirmed round rose.
func (e *Exchange) Flush(now time.Duration, local Local) (hasConfirmedRound bool) {
	e.flushedAt = now
	previousReport := e.reportedIndex
	e.advanceReport(now, local.ReportLimit)
	if e.reportedIndex != previousReport {
		// The own report can complete a release without a message, and the two processes do not get a view at the same instant.
		e.effects.PublishView()
	}
	e.advanceRelease(now, local.Endorsement)
	e.advanceAcknowledged(now, local.HasPendingWrites)
	e.reportToVoters(now, local)
	e.reportToCheckReplicas(now, local.NodeCount)
	return e.advanceConfirmedRound(local.Tick)
}

// HasQuorum reports whether a majority has recently confirmed a round.
func (e *Exchange) HasQuorum(tick clock.Ticks) bool {
	return peers.IsRecent(e.confirmedAt, tick, quorumTimeout+e.delays.Own.ToTicks())
}

// GetConfirmedRound returns the latest round that a majority has answered, as of the last Flush.
func (e *Exchange) GetConfirmedRound() uint64 { return e.confirmedRound }

// GetProvenRound returns the latest round that proves the state current, and the lowest index as of which it does.
func (e *Exchange) GetProvenRound() (round, barrierIndex uint64) {
	return e.holder.GetProvenRound(e.applied.Quorum)
}

// GetLease returns the latest round in which a majority granted a lease, or 0.
func (e *Exchange) GetLease() (round uint64, sentAt clock.Reading, durations lease.Durations) {
	round, sentAt = e.holder.GetLease(e.applied.Quorum)
	return round, sentAt, e.holder.GetDurations(e.applied.Quorum, round)
}

// IsHonoring reports whether this voter honors a lease of node.
func (e *Exchange) IsHonoring(node string) bool { return e.grantor.IsHonoring(node) }

// GetClearedIndexes returns what each voter is known to have cleared. The result must not be modified.
func (e *Exchange) GetClearedIndexes() membership.Values { return e.release.GetClearedIndexes() }

// GetReleasedIndex returns the highest index that is known to be released.
func (e *Exchange) GetReleasedIndex() uint64 { return e.releasedIndex }

// GetAcknowledgedIndex returns the index through which writes may be acknowledged.
func (e *Exchange) GetAcknowledgedIndex() uint64 { return e.acknowledgedIndex }

// GetReadIndex returns the lowest index as of which checks may be decided. It includes the membership whose majority they count.
func (e *Exchange) GetReadIndex() uint64 {
	return max(e.reportedIndex, e.releasedIndex, e.holder.GetBarrierIndex(), e.applied.Membership.Index)
}
