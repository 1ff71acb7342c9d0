package lease

import (
	"slices"
	"time"

	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/membership"
)

// HolderID names one incarnation of a replica. A restarted replica has applied
// less than its predecessor reported, so it must not inherit that one's leases.
type HolderID struct {
	Node        string
	Incarnation uint64
}

// Request is a holder's request in one round.
type Request struct {
	// Round is the ID of the round. The grantor only compares it and returns it.
	Round uint64
	// ReportedIndex <= AppliedIndex. Lag is judged on the latter.
	ReportedIndex, AppliedIndex uint64
	// HonoredDuration is 0 if the holder asks only for a barrier.
	HonoredDuration time.Duration
	// ExitGrace is how long the lease must outlast the holder's process.
	ExitGrace time.Duration
	// IsBulkLoad is true while the grantor knows of one.
	IsBulkLoad bool
}

// Promise says that every holder other than Incarnations gets a barrier of at least Index. It is immutable.
type Promise struct {
	Index        uint64
	Incarnations []uint64
	// Endorsement is that of the message with the promise. It also applies to the cleared index in that message.
	Endorsement membership.Endorsement
}

type honoredLease struct {
	// round is the highest round that was granted.
	round                uint64
	expiresAt, exitGrace time.Duration
	// The holder has reported and applied at least these.
	reportedIndex, appliedIndex uint64
	// barrierIndex is the applied index when the lease began. Every later promise names the holder.
	barrierIndex uint64
	// holding is the flag in the holder's latest progress.
	holding bool
	// lagging is set once a renewal was refused because the holder lags.
	lagging bool
}

// Grantor is one voter's promises. Every now is a result of timebases.Advance.
type Grantor struct {
	timebases *clock.Timebases
	// clearedIndex <= appliedIndex, and neither decreases.
	clearedIndex, appliedIndex uint64
	// restartBarrier covers whatever a previous incarnation promised. It never counts toward release.
	restartBarrier uint64
	// clearFrom is when the leases of a previous incarnation have all ended.
	clearFrom time.Duration

	leases map[HolderID]*honoredLease
	// incarnations lists the keys of leases in ascending order. It is replaced, never modified.
	incarnations []uint64
	// exited holds each node's last incarnation that is known to have ended.
	exited map[string]uint64
	lag    lagMeter
	// health has every node that has requested a lease.
	health map[string]*nodeHealth
}

// NewGrantor returns the grantor of a replica whose log ends at lastIndex.
func NewGrantor(timebases *clock.Timebases, now time.Duration, appliedIndex, lastIndex uint64) *Grantor {
	return &Grantor{
		timebases:      timebases,
		appliedIndex:   appliedIndex,
		restartBarrier: lastIndex,
		clearFrom:      timebases.GetDeadline(now, MaxHonoredDuration),
		exited:         map[string]uint64{},
		leases:         map[HolderID]*honoredLease{},
		lag:            lagMeter{advancedAt: now},
		health:         map[string]*nodeHealth{},
	}
}

// HandleRequest answers one round of holder.
func (g *Grantor) HandleRequest(now time.Duration, holder HolderID, request Request) Reply {
	isValid := request.HonoredDuration > 0 && request.HonoredDuration <= MaxHonoredDuration && g.exited[holder.Node] != holder.Incarnation
	granted := isValid && g.grantLease(now, holder, request)
	return Reply{Round: request.Round, BarrierIndex: g.GetBarrier(holder), Granted: granted}
}

// GetBarrier returns an index such that no promise so far can clear a higher one, unless holder has sent a report
// that this grantor has not received. For the grantor's own replica there is no such report, so the bound is unconditional.
func (g *Grantor) GetBarrier(holder HolderID) uint64 {
	barrierIndex := g.appliedIndex
	if lease := g.leases[holder]; lease != nil {
		barrierIndex = max(lease.barrierIndex, lease.reportedIndex)
	}
	return max(barrierIndex, g.restartBarrier)
}

func (g *Grantor) grantLease(now time.Duration, holder HolderID, request Request) bool {
	lease, health := g.leases[holder], g.health[holder.Node]
	if health == nil {
		health = &nodeHealth{healthySince: now}
		g.health[holder.Node] = health
	}
	if health.observeRequest(now, &g.lag, request) {
		if lease != nil {
			g.recordLag(now, holder, lease)
		}
		return false
	}
	if health.isBackingOff(now) || lease == nil && g.lag.isLagging(request.AppliedIndex) {
		return false
	}
	if lease == nil {
		lease = &honoredLease{reportedIndex: request.ReportedIndex, appliedIndex: request.AppliedIndex, barrierIndex: g.appliedIndex}
		g.leases[holder] = lease
		g.updateIncarnations()
	}
	lease.round = max(lease.round, request.Round)
	// The holder may still use a longer lease from another round.
	lease.expiresAt = max(lease.expiresAt, g.timebases.GetDeadline(now, request.HonoredDuration))
	lease.exitGrace = max(lease.exitGrace, request.ExitGrace)
	lease.lagging = false
	return true
}

