//go:build integration

package sim

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/wire"
)

// checkOutcomes summarizes the checks at one replica.
type checkOutcomes struct {
	laggingCount int
	maxLatency   time.Duration
}

// measureChecks checks productionQuery at m every 10 ms for duration, and waits one second for the results.
func (s scenario) measureChecks(m *machine, duration time.Duration) checkOutcomes {
	var outcomes checkOutcomes
	for end := s.now + duration; s.now < end; s.runFor(10 * time.Millisecond) {
		start := s.now
		s.clients.sendCheck(m, productionQuery, modeUnary, func(check protocol.Check) {
			outcomes.maxLatency = max(outcomes.maxLatency, s.now-start)
			if check.Err != nil && check.Err.Reason == apierror.Lagging {
				outcomes.laggingCount++
			}
		})
	}
	s.runFor(time.Second)
	return outcomes
}

func TestLaggingReplicaRefusesChecksInsteadOfDelayingThem(t *testing.T) {
	setDiskDelay := func(delay time.Duration) func(scenario, *machine) {
		return func(_ scenario, m *machine) { m.process.minTaskDelay = delay }
	}
	for name, injectFault := range map[string]func(scenario, *machine){
		"disk at 200 ms": setDiskDelay(200 * time.Millisecond),
		"disk at 500 ms": setDiskDelay(500 * time.Millisecond),
		"hung disk":      setDiskDelay(7 * time.Second),
		"no entries": func(s scenario, m *machine) {
			s.network.intercept = func(path link, envelope *wire.Envelope) bool { return path.to == m.name && envelope.GetRaft() != nil }
		},
	} {
		for _, node := range []string{"a1", "c1"} {
			t.Run(name+"/"+node, func(t *testing.T) {
				s := newScenario(t, Options{Seed: 1})
				lagging := s.getMachine(node)
				s.requireGrant(lagging, time.Hour)
				injectFault(s, lagging)
				s.streamChecks(s.getOthers(lagging), 6*time.Second, s.expectAllowed)
				// The bound leaves a client the time to ask another site within 200 ms.
				if outcomes := s.measureChecks(lagging, 6*time.Second); outcomes.laggingCount == 0 || outcomes.maxLatency > 150*time.Millisecond {
					t.Errorf("checks at %s had the outcomes %+v, expected refusals and no latency above 150 ms", node, outcomes)
				}

				lagging.process.minTaskDelay, s.network.intercept = 0, nil
				s.runFor(8 * time.Second)
				s.streamChecks([]*machine{lagging}, time.Second, s.expectAllowed)
				s.runFor(time.Second)
			})
		}
	}
}

// Without leases, the lag alone decides whether a replica refuses.
func TestNoReplicaLagsInAnElectionOrWhenAllDisksAreSlow(t *testing.T) {
	for name, injectFault := range map[string]func(scenario){
		"election": func(s scenario) { s.getLeader().killProcess() },
		"slow disks": func(s scenario) {
			for _, m := range s.machines {
				m.process.minTaskDelay, m.process.slowDisk = 30*time.Millisecond, 10*time.Millisecond
			}
		},
	} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(name, "/seed ", seed), func(t *testing.T) {
				s := newScenario(t, Options{Seed: seed, DisableLeases: seed%2 == 1})
				s.requireGrant(s.getLeader(), time.Hour)
				followers := s.getOthers(s.getLeader())
				injectFault(s)
				s.streamChecks(followers, 3*time.Second, s.expectAllowed)
				s.runFor(3 * time.Second)
			})
		}
	}
}

func TestIsolatedReplicaRefusesChecksAsItsLeaseEnds(t *testing.T) {
	for _, node := range []string{"a1", "b1", "c1"} {
		t.Run(node, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			isolated := s.getMachine(node)
			s.requireGrant(isolated, time.Hour)
			s.network.partitionMachines([]*machine{isolated}, s.getOthers(isolated))
			s.streamChecks([]*machine{isolated}, 200*time.Millisecond, s.expectAllowed, modeUnary)
			if outcomes := s.measureChecks(isolated, time.Second); outcomes.maxLatency > 5*time.Millisecond {
				t.Errorf("a check waited for %v, expected an answer or a refusal at once", outcomes.maxLatency)
			}
			if isolated.isReady() {
				t.Error("the isolated replica is ready")
			}
		})
	}
}

func TestPausedReplicaIsNotReadyUntilItHasCaughtUp(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	paused := s.getMachine("c1").process
	s.requireGrant(paused.machine, time.Hour)
	paused.paused = true
	s.runFor(3 * time.Second)
	if paused.node.GetReadiness() == nil {
		t.Error("the replica is ready at the end of its pause")
	}
	paused.resumeExecution()
	s.runFor(3 * time.Second)
	if failure := paused.node.GetReadiness(); failure != nil {
		t.Errorf("readiness = %v after the pause, expected nil", failure)
	}
}
