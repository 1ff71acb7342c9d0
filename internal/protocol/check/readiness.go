package check

import (
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol/check/freshness"
	"polaris.example/grantd/internal/protocol/clock"
)

// TryReadiness is GetReadiness with the proof that a check would need. A machine that has just thawed has its View
// from before the freeze, and only a later reply of another replica can show whether that is still current.
// Unless isDone, call it again once wait is over.
func (c *Checker) TryReadiness(wait *Wait) (isDone bool, failure *apierror.Error) {
	view := c.GetView()
	if failure := view.GetFailure(); failure != nil {
		return true, failure
	}
	wait.startAttempt(view)
	now := c.readClocks()
	if kind, _ := view.selectProofKind(wait.arrival, &clock.Stamp{}, now); kind != freshness.NoProof {
		return true, nil
	}
	wait.awaitProof(view.canUseConfirmers(now))
	return false, nil
}
