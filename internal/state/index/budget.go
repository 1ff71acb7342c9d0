package index

import (
	"errors"
	"math"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// StepsPerSlice is the work after which a query yields or is abandoned. A step is one probe of a
// table, or one visit of a record, an edge or a node, and takes 5 to 100 ns. A usual query takes under 30.
const StepsPerSlice = 1024

// queriesPerSlice interleaved queries share one slice.
const queriesPerSlice = 16

// These convert smaller units of work to steps.
const (
	linksPerStep        = 4
	wildcardRunsPerStep = 4
	comparisonsPerStep  = 8
)

// Budget bounds the work of DecideWithinBudget. It belongs to one goroutine.
type Budget struct {
	// Yield is called each time that a query has used up a slice. If it is nil or returns false, that query is
	// abandoned. It may block, which delays only the reuse of memory, but should not outlast a check's timeout.
	Yield func() (shouldContinue bool)
	// StepCount rises by the steps of each call.
	StepCount int
	// MaxStepCount, unless 0, is the work of one call after which its remaining queries are abandoned.
	// A failed attempt at interleaved queries counts as one slice for those queries.
	MaxStepCount int
}

// IsOverBudget reports whether decision is that of an abandoned query. It is neither an allow nor a denial.
func IsOverBudget(decision model.Decision) bool {
	return decision.Reason == pb.Reason_REASON_UNSPECIFIED
}

// DecideWithinBudget is DecideBatch, except that a query which budget abandons gets the
// zero Decision. It returns the number of those. The other queries are not affected.
func (x *Index) DecideWithinBudget(
	queries []model.Query, at model.Horizon, interval model.Interval, decisions []model.Decision, budget *Budget,
) (overBudgetCount int) {
	defer x.leaveEpoch(x.enterEpoch())
	r := newReader(x, at, interval)
	for start := 0; start < len(queries); start += batchWidth {
		end := min(start+batchWidth, len(queries))
		// Interleaved queries share their slices. If those are not enough, each is repeated with its own.
		extraStepCount := (end - start - 1) / queriesPerSlice * StepsPerSlice
		decideAll := func() { r.decideQueries(queries[start:end], decisions[start:]) }
		if end-start > 1 && r.meter.runWithinSteps(StepsPerSlice+extraStepCount, decideAll) {
			continue
		}
		for position := start; position < end; position++ {
			isExhausted := budget.MaxStepCount > 0 && r.meter.stepCount > budget.MaxStepCount+extraStepCount
			if isExhausted || !r.meter.runInSlices(budget.Yield, func() { r.decideQuery(&queries[position], nil, &decisions[position]) }) {
				decisions[position] = model.Decision{}
				overBudgetCount++
			}
		}
	}
	budget.StepCount += r.meter.stepCount
	return overBudgetCount
}

// stepMeter counts the steps of one reader.
type stepMeter struct {
	stepCount int
	// sliceEnd and attemptEnd are the highest stepCount of the current slice and attempt, and nextEnd the lower of them.
	sliceEnd, attemptEnd, nextEnd int
	yield                         func() bool
}

var unlimitedMeter = stepMeter{sliceEnd: math.MaxInt, attemptEnd: math.MaxInt, nextEnd: math.MaxInt}

// These unwind a search. With a panic, no caller can mistake a partial result for a complete one, or cache it.
var (
	errOverBudget    = errors.New("index: the query is over its budget")
	errAttemptFailed = errors.New("index: the attempt is over its limit")
)

func (m *stepMeter) countStep() { m.countSteps(1) }

func (m *stepMeter) countSteps(count int) {
	m.stepCount += count
	if m.stepCount > m.nextEnd {
		m.passEnd()
	}
}

//go:noinline
func (m *stepMeter) passEnd() {
	if m.stepCount > m.attemptEnd {
		panic(errAttemptFailed)
	}
	if m.yield == nil || !m.yield() {
		panic(errOverBudget)
	}
	m.setEnds(m.sliceEnd+StepsPerSlice, m.attemptEnd)
}

func (m *stepMeter) setEnds(sliceEnd, attemptEnd int) {
	m.sliceEnd, m.attemptEnd = sliceEnd, attemptEnd
	m.nextEnd = min(sliceEnd, attemptEnd)
}

// runInSlices calls search, and reports whether it ran to its end.
func (m *stepMeter) runInSlices(yield func() bool, search func()) (isComplete bool) {
	m.yield = yield
	m.setEnds(m.stepCount+StepsPerSlice, math.MaxInt)
	return runUntilPanic(errOverBudget, search)
}

// runWithinSteps is runInSlices with one slice of stepCount steps.
func (m *stepMeter) runWithinSteps(stepCount int, search func()) (isComplete bool) {
	m.yield = nil
	m.setEnds(m.stepCount+stepCount, math.MaxInt)
	return runUntilPanic(errOverBudget, search)
}

// runAttempt calls search, and reports whether it ended within maxStepCount steps. Attempts do not nest.
func (m *stepMeter) runAttempt(maxStepCount int, search func()) (isComplete bool) {
	m.setEnds(m.sliceEnd, m.stepCount+maxStepCount)
	isComplete = runUntilPanic(errAttemptFailed, search)
	m.setEnds(m.sliceEnd, math.MaxInt)
	return isComplete
}

func runUntilPanic(expected any, search func()) (isComplete bool) {
	defer func() {
		if cause := recover(); cause != nil && cause != expected {
			panic(cause)
		}
	}()
	search()
	return true
}
