package protocol

import (
	"cmp"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/lease"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/state/tables"
)

// View is an immutable snapshot of what checks and reads need from a Node.
type View struct {
	// refusal is set while the replica can decide nothing, and clockFailure
	// while it can decide only what needs no clock.
	refusal, clockFailure *apierror.Error
	// delay refuses checks, which another replica would answer sooner. Reads and writes wait.
	delay *apierror.Error

	machine *state.Machine
	summary *tables.Summary
	// checkIndex is that of machine. It and accessHistory are set unless refusal is.
	checkIndex    index.Reader
	accessHistory *accessVersion
	estimate      *clock.Estimate
	// leaseRound <= confirmedRound <= sentRound.
	confirmedRound uint64
	viewState
}

// viewState is the part of a View that holds no address.
type viewState struct {
	// Checks are decided as of readIndex. max(loadedIndex, releasedIndex) <= readIndex <= the applied index.
	loadedIndex, releasedIndex, readIndex uint64
	floor                                 model.Time
	// maxFinalExpiry is the latest end that no renewal after releasedIndex can move.
	maxFinalExpiry model.Time
	// accessGeneration is positive, and rises whenever the newest access policy may have changed.
	accessGeneration uint64

	// No round above sentRound was sent before this View was replaced.
	// leaseRound is 0 without a lease.
	sentRound, leaseRound uint64
	leaseSentAt           clock.Reading
	durations             lease.Durations
	// mayFreeze is true if the local timebases alone cannot be trusted to end a lease.
	mayFreeze bool
	// hasIndependentCallers is true if a caller timebase can.
	hasIndependentCallers bool
}

var (
	errRecovering = apierror.New(apierror.Recovering, "this replica has not proved its disk current; its status says what it waits for")
	errInstalling = apierror.New(apierror.Recovering, "this replica fell behind the log, and is installing an image of the state")
	// ErrStopping refuses calls during a shutdown.
	ErrStopping = apierror.New(apierror.Recovering, "this replica is shutting down")
	errNoQuorum = apierror.New(apierror.NoQuorum, "no majority of voters has confirmed that this replica is current")
)

// GetView returns the latest View.
func (c *Checker) GetView() *View { return c.view.Load() }

// GetSummary returns the applied state.
func (v *View) GetSummary() *tables.Summary { return v.summary }

// GetReleasedIndex returns 0 while the replica can decide nothing.
func (v *View) GetReleasedIndex() uint64 { return v.releasedIndex }

func (n *Node) publishView() {
	n.publishTimeLowerBound()
	previous := n.view.Load()
	view := View{machine: n.machine, summary: n.summary, estimate: n.getEstimate(), clockFailure: n.getClockFailure()}
	view.sentRound, view.floor = n.sentRound, n.summary.Floor
	switch m := n.member; {
	case n.stopping:
		view.refusal = ErrStopping
	case m == nil || !m.isServing():
		view.refusal = errRecovering
	case n.machine == nil:
		view.refusal = errInstalling
	case !m.hasQuorum():
		view.refusal = errNoQuorum
	case n.tick < m.sync.restoringUntil:
		view.refusal = errRestoring
	default:
		view.releasedIndex, view.confirmedRound = m.leases.GetReleasedIndex(), m.leases.GetConfirmedRound()
		view.maxFinalExpiry = m.releasedFloor.getMaxFinalExpiry(view.releasedIndex)
		view.leaseRound, view.leaseSentAt = m.leases.GetLease()
		m.accessHistory = m.accessHistory.dropReleased(view.releasedIndex)
		view.accessHistory, view.checkIndex = m.accessHistory, n.machine.GetIndex().GetReader()
		view.loadedIndex, view.readIndex = n.loadedIndex, max(m.leases.GetReadIndex(), n.loadedIndex)
		view.durations = lease.GetDurations(n.config.MayFreeze)
		view.mayFreeze, view.hasIndependentCallers = n.mayFreeze(), n.config.canUseCallerClocks()
		view.delay = m.predictDelay(&view)
	}
	view.accessGeneration = getAccessGeneration(previous, view.accessHistory)
	if previous == nil || view != *previous {
		n.view.Store(new(view))
	}
	if n.shareView != nil {
		n.shareView(n.view.Load())
	}
}

// mayFreeze reports whether time can pass without either local timebase showing it.
func (n *Node) mayFreeze() bool {
	return n.config.MayFreeze || n.hasFrozen || n.timebases.HasDisagreement()
}

// canUseCallerClocks reports whether a caller timebase lets a check use the lease. It does not at a resumable machine,
// whose memory image can have forgotten a report although its lease has ended by no clock.
func (c Config) canUseCallerClocks() bool { return c.HasIndependentCallers && !c.mayResume() }

// ShareViews makes the Node pass each View to share before it sends any message that follows from that View.
func (n *Node) ShareViews(share func(*View)) {
	n.shareView = share
	n.publishView()
}

func getAccessGeneration(previous *View, history *accessVersion) uint64 {
	switch {
	case previous == nil:
		return 1
	case history == nil || previous.accessHistory != nil && previous.accessHistory.access == history.access:
		return previous.accessGeneration
	default:
		return previous.accessGeneration + 1
	}
}

// getFailure returns why no check can be decided, or nil.
func (v *View) getFailure() *apierror.Error {
	return cmp.Or(v.refusal, v.clockFailure, v.delay)
}

// getProvenRound returns the newest round that confirms both the state and the clock estimate.
func (v *View) getProvenRound() uint64 { return min(v.confirmedRound, v.estimate.GetRound()) }

// getAnchorRound returns the round before which a caller timebase needs its anchor.
func (v *View) getAnchorRound() uint64 { return min(v.leaseRound, v.estimate.GetRound()) }

// getLeaseRemaining returns a positive duration while the lease runs.
func (v *View) getLeaseRemaining(now clock.Reading) time.Duration {
	if v.leaseRound == 0 {
		return 0
	}
	return v.durations.Held - now.MaxElapsedSince(v.leaseSentAt)
}

// evaluateLease reports whether a check with stamp may use the lease, and how much time only its caller saw pass.
func (v *View) evaluateLease(stamp *clock.Stamp, now clock.Reading) (isUsable bool, unobserved time.Duration) {
	caller := stamp.GetUnobserved(now, v.getAnchorRound())
	remaining := v.getLeaseRemaining(now)
	if remaining <= caller.Duration {
		return false, caller.Duration
	}
	// The grantors must still honor the lease if the caller's clock ran only during the freeze.
	isHonored := remaining-caller.Duration+v.durations.Honored-v.durations.Held > caller.MaxHidden
	return !v.mayFreeze || v.hasIndependentCallers && caller.IsMeasured && isHonored, caller.Duration
}

// MayEndWaits reports whether a Wait that was not over in previous can be over in v.
func (v *View) MayEndWaits(previous *View) bool {
	return previous.releasedIndex != v.releasedIndex || previous.confirmedRound != v.confirmedRound ||
		previous.getProvenRound() != v.getProvenRound() || v.getFailure() != nil
}

// GetMachine returns the state machine, or nil while an image is installed.
func (v *View) GetMachine() *state.Machine { return v.machine }

// GetRefusal returns why the replica can decide nothing, or nil.
func (v *View) GetRefusal() *apierror.Error { return v.refusal }
