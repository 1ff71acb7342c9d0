//go:build integration

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/protocol/continuity"
)

const (
	// longFreezeDuration exceeds continuity.MaxGap on every link, so the thawed voter must rejoin.
	longFreezeDuration = continuity.MaxGap + 200*time.Millisecond
	// maxRejoinDuration covers a rejoin that starts at the thaw.
	maxRejoinDuration = 2 * time.Second
)

func newFreezeScenario(t *testing.T, seed uint64) scenario {
	t.Helper()
	options := newSixVoterOptions(seed)
	options.ConfirmerCount = 1
	s := newScenario(t, options)
	s.requireGrant(s.machines[0], time.Hour)
	return s
}

// freezeAndThaw freezes machines for duration. Their witnesses are right from the thaw on, as after `dev fault thaw`.
func (s scenario) freezeAndThaw(machines []*machine, duration time.Duration) {
	for _, m := range machines {
		m.process.paused = true
		m.stopTimebases()
	}
	s.runFor(duration)
	for _, m := range machines {
		m.startTimebases()
		m.process.resumeExecution()
	}
}

// probeReadiness returns what a status or a health probe of m reports.
func (s scenario) probeReadiness(m *machine) (failure *apierror.Error) {
	s.t.Helper()
	var wait protocol.Wait
	p, isDone := m.process, false
	p.runCall(&call{wait: &wait, attempt: func() bool {
		isDone, failure = p.node.TryReadiness(&wait)
		return isDone
	}})
	for deadline := s.now + time.Second; !isDone; s.runFor(time.Millisecond) {
		if s.now > deadline {
			s.t.Fatalf("the probe of %s has no result after 1 s", m.name)
		}
	}
	return failure
}

// waitUntilProbesSucceed does what an operator's automation does between the maintenance of two machines.
func (s scenario) waitUntilProbesSucceed(machines []*machine) {
	s.t.Helper()
	deadline := s.now + recoveryTimeout
	for _, m := range machines {
		for ; s.probeReadiness(m) != nil; s.runFor(5 * time.Millisecond) {
			if s.now > deadline {
				s.t.Fatalf("%s is not ready after %v", m.name, recoveryTimeout)
			}
		}
	}
}

// measureRecovery returns the time until all of machines are ready, and have applied an entry that was appended after the call.
func (s scenario) measureRecovery(machines []*machine) time.Duration {
	s.t.Helper()
	start, startTime := s.now, s.getTrueTime().ToTime()
	isRecovering := func(m *machine) bool { return !m.isReady() || !m.getStatus().TimeFloor.AsTime().After(startTime) }
	for ; slices.ContainsFunc(machines, isRecovering); s.runFor(10 * time.Millisecond) {
		if s.now-start > recoveryTimeout {
			s.t.Fatalf("the machines have not recovered within %v", recoveryTimeout)
		}
	}
	return s.now - start
}

func TestLongFreezesThatFollowEachRejoinCauseNoOutage(t *testing.T) {
	runWithSeveralSeeds(t, func(t *testing.T, seed uint64) {
		s := newFreezeScenario(t, seed)
		for _, names := range [][]string{{"c2"}, {"b2"}, {"a1", "b1"}} {
			frozen := s.getMachines(names...)
			s.streamChecks(s.getOthers(frozen...), longFreezeDuration, s.expectAllowed, modeStream)
			s.freezeAndThaw(frozen, longFreezeDuration)
			if elapsed := s.measureRecovery(frozen); elapsed > maxRejoinDuration {
				t.Errorf("%v recovered %v after the thaw, expected at most %v", names, elapsed, maxRejoinDuration)
			}
		}
	})
}

// Whether a gap exceeds MaxGap on exactly three links depends on the phases of the heartbeats.
func TestFreezeOfAboutMaxGapDelaysNoRejoin(t *testing.T) {
	s := newFreezeScenario(t, 1)
	frozen := s.getMachines("c2")
	for excess := time.Duration(0); excess < 60*time.Millisecond; excess += 5 * time.Millisecond {
		s.freezeAndThaw(frozen, continuity.MaxGap+excess)
		if elapsed := s.measureRecovery(frozen); elapsed > maxRejoinDuration {
			t.Fatalf("c2 recovered %v after the thaw, expected at most %v", elapsed, maxRejoinDuration)
		}
		s.runFor(2*time.Second + excess)
	}
}

func TestThawedVoterReportsReadinessOnlyAfterItsRejoin(t *testing.T) {
	for _, confirmerCount := range []int{0, 1} {
		t.Run(fmt.Sprint(confirmerCount, " confirmers"), func(t *testing.T) {
			options := newSixVoterOptions(1)
			options.ConfirmerCount = confirmerCount
			s := newScenario(t, options)
			s.requireGrant(s.machines[0], time.Hour)
			for _, names := range [][]string{{"c2"}, {"b2"}, {"a1", "b1"}} {
				frozen := s.getMachines(names...)
				raftID := frozen[0].getStatus().RaftId
				s.streamChecks(s.getOthers(frozen...), longFreezeDuration, s.expectAllowed, modeStream)
				s.freezeAndThaw(frozen, longFreezeDuration)
				s.waitUntilProbesSucceed(frozen)
				if frozen[0].getStatus().RaftId == raftID {
					t.Errorf("%s is ready under the Raft ID %s from before the freeze, expected a new one", names[0], raftID)
				}
			}
		})
	}
}

// The thawed voter is a third faulty one until it has rejoined, although its View from before the freeze has no failure.
func TestTwoFreezesDuringARejoinStopServiceUntilTheyEnd(t *testing.T) {
	runWithSeveralSeeds(t, func(t *testing.T, seed uint64) {
		s := newFreezeScenario(t, seed)
		s.freezeAndThaw(s.getMachines("b2"), longFreezeDuration)
		if !s.getMachine("b2").isReady() {
			t.Error("b2 is not ready at its thaw, expected its status from before the freeze")
		}
		frozen := s.getMachines("a1", "b1")
		s.scheduleEvent(time.Second, func() { s.streamChecks(s.getOthers(frozen...), 3*time.Second, s.expectUndecided, modeStream) })
		s.freezeAndThaw(frozen, longFreezeDuration)
		s.measureRecovery(s.machines)
		s.requireSixReadyVoters()
	})
}
