//go:build integration

package sim

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/replica/witness"
)

// Each scenario in this file stops five voters, or gives them a wrong answer.

func TestLongPauseOrPartitionCostsSixVotersNoRaftID(t *testing.T) {
	for name, inject := range interruptions {
		for _, faultyCount := range []int{1, 3, 4} {
			t.Run(fmt.Sprint(name, "/", faultyCount), func(t *testing.T) {
				s := newScenario(t, newSixVoterOptions(1))
				running := s.getMachines("c1", "b1", "b2", "c2")
				previousIDs := listRaftIDs(running)
				s.killReplicas("a1", "a2")
				var repairs []func()
				for _, m := range running[:faultyCount] {
					repairs = append(repairs, inject(m))
				}
				s.runFor(2 * minImageAge)
				for _, repair := range repairs {
					repair()
				}
				s.runFor(failoverTimeout)
				s.verifyService(running)
				s.expectRaftIDs(running, previousIDs)
			})
		}
	}
}

// The image and site a are three of six, so c2 joins them with a restored disk.
func TestClockFaultHidesNoMemoryImageAmongSixVoters(t *testing.T) {
	for name, injectFault := range concealingClockFaults {
		for _, advancesClocks := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/advancesClocks=", advancesClocks), func(t *testing.T) {
				options := newSixVoterOptions(1)
				options.MayFreeze = !advancesClocks
				s := newScenario(t, options)
				image, restored := s.getMachine("c1"), s.getMachine("c2")
				injectFault(image)
				s.runFor(time.Second)
				earlier := restored.takeSnapshot()
				s.verifyUnheardImageIsIgnored(advancesClocks, func() {}, func() {
					image.repairImageClocks()
					restored.restoreSnapshot(earlier, true)
				})
			})
		}
	}
}

func TestYoungImageAmongSixVotersRevivesNoGrant(t *testing.T) {
	for _, mayFreeze := range []bool{false, true} {
		for _, fourth := range []string{"restored", "rebooted", "cut off after the reduction"} {
			t.Run(fmt.Sprint("may-freeze=", mayFreeze, "/c2 is ", fourth), func(t *testing.T) {
				options := newSixVoterOptions(1)
				options.MayFreeze = mayFreeze
				s := newScenario(t, options)
				target, c2 := s.requireGrant(s.machines[0], time.Hour), s.getMachine("c2")
				s.isolateNodes("a1", "a2")
				resume, earlier := takeConcealedImage(s.getMachine("c1")), c2.takeSnapshot()
				if fourth == "cut off after the reduction" {
					// Without this link, c2 knows no later state of the image's machine.
					s.network.partitionMachines(s.getMachines("c1"), s.getMachines("c2"))
					s.requireMemberCount(s.machines[2:], 4)
					s.connectOnly([]string{"b1", "b2", "c1"})
				}
				s.requireRevoke(s.getMachine("b1"), target)
				s.connectOnly()
				s.isolateNodes("b1", "b2")
				switch resume(); fourth {
				case "restored":
					c2.restoreSnapshot(earlier, true)
				case "rebooted":
					c2.bootMachine()
				}
				s.expectNoMajority(s.getMachines("a1", "a2", "c1", "c2"), target)
				s.requireRevokeSurvives()
			})
		}
	}
}

func TestOldImageAndFrozenVotersAreNoQuorumOfSix(t *testing.T) {
	s := newScenario(t, newSixVoterOptions(1))
	target := s.requireGrant(s.getMachine("b1"), time.Hour)
	s.isolateNodes("a1", "a2")
	for _, m := range s.machines[:2] {
		m.process.paused = true
		m.stopTimebases()
	}
	frozenAt, resume := s.now, takeMemoryImage(s.getMachine("c1"), false)
	s.requireRevoke(s.getMachine("b1"), target)
	s.runFor(longSilence)
	s.isolateNodes("b1", "b2", "c2")
	resume()
	for _, m := range s.machines[:2] {
		m.startTimebases()
		m.setWitnessFault(witness.Fault{Offset: frozenAt - s.now})
		m.process.resumeExecution()
	}
	s.expectNoMajority(s.getMachines("a1", "a2", "c1"), target)
	s.requireRevokeSurvives()
}

func TestChangeOfHostClockStopsNoReducedMembership(t *testing.T) {
	options := newSixVoterOptions(1)
	options.MayFreeze = false
	s := newScenario(t, options)
	s.stopVoters("a1", "a2")
	s.enableSyncLeases()
	s.verifyService(s.machines[2:])
}

