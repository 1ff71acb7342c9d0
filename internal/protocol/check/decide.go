package check

import (
	"cmp"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/check/freshness"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/state/index"
)

const (
	// maxGroupStepCount is the work of one group of lookups after which the rest of its batch counts as expensive.
	maxGroupStepCount = 2 * index.StepsPerSlice
	// maxUsualWidth exceeds the width of an interval from replies that the network has not delayed.
	maxUsualWidth = 150 * time.Millisecond
)

// tryChecks is one attempt, in the replica or in its check process. It decides every check of batch that needs no wait,
// and reports whether all are decided. rights applies if v has no AccessHistory. getLatestView is called only with batch.Yield.
//
// It reads the clocks before the grants, to evaluate them, and again after, to
// confirm the lease, the evidence age and the upper bound. A pause at any
// instruction therefore ends in a refusal or a new attempt.
func (v *View) tryChecks(
	batch *Batch,
	rights CallerRights,
	readClocks func() clock.Reading,
	getLatestView func() *View,
	counts *freshness.Counts,
) bool {
	batch.Wait.startAttempt(v)
	now := readClocks()
	batch.Wait.arrival.observeReading(now)
	before, failure := v.getProof(batch, now)
	if failure != nil {
		return batch.Fail(failure)
	}
	if before.Kind == freshness.NoProof {
		batch.Wait.awaitProof(v.canUseConfirmers(now) && batch.hasConfirmableCheck())
		return batch.CountUndecided() == 0
	}
	rights, failure = v.authorizeCaller(batch, &before, rights)
	if failure != nil {
		return batch.Fail(failure)
	}
	if rights.Generation == 0 {
		return false
	}
	v.evaluateChecks(batch, &before, rights)
	confirmingView := v
	if batch.Yield != nil {
		// The evaluation may have outlasted the lease and the evidence of v, which proved the state current when it began.
		confirmingView = getLatestView()
	}
	after, failure := confirmingView.getProof(batch, readClocks())
	if failure != nil {
		return batch.Fail(failure)
	}
	return v.confirmChecks(batch, &after, counts)
}

// evaluateChecks gives a provisional decision to each check that proof covers and whose answer is released.
func (v *View) evaluateChecks(batch *Batch, proof *freshness.Proof, rights CallerRights) {
	var storage [model.QueryGroupSize]*Check
	group := storage[:0]
	for position := range batch.Checks {
		check := &batch.Checks[position]
		progress := &check.Progress
		progress.provisionalIndex = 0
		switch {
		case check.Decided:
		case !check.acceptsProof(proof):
			batch.Wait.round = batch.Wait.arrival.firstRound
		case !rights.CanCheckAnySubject && !rights.Scopes.CoversQuery(batch.Caller, &check.Query):
			check.Decided, check.Err = true, rights.Scopes.GetQueryRefusal()
		case progress.readIndex != 0 && v.ReleasedIndex >= max(progress.readIndex, v.LoadedIndex):
			released := *proof
			released.Horizon.Index = v.ReleasedIndex
			v.evaluateGroup(batch, &released, []*Check{check})
		default:
			if progress.readIndex == 0 {
				progress.readIndex, progress.proofKind = proof.Horizon.Index, proof.Kind
			}
			if group = append(group, check); len(group) == model.QueryGroupSize {
				v.evaluateGroup(batch, proof, group)
				group = group[:0]
			}
		}
	}
	if len(group) > 0 {
		v.evaluateGroup(batch, proof, group)
	}
}

// evaluateGroup looks up at most model.QueryGroupSize checks of batch, and extends its Wait for those that get no final answer.
func (v *View) evaluateGroup(batch *Batch, proof *freshness.Proof, group []*Check) {
	wait := &batch.Wait
	if wait.isExpensive {
		return
	}
	var queries [model.QueryGroupSize]model.Query
	var decisions [model.QueryGroupSize]model.Decision
	for position, check := range group {
		queries[position] = check.Query
	}
	budget := index.Budget{Yield: batch.Yield}
	if batch.Yield == nil {
		budget.MaxStepCount = maxGroupStepCount
	}
	overBudgetCount := v.CheckIndex.DecideWithinBudget(queries[:len(group)], proof.Horizon, proof.Interval, decisions[:len(group)], &budget)
	wait.isExpensive = overBudgetCount > 0
	for position, check := range group {
		check.Decision, check.Index = decisions[position], proof.ReleasedIndex
		switch obstacle := proof.FindObstacle(&v.CheckIndex, check.Query, &check.Decision, &budget); {
		case obstacle == freshness.OverBudget:
		case obstacle == freshness.PossibleRenewal:
			wait.lowerIndex(proof.ReleasedIndex + 1)
		case v.awaitsNarrowerInterval(check, proof.Interval):
			wait.round = cmp.Or(wait.round, check.Progress.narrowingRound)
		case obstacle == freshness.UnreleasedWrite:
			wait.lowerIndex(min(check.Progress.readIndex, check.Decision.ChangedIndex))
		default:
			check.Progress.provisionalIndex = proof.Horizon.Index
		}
	}
}

// awaitsNarrowerInterval reports whether check.Decision is uncertain in a wide interval, and one more round has yet to confirm that.
func (v *View) awaitsNarrowerInterval(check *Check, interval model.Interval) bool {
	if !check.Decision.IsUncertain() || interval.GetWidth() <= maxUsualWidth+v.ExtraDelay {
		return false
	}
	check.Progress.narrowingRound = cmp.Or(check.Progress.narrowingRound, v.SentRound+1)
	return v.GetProvenRound() < check.Progress.narrowingRound
}

// confirmChecks makes final the provisional decisions that still hold under after, and reports whether all checks are decided.
func (v *View) confirmChecks(batch *Batch, after *freshness.Proof, counts *freshness.Counts) (isDone bool) {
	var confirmedCounts [freshness.ProofKindCount]uint64
	isDone = true
	for position := range batch.Checks {
		check := &batch.Checks[position]
		switch {
		case check.Decided:
		case check.Progress.provisionalIndex == 0:
			isDone = false
		case check.acceptsProof(after) && v.isConsistent(batch, check, after.Interval):
			check.Decided, check.Interval = true, after.Interval
			confirmedCounts[check.Progress.proofKind]++
		default:
			isDone, batch.Wait.round, batch.Wait.index = false, 0, 0
		}
	}
	for kind, count := range confirmedCounts {
		if count > 0 {
			counts[kind].Add(count)
		}
	}
	return isDone
}

// isConsistent reports whether a provisional decision still holds after the interval has moved.
func (v *View) isConsistent(batch *Batch, check *Check, interval model.Interval) bool {
	switch decision := check.Decision; decision.Reason {
	case pb.Reason_NO_GRANT, pb.Reason_REVOKED:
		return true
	case pb.Reason_ALLOWED, pb.Reason_EXPIRED:
		return decision.Reason == model.EvaluateValidity(decision.NotBefore, decision.ExpiresAt, interval)
	default:
		// A grant other than the named one may have become valid.
		horizon := model.Horizon{Index: check.Progress.provisionalIndex, Floor: v.Floor}
		var repeated [1]model.Decision
		budget := index.Budget{Yield: batch.Yield}
		if v.CheckIndex.DecideWithinBudget([]model.Query{check.Query}, horizon, interval, repeated[:], &budget) > 0 {
			batch.Wait.isExpensive = true
		}
		return decision == repeated[0]
	}
}
