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

// verifyLowerBounds returns an error unless the lower bound of each machine is near true time.
func (s scenario) verifyLowerBounds(machines []*machine) error {
	const maxLag, maxLead = 3 * time.Second, 500 * time.Millisecond
	for _, m := range machines {
		if lag := s.getTrueTime().Sub(m.process.node.GetTimeLowerBound()); lag > maxLag {
			return fmt.Errorf("the lower bound of %s is %v behind true time, expected at most %v", m.name, lag, maxLag)
		} else if -lag > maxLead {
			return fmt.Errorf("the lower bound of %s is %v ahead of true time, expected at most %v", m.name, -lag, maxLead)
		}
	}
	return nil
}

func (s scenario) requireLowerBounds(machines []*machine) {
	s.t.Helper()
	if err := s.verifyLowerBounds(machines); err != nil {
		s.t.Fatal(err)
	}
}

func startClockOutage(t *testing.T) scenario {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true, MarkBeyondRestore: true})
	s.runFor(2 * time.Second)
	s.setAllWitnessFaults(witness.Fault{Mode: witness.ModeSilent})
	s.runFor(2 * time.Second)
	return s
}

func startOutageWithoutBaselines(t *testing.T) scenario {
	s := startClockOutage(t)
	s.bootAll()
	s.runFor(failoverTimeout)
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

// accelerateTimebases gives each machine a lead of 20 s.
func (s scenario) accelerateTimebases(machines ...*machine) {
	for _, m := range machines {
		m.setWitnessFault(witness.Fault{Mode: witness.ModeSilent, DriftPPM: 2e6})
		m.setHostRate(3)
	}
	s.runFor(10 * time.Second)
}

func TestLowerBoundOutlastsTheLastBaselines(t *testing.T) {
	for _, names := range [][]string{{"b1", "b2"}, {"b1"}} {
		t.Run(strings.Join(names, ","), func(t *testing.T) {
			s := startClockOutage(t)
			rebooted := s.getOthers(s.getMachines(names...)...)
			s.rebootAfterDowntime(rebooted)
			s.requireLowerBounds(s.machines)
			s.killReplicas(names...)
			s.runFor(failoverTimeout)
			s.requireLowerBounds(rebooted)
		})
	}
}

func TestOneFastVoterRaisesNoOtherLowerBound(t *testing.T) {
	s := startOutageWithoutBaselines(t)
	c1 := s.getMachine("c1")
	s.accelerateTimebases(c1)
	s.requireLowerBounds(s.getOthers(c1))
}

func TestOneVoterCorrectsTheLowerBoundsOfFour(t *testing.T) {
	for name, injectFault := range map[string]func(scenario, []*machine){
		"downtime": scenario.rebootAfterDowntime,
		"freeze":   func(s scenario, machines []*machine) { s.freezeMachines(machines, 10*time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			s := startOutageWithoutBaselines(t)
			injectFault(s, s.getOthers(s.getMachine("c1")))
			s.runFor(failoverTimeout)
			s.requireLowerBounds(s.machines)
		})
	}
}

func TestTwoVotersCorrectTheLowerBoundOfASlowVoter(t *testing.T) {
	s := startOutageWithoutBaselines(t)
	s.killReplicas("a1", "a2")
	c1 := s.getMachine("c1")
	c1.setWitnessFault(witness.Fault{Mode: witness.ModeSilent, DriftPPM: -5e5})
	c1.setHostRate(0.5)
	s.runFor(20 * time.Second)
	s.requireLowerBounds([]*machine{c1})
}

func TestReplacedDiskStoresTheAdoptedLowerBound(t *testing.T) {
	s := startOutageWithoutBaselines(t)
	c1 := s.getMachine("c1")
	c1.replaceDisk(memorykv.NewVolume())
	c1.startProcess()
	s.runFor(2 * failoverTimeout)
	s.requireLowerBounds(s.machines)
	s.network.partitionMachines([]*machine{c1}, s.getOthers(c1))
	c1.bootMachine()
	s.runFor(time.Second)
	s.requireLowerBounds(s.machines)
}

// All baselines are ahead, and c1 adopts their lower bound before it inherits them.
func TestAcceptedTimeLowersAnAdoptedLowerBound(t *testing.T) {
	s := startClockOutage(t)
	s.accelerateTimebases(s.machines...)
	for _, m := range s.machines {
		m.setWitnessFault(witness.Fault{Mode: witness.ModeSilent})
		m.setHostRate(1)
	}
	c1 := s.getMachine("c1")
	c1.bootMachine()
	s.runFor(failoverTimeout)
	s.setAllWitnessFaults(witness.Fault{})
	s.runFor(failoverTimeout)
	if lead := c1.process.node.GetTimeLowerBound().Sub(s.getTrueTime()); lead < 10*time.Second {
		t.Fatalf("the lower bound of c1 leads by %v before the accepted time, expected at least 10s", lead)
	}
	s.acceptTrueTime(s.machines[0])
	s.runFor(failoverTimeout)
	s.requireLowerBounds(s.machines)
	s.setAllWitnessFaults(witness.Fault{Mode: witness.ModeSilent})
	s.bootAll()
	s.runFor(failoverTimeout)
	s.requireLowerBounds(s.machines)
}

// Only b1 and b2 keep their baselines, so no two other baselines can correct either.
func TestRebootedVotersCorrectTheLowerBoundOfAFrozenBaseline(t *testing.T) {
	for name, test := range map[string]struct{ frozen, stopped []string }{
		"one frozen":              {frozen: []string{"b1"}},
		"two frozen":              {frozen: []string{"b1", "b2"}},
		"one frozen, two stopped": {frozen: []string{"b1"}, stopped: []string{"a1", "b2"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := startClockOutage(t)
			s.rebootAfterDowntime(s.getMachines("a1", "a2", "c1"))
			s.stopVoters(test.stopped...)
			frozen, running := s.getMachines(test.frozen...), s.getOthers(s.getMachines(test.stopped...)...)
			s.freezeMachines(frozen, 20*time.Second)
			s.requireLowerBounds(running)
			restartReplicas(frozen)
			s.runFor(failoverTimeout)
			s.requireLowerBounds(running)
		})
	}
}

func setTimebaseRates(m *machine, rate float64) {
	m.setWitnessFault(witness.Fault{Mode: witness.ModeSilent, DriftPPM: (rate - 1) * 1e6})
	m.setHostRate(rate)
}

// The rebooted a1 repeats the lead of a2, because it receives too few baselines to inherit them.
func TestRebootSpreadsNoLeadToVotersWithBaselines(t *testing.T) {
	s := startClockOutage(t)
	s.accelerateTimebases(s.getMachine("a2"))
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		return envelope.GetLeaseReply() != nil && path.to == "a1" && path.from == "b2"
	}
	s.stopVoters("c1")
	a1 := s.getMachine("a1")
	a1.bootMachine()
	s.runFor(failoverTimeout)
	if lead := a1.process.node.GetTimeLowerBound().Sub(s.getTrueTime()); lead < 10*time.Second {
		t.Fatalf("the lower bound of a1 leads by %v, expected at least 10s", lead)
	}
	s.requireLowerBounds(s.getMachines("b1", "b2"))
}

