//go:build integration

package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/internal/wire"
)

func listRaftIDs(machines []*machine) (raftIDs []string) {
	for _, m := range machines {
		raftIDs = append(raftIDs, m.getStatus().GetRaftId())
	}
	return raftIDs
}

func (s scenario) expectRaftIDs(machines []*machine, expected []string) {
	s.t.Helper()
	if raftIDs := listRaftIDs(machines); !slices.Equal(raftIDs, expected) {
		s.t.Errorf("the Raft IDs are %v, expected the previous ones %v", raftIDs, expected)
	}
}

// Site a misses a revoke. One of the three nodes that have it then forgets it, and can reach only site a.
func TestMemoryImageFormsNoMajority(t *testing.T) {
	correctClock := func(_ scenario, image *machine) { image.repairClocks() }
	for name, afterResume := range map[string]func(scenario, *machine){
		"witness stays behind": func(scenario, *machine) {},
		"witness is corrected": correctClock,
		"replica restarts":     func(s scenario, image *machine) { correctClock(s, image); restartProcesses(image) },
		"site a restarts": func(s scenario, image *machine) {
			correctClock(s, image)
			restartProcesses(s.getMachines("a1", "a2")...)
		},
		"a witness in site a is behind": func(s scenario, _ *machine) {
			s.getMachine("a1").setWitnessFault(witness.Fault{Offset: -time.Hour})
		},
	} {
		for _, variant := range []struct{ isLeader, advancesClocks bool }{{}, {isLeader: true}, {advancesClocks: true}} {
			t.Run(fmt.Sprintf("%s/%+v", name, variant), func(t *testing.T) {
				s := newScenario(t, Options{Seed: 1, MayFreeze: true})
				image, siteA := s.getMachine("c1"), s.getMachines("a1", "a2")
				if variant.isLeader {
					image = s.getLeader()
				}
				others := s.getOthers(image, siteA[0], siteA[1])
				target, previousID := s.requireGrant(image, time.Hour), image.getStatus().RaftId
				s.runFor(200 * time.Millisecond)
				s.network.partitionMachines(siteA, s.getOthers(siteA...))
				resume := takeMemoryImage(image, variant.advancesClocks)
				s.requireRevoke(others[0], target)
				s.runFor(minImageAge)

				minority := []*machine{siteA[0], siteA[1], image}
				s.network.healPartitions()
				s.network.partitionMachines(minority, others)
				resume()
				afterResume(s, image)
				s.streamChecks(minority, 3*time.Second, ignoreCheck)
				s.runFor(3 * time.Second)
				s.expectWriteFailure(siteA[0], newRevokeWrite(s.newOperationID(), target.GrantId), unavailableReasons...)

				s.network.healPartitions()
				s.setAllWitnessFaults(witness.Fault{})
				s.runFor(time.Second)
				s.requireReady(s.machines...)
				s.expectReasonAt(s.machines, pb.Reason_REVOKED)
				if image.getStatus().RaftId == previousID {
					t.Errorf("%s serves under the Raft ID %s of its image", image.name, previousID)
				}
			})
		}
	}
}

// Site a is frozen for as long as the image is old, so only the three witnesses know of the gap.
func TestMemoryImageFormsNoMajorityWithAFrozenSite(t *testing.T) {
	// A message from site b that is still in flight reveals the gap.
	for _, drainDuration := range []time.Duration{0, 100 * time.Millisecond} {
		t.Run(fmt.Sprint("drain ", drainDuration), func(t *testing.T) { resumeImageBesideAFrozenSite(t, drainDuration) })
	}
}

func resumeImageBesideAFrozenSite(t *testing.T, drainDuration time.Duration) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true})
	minority, siteB := s.getMachines("c1", "a1", "a2"), s.getMachines("b1", "b2")
	target := s.requireGrant(siteB[0], time.Hour)
	s.runFor(200 * time.Millisecond)
	s.network.partitionMachines(minority[1:], s.getOthers(minority[1:]...))
	resume := takeMemoryImage(minority[0], false)
	s.freezeDuring(minority[1], func() {
		s.freezeDuring(minority[2], func() {
			s.requireRevoke(siteB[0], target)
			s.runFor(minImageAge)
		})
	})
	s.network.partitionMachines(minority, siteB)
	s.runFor(drainDuration)
	s.network.healPartitions()
	s.network.partitionMachines(minority, siteB)
	resume()
	minority[1].process.resumeExecution()
	minority[2].process.resumeExecution()
	s.setAllWitnessFaults(witness.Fault{})
	s.runFor(3 * time.Second)
	s.expectWriteFailure(minority[1], newRevokeWrite(s.newOperationID(), target.GrantId), unavailableReasons...)
	if waitingFor := minority[0].getStatus().WaitingFor; !strings.Contains(waitingFor, "memory image") {
		t.Errorf("c1 is waiting for %q, expected that it names the memory image", waitingFor)
	}
	s.network.healPartitions()
	s.runFor(time.Second)
	s.requireReady(s.machines...)
	s.expectReasonAt(s.machines, pb.Reason_REVOKED)
}

