// Package mirror is the agent's side of local answers: a copy of one scope of the check
// index, and the sublease that proves it current. Package sublease explains the protocol.
//
// A Mirror answers a check only if it can prove the answer linearizable. For any other it
// names a Cause, and the caller forwards that check to a replica.
package mirror

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/check/freshness"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/state/feed"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/wire"
)

// TickInterval is the period of Mirror.Tick.
const TickInterval = 100 * time.Millisecond

const (
	heartbeatIntervalTicks = int(500 * time.Millisecond / TickInterval)
	// stallTimeoutTicks is how long a parent may be silent or lack a lease.
	stallTimeoutTicks = int(time.Second / TickInterval)
	// idleTimeoutTicks without a check end the requests for subleases, which delay every write.
	idleTimeoutTicks = int(time.Minute / TickInterval)
	// reclaimBudget is the number of ended grants that an update may free, on top of one for each of its changes.
	reclaimBudget = 256
)

var errNoSnapshot = errors.New("the parent sent changes without a snapshot")

// Mirror is the state of one agent. DecideQueries and GetStatus are safe for concurrent
// use. The other methods belong to one thread.
type Mirror struct {
	scope      feed.Scope
	readClocks func() clock.Reading

	// index is nil before the first snapshot. It has every change up to cursor, which is zero during a snapshot.
	index  *index.Index
	cursor feed.Cursor
	// snapshotIndex is the log index of the snapshot, which has no older versions.
	snapshotIndex uint64

	timebases clock.Timebases
	// The ticks since the last heartbeat, the last useful update and the last check.
	heartbeatAge, updateAge, checkAge int

	view     atomic.Pointer[view]
	hasCheck atomic.Bool
}

// New returns an empty Mirror of a valid scope. readClocks must be safe for concurrent use.
func New(scope feed.Scope, readClocks func() clock.Reading) *Mirror {
	m := &Mirror{scope: scope, readClocks: readClocks}
	m.view.Store(&view{cause: CauseNoSnapshot})
	return m
}

// StartStream returns the first two messages of a new stream. No update of an earlier one may follow.
// A running sublease stays in use, because its parent keeps the promise without a stream.
func (m *Mirror) StartStream() (*wire.FeedRequest, *wire.FeedHeartbeat) {
	m.updateAge = 0
	return &wire.FeedRequest{Scope: m.scope.ListTexts(), Cursor: m.cursor.ToProto()}, m.buildHeartbeat()
}

// Tick advances the timers by TickInterval, and returns a heartbeat to send, or nil.
func (m *Mirror) Tick() *wire.FeedHeartbeat {
	now := m.readClocks()
	m.timebases.Tick(now, TickInterval)
	if m.hasClockFault() {
		m.view.Store(&view{cause: CauseClock})
	} else if current := m.view.Load(); current.lifetime > 0 && current.verifySublease(now) == CauseNoSublease {
		// No later reading of the clocks may revive it.
		ended := *current
		ended.lifetime = 0
		m.view.Store(&ended)
	}
	m.heartbeatAge++
	m.updateAge++
	wasIdle := m.isIdle()
	if m.checkAge++; m.hasCheck.Swap(false) {
		m.checkAge = 0
	}
	if m.heartbeatAge < heartbeatIntervalTicks && m.isIdle() == wasIdle {
		return nil
	}
	return m.buildHeartbeat()
}

// IsStalled reports whether the agent should close its stream and try another parent.
func (m *Mirror) IsStalled() bool { return m.updateAge > stallTimeoutTicks }

// KeepActive counts as a check, so that the mirror requests subleases. It is safe for concurrent use.
func (m *Mirror) KeepActive() { m.hasCheck.Store(true) }

func (m *Mirror) isIdle() bool { return m.checkAge > idleTimeoutTicks }

func (m *Mirror) hasClockFault() bool { return m.timebases.IsDead() || m.timebases.HasDisagreement() }

