package check

import (
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/check/freshness"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/wire"
)

// Check is one validated query and, once Decided, its Decision or Err.
type Check struct {
	Query model.Query
	// Quorum requires a QuorumRound as the proof.
	Quorum bool

	Decided  bool
	Decision model.Decision
	Index    uint64
	Interval model.Interval
	Err      *apierror.Error

	Progress Progress
}

// Progress is what the attempts at one Check have established. It holds no address, so the next attempt can run in another process.
type Progress struct {
	// readIndex is the first index that was proved current for the check, or 0. Any released index from
	// there on is a correct one to answer at, so writes that keep changing the answer cannot starve the check.
	readIndex uint64
	// provisionalIndex, if nonzero, is the index of a Decision that the clocks have not confirmed yet.
	provisionalIndex uint64
	// narrowingRound, if nonzero, is the round whose evidence must replace a wide interval in which the validity was uncertain.
	narrowingRound uint64
	// proofKind is the kind of the proof of readIndex.
	proofKind freshness.ProofKind
}

// Batch is the checks of one caller that arrived together.
type Batch struct {
	Caller *wire.Caller
	// Stamp is the caller timebase; the zero value offers none.
	Stamp  clock.Stamp
	Checks []Check
	// Yield, if set, lets an attempt decide expensive checks, as index.Budget describes.
	Yield func() (shouldContinue bool)
	// HasExceededBudget is set before the first attempt with Yield, and stays set.
	HasExceededBudget bool
	// IsReportOnly marks, for the decision log, checks whose answers nobody enforces.
	IsReportOnly bool
	// WaitDeadline ends the waits of the batch. Its first wait sets it.
	WaitDeadline time.Time
	// Wait is what the undecided checks wait for.
	Wait Wait
}

// Fail decides every undecided check with failure. It returns true, as TryChecks then does.
func (b *Batch) Fail(failure *apierror.Error) bool {
	for position := range b.Checks {
		if check := &b.Checks[position]; !check.Decided {
			check.Decided, check.Decision, check.Err = true, model.Decision{}, failure
		}
	}
	return true
}

// CountUndecided returns the number of checks that are not decided.
func (b *Batch) CountUndecided() (count int) {
	for position := range b.Checks {
		if !b.Checks[position].Decided {
			count++
		}
	}
	return count
}
