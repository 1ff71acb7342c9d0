//go:build integration

package sim

import (
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/replica/witness"
)

// countAllowsAfterAFreeze revokes a grant while frozen and its callers are frozen, and then checks it there.
func (s scenario) countAllowsAfterAFreeze(frozen *machine) (allowedCount int) {
	writer := s.getOthers(frozen)[0]
	target := s.requireGrant(writer, time.Hour)
	s.streamChecks([]*machine{frozen}, time.Second, ignoreCheck, modeStream)
	s.runFor(time.Second)
	s.network.partitionMachines([]*machine{frozen}, s.machines)
	frozen.clockFaulty, frozen.process.paused = true, true
	frozen.stopTimebases()
	frozen.setCallerRate(0)
	frozenAt := s.now
	s.requireRevoke(writer, target)
	frozen.startTimebases()
	frozen.setCallerRate(1)
	frozen.setWitnessFault(witness.Fault{Offset: frozenAt - s.now})
	frozen.process.resumeExecution()
	s.streamChecks([]*machine{frozen}, time.Second, func(_ *machine, check protocol.Check) {
		if check.Err == nil && check.Decision.Reason == pb.Reason_ALLOWED {
			allowedCount++
		}
	}, modeStream)
	s.runFor(2 * time.Second)
	return allowedCount
}

func TestCallerThatFreezesWithTheReplicaGetsNoStaleAnswer(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true, HasVMClock: true, CallersMayFreeze: true})
	if count := s.countAllowsAfterAFreeze(s.getMachine("c1")); count > 0 {
		t.Errorf("%d checks allowed the revoked grant", count)
	}
}

func TestReplicaThatHasSeenAFreezeTrustsNoContinuousClock(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, CallersMayFreeze: true})
	c1 := s.getMachine("c1")
	s.scheduleEvent(2*time.Second, pauseProcess(s.getMachine("a1")))
	s.freezeMachines([]*machine{c1}, 2*time.Second)
	s.runFor(failoverTimeout)
	for _, m := range s.machines {
		if hasFrozen := m.getStatus().GetFreezeDetected(); hasFrozen != (m == c1) {
			t.Errorf("freeze_detected of %s is %v", m.name, hasFrozen)
		}
	}
	if count := s.countAllowsAfterAFreeze(c1); count > 0 {
		t.Errorf("%d checks allowed the revoked grant", count)
	}
}

// TestSeedsWithoutIndependentCallers runs the random faults under the default of may-freeze, which TestSeeds does not draw.
func TestSeedsWithoutIndependentCallers(t *testing.T) {
	runSeedsWithOptions(t, Options{MayFreeze: true, CallersMayFreeze: true})
}

// TestSeedsWithVMClock runs the random faults under may-freeze with a VMClock device, so that leases cover stream checks.
func TestSeedsWithVMClock(t *testing.T) {
	runSeedsWithOptions(t, Options{MayFreeze: true, HasVMClock: true})
}

// The seeds of TestSeeds draw no VMClock device, so most of their may-freeze clusters offer no sublease.
func TestSeedsWithVMClockAndAgents(t *testing.T) {
	for seed := FirstAgentSeed + *firstSeed; seed < FirstAgentSeed+*firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			_, err := runCluster(Options{Seed: seed, MayFreeze: true, HasVMClock: true})
			testutil.RequireNoError(t, err)
		})
	}
}

func runSeedsWithOptions(t *testing.T, options Options) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			options.Seed = seed
			s := newScenario(t, options)
			s.runOperator()
			load := startWorkload(s.cluster)
			s.runFaultPhase()
			s.requireReady(s.machines...)
			s.runFor(failoverTimeout)
			s.verifyService(s.machines)
			load.finishLoad(s.machines[0])
			load.stopped = true
		})
	}
}