// A replica that has not resumed from an image must ignore one that has, even if that one hears nothing.
func TestLeaderFromAMemoryImageOverwritesNoEntry(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true})
	image, a1 := s.getLeader(), s.getMachine("a1")
	s.network.partitionMachines([]*machine{a1}, s.machines)
	a1.process.paused = true
	resume := takeMemoryImage(image, false)
	s.runFor(minImageAge)
	s.network.healPartitions()
	s.network.blockTraffic(s.getOthers(a1, s.getMachine(image.name)), s.machines)
	s.network.blockTraffic([]*machine{a1}, s.machines)
	a1.process.resumeExecution()
	s.runFor(100 * time.Millisecond)
	lastIndex, _ := a1.process.disk.LastIndex()
	resume()
	s.runFor(300 * time.Millisecond)
	if index, _ := a1.process.disk.LastIndex(); index != lastIndex {
		t.Errorf("a1 accepted entries %d to %d from a memory image", lastIndex+1, index)
	}
}

var interruptions = map[string]func(*machine) func(){
	"pause":     pauseProcess,
	"partition": func(m *machine) func() { return partitionNetwork(m, 1, false) },
	"kill":      func(m *machine) func() { m.killProcess(); return m.startProcess },
	"witness ahead": func(m *machine) func() {
		m.setWitnessFault(witness.Fault{Offset: time.Hour})
		return m.repairClocks
	},
}

// Site a is down, so giving up any Raft ID would stop the cluster until it returns.
func TestLongPauseOrPartitionCostsNoRaftID(t *testing.T) {
	for name, inject := range interruptions {
		for _, faultyCount := range []int{1, 3} {
			t.Run(fmt.Sprint(name, "/", faultyCount), func(t *testing.T) {
				s := newScenario(t, Options{Seed: 1, MayFreeze: true, FirstSyncLeaseIndex: withoutSyncLeases})
				running := s.getMachines("c1", "b1", "b2")
				previousIDs := listRaftIDs(running)
				s.getMachine("a1").killProcess()
				s.getMachine("a2").killProcess()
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

func TestStepOfAllWitnessesCostsNoRaftID(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	target, previousIDs := s.requireGrant(s.machines[0], time.Hour), listRaftIDs(s.machines)
	s.setAllWitnessFaults(witness.Fault{Offset: time.Hour})
	s.runFor(2 * time.Second)
	s.requireRevoke(s.machines[0], target)
	s.expectRaftIDs(s.machines, previousIDs)
}

// The lower bounds of these two nodes run far ahead, because both of their timebases are fast.
func TestTwoFastNodesCostNoRaftID(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	fast, previousIDs := s.getMachines("a1", "b1"), listRaftIDs(s.machines)
	for _, m := range fast {
		m.setHostRate(100)
		m.setWitnessFault(witness.Fault{DriftPPM: 99e6})
	}
	s.runFor(failoverTimeout)
	s.verifyService(s.getOthers(fast...))
	for _, m := range fast {
		m.repairClocks()
	}
	s.runFor(time.Second)
	s.requireReady(s.machines...)
	s.expectRaftIDs(s.machines, previousIDs)
}

// One timebase of a1 loses 2 s behind the partition, so by a1's own lower bound the image is under continuity.MaxGap old.
func TestSlowClockHidesNoMemoryImage(t *testing.T) {
	for name, setRate := range map[string]func(*machine, float64){
		"host clock": (*machine).setHostRate,
		"witness":    func(m *machine, rate float64) { m.setWitnessFault(witness.Fault{DriftPPM: (rate - 1) * 1e6}) },
	} {
		for _, hearsImageFirst := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/hearsImageFirst=%t", name, hearsImageFirst), func(t *testing.T) {
				resumeImageAfterLostTime(t, hearsImageFirst, func(s scenario, m *machine) {
					setRate(m, 2.0/3)
					s.runFor(minImageAge - time.Second)
				})
			})
		}
	}
}

// A freeze stops both timebases of a1, so only its corrected witness and the reports of a2 show the image's age.
func TestShortFreezeHidesNoMemoryImage(t *testing.T) {
	for _, hearsImageFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("hearsImageFirst=", hearsImageFirst), func(t *testing.T) {
			resumeImageAfterLostTime(t, hearsImageFirst, func(s scenario, m *machine) {
				s.runFor(time.Second)
				s.freezeDuring(m, func() { s.runFor(2 * time.Second) })
				m.process.resumeExecution()
				m.setWitnessFault(witness.Fault{})
				s.runFor(minImageAge - 4*time.Second)
			})
		})
	}
}

