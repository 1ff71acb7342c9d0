//go:build integration

package sim

import (
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/internal/replica/witness"
)

// A freeze of all machines gives each replica the inputs of a wrong step, so both must end in the same refusal.
func TestStatusNamesTheWayOutOfAClockRefusal(t *testing.T) {
	const duration, bothCommands = 10 * time.Second, "`grantd recover confirm-disks`, and then `grantd recover accept-time`"
	injectFault := func(fault witness.Fault) func(scenario) { return func(s scenario) { s.setAllWitnessFaults(fault) } }
	for name, test := range map[string]struct {
		inject         func(scenario)
		expectedAction string
	}{
		"freeze":          {func(s scenario) { s.freezeMachines(s.machines, duration) }, bothCommands},
		"step ahead":      {injectFault(witness.Fault{Offset: duration}), bothCommands},
		"step back":       {injectFault(witness.Fault{Offset: -3 * time.Second}), "run `grantd recover accept-time`"},
		"no time servers": {injectFault(witness.Fault{Uncertainty: maxUncertainty}), "max_clock_uncertainty"},
		"no witnesses":    {injectFault(witness.Fault{Mode: witness.ModeSilent}), "`grantd doctor`"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, MayFreeze: true, MayRestoreSnapshots: true})
			target := s.requireGrant(s.machines[0], time.Hour)
			test.inject(s)
			s.runFor(failoverTimeout)
			s.expectClockRefusals(time.Second)
			s.requireRevoke(s.machines[0], target)
			for _, m := range s.machines {
				if status := m.getStatus(); status.WaitingFor == "" || !strings.Contains(status.OperatorAction, test.expectedAction) {
					t.Fatalf("%s waits for %q with the action %q, expected %q", m.name, status.WaitingFor, status.OperatorAction, test.expectedAction)
				}
			}
		})
	}
}