// After the reduction, the same faults need one voter of site b: see TestStandbysCompleteNoQuorum.
func TestDifferentFourVotersServeBeforeAReduction(t *testing.T) {
	s := newScenario(t, newSixVoterOptions(1))
	s.isolateNodes("a1", "a2")
	s.requireGrant(s.getMachine("b1"), time.Hour)
	s.network.healPartitions()
	s.stopVoters("b1", "b2")
	s.verifyService(s.getMachines("a1", "a2", "c1", "c2"))
}

func TestSlowClockBesideALostVoterStallsSixVotersBriefly(t *testing.T) {
	const maxStall = 2 * time.Second
	s := newScenario(t, newSixVoterOptions(1))
	slow := s.getMachine("a1")
	slow.clockFaulty = true
	slow.setHostRate(0.01)
	s.isolateNodes("a2")
	startedAt := s.now
	s.requireGrant(s.getMachine("c1"), time.Hour)
	if stall := s.now - startedAt; stall > maxStall {
		t.Errorf("the write took %v, expected at most %v", stall, maxStall)
	}
}

func TestTwoHungDisksStopNoWriteOfSixVoters(t *testing.T) {
	s := newScenario(t, newSixVoterOptions(1))
	s.killReplicas("a1", "a2")
	for _, m := range s.getMachines("b1", "b2") {
		m.process.minTaskDelay = time.Hour
	}
	s.runFor(failoverTimeout)
	restartReplicas(s.machines[:2])
	s.runFor(failoverTimeout)
	s.verifyService(s.getMachines("a1", "a2", "c1", "c2"))
}

func TestVoterThatMissedRebootsServesAmongSix(t *testing.T) {
	s := newScenario(t, newSixVoterOptions(1))
	s.killReplicas("c1")
	for _, m := range s.getMachines("b1", "b2") {
		m.bootMachine()
		s.requireReady(s.getOthers(s.getMachine("c1"))...)
	}
	s.killReplicas("a1", "a2")
	s.getMachine("c1").startProcess()
	s.runFor(time.Second)
	s.requireReady(s.machines[2:]...)
	s.runFor(failoverTimeout)
	s.verifyService(s.machines[2:])
}

func TestLongBrokenLinkStopsNoFourOfSixVoters(t *testing.T) {
	options := newSixVoterOptions(1)
	options.MaxFloorAge = testLinkTimeout
	s := newScenario(t, options)
	survivors := s.getMachines("a1", "a2", "c1", "c2")
	s.network.partitionMachines(survivors[:2], survivors[2:3])
	s.runFor(longSilence)
	s.killReplicas("b1", "b2")
	s.network.healPartitions()
	s.runFor(time.Second)
	s.requireReady(survivors...)
	s.runFor(failoverTimeout)
	s.verifyService(survivors)
}

// The frozen voters could not rejoin, so they must keep their Raft IDs.
func TestLongFreezeOfANeededVoterEndsWithAConfirmationOrTheMissingVoters(t *testing.T) {
	for name, test := range map[string]struct {
		stopped, frozen []string
		delay           time.Duration
	}{
		"before the reduction":       {[]string{"c1", "c2"}, []string{"a1"}, 0},
		"beside one stopped voter":   {[]string{"c2"}, []string{"a1", "b1"}, 0},
		"two members of the reduced": {[]string{"c1", "c2"}, []string{"a1", "b1"}, reductionTimeout},
	} {
		for _, hasOperator := range []bool{true, false} {
			t.Run(fmt.Sprint(name, "/operator=", hasOperator), func(t *testing.T) {
				s := newScenario(t, newSixVoterOptions(1))
				target, running := s.requireGrant(s.machines[0], time.Hour), s.getOthers(s.getMachines(test.stopped...)...)
				s.killReplicas(test.stopped...)
				s.runFor(test.delay)
				for _, m := range s.getMachines(test.frozen...) {
					s.scheduleEvent(8*time.Second, freezeMachine(m))
				}
				s.runFor(8*time.Second + failoverTimeout)
				s.expectNoMajority(running, target)
				if hasOperator {
					if failure := s.confirmDisks(s.getMachine("a2")); failure != nil {
						t.Fatalf("a2 is not waiting for the confirmation: %v", failure)
					}
					s.requireReady(running...)
					s.runFor(failoverTimeout)
					s.verifyService(running)
				}
				restartReplicas(s.getMachines(test.stopped...))
				s.requireSixReadyVoters()
			})
		}
	}
}
