//go:build integration

package sim

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/history"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/internal/wire"
)

// takeFailures returns the failures of the run so far, and ends it, so that they do not fail the test.
func (s scenario) takeFailures() error {
	s.waitForCalls()
	err := s.verifyRun()
	s.failures, s.history = nil, history.New(history.Options{})
	return err
}

func (s scenario) verifyServiceReturns(m *machine) error {
	if !s.runUntil(recoveryTimeout, m.isReady) {
		return fmt.Errorf("%s refuses with %s", m.name, m.getStatus().GetError().GetReason())
	}
	return nil
}

func (s scenario) stopVoters(names ...string) {
	for _, m := range s.getMachines(names...) {
		m.killProcess()
	}
	s.runFor(failoverTimeout)
}

func TestKnownIssueFirstFreezeOfAContinuousMachine(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, CallersMayFreeze: true})
	s.countAllowsAfterAFreeze(s.getMachine("c1"))
	testutil.ExpectFailure(t, "wrong allow", s.takeFailures)
}

func TestKnownIssueWitnessesStepDuringARebootOfAllMachines(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MarkBeyondRestore: true})
	s.setAllWitnessFaults(witness.Fault{Offset: time.Minute})
	for _, m := range s.machines {
		m.bootMachine()
	}
	s.runFor(failoverTimeout)
	testutil.ExpectFailure(t, "ahead of true time", s.takeFailures)
}

func TestKnownIssueFastCounterWhileASiteIsDown(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	b1 := s.getMachine("b1")
	s.stopVoters("a1", "a2")
	b1.setWitnessFault(witness.Fault{DriftPPM: 999e6})
	s.runFor(2 * time.Second)
	b1.repairClocks()
	testutil.ExpectFailure(t, "NO_QUORUM", func() error { return s.verifyServiceReturns(b1) })
}

func TestKnownIssueTwoStepsStopRevokesWhileAVoterIsMissing(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	target := s.requireGrant(s.machines[0], time.Hour)
	s.stopVoters("c1")
	setWitnessFaults(s.getMachines("b1", "b2"), witness.Fault{Offset: time.Minute})
	s.runFor(failoverTimeout)
	testutil.ExpectFailure(t, "NO_QUORUM", func() error {
		if _, failure := s.writeAndWait(s.machines[0], newRevokeWrite(s.newOperationID(), target.GrantId)); failure != nil {
			return failure
		}
		return nil
	})
}

// Without CallersMayFreeze, the cluster declares independent_callers.
func TestKnownIssueIndependentCallerThatFreezesWithTheReplicaGetsAStaleAnswer(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true, HasVMClock: true})
	s.countAllowsAfterAFreeze(s.getMachine("c1"))
	testutil.ExpectFailure(t, "wrong allow", s.takeFailures)
}

// The freeze of c2 makes its evidence from site a look fresh. That evidence agrees with the witness of c2, which is
// behind the repaired baseline, so c2 covers a step. Without appends, no floor exposes that witness.
func TestKnownIssueOldEvidenceAfterAFreezeRaisesTheLimitOfTheWidth(t *testing.T) {
	s := newScenario(t, newSixVoterOptions(1))
	s.requireGrant(s.machines[0], time.Hour)
	s.network.intercept = func(_ link, envelope *wire.Envelope) bool { return envelope.GetRaft() != nil }
	freezeWithWitness := func(name string, duration time.Duration) {
		frozen := s.getMachines(name)
		stopMachines(frozen)
		s.scheduleEvent(duration, func() {
			frozen[0].setWitnessFault(witness.Fault{Offset: -duration})
			resumeMachines(frozen)
		})
	}
	s.streamChecks(s.getMachines("c2"), 3*time.Second, ignoreCheck)
	freezeWithWitness("b1", 1650*time.Millisecond)
	s.runFor(1450 * time.Millisecond)
	s.network.blockTraffic(s.getMachines("a1", "a2"), s.getMachines("c2"))
	freezeWithWitness("c2", 480*time.Millisecond)
	s.runFor(2 * time.Second)
	testutil.ExpectFailure(t, "wider than max_clock_uncertainty", s.takeFailures)
}
