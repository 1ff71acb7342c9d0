package protocol

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/clock"
	checkindex "polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/wire"
)

// Check is one validated query and, once Decided, its Decision or Err.
type Check struct {
	Query model.Query
	// Quorum forbids the use of a lease.
	Quorum bool

	Decided  bool
	Decision model.Decision
	Index    uint64
	Interval model.Interval
	Err      *apierror.Error

	// readIndex is the first index that was proved current for this check; 0
	// before that. Any released index from there on is a correct one to answer
	// at, so writes that keep changing the answer cannot starve the check.
	readIndex uint64
	// provisionalIndex, if nonzero, is the index of a Decision that the clocks have not confirmed yet.
	provisionalIndex uint64
	// narrowingRound, if nonzero, is the round whose evidence must replace a wide interval in which the validity was uncertain.
	narrowingRound uint64
}

// CheckBatch is the checks of one caller that arrived together.
type CheckBatch struct {
	Caller *wire.Caller
	// Stamp is the caller timebase; the zero value offers none.
	Stamp  clock.Stamp
	Checks []Check
	// Yield, if set, lets TryChecks decide expensive checks, as index.Budget describes.
	Yield func() (shouldContinue bool)
	// HasExceededBudget is set before the first attempt with Yield, and stays set.
	HasExceededBudget bool
	// WaitDeadline ends the waits of the batch. Whoever waits sets it the first time.
	WaitDeadline time.Time

	arrival arrival
	// hasNeededRound is set once no lease has covered a check.
	hasNeededRound bool
	// Wait is what the undecided checks wait for.
	Wait Wait
}

// arrival records which rounds were sent after a call arrived.
type arrival struct{ firstRound uint64 }

func (a *arrival) observeView(view *View) {
	if a.firstRound == 0 {
		a.firstRound = view.sentRound + 1
	}
}

// Wait is the condition under which an undecided call should be tried again.
// With no field set, that is at once.
type Wait struct {
	// round, if nonzero, must be proven. If stateOnly, a clock failure does not end the wait.
	round     uint64
	stateOnly bool
	// index, if nonzero, must be released.
	index       uint64
	isExpensive bool
	// IsForExpiry is true if a check waits until no renewal can follow. That lasts as long as writes stall.
	IsForExpiry bool
}

// IsExpensive reports whether a check exceeded its budget, so that only an attempt with CheckBatch.Yield can decide it.
func (w Wait) IsExpensive() bool { return w.isExpensive }

// NeedsRound reports whether the caller should call Node.RequestRound.
func (w Wait) NeedsRound(view *View) bool { return w.round > view.sentRound }

// IsOver reports whether a new attempt on view would make progress.
func (w Wait) IsOver(view *View) bool {
	failure, round := view.getFailure(), view.getProvenRound()
	if w.stateOnly {
		failure = view.refusal
	}
	return failure != nil || w.round == 0 && w.index == 0 ||
		w.round != 0 && round >= w.round || w.index != 0 && view.releasedIndex >= w.index
}

type checkCounts struct{ lease, quorum atomic.Uint64 }

// proof is what one View and one clock reading establish for a call.
type proof struct {
	// byRound: a round sent after the call arrived is confirmed. byLease: a lease runs.
	byRound, byLease bool
	interval         model.Interval
	// failure is set if there is a proof but no decision interval.
	failure *apierror.Error
}

func (p proof) coversCheck(check *Check) bool { return p.byRound || p.byLease && !check.Quorum }

// getProof reads the clocks.
func (c *Checker) getProof(view *View, batch *CheckBatch) proof {
	return view.getProof(batch, c.environment.ReadClocks())
}

func (v *View) getProof(batch *CheckBatch, now clock.Reading) proof {
	result := proof{byRound: v.getProvenRound() >= batch.arrival.firstRound}
	var unobserved time.Duration
	if !result.byRound {
		result.byLease, unobserved = v.evaluateLease(&batch.Stamp, now)
		if !result.byLease {
			return result
		}
	}
	result.interval, result.failure = v.estimate.GetInterval(now, unobserved, v.floor)
	if result.failure != nil && unobserved > 0 {
		// The caller's clock alone invalidated the interval. A round does not depend on it.
		return proof{}
	}
	if result.failure == nil && (result.byLease || v.hasLeaseForAll(batch, now)) {
		result.interval = v.estimate.NarrowInterval(result.interval, now, &batch.Stamp, v.getAnchorRound(), v.mayFreeze)
	}
	return result
}