// recordLag counts one stall against the holder's node, once per lease.
func (g *Grantor) recordLag(now time.Duration, holder HolderID, lease *honoredLease) {
	if !lease.lagging {
		lease.lagging = true
		g.health[holder.Node].recordStall(now)
	}
}

// HandleReturn ends the lease of holder unless it was renewed in a round after round.
func (g *Grantor) HandleReturn(holder HolderID, round uint64) {
	if lease := g.leases[holder]; lease != nil && lease.round <= round {
		g.endLease(holder)
	}
}

// HandleExit shortens the lease of a holder whose process has ended, and reports whether that was unknown.
func (g *Grantor) HandleExit(now time.Duration, holder HolderID) bool {
	if lease := g.leases[holder]; lease != nil {
		lease.expiresAt = min(lease.expiresAt, g.timebases.GetDeadline(now, lease.exitGrace))
	}
	isNew := g.exited[holder.Node] != holder.Incarnation
	g.exited[holder.Node] = holder.Incarnation
	return isNew
}

func (g *Grantor) endLease(holder HolderID) {
	delete(g.leases, holder)
	g.updateIncarnations()
}

func (g *Grantor) updateIncarnations() {
	g.incarnations = nil
	for holder := range g.leases {
		g.incarnations = append(g.incarnations, holder.Incarnation)
	}
	slices.Sort(g.incarnations)
}

// ObserveReport records the progress of holder.
func (g *Grantor) ObserveReport(holder HolderID, reportedIndex uint64, holding bool) {
	if lease := g.leases[holder]; lease != nil {
		lease.reportedIndex, lease.holding = max(lease.reportedIndex, reportedIndex), holding
	}
}

// ObserveApplied records the applied index of holder.
func (g *Grantor) ObserveApplied(holder HolderID, appliedIndex uint64) {
	if lease := g.leases[holder]; lease != nil {
		lease.appliedIndex = max(lease.appliedIndex, appliedIndex)
	}
}

// GetCommonAppliedIndex returns the highest index that this replica, which is ownNode, and every honored holder have applied.
func (g *Grantor) GetCommonAppliedIndex(ownNode string) uint64 {
	index := g.appliedIndex
	for holder, lease := range g.leases {
		if holder.Node != ownNode {
			index = min(index, lease.appliedIndex)
		}
	}
	return index
}

// IsReportMissing reports whether an honored holder has neither reported index nor said that it holds its reports back.
func (g *Grantor) IsReportMissing(index uint64) bool {
	for _, lease := range g.leases {
		if lease.reportedIndex < index && !lease.holding {
			return true
		}
	}
	return false
}

// GetPromise returns the present promise. It is empty while a lease of a previous incarnation may run.
func (g *Grantor) GetPromise(now time.Duration) Promise {
	if now < g.clearFrom {
		return Promise{}
	}
	return Promise{Index: g.appliedIndex, Incarnations: g.incarnations}
}

// SetApplied raises this replica's own applied index.
func (g *Grantor) SetApplied(now time.Duration, index uint64) {
	g.appliedIndex = index
	g.lag.recordProgress(now, index)
}

// SetExtraDelay lets holders trail the log by that much more.
func (g *Grantor) SetExtraDelay(delay time.Duration) { g.lag.extraDelay = delay }

// ObserveTruncation records that the log now ends at or before lastIndex.
// Truncated entries were never committed, so no incarnation cleared them.
func (g *Grantor) ObserveTruncation(lastIndex uint64) {
	g.restartBarrier = min(g.restartBarrier, lastIndex)
}

// AdvanceCleared expires leases, raises the cleared index as far as the
// remaining ones allow, and returns it.
func (g *Grantor) AdvanceCleared(now time.Duration) uint64 {
	index := g.appliedIndex
	for holder, lease := range g.leases {
		if now < lease.expiresAt {
			index = min(index, lease.reportedIndex)
			continue
		}
		// A grantor that is itself cut off sees every lease expire, but applies
		// nothing meanwhile, so it counts a stall against no holder.
		if lease.reportedIndex < g.appliedIndex && g.lag.isAdvancing(now) && g.exited[holder.Node] != holder.Incarnation {
			g.recordLag(now, holder, lease)
		}
		g.endLease(holder)
	}
	if now >= g.clearFrom {
		g.clearedIndex = max(g.clearedIndex, index)
	}
	return g.clearedIndex
}

// IsHonoring reports whether some incarnation of node has a lease.
func (g *Grantor) IsHonoring(node string) bool {
	for holder := range g.leases {
		if holder.Node == node {
			return true
		}
	}
	return false
}
