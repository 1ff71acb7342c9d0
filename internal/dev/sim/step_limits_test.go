//go:build integration

package sim

import (
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/dev/history"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/replica/witness"
)

// allowCoveredStep lets a decision interval exceed max_clock_uncertainty by step. It must precede the first call.
func (s scenario) allowCoveredStep(step time.Duration) {
	s.history = history.New(history.Options{MaxUncertainty: maxUncertainty + step.Abs()})
}

// newAcceptTimeRequest claims that a witness agrees with presentTime, so that only the replicas compare the two.
func (s scenario) newAcceptTimeRequest(presentTime model.Time) *pb.AcceptTimeRequest {
	interval := model.Interval{Earliest: presentTime, Latest: presentTime}.ToProto()
	return &pb.AcceptTimeRequest{
		OperationId:       s.newOperationID(),
		Time:              presentTime.ToProto(),
		WitnessInterval:   interval,
		ReferenceInterval: interval,
	}
}

func TestDirectlyAcceptedTimeAdmitsNoSmallError(t *testing.T) {
	const step = 300 * time.Millisecond
	s := newScenario(t, Options{Seed: 1})
	s.setAllWitnessFaults(witness.Fault{Offset: step})
	s.runFor(evidenceLifetime)
	for _, hasComparison := range []bool{false, true} {
		request := s.newAcceptTimeRequest(s.getTrueTime())
		if request.WitnessInterval = s.machines[0].getStatus().GetWitnessInterval(); !hasComparison {
			request.WitnessInterval, request.ReferenceInterval = nil, nil
		}
		if _, failure := s.writeAndWait(s.machines[0], &pb.Write{Operation: &pb.Write_AcceptTime{AcceptTime: request}}); failure == nil {
			t.Errorf("AcceptTime succeeded with witnesses that are %v ahead, and witness_interval %v", step, request.WitnessInterval)
		}
		s.runFor(time.Second)
	}
}

func (s scenario) acceptTrueTime(m *machine) {
	request := s.newAcceptTimeRequest(s.getTrueTime())
	s.requireWrite(m, &pb.Write{Operation: &pb.Write_AcceptTime{AcceptTime: request}})
}

func setWitnessFaults(machines []*machine, fault witness.Fault) {
	for _, m := range machines {
		m.setWitnessFault(fault)
	}
}

func restartReplicas(machines []*machine) {
	for _, m := range machines {
		m.killProcess()
		m.startProcess()
	}
}

func (s scenario) requireNarrowIntervals() {
	s.t.Helper()
	s.requireReady(s.machines...)
	for _, m := range s.machines {
		interval := m.getStatus().GetInterval()
		if width := model.TimeFromProto(interval.GetLatest()).Sub(model.TimeFromProto(interval.GetEarliest())); width > maxUncertainty {
			s.t.Fatalf("the interval of %s has the width %v, expected at most %v", m.name, width, maxUncertainty)
		}
	}
}

func TestAcceptedTimeAdmitsNoWitnessThatReachesItLater(t *testing.T) {
	const step = 20 * time.Second
	for name, disturb := range map[string]func(scenario){
		"no fault":           func(scenario) {},
		"replay at restarts": func(s scenario) { restartReplicas(s.machines) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, RetainLog: true})
			s.setAllWitnessFaults(witness.Fault{Offset: -step})
			s.runFor(evidenceLifetime)
			s.acceptTrueTime(s.machines[0])
			s.runFor(step - 2*time.Second)
			disturb(s)
			s.expectClockRefusals(4 * time.Second)
			s.setAllWitnessFaults(witness.Fault{})
			s.requireReady(s.machines...)
		})
	}
}

