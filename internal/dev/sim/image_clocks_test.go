//go:build integration

package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/internal/wire"
)

// verifyUnheardImageIsIgnored resumes an image of c1 that is far younger than the timeout.
// Site a has not heard the machine since, so only its run time reveals it.
func (s scenario) verifyUnheardImageIsIgnored(advancesClocks bool, afterImage, afterResume func()) {
	s.t.Helper()
	target := s.requireGrant(s.getMachine("b1"), time.Hour)
	s.isolateNodes("a1", "a2")
	s.verifyImageRevivesNoGrant(target, advancesClocks, afterImage, afterResume)
}

// verifyImageRevivesNoGrant requires that site a is cut off.
func (s scenario) verifyImageRevivesNoGrant(target *pb.Grant, advancesClocks bool, afterImage, afterResume func()) {
	s.t.Helper()
	resume := takeMemoryImage(s.getMachine("c1"), advancesClocks)
	afterImage()
	s.requireRevoke(s.getMachine("b1"), target)
	s.runFor(minImageAge)
	s.isolateNodes("b1", "b2")
	resume()
	afterResume()
	s.expectNoMajority(s.getMachines("a1", "a2", "c1"), target)
	s.requireRevokeSurvives()
}

var concealingClockFaults = map[string]func(*machine){
	"dead witness":                     (*machine).killWitness,
	"fast host clock":                  func(m *machine) { m.setHostRate(100) },
	"fast counter":                     func(m *machine) { m.setWitnessFault(witness.Fault{DriftPPM: 1e6}) },
	"dead witness and fast host clock": func(m *machine) { m.killWitness(); m.setHostRate(100) },
}

func TestClockFaultHidesNoMemoryImage(t *testing.T) {
	for name, injectFault := range concealingClockFaults {
		for _, advancesClocks := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/advancesClocks=", advancesClocks), func(t *testing.T) {
				options := Options{Seed: 1, MayFreeze: !advancesClocks}
				if options.MayFreeze && strings.Contains(name, "fast host clock") {
					// See TestRestartWithAFastHostClockInterruptsSyncLeases.
					options.FirstSyncLeaseIndex = withoutSyncLeases
				}
				s := newScenario(t, options)
				image := s.getMachine("c1")
				injectFault(image)
				s.runFor(time.Second)
				s.verifyUnheardImageIsIgnored(advancesClocks, func() {}, image.repairImageClocks)
			})
		}
	}
}

// Taking an image restarts its replica. With a fast host clock, that interrupts its sync leases, so the triple must be pinned first.
func TestClockFaultHidesNoMemoryImageBesideSyncLeases(t *testing.T) {
	for name, injectFault := range concealingClockFaults {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, MayFreeze: true})
			image, target := s.getMachine("c1"), s.requireGrant(s.machines[0], time.Hour)
			injectFault(image)
			s.runFor(time.Second)
			s.isolateNodes("a1", "a2")
			s.runFor(pinTimeout)
			s.verifyImageRevivesNoGrant(target, false, func() {}, image.repairImageClocks)
		})
	}
}

func TestRestartHidesNoStall(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	s.verifyUnheardImageIsIgnored(true, func() {}, func() { restartProcesses(s.getMachines("a1", "a2", "c1")...) })
}

// Neither voter of site a can correct the other's measurement.
func TestSlowClocksOfTwoVotersHideNoMemoryImage(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true})
	s.verifyUnheardImageIsIgnored(false, func() {
		for _, m := range s.getMachines("a1", "a2") {
			m.setHostRate(0.5)
		}
	}, func() {})
}

// No clock of a1 shows its freeze, so it accepts the image's replies until it hears a2.
func TestUncorrectedFreezeHidesNoMemoryImage(t *testing.T) {
	for _, hearsImageFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("hearsImageFirst=", hearsImageFirst), func(t *testing.T) {
			resumeImageAfterLostTime(t, hearsImageFirst, func(s scenario, m *machine) {
				s.runFor(time.Second)
				s.freezeDuring(m, func() { s.runFor(2 * time.Second) })
				m.process.resumeExecution()
				s.runFor(minImageAge - 4*time.Second)
			})
		})
	}
}

// a1 was frozen, so it accepts the younger image until it hears a2. The reply of a2 would complete a round of those three.
func TestEarlierRepliesOfAnImageConfirmNoRound(t *testing.T) {
	runWithSeveralSeeds(t, func(t *testing.T, seed uint64) {
		s := newScenario(t, Options{Seed: seed, MayFreeze: true})
		a1, b2 := s.getMachine("a1"), s.getMachine("b2")
		// The images get no entry that a1 lacks, so it can count their replies.
		s.network.intercept = func(_ link, envelope *wire.Envelope) bool { return envelope.GetRaft() != nil }
		s.isolateNodes("a1", "a2")
		s.network.partitionMachines(s.getMachines("a1"), s.getMachines("a2"))
		resumeOlder := takeMemoryImage(s.getMachine("b1"), false)
		s.runFor(2 * time.Second)
		resumeYounger, resumeAt := takeMemoryImage(s.getMachine("c1"), false), s.now+minImageAge
		s.network.intercept = nil
		s.freezeDuring(a1, func() { s.runFor(2 * time.Second) })
		a1.process.resumeExecution()
		target := s.requireGrant(b2, time.Hour)
		s.runFor(resumeAt - s.now)
		s.network.partitionMachines(s.machines, s.machines)
		s.isolateNodes("b2")
		s.network.partitionMachines(s.getMachines("a2"), s.machines)
		// The counter of the younger image would expose the older one.
		s.network.intercept = func(path link, _ *wire.Envelope) bool { return path == link{"c1", "b1"} }
		resumeOlder()
		resumeYounger()
		s.expectNoRead(a1, target, time.Second)
		s.network.healPartitions()
		s.network.partitionMachines(s.getMachines("b2"), s.machines)
		for range 10 {
			s.expectNoRead(a1, target, 100*time.Millisecond)
			if a1.getStatus().GetError().GetReason() != apierror.NoQuorum {
				t.Fatal("a1 confirmed a round through a majority that includes the image")
			}
		}
	})
}

// Both timebases of a1 have gained 4.5 s, and its witness can no longer correct that.
func TestFastVoterKeepsNoRepairedNodeUnready(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true})
	fast, frozen := s.getMachine("a1"), s.getMachine("c1")
	fast.clockFaulty = true
	fast.setHostRate(2)
	fast.setWitnessFault(witness.Fault{DriftPPM: 1e6})
	s.runFor(4500 * time.Millisecond)
	fast.startTimebases()
	fast.setWitnessFault(witness.Fault{Mode: witness.ModeSilent})
	previousIDs := listRaftIDs(s.machines)
	s.freezeMachines([]*machine{frozen}, 1500*time.Millisecond)
	s.runFor(failoverTimeout)
	s.verifyService(s.getOthers(fast))
	s.expectRaftIDs(s.machines, previousIDs)
}