// hasLeaseForAll reports whether a lease covers every check of batch. The round that they waited for may have renewed it.
func (v *View) hasLeaseForAll(batch *CheckBatch, now clock.Reading) bool {
	hasLease, _ := v.evaluateLease(&batch.Stamp, now)
	return hasLease && !slices.ContainsFunc(batch.Checks, func(check Check) bool { return check.Quorum })
}

func (c *Checker) getLatestProof(batch *CheckBatch) proof {
	view := c.GetView()
	if failure := view.getFailure(); failure != nil {
		return proof{failure: failure}
	}
	return c.getProof(view, batch)
}

// ObserveCaller records the caller's clock in one stream message, and returns the Stamp of its checks.
func (c *Checker) ObserveCaller(timebase *clock.CallerTimebase, stamp int64) clock.Stamp {
	return c.GetView().observeCaller(timebase, stamp, c.environment.ReadClocks())
}

func (v *View) observeCaller(timebase *clock.CallerTimebase, stamp int64, now clock.Reading) clock.Stamp {
	timebase.Observe(stamp, now, v.sentRound, v.getAnchorRound())
	result := timebase.GetStamp()
	result.IsRequired = v.mayFreeze && v.hasIndependentCallers
	return result
}

// TryChecks decides every check of batch that needs no wait, and reports
// whether all are decided. If not, call it again once batch.Wait is over.
//
// It reads the clocks before the grants, to evaluate them, and again after, to
// confirm the lease, the evidence age and the upper bound. A pause at any
// instruction therefore ends in a refusal or a new attempt.
func (c *Checker) TryChecks(batch *CheckBatch) bool {
	view := c.GetView()
	batch.arrival.observeView(view)
	batch.Wait = Wait{}
	if failure := view.getFailure(); failure != nil {
		return batch.Fail(failure)
	}
	before := c.getProof(view, batch)
	if before.failure != nil {
		return batch.Fail(before.failure)
	}
	anySubject := false
	if before.byRound || before.byLease {
		rules, waitIndex := view.accessHistory.findAccess(batch.Caller, view.readIndex)
		if rules == nil {
			batch.Wait.index = waitIndex
			return false
		}
		if failure := rules.Authenticate(batch.Caller, before.interval); failure != nil {
			return batch.Fail(failure)
		}
		anySubject = rules.CanCheckAnySubject(batch.Caller)
	}
	evaluateChecks(view, batch, before, anySubject)
	after := c.getProof(view, batch)
	if batch.Yield != nil {
		// The evaluation may have outlasted the lease and the evidence of view, which proved the state current when it began.
		after = c.getLatestProof(batch)
	}
	if after.failure != nil {
		return batch.Fail(after.failure)
	}
	confirmedCount, isDone := confirmChecks(view, batch, after)
	// An expensive check outlasts rounds that it has not needed.
	if after.byRound && (batch.Yield == nil || batch.hasNeededRound) {
		c.checkCounts.quorum.Add(confirmedCount)
	} else {
		c.checkCounts.lease.Add(confirmedCount)
	}
	return isDone
}

// evaluateChecks gives a provisional decision to each check that is proved current and whose answer is released.
func evaluateChecks(view *View, batch *CheckBatch, before proof, anySubject bool) {
	var storage [model.QueryGroupSize]*Check
	group := storage[:0]
	for position := range batch.Checks {
		check := &batch.Checks[position]
		check.provisionalIndex = 0
		switch {
		case check.Decided:
		case !before.coversCheck(check):
			batch.Wait.round = batch.arrival.firstRound
			batch.hasNeededRound = true
		case !anySubject && check.Query.Subject != batch.Caller.Subject:
			check.Decided, check.Err = true, errForeignSubject
		case check.readIndex != 0 && view.releasedIndex >= max(check.readIndex, view.loadedIndex):
			evaluateGroup(view, view.releasedIndex, before.interval, []*Check{check}, batch)
		default:
			check.readIndex = cmp.Or(check.readIndex, view.readIndex)
			if group = append(group, check); len(group) == model.QueryGroupSize {
				evaluateGroup(view, view.readIndex, before.interval, group, batch)
				group = group[:0]
			}
		}
	}
	if len(group) > 0 {
		evaluateGroup(view, view.readIndex, before.interval, group, batch)
	}
}

// maxGroupStepCount is the work of one group after which the rest of its batch counts as expensive.
const maxGroupStepCount = 2 * checkindex.StepsPerSlice

