// Package check decides checks and reads from an immutable View of one replica. It is pure, and it never blocks.
//
// An answer needs a Proof that the state contains every write that was released before the call arrived.
// An attempt that has no proof, or whose answer is not released yet, ends with a Wait. The process that holds
// the call repeats the attempt once a later View ends that wait. The replica makes attempts with a Checker, and
// its check process with a SharedView. An agent builds its Proof from a sublease, and forwards instead of waiting.
package check

import (
	"slices"
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/check/freshness"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/protocol/confirmation"
)

func (c *Check) acceptsProof(p *freshness.Proof) bool {
	return p.Kind == freshness.QuorumRound || p.Kind != freshness.NoProof && !c.Quorum
}

// arrival records what is known to have happened after a call arrived.
type arrival struct {
	// firstRound is the first lease round that was sent after it.
	firstRound uint64
	// reading is that of the first attempt at a check, if hasReading.
	reading    clock.Reading
	hasReading bool
	// confirmation is a refusal until the confirmers have answered a request that was sent after it.
	confirmation confirmation.Reply
}

func (a *arrival) observeView(view *View) {
	if a.firstRound == 0 {
		a.firstRound = view.SentRound + 1
	}
}

func (a *arrival) observeReading(now clock.Reading) {
	if !a.hasReading {
		a.reading, a.hasReading = now, true
	}
}

// getLatestTime returns an upper bound of the time of the arrival. latest is an upper bound of the time at now.
func (a *arrival) getLatestTime(latest model.Time, now clock.Reading) model.Time {
	if a.hasReading {
		latest = latest.Add(-now.MinElapsedSince(a.reading))
	}
	if !a.confirmation.IsRefusal() {
		latest = min(latest, a.confirmation.Interval.Latest)
	}
	return latest
}

// selectProofKind returns the strongest proof that v has for a call. With a Lease, unobserved is the time that only the caller saw pass.
func (v *View) selectProofKind(
	arrived arrival,
	stamp *clock.Stamp,
	now clock.Reading,
) (kind freshness.ProofKind, unobserved time.Duration) {
	if v.GetProvenRound() >= arrived.firstRound {
		return freshness.QuorumRound, 0
	}
	if isUsable, unobserved := v.evaluateLease(stamp, now); isUsable {
		return freshness.Lease, unobserved
	}
	if v.acceptsConfirmation(&arrived.confirmation, now) {
		return freshness.Confirmation, 0
	}
	return freshness.NoProof, 0
}

// getProof returns what v proves for batch at now, which must be read after v was loaded. A failure refuses the batch.
func (v *View) getProof(batch *Batch, now clock.Reading) (freshness.Proof, *apierror.Error) {
	if failure := v.GetFailure(); failure != nil {
		return freshness.Proof{}, failure
	}
	kind, unobserved := v.selectProofKind(batch.Wait.arrival, &batch.Stamp, now)
	if kind == freshness.NoProof {
		return freshness.Proof{}, nil
	}
	interval, failure := batch.Wait.arrival.getInterval(v.Estimate, kind, now, unobserved, v.Floor)
	// After a freeze, a narrowed interval bounds only the time at which the caller sent the check.
	present := interval
	switch {
	case failure != nil && unobserved > 0:
		// The caller's clock alone invalidated the interval. A round does not depend on that clock.
		return freshness.Proof{}, nil
	case failure != nil:
		return freshness.Proof{}, failure
	case kind == freshness.Lease || v.hasLeaseForAll(batch, now):
		interval = v.Estimate.NarrowInterval(interval, now, &batch.Stamp, v.GetAnchorRound(), v.MayFreeze)
	}
	horizon := model.Horizon{Index: v.ReadIndex, Floor: v.Floor}
	if kind == freshness.QuorumRound {
		horizon.Index = max(horizon.Index, v.RoundBarrierIndex)
	}
	if confirmed := &batch.Wait.arrival.confirmation; kind == freshness.Confirmation {
		horizon.Index = max(horizon.Index, confirmed.ReadIndex)
		interval = confirmed.CoverInterval(v.narrowOwnInterval(interval, now), v.Floor)
	} else if kind == freshness.QuorumRound && v.MayFreeze && !batch.hasQuorumCheck() {
		// A delayed round has an upper bound far ahead. The retained evidence bounds the present time unless this machine has
		// been frozen, and the round bounds the time of the arrival in any case, so the higher of the two lies after the arrival.
		arrivedBy := batch.Wait.arrival.getLatestTime(v.Estimate.GetReportedLatest(present, now), now)
		interval.Latest = min(interval.Latest, max(arrivedBy, v.narrowOwnInterval(interval, now).Latest))
	}
	return freshness.Proof{
		Kind:           kind,
		Horizon:        horizon,
		ReleasedIndex:  v.ReleasedIndex,
		MaxFinalExpiry: v.MaxFinalExpiry,
		Interval:       interval,
	}, nil
}

// hasLeaseForAll reports whether a lease covers every check of batch. The round that they waited for may have renewed it.
func (v *View) hasLeaseForAll(batch *Batch, now clock.Reading) bool {
	hasLease, _ := v.evaluateLease(&batch.Stamp, now)
	return hasLease && !batch.hasQuorumCheck()
}

func (b *Batch) hasQuorumCheck() bool {
	return slices.ContainsFunc(b.Checks, func(check Check) bool { return check.Quorum })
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
