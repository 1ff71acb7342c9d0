//go:build integration

package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

// The server judges credentials by these bounds during a clock outage. Unconfirmed bounds decide no read or repair.

// requireTrueBounds fails if the confirmed bounds of a machine miss true time.
func (s scenario) requireTrueBounds(machines []*machine) {
	s.t.Helper()
	for _, m := range machines {
		if bounds := m.process.node.GetTimeBounds(); bounds.IsConfirmed && !bounds.Contains(s.getTrueTime()) {
			s.t.Fatalf("the confirmed bounds of %s are %v, which misses true time %v", m.name, bounds.Interval, s.getTrueTime())
		}
	}
}

// requireConfirmedBounds also requires each machine to know that a credential has expired within maxUncertainty of that.
func (s scenario) requireConfirmedBounds(machines []*machine) {
	s.t.Helper()
	s.requireTrueBounds(machines)
	for _, m := range machines {
		if bounds := m.process.node.GetTimeBounds(); !bounds.IsConfirmed || s.getTrueTime().Sub(bounds.Earliest) > maxUncertainty {
			s.t.Fatalf("the bounds of %s are %+v, expected confirmed ones from %v before %v", m.name, bounds, maxUncertainty, s.getTrueTime())
		}
	}
}

func startClockOutage(t *testing.T) scenario {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true, MarkBeyondRestore: true})
	s.runFor(2 * time.Second)
	s.setAllWitnessFaults(witness.Fault{Mode: witness.ModeSilent})
	s.runFor(2 * time.Second)
	return s
}

func (s scenario) rebootAfterDowntime(machines []*machine) {
	for _, m := range machines {
		m.killProcess()
	}
	s.runFor(10 * time.Second)
	for _, m := range machines {
		m.bootMachine()
	}
	s.runFor(failoverTimeout)
}

func setTimebaseRates(m *machine, rate float64) {
	m.setWitnessFault(witness.Fault{Mode: witness.ModeSilent, DriftPPM: (rate - 1) * 1e6})
	m.setHostRate(rate)
}

// accelerateTimebases gives each machine a lead of 20 s.
func (s scenario) accelerateTimebases(machines ...*machine) {
	for _, m := range machines {
		setTimebaseRates(m, 3)
	}
	s.runFor(10 * time.Second)
}

func TestTimeBoundsOutlastARestartInAClockOutage(t *testing.T) {
	for name, restart := range map[string]func(*machine){
		"restart":                   func(m *machine) { restartReplicas([]*machine{m}) },
		"restart without a witness": func(m *machine) { m.killWitness(); restartReplicas([]*machine{m}) },
		"restart of all":            func(m *machine) { restartReplicas(m.cluster.machines) },
		"reboot":                    (*machine).bootMachine,
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			b1 := s.getMachine("b1")
			s.setAllWitnessFaults(witness.Fault{Mode: witness.ModeSilent})
			s.runFor(10 * time.Second)
			restart(b1)
			if !s.runUntil(recoveryTimeout, func() bool { return b1.process.node.GetView().GetRefusal() == nil }) {
				t.Fatal("b1 accepts no write")
			}
			s.requireTrueBounds([]*machine{b1})
			// A voter that has restarted too sends its baseline only after its first tick.
			s.runFor(200 * time.Millisecond)
			s.requireConfirmedBounds([]*machine{b1})
			if lead := b1.process.node.GetTimeBounds().Latest.Sub(s.getTrueTime()); lead > evidenceLifetime+maxUncertainty {
				t.Errorf("the upper bound is %v ahead of true time, expected at most %v", lead, evidenceLifetime+maxUncertainty)
			}
		})
	}
}

func TestTimeBoundsStayConfirmedWithTwoFaultyVoters(t *testing.T) {
	for _, names := range [][]string{{"a1"}, {"b2", "c1"}} {
		t.Run("frozen "+strings.Join(names, ","), func(t *testing.T) {
			s := startClockOutage(t)
			s.freezeMachines(s.getMachines(names...), 20*time.Second)
			s.requireConfirmedBounds(s.machines)
		})
		t.Run("fast "+strings.Join(names, ","), func(t *testing.T) {
			s := startClockOutage(t)
			s.accelerateTimebases(s.getMachines(names...)...)
			s.requireConfirmedBounds(s.machines)
			s.stopVoters(names...)
			s.setAllWitnessFaults(witness.Fault{})
			s.runFor(failoverTimeout)
			s.requireConfirmedBounds(s.getOthers(s.getMachines(names...)...))
		})
	}
}