// evaluateGroup looks up at most model.QueryGroupSize checks of batch as of index,
// and extends its Wait for those that get no released answer.
func evaluateGroup(view *View, index uint64, interval model.Interval, group []*Check, batch *CheckBatch) {
	wait := &batch.Wait
	if wait.isExpensive {
		return
	}
	var queries [model.QueryGroupSize]model.Query
	var decisions [model.QueryGroupSize]model.Decision
	for position, check := range group {
		queries[position] = check.Query
	}
	horizon := model.Horizon{Index: index, Floor: view.floor}
	budget := checkindex.Budget{Yield: batch.Yield}
	if batch.Yield == nil {
		budget.MaxStepCount = maxGroupStepCount
	}
	overBudgetCount := view.checkIndex.DecideWithinBudget(queries[:len(group)], horizon, interval, decisions[:len(group)], &budget)
	wait.isExpensive = overBudgetCount > 0
	for position, check := range group {
		check.Decision, check.Index = decisions[position], view.releasedIndex
		switch {
		case checkindex.IsOverBudget(check.Decision):
		case view.checkIndex.MayBeRenewed(check.Query, &check.Decision, horizon, interval, view.maxFinalExpiry, &budget):
			wait.lowerIndex(view.releasedIndex + 1)
			wait.IsForExpiry = true
		case check.awaitsNarrowerInterval(view, interval):
			wait.round = cmp.Or(wait.round, check.narrowingRound)
		case check.Decision.ChangedIndex <= view.releasedIndex:
			check.provisionalIndex = index
		default:
			wait.lowerIndex(min(check.readIndex, check.Decision.ChangedIndex))
		}
	}
}

// maxUsualWidth exceeds the width of an interval from replies that the network has not delayed.
const maxUsualWidth = 150 * time.Millisecond

// awaitsNarrowerInterval reports whether the Decision is uncertain in a wide interval, and one more round has yet to confirm that.
func (c *Check) awaitsNarrowerInterval(view *View, interval model.Interval) bool {
	if c.Decision.Reason != pb.Reason_VALIDITY_UNCERTAIN || interval.GetWidth() <= maxUsualWidth {
		return false
	}
	c.narrowingRound = cmp.Or(c.narrowingRound, view.sentRound+1)
	return view.getProvenRound() < c.narrowingRound
}

var errForeignSubject = apierror.NewForField(apierror.PermissionDenied, "subject", "checking another subject requires the checker role")

func (w *Wait) lowerIndex(index uint64) {
	if w.index == 0 || index < w.index {
		w.index = index
	}
}

// confirmChecks makes final the provisional decisions that still hold under after.
func confirmChecks(view *View, batch *CheckBatch, after proof) (confirmedCount uint64, done bool) {
	done = true
	for position := range batch.Checks {
		check := &batch.Checks[position]
		switch {
		case check.Decided:
		case check.provisionalIndex == 0:
			done = false
		case after.coversCheck(check) && isConsistent(view, batch, check, after.interval):
			check.Decided, check.Interval = true, after.interval
			confirmedCount++
		default:
			done, batch.Wait = false, Wait{isExpensive: batch.Wait.isExpensive}
		}
	}
	return confirmedCount, done
}

// isConsistent reports whether a provisional decision still holds after the interval has moved.
func isConsistent(view *View, batch *CheckBatch, check *Check, interval model.Interval) bool {
	switch decision := check.Decision; decision.Reason {
	case pb.Reason_NO_GRANT, pb.Reason_REVOKED:
		return true
	case pb.Reason_ALLOWED, pb.Reason_EXPIRED:
		return decision.Reason == model.EvaluateValidity(decision.NotBefore, decision.ExpiresAt, interval)
	default:
		// A grant other than the named one may have become valid.
		horizon := model.Horizon{Index: check.provisionalIndex, Floor: view.floor}
		var repeated [1]model.Decision
		budget := checkindex.Budget{Yield: batch.Yield}
		if view.checkIndex.DecideWithinBudget([]model.Query{check.Query}, horizon, interval, repeated[:], &budget) > 0 {
			batch.Wait.isExpensive = true
		}
		return decision == repeated[0]
	}
}

// Fail decides every undecided check with failure. It returns true, as TryChecks then does.
func (b *CheckBatch) Fail(failure *apierror.Error) bool {
	for position := range b.Checks {
		if check := &b.Checks[position]; !check.Decided {
			check.Decided, check.Decision, check.Err = true, model.Decision{}, failure
		}
	}
	return true
}

// CountUndecided returns the number of checks that are not decided.
func (b *CheckBatch) CountUndecided() (count int) {
	for position := range b.Checks {
		if !b.Checks[position].Decided {
			count++
		}
	}
	return count
}
