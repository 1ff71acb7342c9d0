package mirror

import (
	"time"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol/check/freshness"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/state/index"
)

// Cause says why a check must be forwarded. Its value is a metric's label.
type Cause string

// The values of Cause.
const (
	// CauseNone means that the check is answered.
	CauseNone Cause = ""
	// CauseQuorum: the check asks for a quorum round, so it must not be passed to a Mirror.
	CauseQuorum     Cause = "quorum"
	CauseOutOfScope Cause = "out_of_scope"
	CauseNoSnapshot Cause = "no_snapshot"
	CauseNoSublease Cause = "no_sublease"
	// CauseUnreleased: the answer depends on a write that is not known to be released.
	CauseUnreleased Cause = "unreleased_write"
	// CauseUncertain: a replica's interval is narrower, and may decide the validity.
	CauseUncertain Cause = "validity_uncertain"
	// CauseClock: the agent's timebases disagree, have stepped back, or have both stopped.
	CauseClock Cause = "clock_fault"
	// CauseExpensive: the check or its call exceeds its budget of work, and would delay the checks behind it.
	CauseExpensive Cause = "expensive"
)

// maxCallStepCount is the work of one call after which its remaining queries are forwarded. One
// expensive query takes two slices, first in its batch and then alone, and so forwards no other.
const maxCallStepCount = 3 * index.StepsPerSlice

// view is an immutable sublease with the state that it covers.
type view struct {
	// cause is set if there is no usable sublease. No other field is set then.
	cause Cause

	index *index.Index
	// While the sublease runs, proof.ReleasedIndex <= the cluster's released index <= proof.Horizon.Index.
	proof freshness.Proof
	// The sublease runs for lifetime from anchor.
	anchor          clock.Reading
	lifetime, delay time.Duration
}

func (v *view) verifySublease(now clock.Reading) Cause {
	switch {
	case now.MaxElapsedSince(v.anchor) >= v.lifetime:
		return CauseNoSublease
	case now.HasDisagreementSince(v.anchor):
		return CauseClock
	case now.Host < v.anchor.Host || now.Counter < v.anchor.Counter:
		// A timebase that has stepped back shows no elapsed time.
		return CauseClock
	default:
		return CauseNone
	}
}

// lookUpQueries sets each of decisions, and each of causes as if the sublease were still running.
func (v *view) lookUpQueries(queries []model.Query, decisions []model.Decision, causes []Cause) {
	reader, budget := v.index.GetReader(), index.Budget{MaxStepCount: maxCallStepCount}
	reader.DecideWithinBudget(queries, v.proof.Horizon, v.proof.Interval, decisions, &budget)
	for position, query := range queries {
		switch obstacle := v.proof.FindObstacle(&reader, query, &decisions[position], &budget); {
		case obstacle == freshness.OverBudget:
			causes[position] = CauseExpensive
		case obstacle != freshness.NoObstacle:
			causes[position] = CauseUnreleased
		case decisions[position].IsUncertain():
			causes[position] = CauseUncertain
		default:
			causes[position] = CauseNone
		}
	}
}

// DecideQueries sets causes[i] for each valid query. Where that is CauseNone, decisions[i] is
// the answer. It neither allocates nor waits.
//
// The sublease's interval holds until its end, so one reading of the clocks, after the
// lookups, confirms the state, the time and the age of the evidence.
func (m *Mirror) DecideQueries(queries []model.Query, decisions []model.Decision, causes []Cause) freshness.Proof {
	if !m.hasCheck.Load() {
		m.hasCheck.Store(true)
	}
	current := m.view.Load()
	sharedCause := current.cause
	if sharedCause == CauseNone {
		current.lookUpQueries(queries, decisions, causes)
		sharedCause = current.verifySublease(m.readClocks())
	}
	for position := range queries {
		switch {
		case !m.scope.ContainsQuery(&queries[position]):
			causes[position] = CauseOutOfScope
		case sharedCause != CauseNone:
			causes[position] = sharedCause
		}
	}
	return current.proof
}
