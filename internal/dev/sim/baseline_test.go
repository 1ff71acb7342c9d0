//go:build integration

package sim

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/internal/wire"
)

func TestWrongCounterDuringARestartMovesNoBaseline(t *testing.T) {
	for name, driftPPM := range map[string]float64{"fast": 9e6, "slow": -0.9e6} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			s.runFor(3 * time.Second)
			for _, m := range s.machines {
				m.killProcess()
				m.setWitnessFault(witness.Fault{DriftPPM: driftPPM})
			}
			s.runFor(8 * time.Second)
			for _, m := range s.machines {
				m.repairClocks()
				m.startProcess()
			}
			s.requireReady(s.machines...)
		})
	}
}

// Each inherited baseline is narrower than its source by a round trip.
func TestRepeatedRebootsMoveNoBaseline(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	for range 60 {
		for _, names := range [][]string{{"a1", "a2"}, {"b1", "b2"}, {"c1"}} {
			for _, m := range s.getMachines(names...) {
				m.bootMachine()
			}
			s.requireReady(s.machines...)
			s.runFor(500 * time.Millisecond)
		}
	}
}

// The only baselines are those of the frozen machines, and they contradict every witness.
func TestFrozenBaselinesBindNoRebootedMachine(t *testing.T) {
	for _, frozenCount := range []int{1, 2} {
		t.Run(fmt.Sprint(frozenCount), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, MayFreeze: true})
			for _, m := range s.machines[frozenCount:] {
				m.killProcess()
			}
			s.freezeMachines(s.machines[:frozenCount], 20*time.Second)
			for _, m := range s.machines[frozenCount:] {
				m.bootMachine()
			}
			s.requireReady(s.machines...)
		})
	}
}

// No frozen machine can rejoin before b2, which has the only correct baseline, reboots.
func TestServiceReturnsAfterFreezesInTurnAndTwoReboots(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true})
	s.getMachine("c1").killProcess()
	for _, m := range s.getMachines("a1", "a2", "b1") {
		m.clockFaulty, m.process.paused = true, true
		m.stopTimebases()
		s.runFor(minImageAge)
		m.startTimebases()
		m.process.resumeExecution()
	}
	for _, m := range s.getMachines("b2", "c1") {
		m.bootMachine()
	}
	s.requireReady(s.machines...)
	s.runFor(failoverTimeout)
	s.verifyService(s.machines)
}

// Version 0.2.0 sends its baseline only in lease replies, so the cold start must not wait for one.
func TestFrozenMajorityNeedsNoBaselineInAHeartbeat(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true})
	s.network.intercept = func(_ link, envelope *wire.Envelope) bool {
		if heartbeat := envelope.GetLinkHeartbeat(); heartbeat != nil {
			heartbeat.Baseline = nil
		}
		return false
	}
	s.freezeMachines(s.machines[:3], time.Minute)
	s.requireReady(s.machines...)
}
