// Package check decides checks and reads from an immutable View of one replica. It is pure, and it never blocks.
//
// An answer needs a Proof that the state contains every write that was released before the call arrived.
// An attempt that has no proof, or whose answer is not released yet, ends with a Wait. The process that holds
// the call repeats the attempt once a later View ends that wait. The replica makes attempts with a Checker, and
// its check process with a SharedView. An agent builds its Proof from a sublease, and forwards instead of waiting.
package check

import (
	"slices"
	"sync/atomic"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/state/index"
)

// ProofKind says why a state is known to be current.
type ProofKind uint8

// The values of ProofKind.
const (
	NoProof ProofKind = iota
	// Lease means that a quorum of voters still honored the replica's leases after the call had arrived.
	Lease
	// QuorumRound means that a quorum of voters has answered a round that was sent after the call had arrived.
	QuorumRound
	// Sublease means that an agent's parent was still withholding its next report after the call had arrived.
	Sublease

	proofKindCount
)

// Counts holds the number of decided checks for each ProofKind.
type Counts [proofKindCount]atomic.Uint64

// Proof is what a call may assume about the state and the time. The zero value proves nothing.
type Proof struct {
	Kind ProofKind
	// Horizon.Index is applied, and is at least every index that was released when the call arrived.
	Horizon model.Horizon
	// ReleasedIndex is known to be released. It is at most Horizon.Index.
	ReleasedIndex uint64
	// MaxFinalExpiry is the latest expiry that no renewal after ReleasedIndex can extend.
	MaxFinalExpiry model.Time
	// Interval contains true time.
	Interval model.Interval
}

// Obstacle is the reason why a decision under a Proof may not be answered yet.
type Obstacle uint8

// The values of Obstacle.
const (
	NoObstacle Obstacle = iota
	// OverBudget means that the lookup was abandoned.
	OverBudget
	// PossibleRenewal means that the decision is a denial which a delayed renewal could still reverse.
	PossibleRenewal
	// UnreleasedWrite means that the decision depends on a write that another replica may not see yet.
	UnreleasedWrite
)

// FindObstacle judges decision, which is the result of looking up query at p.Horizon and p.Interval.
func (p *Proof) FindObstacle(checkIndex *index.Reader, query model.Query, decision *model.Decision, budget *index.Budget) Obstacle {
	switch {
	case index.IsOverBudget(*decision):
		return OverBudget
	case checkIndex.MayBeRenewed(query, decision, p.Horizon, p.Interval, p.MaxFinalExpiry, budget):
		return PossibleRenewal
	case decision.ChangedIndex > p.ReleasedIndex:
		return UnreleasedWrite
	default:
		return NoObstacle
	}
}

func (p *Proof) coversCheck(check *Check) bool {
	return p.Kind == QuorumRound || p.Kind != NoProof && !check.Quorum
}

// arrival records which rounds were sent after a call arrived.
type arrival struct{ firstRound uint64 }

func (a *arrival) observeView(view *View) {
	if a.firstRound == 0 {
		a.firstRound = view.SentRound + 1
	}
}

// selectProofKind returns the strongest proof that v has for a call. With a Lease, unobserved is the time that only the caller saw pass.
func (v *View) selectProofKind(arrived arrival, stamp *clock.Stamp, now clock.Reading) (kind ProofKind, unobserved time.Duration) {
	if v.getProvenRound() >= arrived.firstRound {
		return QuorumRound, 0
	}
	if isUsable, unobserved := v.evaluateLease(stamp, now); isUsable {
		return Lease, unobserved
	}
	return NoProof, 0
}

// getProof returns what v proves for batch at now, which must be read after v was loaded. A failure refuses the batch.
func (v *View) getProof(batch *Batch, now clock.Reading) (Proof, *apierror.Error) {
	if failure := v.GetFailure(); failure != nil {
		return Proof{}, failure
	}
	kind, unobserved := v.selectProofKind(batch.Wait.arrival, &batch.Stamp, now)
	if kind == NoProof {
		return Proof{}, nil
	}
	interval, failure := v.Estimate.GetInterval(now, unobserved, v.Floor)
	switch {
	case failure != nil && unobserved > 0:
		// The caller's clock alone invalidated the interval. A round does not depend on that clock.
		return Proof{}, nil
	case failure != nil:
		return Proof{}, failure
	case kind == Lease || v.hasLeaseForAll(batch, now):
		interval = v.Estimate.NarrowInterval(interval, now, &batch.Stamp, v.GetAnchorRound(), v.MayFreeze)
	}
	horizon := model.Horizon{Index: v.ReadIndex, Floor: v.Floor}
	if kind == QuorumRound {
		horizon.Index = max(horizon.Index, v.RoundBarrierIndex)
	}
	return Proof{Kind: kind, Horizon: horizon, ReleasedIndex: v.ReleasedIndex, MaxFinalExpiry: v.MaxFinalExpiry, Interval: interval}, nil
}

// hasLeaseForAll reports whether a lease covers every check of batch. The round that they waited for may have renewed it.
func (v *View) hasLeaseForAll(batch *Batch, now clock.Reading) bool {
	hasLease, _ := v.evaluateLease(&batch.Stamp, now)
	return hasLease && !slices.ContainsFunc(batch.Checks, func(check Check) bool { return check.Quorum })
}

// evaluateLease reports whether a check with stamp may use the lease, and how much time only its caller saw pass.
func (v *View) evaluateLease(stamp *clock.Stamp, now clock.Reading) (isUsable bool, unobserved time.Duration) {
	caller := stamp.GetUnobserved(now, v.GetAnchorRound())
	remaining := v.GetLeaseRemaining(now)
	if remaining <= caller.Duration {
		return false, caller.Duration
	}
	// The grantors must still honor the lease if the caller's clock ran only during the freeze.
	isHonored := remaining-caller.Duration+v.Durations.Honored-v.Durations.Held > caller.MaxHidden
	return !v.MayFreeze || v.HasIndependentCallers && caller.IsMeasured && isHonored, caller.Duration
}
