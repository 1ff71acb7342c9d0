package mirror

import (
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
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

// Proof is what the answers of one call have in common.
type Proof struct {
	// Index is a released log index as of which they hold.
	Index    uint64
	Interval model.Interval
}

// view is an immutable sublease with the state that it covers.
type view struct {
	// cause is set if there is no usable sublease. No other field is set then.
	cause Cause

	index *index.Index
	// While the sublease runs, proof.Index <= the cluster's released index <= horizon.Index.
	horizon        model.Horizon
	proof          Proof
	maxFinalExpiry model.Time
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

// markRenewable makes each denial that a renewal may yet reverse depend on an unreleased index.
func (v *view) markRenewable(queries []model.Query, decisions []model.Decision, budget *index.Budget) {
	reader := v.index.GetReader()
	for position, query := range queries {
		if decision := &decisions[position]; reader.MayBeRenewed(query, decision, v.horizon, v.proof.Interval, v.maxFinalExpiry, budget) {
			decision.ChangedIndex = max(decision.ChangedIndex, v.proof.Index+1)
		}
	}
}

// DecideQueries sets causes[i] for each valid query. Where that is CauseNone, decisions[i] is
// the answer. It neither allocates nor waits.
//
// The sublease's interval holds until its end, so one reading of the clocks, after the
// lookups, confirms the state, the time and the age of the evidence.
func (m *Mirror) DecideQueries(queries []model.Query, decisions []model.Decision, causes []Cause) Proof {
	if !m.hasCheck.Load() {
		m.hasCheck.Store(true)
	}
	current := m.view.Load()
	sharedCause := current.cause
	if sharedCause == CauseNone {
		budget := index.Budget{MaxStepCount: maxCallStepCount}
		current.index.DecideWithinBudget(queries, current.horizon, current.proof.Interval, decisions, &budget)
		current.markRenewable(queries, decisions, &budget)
		sharedCause = current.verifySublease(m.readClocks())
	}
	for position := range queries {
		switch decision := &decisions[position]; {
		case !m.scope.ContainsPath(queries[position].Resource):
			causes[position] = CauseOutOfScope
		case sharedCause != CauseNone:
			causes[position] = sharedCause
		case index.IsOverBudget(*decision):
			causes[position] = CauseExpensive
		case decision.ChangedIndex > current.proof.Index:
			causes[position] = CauseUnreleased
		case decision.Reason == pb.Reason_VALIDITY_UNCERTAIN:
			causes[position] = CauseUncertain
		default:
			causes[position] = CauseNone
		}
	}
	return current.proof
}