// At a rate of 21, only some replies gain enough for a step.
func TestOneFastVoterRaisesOtherLowerBoundsByAtMostOneStep(t *testing.T) {
	const maxReplyInterval = 100 * time.Millisecond
	for _, rate := range []float64{21, 50, 1000} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			s := startOutageWithoutBaselines(t)
			c1 := s.getMachine("c1")
			maxLead := time.Duration(rate) * maxReplyInterval
			for _, currentRate := range []float64{rate, 1} {
				setTimebaseRates(c1, currentRate)
				s.runFor(10 * time.Second)
				for _, m := range s.getOthers(c1) {
					if lead := m.process.node.GetTimeLowerBound().Sub(s.getTrueTime()); lead > maxLead {
						t.Fatalf("the lower bound of %s is %v ahead of true time at rate %v, expected at most %v", m.name, lead, currentRate, maxLead)
					}
				}
			}
		})
	}
}

func TestInterruptedLinkSpreadsNoLeadOfAFastVoter(t *testing.T) {
	s := startOutageWithoutBaselines(t)
	c1 := s.getMachine("c1")
	setTimebaseRates(c1, 10)
	s.runFor(time.Second)
	s.network.partitionMachines([]*machine{c1}, s.getOthers(c1))
	s.runFor(3 * time.Second)
	setTimebaseRates(c1, 1)
	s.network.healPartitions()
	s.runFor(failoverTimeout)
	s.requireLowerBounds(s.getOthers(c1))
}

func TestCorrectionOfAFrozenBaselineOutlastsItsVoters(t *testing.T) {
	s := startClockOutage(t)
	frozen := s.getMachines("b2", "c1")
	s.freezeMachines(frozen, 20*time.Second)
	s.requireLowerBounds(frozen)
	s.stopVoters("a1", "a2")
	s.runFor(failoverTimeout)
	s.requireLowerBounds(frozen)
}

func TestWitnessedTimeEndsTheLeadOfTwoFastVoters(t *testing.T) {
	s := startClockOutage(t)
	fast := s.getMachines("a1", "a2")
	s.accelerateTimebases(fast...)
	s.stopVoters("a1", "a2")
	s.setAllWitnessFaults(witness.Fault{})
	s.runFor(failoverTimeout)
	s.requireLowerBounds(s.getOthers(fast...))
}
