//go:build integration

package sim

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/wire"
)

// expectLease fails unless each of machines has a lease throughout duration.
func (s scenario) expectLease(machines []*machine, duration time.Duration) {
	s.t.Helper()
	for end := s.now + duration; s.now < end; s.runFor(10 * time.Millisecond) {
		for _, m := range machines {
			if m.getStatus().GetLeaseRemaining().AsDuration() <= 0 {
				s.t.Fatalf("%s has no lease at %v of simulated time", m.name, s.now)
			}
		}
	}
}

func TestSiteRegainsItsLeasesAfterEachOfRepeatedPartitions(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true, RetainLog: true})
	site := s.getMachines("b1", "b2")
	for range 4 {
		s.network.partitionMachines(site, s.getOthers(site...))
		s.runFor(2 * time.Second)
		s.network.healPartitions()
		s.runFor(time.Second)
		s.expectLease(site, 11*time.Second)
	}
}

func TestFlappingHolderGetsNoLeaseUntilItIsHealthy(t *testing.T) {
	const flapCount, period = 10, 2 * time.Second
	s := newScenario(t, Options{Seed: 1, RetainLog: true})
	flapping := s.getMachines("c1")
	for start := time.Duration(0); start < flapCount*period; start += period {
		s.scheduleEvent(start, func() { s.network.partitionMachines(flapping, s.machines) })
		s.scheduleEvent(start+period/2, s.network.healPartitions)
	}
	if stallCount := s.countStalls(s.machines[0], flapCount*period); stallCount > 2 {
		t.Errorf("%d of %d flaps stalled a write, expected at most 2", stallCount, flapCount)
	}
	s.runFor(2 * time.Second)
	s.expectLease(flapping, time.Second)
}

// Each silence outlasts the longest back-off, and each healthy period is shorter than the first.
func TestSilenceOfAHolderEndsNoBackoff(t *testing.T) {
	const flapCount, period, silence = 4, 10 * time.Second, 8500 * time.Millisecond
	s := newScenario(t, Options{Seed: 1, RetainLog: true})
	// c1 keeps following the log, because a lag would restart its back-off too.
	dropLeaseMessages := func(path link, envelope *wire.Envelope) bool {
		return path.from == "c1" && getProgress(envelope) != nil
	}
	for start := time.Duration(0); start < flapCount*period; start += period {
		s.scheduleEvent(start, func() { s.network.intercept = dropLeaseMessages })
		s.scheduleEvent(start+silence, func() { s.network.intercept = nil })
	}
	if stallCount := s.countStalls(s.machines[0], flapCount*period); stallCount > 2 {
		t.Errorf("%d of %d flaps stalled a write, expected at most 2", stallCount, flapCount)
	}
}

func TestHolderThatMayFreezeKeepsItsLeaseThroughBriefLag(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true, RetainLog: true})
	slow := s.getMachine("c1")
	slow.process.minTaskDelay = 450 * time.Millisecond
	s.scheduleEvent(100*time.Millisecond, func() { slow.process.minTaskDelay = 0 })
	s.expectLease(s.machines, 2*time.Second)
}

func TestHolderThatMayFreezeLosesItsLeaseThroughLastingLag(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true, RetainLog: true})
	s.getMachine("c1").process.minTaskDelay = 200 * time.Millisecond
	s.runFor(1500 * time.Millisecond)
	if stallCount := s.countStalls(s.machines[0], 10*time.Second); stallCount > 0 {
		t.Errorf("%d writes stalled, expected none", stallCount)
	}
}

func TestHolderThatFailsEveryElevenSecondsStopsStallingWrites(t *testing.T) {
	const failureCount, period = 9, 12 * time.Second
	s := newScenario(t, Options{Seed: 1, RetainLog: true})
	for start := time.Duration(0); start < failureCount*period; start += period {
		s.scheduleEvent(start, func() { s.network.partitionMachines(s.getMachines("c1"), s.machines) })
		s.scheduleEvent(start+time.Second, s.network.healPartitions)
	}
	if stallCount := s.countStalls(s.machines[0], failureCount*period); stallCount > 5 {
		t.Errorf("%d of %d failures stalled a write, expected at most 5", stallCount, failureCount)
	}
	s.runFor(time.Minute)
	s.expectLease(s.machines, time.Second)
}