// resumeImageAfterLostTime calls loseTime for a1. That call must take one second less than minImageAge.
func resumeImageAfterLostTime(t *testing.T, hearsImageFirst bool, loseTime func(scenario, *machine)) {
	for _, isDrained := range []bool{false, true} {
		t.Run(fmt.Sprint("drained=", isDrained), func(t *testing.T) { readAfterLostTime(t, hearsImageFirst, isDrained, loseTime) })
	}
}

func readAfterLostTime(t *testing.T, hearsImageFirst, isDrained bool, loseTime func(scenario, *machine)) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true})
	minority, siteB := s.getMachines("c1", "a1", "a2"), s.getMachines("b1", "b2")
	a1 := minority[1]
	s.network.partitionMachines(minority[1:], s.getOthers(minority[1:]...))
	resume := takeMemoryImage(minority[0], false)
	target := s.requireGrant(siteB[0], time.Hour)
	loseTime(s, a1)
	// A message from site b that is in flight at the resume reveals the image by its counter.
	if isDrained {
		s.network.partitionMachines(minority, siteB)
	}
	if hearsImageFirst {
		s.network.partitionMachines(minority[1:2], minority[2:])
	}
	s.runFor(time.Second)
	s.network.healPartitions()
	s.network.partitionMachines(minority, siteB)
	if hearsImageFirst {
		s.network.partitionMachines(minority[1:2], minority[2:])
	}
	resume()
	s.expectNoRead(a1, target, 300*time.Millisecond)
	s.network.healPartitions()
	s.network.partitionMachines(minority, siteB)
	s.expectNoRead(a1, target, 2700*time.Millisecond)
}

// expectNoRead reads target at m every 10 ms for duration.
func (s scenario) expectNoRead(m *machine, target *pb.Grant, duration time.Duration) {
	for range duration / (10 * time.Millisecond) {
		s.clients.readGrant(m, target.GrantId, func(isDecided bool) {
			if isDecided {
				s.t.Errorf("%s answered a read through a majority that includes the image", m.name)
			}
		})
		s.runFor(10 * time.Millisecond)
	}
}

// The image is too young for its gap to show, but the leader's heartbeat commits entries that it has forgotten.
func TestYoungMemoryImageRejoinsAtAHeartbeat(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true})
	image := s.getMachine("c1")
	target, previousID := s.requireGrant(image, time.Hour), image.getStatus().RaftId
	resume := takeMemoryImage(image, false)
	s.requireRevoke(s.getLeader(), target)
	s.runFor(2 * time.Second)
	resume()
	s.setAllWitnessFaults(witness.Fault{})
	s.runFor(time.Second)
	s.requireReady(s.machines...)
	s.expectReasonAt(s.machines, pb.Reason_REVOKED)
	if image.getStatus().RaftId == previousID {
		t.Errorf("%s serves under the Raft ID %s of its image", image.name, previousID)
	}
}

