//go:build integration

package sim

import (
	"fmt"
	"testing"
	"time"
)

func TestHostClockStepFailsNoCheck(t *testing.T) {
	for _, test := range []struct{ steppedNames, deadNames []string }{
		{[]string{"a1"}, nil},
		{[]string{"b1", "b2"}, nil},
		{[]string{"a1"}, []string{"b2"}},
		{nodeNames[:voterCount], nil},
	} {
		for _, step := range []time.Duration{minImageAge, 48 * time.Hour, -48 * time.Hour} {
			t.Run(fmt.Sprintf("%v/%+v", step, test), func(t *testing.T) {
				s := newScenario(t, Options{Seed: 1, CheckReplicaCount: 1})
				dead := s.getMachines(test.deadNames...)
				for _, m := range dead {
					m.killProcess()
				}
				running := s.getOthers(dead...)
				s.requireGrant(running[0], time.Hour)
				s.runFor(failoverTimeout)
				previousIDs := listRaftIDs(running)
				for _, m := range append(s.getMachines(test.steppedNames...), s.machines[voterCount]) {
					m.hostClock.BaseValue += step
				}
				// A step ahead ends all clock evidence.
				s.runFor(300 * time.Millisecond)
				s.streamChecks(running, 4*time.Second, s.expectAllowed)
				s.runFor(4 * time.Second)
				s.verifyService(running)
				s.expectRaftIDs(running, previousIDs)
			})
		}
	}
}

// Only the host clock of a1 counts its suspension, which therefore looks like a step. The two images show no gap.
func TestSuspensionIsNotTakenForAHostClockStep(t *testing.T) {
	for name, test := range map[string]struct{ suspendedNames, frozenHostNames []string }{
		"a2 is suspended too":        {[]string{"a1", "a2"}, nil},
		"a2 has a frozen host clock": {[]string{"a1"}, []string{"a2"}},
	} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/restart=", restarts), func(t *testing.T) {
				s := newShortTimeoutScenario(t)
				b2, suspended := s.getMachine("b2"), s.getMachines(test.suspendedNames...)
				target := s.requireGrant(b2, time.Hour)
				for _, m := range s.getMachines(test.frozenHostNames...) {
					m.setHostRate(0)
				}
				duration := s.resumeTwoImagesAfterAStop(suspended, target)
				for _, m := range suspended {
					m.hostClock.BaseValue += duration
					m.process.resumeExecution()
				}
				if restarts {
					s.runFor(60 * time.Millisecond)
					restartProcesses(suspended...)
				}
				s.expectNoMajority(s.getOthers(b2), target)
				s.requireRevokeSurvives()
			})
		}
	}
}

// Two voters cannot refute a step.
func TestHostClockThatStepsAndReturnsCostsNoTrustWhileASiteIsDown(t *testing.T) {
	for _, step := range []time.Duration{10 * time.Second, 48 * time.Hour} {
		t.Run(step.String(), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			running := s.getMachines("b1", "b2", "c1")
			for _, m := range s.getOthers(running...) {
				m.killProcess()
			}
			s.runFor(failoverTimeout)
			running[0].hostClock.BaseValue += step
			s.runFor(2 * time.Second)
			running[0].hostClock.BaseValue -= step
			s.runFor(failoverTimeout)
			s.verifyService(running)
		})
	}
}

func TestSmallHostClockStepStopsServiceOnlyBrieflyWhileASiteIsDown(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	s.stopVoters("a1", "a2")
	s.getMachine("c1").hostClock.BaseValue += 3500 * time.Millisecond
	s.runFor(failoverTimeout)
	s.verifyService(s.getMachines("b1", "b2", "c1"))
}

func TestEveryBriefHostClockStepCostsNoTrustWhileASiteIsDown(t *testing.T) {
	for _, test := range []struct {
		step, duration, downtime time.Duration
		isRestarted, mayFreeze   bool
	}{
		{step: -10 * time.Second, duration: 2 * time.Second},
		{step: -time.Hour, duration: 35 * time.Second, mayFreeze: true},
		{step: -10 * time.Second, duration: 2 * time.Second, isRestarted: true},
		{step: 10 * time.Second, duration: 2 * time.Second, isRestarted: true},
		{step: time.Hour, duration: 2 * time.Second, isRestarted: true, mayFreeze: true},
		{step: 10 * time.Second, duration: 2 * time.Second, downtime: 8 * time.Second},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, MayFreeze: test.mayFreeze, MayRestoreSnapshots: true})
			c1 := s.getMachine("c1")
			s.stopVoters("a1", "a2")
			c1.hostClock.BaseValue += test.step
			s.runFor(test.duration)
			if test.isRestarted {
				restartReplicas([]*machine{c1})
				s.runFor(test.duration)
			}
			if test.downtime > 0 {
				c1.killProcess()
				s.runFor(test.downtime)
			}
			c1.hostClock.BaseValue -= test.step
			if test.downtime > 0 {
				c1.startProcess()
			}
			s.runFor(failoverTimeout)
			s.verifyService(s.getMachines("b1", "b2", "c1"))
		})
	}
}