func TestAcceptedTimeThatIsAppliedLateAdmitsNothing(t *testing.T) {
	const step = 20 * time.Second
	s := newScenario(t, Options{Seed: 1})
	leader := s.getLeader()
	s.setAllWitnessFaults(witness.Fault{Offset: -step})
	s.runFor(evidenceLifetime)
	request := s.newAcceptTimeRequest(s.getTrueTime())
	s.clients.sendWrite(leader, adminSubject, &pb.Write{Operation: &pb.Write_AcceptTime{AcceptTime: request}}, ignoreWrite)
	s.runFor(10 * time.Millisecond)
	for _, m := range s.machines {
		s.scheduleEvent(step, pauseProcess(m))
	}
	s.runFor(step)
	s.expectClockRefusals(4 * time.Second)
	if leader.process.node.GetView().GetSummary().AcceptedTime == 0 {
		t.Error("the accepted time was never applied")
	}
}

func TestEarlierAcceptedTimeAdmitsNoLaterStep(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true})
	s.freezeMachines(s.machines, 20*time.Second)
	s.acceptTrueTime(s.machines[0])
	s.requireReady(s.machines...)
	// True time leaves the accepted interval, and the step returns into it.
	s.runFor(time.Minute)
	s.setAllWitnessFaults(witness.Fault{Offset: -15 * time.Second})
	s.runFor(2 * time.Second)
	s.setAllWitnessFaults(witness.Fault{})
	s.requireReady(s.machines...)
}

func TestNoFaultOfTwoVotersDisablesTheStepLimits(t *testing.T) {
	for name, test := range map[string]struct {
		damage func(scenario, *machine)
		step   time.Duration
	}{
		"frozen witness":  {func(_ scenario, m *machine) { m.setWitnessFault(witness.Fault{Mode: witness.ModeFrozen}) }, -4 * time.Second},
		"fast host clock": {func(_ scenario, m *machine) { m.setHostRate(100) }, time.Minute},
		"past freeze":     {func(s scenario, m *machine) { s.freezeMachines([]*machine{m}, 3*time.Second) }, -4 * time.Second},
		"past freeze without a witness": {func(s scenario, m *machine) {
			m.setWitnessFault(witness.Fault{Mode: witness.ModeSilent})
			s.freezeMachines([]*machine{m}, 3*time.Second)
		}, -4 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, MayFreeze: true})
			for _, m := range s.machines[3:] {
				test.damage(s, m)
			}
			s.runFor(4 * time.Second)
			setWitnessFaults(s.machines[:3], witness.Fault{Offset: test.step})
			s.runFor(5 * time.Second)
			s.expectClockRefusals(time.Second)
			for _, m := range s.machines {
				m.repairClocks()
			}
			s.requireReady(s.machines...)
		})
	}
}

func TestRestartsDuringAClockOutageLoseNoBaseline(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	s.setAllWitnessFaults(witness.Fault{Mode: witness.ModeSilent})
	for _, m := range s.machines {
		m.restartWitness()
	}
	s.runFor(100 * time.Millisecond)
	restartReplicas(s.machines)
	s.runFor(3 * time.Second)
	s.setAllWitnessFaults(witness.Fault{Offset: 2 * time.Hour})
	s.expectClockRefusals(2 * time.Second)
	s.setAllWitnessFaults(witness.Fault{})
	s.requireReady(s.machines...)
}

// The history checker requires true time in every interval.
func TestSmallStepOfAllWitnessesKeepsTrueTimeInTheInterval(t *testing.T) {
	for _, step := range []time.Duration{-1800 * time.Millisecond, -300 * time.Millisecond, 4 * time.Second} {
		t.Run(step.String(), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			s.allowCoveredStep(step)
			s.requireGrant(s.machines[0], 4*time.Second)
			s.setAllWitnessFaults(witness.Fault{Offset: step})
			s.streamChecks(s.machines, 6*time.Second, ignoreCheck)
			s.runFor(6 * time.Second)
			s.verifyService(s.machines)
			s.setAllWitnessFaults(witness.Fault{})
			s.runFor(evidenceLifetime)
			s.requireNarrowIntervals()
		})
	}
}

