//go:build integration

package sim

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/history"
	"polaris.example/grantd/internal/replica/witness"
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
