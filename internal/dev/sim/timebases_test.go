package sim

import (
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/wire"
)

// checkBeforeNextTick resumes m, whose replica handles one check in each of modes before any other event.
func (s scenario) checkBeforeNextTick(m *machine, modes ...checkMode) {
	s.runFor(time.Millisecond)
	backlog := m.process.backlog
	m.process.paused, m.process.backlog = false, nil
	for _, mode := range modes {
		s.clients.sendCheck(m, productionQuery, mode, ignoreResult)
	}
	s.runFor(time.Millisecond)
	m.process.backlog = backlog
	m.process.resumeExecution()
	s.runFor(time.Second)
}

// freezeDuring stops the replica and all clocks of m while action runs. The replica stays paused.
func (s scenario) freezeDuring(m *machine, action func()) {
	m.clockFaulty, m.process.paused = true, true
	m.stopTimebases()
	frozenAt := s.now
	action()
	m.startTimebases()
	m.setWitnessFault(witness.Fault{Offset: frozenAt - s.now})
}

func TestSlowHostClockWithoutAWitnessExtendsNoLease(t *testing.T) {
	for name, endGrant := range map[string]func(scenario, *pb.Grant){
		"revoke": func(s scenario, target *pb.Grant) { s.requireRevoke(s.getMachine("a1"), target) },
		"expiry": func(s scenario, _ *pb.Grant) { s.runFor(3 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			c1, target := s.getMachine("c1"), s.requireGrant(s.getMachine("a1"), 2*time.Second)
			s.runFor(200 * time.Millisecond)
			c1.clockFaulty, c1.process.paused = true, true
			c1.setHostRate(0.05)
			c1.killWitness()
			s.network.partitionMachines([]*machine{c1}, s.machines)
			endGrant(s, target)
			s.checkBeforeNextTick(c1, modeUnary)
		})
	}
}

func TestFastHostClocksWithoutACounterShortenNoGrantedLease(t *testing.T) {
	for name, stopCounter := range map[string]func(*machine){
		"dead witness":   (*machine).killWitness,
		"frozen witness": func(m *machine) { m.setWitnessFault(witness.Fault{Mode: witness.ModeFrozen}) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			holder, leader := s.getMachine("a2"), s.getLeader()
			target := s.requireGrant(leader, time.Hour)
			s.runFor(200 * time.Millisecond)
			for _, m := range s.getOthers(holder) {
				m.clockFaulty = true
				stopCounter(m)
				m.setHostRate(100)
			}
			s.network.partitionMachines([]*machine{holder}, s.machines)
			s.streamChecks([]*machine{holder}, time.Second, ignoreCheck, modeUnary)
			s.requireRevoke(leader, target)
			s.runFor(time.Second)
		})
	}
}

// A replica that has seen one timebase fail must not rely on the other, even on a continuous host.
func TestSecondTimebaseFailsDuringAPause(t *testing.T) {
	for name, hostRate := range map[string]float64{"frozen host clock": 0, "slow host clock": 0.05} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			a1, c1 := s.getMachine("a1"), s.getMachine("c1")
			target := s.requireGrant(a1, time.Hour)
			c1.setHostRate(hostRate)
			s.streamChecks([]*machine{c1}, 300*time.Millisecond, s.expectAllowed, modeUnary)
			s.runFor(500 * time.Millisecond)
			s.network.partitionMachines([]*machine{c1}, s.machines)
			s.freezeDuring(c1, func() { s.requireRevoke(a1, target) })
			s.checkBeforeNextTick(c1, modeUnary)
		})
	}
}

func TestFaultyCallerClockHidesNoFreeze(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	const faultDuration = 5 * time.Second
	for name, testCase := range map[string]struct {
		// The caller's clock runs at faultRate for faultDuration, and then at laterRate, from laterDuration before the freeze.
		faultRate, laterRate float64
		laterDuration        time.Duration
		isIdle               bool
	}{
		"earlier stop":                {laterRate: 1, laterDuration: 10 * time.Second},
		"stop on an idle stream":      {laterRate: 1, isIdle: true},
		"lost time on an idle stream": {faultRate: 0.7, laterRate: 1, isIdle: true},
		"lasting stop":                {},
		"slow clock":                  {faultRate: 0.05, laterRate: 0.05},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, MayFreeze: true, HasVMClock: true})
			a1, c1 := s.getMachine("a1"), s.getMachine("c1")
			target := s.requireGrant(a1, time.Hour)
			streamDuration := time.Second
			if !testCase.isIdle {
				streamDuration += faultDuration + testCase.laterDuration
			}
			s.streamChecks([]*machine{c1}, streamDuration, s.expectAllowed, modeStream)
			s.runFor(time.Second)
			c1.setCallerRate(testCase.faultRate)
			s.runFor(faultDuration)
			c1.setCallerRate(testCase.laterRate)
			s.runFor(testCase.laterDuration + 200*time.Millisecond)
			s.network.partitionMachines([]*machine{c1}, s.machines)
			s.freezeDuring(c1, func() {
				c1.setCallerRate(testCase.laterRate)
				s.requireRevoke(a1, target)
			})
			s.checkBeforeNextTick(c1, modeStream)
		})
	}
}

