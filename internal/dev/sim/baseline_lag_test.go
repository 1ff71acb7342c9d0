//go:build integration

package sim

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/protocol"
)

// requireCoveredLag requires that each of machines decides with an interval that covers a baseline which is lag behind.
// The history checker requires true time in that interval, and bounds its width.
func (s scenario) requireCoveredLag(machines []*machine, lag time.Duration) {
	s.requireReady(machines...)
	s.streamChecks(machines, time.Second, func(m *machine, check protocol.Check) {
		if width := check.Interval.GetWidth(); check.Err != nil || width < lag-maxUncertainty || width > lag+maxUncertainty {
			s.recordFailure("%s decided with the width %v and error %v, expected a width near %v", m.name, width, check.Err, lag)
		}
	})
	s.runFor(2 * time.Second)
}

// The three voters see the same as after a step of all witnesses, so they cover the baseline of the frozen one.
func TestFreezeOfTheLastVoterWithABaselineWidensIntervalsByItsDuration(t *testing.T) {
	const freezeDuration = 2 * time.Second
	s := newScenario(t, Options{Seed: 1, MayFreeze: true, MarkBeyondRestore: true})
	s.stopVoters("a1", "a2", "b2", "c1")
	s.freezeMachines(s.getMachines("b1"), freezeDuration)
	for _, m := range s.getMachines("a1", "a2") {
		m.bootMachine()
	}
	s.requireCoveredLag(s.getMachines("a1", "a2", "b1"), freezeDuration)
}

// No correct baseline remains, so all five voters cover the best one, although every witness is right.
func TestAcceptedTimeEndsTheLagOfThreeFreezesAndTwoReboots(t *testing.T) {
	const freezeDuration = 2 * time.Second
	s := newScenario(t, Options{Seed: 1, MayFreeze: true, MarkBeyondRestore: true})
	s.stopVoters("a1", "a2")
	s.freezeMachines(s.getMachines("b1", "b2", "c1"), freezeDuration)
	for _, m := range s.getMachines("a1", "a2") {
		m.bootMachine()
	}
	s.runFor(failoverTimeout)
	s.requireCoveredLag(s.machines, freezeDuration)
	s.acceptTrueTime(s.machines[0])
	s.runFor(time.Second)
	s.requireNarrowIntervals()
}

func TestReplyOfAVoterThatNeverFrozeEndsTheLag(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true})
	s.freezeMachines(s.machines[1:], 2*time.Second)
	s.requireNarrowIntervals()
	for _, m := range s.machines {
		if lag := m.baselineLag.getDuration(s.now); lag != 0 {
			t.Errorf("the baseline lag of %s is %v, expected 0", m.name, lag)
		}
	}
}