func (m *Mirror) buildHeartbeat() *wire.FeedHeartbeat {
	m.heartbeatAge = 0
	now := m.readClocks()
	return &wire.FeedHeartbeat{
		Anchor: &wire.FeedAnchor{HostNanos: int64(now.Host), CounterNanos: int64(now.Counter)}, SubleaseRequested: !m.isIdle(),
	}
}

// HandleUpdate applies the next message of the stream. After an error, the stream must be closed.
func (m *Mirror) HandleUpdate(update *wire.FeedUpdate) error {
	if format := update.ClusterFormat; format > model.LatestClusterFormat {
		m.discardIndex()
		return fmt.Errorf("the cluster has format %d, and this release knows formats up to %d", format, model.LatestClusterFormat)
	}
	if !update.LacksLease {
		m.updateAge = 0
	}
	if update.StartsSnapshot {
		m.discardIndex()
		m.index = index.New()
	}
	if err := m.applyChanges(update); err != nil {
		m.discardIndex()
		return err
	}
	if update.Cursor == nil {
		return nil
	}
	if m.cursor.Index == 0 {
		m.snapshotIndex = update.Cursor.Index
		m.view.Store(&view{cause: CauseNoSublease})
	}
	m.cursor = feed.DecodeCursor(update.Cursor)
	floor := model.Time(update.FloorUnixNanos)
	if update.Sublease != nil {
		m.view.Store(m.buildView(update.Sublease, floor))
	}
	if floor != 0 {
		m.index.Reclaim(floor, reclaimBudget+len(update.Changes))
	}
	return nil
}

func (m *Mirror) applyChanges(update *wire.FeedUpdate) error {
	if m.index == nil && (len(update.Changes) > 0 || update.Cursor != nil) {
		return errNoSnapshot
	}
	for _, change := range update.Changes {
		if err := feed.ApplyChange(m.index, change); err != nil {
			return err
		}
	}
	return nil
}

func (m *Mirror) discardIndex() {
	m.index, m.cursor = nil, feed.Cursor{}
	m.view.Store(&view{cause: CauseNoSnapshot})
}

func (m *Mirror) buildView(sublease *wire.Sublease, floor model.Time) *view {
	anchor := clock.Reading{Host: time.Duration(sublease.Anchor.GetHostNanos()), Counter: time.Duration(sublease.Anchor.GetCounterNanos())}
	anchorAge := time.Duration(sublease.AnchorAgeNanos)
	delay := m.readClocks().MaxElapsedSince(anchor) - anchorAge
	switch {
	// With a negative delay, the parent has seen time pass that both timebases here have missed.
	case m.hasClockFault() || delay < 0:
		return &view{cause: CauseClock}
	case sublease.ReleasedIndex < m.snapshotIndex:
		return &view{cause: CauseUnreleased}
	}
	return &view{
		index: m.index,
		proof: freshness.Proof{
			Kind: freshness.Sublease, Horizon: model.Horizon{Index: m.cursor.Index, Floor: floor}, ReleasedIndex: sublease.ReleasedIndex,
			MaxFinalExpiry: cmp.Or(model.Time(sublease.MaxFinalExpiryUnixNanos), model.MaxTime),
			Interval:       model.Interval{Earliest: model.Time(sublease.EarliestUnixNanos), Latest: model.Time(sublease.LatestUnixNanos)},
		},
		anchor: anchor, lifetime: anchorAge + time.Duration(sublease.DurationNanos), delay: delay,
	}
}

// Status describes a Mirror.
type Status struct {
	// Cause is why no check can be answered now, or CauseNone.
	Cause Cause
	// The other fields are as of the latest sublease, and zero if that was not usable.
	Index      uint64
	GrantCount int
	// Delay is how much of the sublease was spent when it arrived.
	Delay time.Duration
}

// GetStatus does not count as a check.
func (m *Mirror) GetStatus() Status {
	current := m.view.Load()
	if current.cause != CauseNone {
		return Status{Cause: current.cause}
	}
	return Status{
		Cause: current.verifySublease(m.readClocks()), Index: current.proof.Horizon.Index, GrantCount: current.index.GetGrantCount(),
		Delay: current.delay,
	}
}
