package execution

import (
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/tables"
)

// AtomicPass is one of the two executions of the steps of an atomic write.
type AtomicPass uint8

// The values of AtomicPass. A step that succeeds in the trial must succeed in the final pass, although
// only the final pass sees the earlier steps in the check index.
const (
	NoAtomicPass AtomicPass = iota
	TrialPass
	FinalPass
)

// RunAtomically calls runSteps without an effect and then, unless that returns a refusal, with one.
func (e *Context) RunAtomically(runSteps func(*Context) *apierror.Error) (refusal *apierror.Error) {
	e.RunTrial(func(t *tables.Transaction) {
		trial := *e
		trial.Transaction, trial.AtomicPass, trial.records, trial.call = t, TrialPass, nil, nil
		trial.TrialGroupCounts = map[string]int{}
		refusal = runSteps(&trial)
	})
	if refusal != nil {
		return refusal
	}
	e.AtomicPass = FinalPass
	defer func() { e.AtomicPass = NoAtomicPass }()
	if refusal = runSteps(e); refusal != nil {
		return apierror.New(apierror.Internal,
			"a write failed after its trial had succeeded, and those before it were applied: %s", refusal.Message)
	}
	return nil
}