// After a freeze of all machines, the witnesses are right and the baselines are wrong.
func TestIntervalCoversAnAdmittedStepUntilItIsAccepted(t *testing.T) {
	const freezeDuration, step = 4 * time.Second, -5 * time.Second
	s := newScenario(t, Options{Seed: 1, MayFreeze: true})
	s.allowCoveredStep(step)
	s.freezeMachines(s.machines, freezeDuration)
	s.setAllWitnessFaults(witness.Fault{Offset: step})
	s.streamChecks(s.machines, 3*time.Second, ignoreCheck)
	s.runFor(3 * time.Second)
	s.setAllWitnessFaults(witness.Fault{})
	s.runFor(evidenceLifetime)
	s.acceptTrueTime(s.machines[0])
	s.runFor(time.Second)
	s.requireNarrowIntervals()

	// The limits now count from the accepted time.
	s.setAllWitnessFaults(witness.Fault{Offset: 2 * time.Second})
	s.runFor(evidenceLifetime)
	s.verifyService(s.machines)
	s.setAllWitnessFaults(witness.Fault{Offset: -3 * time.Second})
	s.runFor(4 * time.Second)
	s.expectClockRefusals(time.Second)
}

// timebaseFaults each give a voter a baseline that is wide or behind.
var timebaseFaults = []func(scenario, *machine){
	func(scenario, *machine) {},
	func(s scenario, m *machine) { m.setHostRate(drawRate(s.cluster)) },
	func(s scenario, m *machine) { m.hostClock.BaseValue += drawOffset(s.cluster) },
	func(s scenario, m *machine) {
		m.setWitnessFault(witness.Fault{DriftPPM: (drawRate(s.cluster) - 1) * 1e6})
	},
	func(s scenario, m *machine) {
		m.setWitnessFault(witness.Fault{Mode: drawElement(s.cluster, witness.Modes)})
	},
	func(s scenario, m *machine) { s.freezeMachines([]*machine{m}, s.drawDuration(0, 7*time.Second)) },
	func(_ scenario, m *machine) { m.bootMachine() },
}

// TestStepSeeds verifies the invariant of the baseline. Three or more witnesses step by any amount, two voters have
// other faults, and any processes restart. No interval may miss true time, and no floor may be ahead of it.
func TestStepSeeds(t *testing.T) {
	steps := []time.Duration{300 * time.Millisecond, 1500 * time.Millisecond, 4 * time.Second, 8 * time.Second, time.Minute, time.Hour}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newScenario(t, Options{Seed: seed, MayFreeze: true, CheckReplicaCount: int(seed % 2)})
			s.allowCoveredStep(14 * time.Second)
			s.runOperator()
			load := startWorkload(s.cluster)
			// Each of two voters gets its fault before one of the steps.
			faultyIndexes, faultPhases := s.drawFaultyVoters(), []int{s.random.IntN(3), s.random.IntN(3)}
			for phase := range 3 {
				for position, index := range faultyIndexes {
					if faultPhases[position] == phase {
						kind := s.random.IntN(len(timebaseFaults))
						s.recordEvent("fault: timebase", s.machines[index].name, kind)
						timebaseFaults[kind](s, s.machines[index])
					}
				}
				s.runFor(s.drawDuration(0, maxFaultDuration))
				step := drawElement(s.cluster, steps) * time.Duration(2*s.random.IntN(2)-1)
				for _, index := range s.random.Perm(voterCount)[:3+s.random.IntN(3)] {
					s.recordEvent("fault: witness step", s.machines[index].name, step)
					s.machines[index].setWitnessFault(witness.Fault{Offset: step})
				}
				s.restartRandomProcesses()
			}
			for _, m := range s.machines {
				m.repairClocks()
			}
			s.requireReady(s.machines...)
			s.runFor(failoverTimeout)
			s.requireNarrowIntervals()
			s.verifyService(s.machines)
			load.finishLoad(s.machines[0])
			load.stopped = true
		})
	}
}