func TestTimeBoundsHoldAfterRebootsAndFreezes(t *testing.T) {
	for _, test := range []struct{ rebootedBefore, stoppedBefore, frozen, rebootedAfter, stoppedAfter []string }{
		{rebootedBefore: []string{"a1", "a2", "c1"}, stoppedAfter: []string{"b1", "b2"}},
		{rebootedBefore: []string{"a1", "a2", "b2", "c1"}, stoppedAfter: []string{"b1"}},
		{rebootedBefore: []string{"a1", "a2", "c1"}, frozen: []string{"b1"}},
		{rebootedBefore: []string{"a1", "a2", "c1"}, frozen: []string{"b1", "b2"}},
		{rebootedBefore: []string{"a1", "a2", "c1"}, stoppedBefore: []string{"a1", "b2"}, frozen: []string{"b1"}},
		{frozen: []string{"b1", "b2"}, rebootedAfter: []string{"a1", "a2"}},
		{stoppedBefore: []string{"a2", "c1"}, frozen: []string{"b1", "b2"}, rebootedAfter: []string{"a1"}},
		{frozen: []string{"b2", "c1"}, stoppedAfter: []string{"a1", "a2"}},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			s := startClockOutage(t)
			running := s.getOthers(append(s.getMachines(test.stoppedBefore...), s.getMachines(test.stoppedAfter...)...)...)
			for _, injectFault := range []func(){
				func() { s.rebootAfterDowntime(s.getMachines(test.rebootedBefore...)) },
				func() { s.stopVoters(test.stoppedBefore...) },
				func() { s.freezeMachines(s.getMachines(test.frozen...), 20*time.Second) },
				func() { s.rebootAfterDowntime(s.getMachines(test.rebootedAfter...)) },
				func() { s.stopVoters(test.stoppedAfter...) },
				func() { restartReplicas(s.getMachines(test.frozen...)); s.runFor(failoverTimeout) },
			} {
				injectFault()
				s.requireTrueBounds(running)
			}
		})
	}
}

func TestNoTimeBoundIsConfirmedAfterARebootOfAllMachinesInAClockOutage(t *testing.T) {
	for name, injectFault := range map[string]func(scenario, *machine){
		"no further fault": func(scenario, *machine) {},
		"fast voter":       func(s scenario, m *machine) { s.accelerateTimebases(m); restartReplicas(s.machines[:1]) },
		"very fast voter":  func(s scenario, m *machine) { setTimebaseRates(m, 50); s.runFor(time.Second) },
		"four frozen":      func(s scenario, m *machine) { s.freezeMachines(s.getOthers(m), 10*time.Second) },
		"replaced disk":    func(_ scenario, m *machine) { m.replaceDisk(memorykv.NewVolume()); m.startProcess() },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, MayFreeze: true, MarkBeyondRestore: true})
			target, c1 := s.requireGrant(s.machines[0], time.Hour), s.getMachine("c1")
			s.setAllWitnessFaults(witness.Fault{Mode: witness.ModeSilent})
			s.rebootAfterDowntime(s.machines)
			injectFault(s, c1)
			setTimebaseRates(c1, 1)
			s.runFor(2 * failoverTimeout)
			for _, m := range s.machines {
				if bounds := m.process.node.GetTimeBounds(); bounds.IsConfirmed || !bounds.Contains(s.getTrueTime()) {
					t.Fatalf("the bounds of %s are %+v, expected unconfirmed ones around %v", m.name, bounds, s.getTrueTime())
				}
			}
			s.requireWrite(s.machines[0], newRevokeWrite(s.newOperationID(), target.GrantId))
			s.setAllWitnessFaults(witness.Fault{})
			s.runFor(failoverTimeout)
			s.requireConfirmedBounds(s.machines)
		})
	}
}

// The rebooted a1 receives too few baselines to outvote that of a2.
func TestRebootSpreadsNoLeadOfAFastVoter(t *testing.T) {
	s := startClockOutage(t)
	s.accelerateTimebases(s.getMachine("a2"))
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		return envelope.GetLeaseReply() != nil && path.to == "a1" && path.from == "b2"
	}
	s.stopVoters("c1")
	s.getMachine("a1").bootMachine()
	s.runFor(failoverTimeout)
	s.requireTrueBounds(s.getMachines("a1", "a2"))
	s.requireConfirmedBounds(s.getMachines("b1", "b2"))
}

func TestAcceptedTimeCorrectsTheBoundsOfFiveFastVoters(t *testing.T) {
	s := startClockOutage(t)
	s.accelerateTimebases(s.machines...)
	for _, m := range s.machines {
		setTimebaseRates(m, 1)
	}
	c1 := s.getMachine("c1")
	c1.bootMachine()
	s.runFor(failoverTimeout)
	s.setAllWitnessFaults(witness.Fault{})
	s.runFor(failoverTimeout)
	if lead := c1.process.node.GetTimeBounds().Earliest.Sub(s.getTrueTime()); lead < 10*time.Second {
		t.Fatalf("the lower bound of c1 leads by %v before the accepted time, expected at least 10s", lead)
	}
	s.acceptTrueTime(s.machines[0])
	s.runFor(failoverTimeout)
	s.requireConfirmedBounds(s.machines)
}
