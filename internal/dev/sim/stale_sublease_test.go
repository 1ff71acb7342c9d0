//go:build integration

package sim

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/protocol/mirror"
)

// The history checker verifies the local answers of these tests.

// A check follows each update that has waited in the socket of a paused agent.
func TestBufferedSubleaseAllowsNoRevokedGrant(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	a, target := s.requireAgent("c1", "**"), s.requireGrant(s.machines[0], time.Hour)
	s.expectLocalReason(a, pb.Reason_ALLOWED)
	a.isPaused = true
	s.requireRevoke(s.machines[0], target)
	buffered := a.stream.toAgent.deliveries
	if len(buffered) == 0 {
		t.Fatal("no update waits for the agent")
	}
	a.isPaused, a.stream = false, nil
	for _, update := range buffered {
		update.deliver()
		a.checkLocally(productionQuery)
	}
}

// Without a witness, the counter follows the host clock, so both timebases step back.
func TestStepBackOfAnAgentRevivesNoSublease(t *testing.T) {
	for name, isPaused := range map[string]bool{"to before the anchor, in a pause": true, "into the sublease, after a tick": false} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			a, target := s.requireAgent("c1", "**"), s.requireGrant(s.machines[0], time.Hour)
			s.expectLocalReason(a, pb.Reason_ALLOWED)
			cutOffAt := s.now
			a.isCutOff, a.isPaused = true, isPaused
			s.requireRevoke(s.machines[0], target)
			step := cutOffAt - s.now
			if isPaused {
				a.isPaused, step = false, step-time.Second
			}
			a.hostClock.BaseValue += step
			a.counter.BaseValue += step
			if decision, cause := a.checkLocally(productionQuery); cause == mirror.CauseNone {
				t.Errorf("the agent answered %v, expected that it forwards the check", decision.Reason)
			}
		})
	}
}