// restartRandomProcesses restarts some witnesses, and later some replicas. Both at once would be a reboot.
func (s scenario) restartRandomProcesses() {
	for _, restart := range []func(*machine){(*machine).restartWitness, func(m *machine) { restartReplicas([]*machine{m}) }} {
		s.runFor(s.drawDuration(200*time.Millisecond, 2*time.Second))
		share := drawElement(s.cluster, []float64{0, 0.5, 1})
		for _, m := range s.machines {
			if s.drawChance(share) {
				s.recordEvent("fault: process restart", m.name)
				restart(m)
			}
		}
	}
	s.runFor(s.drawDuration(0, 2*time.Second))
}

func TestStepOfADeadWitnessStopsNoRevoke(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	b1 := s.getMachine("b1")
	target := s.requireGrant(b1, time.Hour)
	for _, m := range s.getMachines("a1", "a2") {
		m.killProcess()
	}
	b1.setWitnessFault(witness.Fault{Offset: 10 * time.Second})
	s.runFor(time.Second)
	b1.killWitness()
	s.requireRevoke(b1, target)
}

// The timebases of all machines gain during a clock outage, so the correct witnesses appear to have stepped back.
func TestAcceptedTimeAdmitsAStepBack(t *testing.T) {
	for _, step := range []time.Duration{time.Second, 3 * time.Second} {
		t.Run(step.String(), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			s.setAllWitnessFaults(witness.Fault{Mode: witness.ModeSilent})
			s.runFor(evidenceLifetime)
			for _, m := range s.machines {
				m.setHostRate(2)
				m.setWitnessFault(witness.Fault{Mode: witness.ModeSilent, DriftPPM: 1e6})
			}
			s.runFor(step)
			for _, m := range s.machines {
				m.repairClocks()
			}
			absent := s.getOthers(s.getLeader())[:2]
			s.network.partitionMachines(absent, s.machines)
			s.runFor(evidenceLifetime)
			s.acceptTrueTime(s.getOthers(absent...)[0])
			s.runFor(failoverTimeout)
			s.network.healPartitions()
			s.runFor(failoverTimeout)
			s.requireNarrowIntervals()
		})
	}
}

// The step of the host clock widens that voter's baseline, and its copies of the others', until they reach the witnesses.
func TestStepOfAHostClockEndsNoCoveredStep(t *testing.T) {
	const step = 300 * time.Millisecond
	s := newScenario(t, Options{Seed: 1})
	s.allowCoveredStep(2 * step)
	s.setAllWitnessFaults(witness.Fault{Offset: step})
	s.streamChecks(s.machines, 3*time.Second, ignoreCheck)
	s.runFor(evidenceLifetime)
	s.getLeader().hostClock.BaseValue += step
	s.runFor(evidenceLifetime)
}

func TestRebootsForgetNoCoveredStep(t *testing.T) {
	for rebootCount, step := range map[int]time.Duration{3: 4 * time.Second, 4: -1500 * time.Millisecond} {
		t.Run(step.String(), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			s.allowCoveredStep(step)
			s.setAllWitnessFaults(witness.Fault{Offset: step})
			s.runFor(failoverTimeout)
			for _, m := range s.machines[:rebootCount] {
				m.bootMachine()
			}
			s.requireReady(s.machines...)
			s.runFor(failoverTimeout)
			s.verifyService(s.machines)
		})
	}
}

func TestCorrectAcceptedTimeAdmitsNoLargeWrongStep(t *testing.T) {
	for _, step := range []time.Duration{-3 * time.Second, 15 * time.Second} {
		t.Run(step.String(), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			s.setAllWitnessFaults(witness.Fault{Offset: step})
			s.runFor(failoverTimeout)
			s.acceptTrueTime(s.machines[0])
			s.expectClockRefusals(time.Second)
		})
	}
}
