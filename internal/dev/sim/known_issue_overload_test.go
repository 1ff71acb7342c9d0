//go:build integration

package sim

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/wire"
)

// starveMachines lets each machine run for runDuration and then wait for waitDuration, in turn with the others, for 10 s.
func (s scenario) starveMachines(machines []*machine, runDuration, waitDuration time.Duration) {
	end := s.now + 10*time.Second
	for index, m := range machines {
		var startWait func()
		startWait = func() {
			if resumeProcess := pauseProcess(m); resumeProcess != nil {
				s.scheduleEvent(waitDuration, resumeProcess)
			}
			if s.now < end {
				s.scheduleEvent(waitDuration+runDuration, startWait)
			}
		}
		s.scheduleEvent(time.Duration(index)*(runDuration+waitDuration)/time.Duration(len(machines)), startWait)
	}
}

func TestKnownIssueSlowRelayMultipliesTheLeadersTraffic(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, CheckReplicaCount: 4})
	s.starveMachines(s.getMachines("a1", "a2"), 10*time.Millisecond, 400*time.Millisecond)
	entryCounts := map[string]int{}
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		entryCounts[path.to] += countEntries(t, envelope)
		return false
	}
	s.runFor(3 * time.Second)
	testutil.ExpectFailure(t, "to each check replica", func() error {
		if count := min(entryCounts["a3"], entryCounts["a4"], entryCounts["a5"]); count > 0 {
			return fmt.Errorf("the leader sent %d entries across sites to each check replica", count)
		}
		return nil
	})
}

func TestKnownIssueStarvedReplicasRefuseChecks(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	s.requireGrant(s.getLeader(), time.Hour)
	s.starveMachines(s.machines, 50*time.Millisecond, 700*time.Millisecond)
	var failure error
	s.streamChecks(s.machines, 10*time.Second, func(m *machine, check protocol.Check) {
		if check.Err != nil {
			failure = fmt.Errorf("%s refused a check: %w", m.name, check.Err)
		} else {
			s.expectAllowed(m, check)
		}
	}, modeUnary)
	s.runFor(10 * time.Second)
	testutil.ExpectFailure(t, "refused a check", func() error { return failure })
}