// TestImageSeeds starts each run with memory images, which TestSeeds injects only while no other clock or disk is faulty.
func TestImageSeeds(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newScenario(t, Options{
				Seed: seed, MayFreeze: seed%5 != 0, RetainLog: seed%7 < 2, CheckReplicaCount: int(seed % 3 / 2),
				MaxFloorAge: time.Duration(seed%2) * shortFloorAge,
			})
			s.runOperator()
			load := startWorkload(s.cluster)
			s.runFor(s.drawDuration(0, time.Second))
			s.injectFault(fault{"memory image behind a partition", resumeImageBehindPartition}, s.drawTarget())
			for range s.random.IntN(4) {
				s.runFor(s.drawDuration(0, 4*time.Second))
				s.injectFault(drawElement(s.cluster, slices.Concat(nodeFaults, clusterFaults)), s.drawTarget())
			}
			s.waitForRepairs()
			s.requireReady(s.machines...)
			s.runFor(failoverTimeout)
			s.verifyService(s.machines)
			load.finishLoad(s.machines[0])
			load.stopped = true
		})
	}
}

// Releases before format 4 send no log summary, so only progress messages show the fork.
// The image's VMClock device fails to report it.
func TestForkStopsTheClusterWithoutLogSummaries(t *testing.T) {
	for _, forkDuration := range []time.Duration{2 * time.Second, 6 * time.Second} {
		t.Run(forkDuration.String(), func(t *testing.T) {
			s, target := newUnverifiedScenario(t, Options{Seed: 1, MayFreeze: true, RetainLog: true, HasVMClock: true})
			s.network.intercept = func(_ link, envelope *wire.Envelope) bool {
				if probe := envelope.GetRecoveryProbe(); probe != nil {
					probe.Log = nil
				} else if offer := envelope.GetRecoveryStatus().GetOffer(); offer != nil {
					offer.Log = nil
				}
				return false
			}
			s.isolateNodes("a1", "a2")
			resume := takeConcealedImage(s.getMachine("c1"))
			s.requireRevoke(s.getMachine("b1"), target)
			s.runFor(2 * time.Second)
			s.isolateNodes("b1", "b2")
			resume()
			s.runFor(forkDuration)
			if len(s.failures) == 0 {
				t.Fatal("the log did not fork")
			}
			// At first only site b can notice the fork. After its reboot, no counter exposes the image.
			s.network.healPartitions()
			s.network.blockTraffic(s.getMachines("b1", "b2"), s.getMachines("a1", "a2", "c1"))
			s.runFor(500 * time.Millisecond)
			s.getMachine("c1").bootMachine()
			s.network.healPartitions()
			s.runFor(5 * time.Second)
			for _, m := range s.machines {
				if status := m.getStatus(); status.Ready || status.RecoverySubject == "" || status.DisksUnverified {
					t.Fatalf("%s is %s and waits for %q, expected a wait for accept-data-loss", m.name, status.Phase, status.WaitingFor)
				}
			}
		})
	}
}

// Sync leases would mask the absence of the rules that these scenarios test. Other clusters, and two images, still depend on them.
func TestWithoutSyncLeases(t *testing.T) {
	defaultFirstSyncLeaseIndex = withoutSyncLeases
	defer func() { defaultFirstSyncLeaseIndex = 0 }()
	t.Run("ConflictingAppendForksNoLog", TestConflictingAppendForksNoLog)
	t.Run("ConsecutivePausesHideNoMemoryImage", TestConsecutivePausesHideNoMemoryImage)
	t.Run("EarlierRepliesOfAnImageConfirmNoRound", TestEarlierRepliesOfAnImageConfirmNoRound)
	t.Run("HeldReportKeepsARevokeUnreleased", TestHeldReportKeepsARevokeUnreleased)
	t.Run("HeldReportKeepsARevokeUnreleasedWithoutLeaseReplies", TestHeldReportKeepsARevokeUnreleasedWithoutLeaseReplies)
	t.Run("ImageThatWasHeardAfterARebootFormsNoMajority", TestImageThatWasHeardAfterARebootFormsNoMajority)
	t.Run("LeaderFromAMemoryImageOverwritesNoEntry", TestLeaderFromAMemoryImageOverwritesNoEntry)
	t.Run("SiteRegainsItsLeasesAfterEachOfRepeatedPartitions", TestSiteRegainsItsLeasesAfterEachOfRepeatedPartitions)
	t.Run("SlowClocksOfTwoVotersHideNoMemoryImage", TestSlowClocksOfTwoVotersHideNoMemoryImage)
	t.Run("UncorrectedFreezeHidesNoMemoryImage", TestUncorrectedFreezeHidesNoMemoryImage)
	t.Run("YoungImageThatWasHeardFormsNoMajority", TestYoungImageThatWasHeardFormsNoMajority)
}