// Explain decides by the interval of a read. A round can be confirmed before the estimate counts its evidence.
func TestReadAfterAFreezeGetsANewInterval(t *testing.T) {
	runWithSeveralSeeds(t, verifyReadAfterAFreeze)
}

func verifyReadAfterAFreeze(t *testing.T, seed uint64) {
	s := newScenario(t, Options{Seed: seed, MayFreeze: true})
	c1 := s.getMachine("c1")
	// Site a's old evidence and the local witness then outvote site b's new evidence.
	s.network.partitionMachines([]*machine{c1}, s.getMachines("a1", "a2"))
	// A new entry's floor would reveal the freeze.
	s.network.intercept = func(path link, envelope *wire.Envelope) bool { return path.to == c1.name && envelope.GetRaft() != nil }
	s.freezeDuring(c1, func() { s.runFor(300 * time.Millisecond) })
	c1.process.resumeExecution()
	intervalCount := 0
	s.scheduleEvent(500*time.Millisecond, func() { c1.repairClocks(); s.network.intercept = nil })
	for range 150 {
		startedAt, read := s.getTrueTime(), &protocol.Read{Caller: newCaller(adminSubject)}
		read.Query = func(_ *queries.Reader, interval model.Interval) error {
			if interval.Latest < startedAt {
				s.recordFailure("c1 read with an interval that misses true time by %v", startedAt.Sub(interval.Latest))
			}
			if interval.Latest != model.MaxTime {
				intervalCount++
			}
			return nil
		}
		c1.process.runCall(&call{wait: &read.Wait, attempt: func() bool { return c1.process.node.TryRead(read) }})
		s.runFor(10 * time.Millisecond)
	}
	s.runFor(time.Second)
	if intervalCount == 0 {
		t.Error("no read got an interval")
	}
}

// stallLinks holds all traffic of m for duration, and then delivers it in order.
func (s scenario) stallLinks(m *machine, duration time.Duration) {
	for _, other := range s.getOthers(m) {
		arrival := s.now + duration + s.getDelay(m.name, other.name)
		s.network.lastArrival[link{m.name, other.name}] = arrival
		s.network.lastArrival[link{other.name, m.name}] = arrival
	}
}

// With a site down, every interval counts the evidence that crosses the stalled link.
func TestNetworkStallMakesNoValidGrantUncertain(t *testing.T) {
	for mayFreeze, mode := range map[bool]checkMode{false: modeUnary, true: modeStream} {
		t.Run(fmt.Sprint("mayFreeze=", mayFreeze), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, MayFreeze: mayFreeze, HasVMClock: mayFreeze})
			survivors := s.getMachines("a1", "a2", "c1")
			s.requireGrant(survivors[0], time.Hour)
			for _, m := range s.getOthers(survivors...) {
				m.killProcess()
			}
			s.runFor(2 * time.Second)
			s.streamChecks(survivors, 4*time.Second, func(m *machine, check protocol.Check) {
				if lead := check.Interval.Latest.Sub(s.getTrueTime()); check.Err == nil && lead > 100*time.Millisecond {
					s.recordFailure("the upper bound at %s is %v ahead, expected about one round trip", m.name, lead)
				}
			}, mode)
			for range 3 {
				s.runFor(1015 * time.Millisecond)
				s.stallLinks(s.getMachine("c1"), 250*time.Millisecond)
			}
			s.runFor(time.Second)
		})
	}
}

// Delayed replies make the evidence from before a short freeze look more precise than that from after it.
func TestRetainedEvidenceHidesNoFreeze(t *testing.T) {
	const freezeDuration, replyDelay = 100 * time.Millisecond, 150 * time.Millisecond
	s := newScenario(t, Options{Seed: 1, MayFreeze: true, HasVMClock: true})
	frozen := s.getMachine("c1")
	s.requireGrant(frozen, time.Hour)
	s.streamChecks([]*machine{frozen}, time.Second, ignoreCheck, modeStream)
	s.runFor(time.Second)
	frozen.clockFaulty, frozen.process.paused = true, true
	frozen.stopTimebases()
	s.network.intercept = func(path link, _ *wire.Envelope) bool {
		if path.to == frozen.name {
			s.network.lastArrival[path] = s.now + replyDelay
		}
		return false
	}
	s.runFor(freezeDuration)
	frozen.startTimebases()
	frozen.setWitnessFault(witness.Fault{Offset: -freezeDuration})
	frozen.process.resumeExecution()
	s.streamChecks([]*machine{frozen}, time.Second, ignoreCheck, modeStream)
	s.runFor(time.Second)
}
