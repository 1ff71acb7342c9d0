//go:build integration

package sim

import (
	"slices"
	"testing"
	"time"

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

// The thawed voter is a third faulty one until it has rejoined, although it first reports its readiness from before the freeze.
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
