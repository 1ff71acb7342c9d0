//go:build integration

package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/protocol/continuity"
	"polaris.example/grantd/internal/protocol/synclease"
	"polaris.example/grantd/internal/wire"
)

// These scenarios have no image. They show when sync leases let three voters serve, and how the other waits end.

var survivorNames = []string{"c1", "b1", "b2"}

// interruptSurvivors kills site a, and after delay gives faultyCount of the others a long fault.
func (s scenario) interruptSurvivors(delay time.Duration, inject func(*machine) func(), faultyCount int) (running []*machine) {
	running = s.getMachines(survivorNames...)
	s.killReplicas("a1", "a2")
	s.runFor(delay)
	var repairs []func()
	for _, m := range running[:faultyCount] {
		repairs = append(repairs, inject(m))
	}
	s.runFor(2 * minImageAge)
	for _, repair := range repairs {
		repair()
	}
	s.runFor(failoverTimeout)
	return running
}

func runWithInterruptions(t *testing.T, options Options, delay time.Duration, repair func(s scenario, running []*machine)) {
	for name, inject := range interruptions {
		for _, faultyCount := range []int{1, 3} {
			t.Run(fmt.Sprint(name, "/", faultyCount), func(t *testing.T) {
				s := newScenario(t, options)
				previousIDs := listRaftIDs(s.getMachines(survivorNames...))
				running := s.interruptSurvivors(delay, inject, faultyCount)
				repair(s, running)
				s.verifyService(running)
				s.expectRaftIDs(running, previousIDs)
			})
		}
	}
}

func TestPinnedTripleOutlastsAnInterruption(t *testing.T) {
	runWithInterruptions(t, Options{Seed: 1, MayFreeze: true}, pinTimeout, func(scenario, []*machine) {})
}

func TestTripleWithVMClockDevicesNeedsNoPin(t *testing.T) {
	runWithInterruptions(t, Options{Seed: 1, MayFreeze: true, VMClockNodes: survivorNames}, 0, func(scenario, []*machine) {})
}

func (s scenario) requireWaitForFourthVoter(running []*machine) {
	s.t.Helper()
	for _, m := range running {
		status := m.getStatus()
		if status.Ready || !strings.Contains(status.WaitingFor, "a fourth voter") || !strings.Contains(status.OperatorAction, "confirm-disks") {
			s.t.Fatalf("%s waits for %q and advises %q, expected a wait for a fourth voter", m.name, status.WaitingFor, status.OperatorAction)
		}
	}
}

func TestInterruptedTripleWaitsForAFourthVoter(t *testing.T) {
	runWithInterruptions(t, Options{Seed: 1, MayFreeze: true}, 0, func(s scenario, running []*machine) {
		s.requireWaitForFourthVoter(running)
		s.getMachine("a1").startProcess()
		s.runFor(failoverTimeout)
		s.verifyService(running)
		// The fourth voter has restored the leases among the three.
		s.killReplicas("a1")
		s.runFor(failoverTimeout)
	})
}

func TestInterruptedTripleServesAfterAConfirmation(t *testing.T) {
	runWithInterruptions(t, Options{Seed: 1, MayFreeze: true}, 0, func(s scenario, running []*machine) {
		s.requireOneConfirmation(running)
		s.runFor(failoverTimeout)
	})
}

// This is what site a sees of an image of c1.
func TestRivalOfAPinnedTripleWaitsForAConfirmation(t *testing.T) {
	s, split := newScenario(t, Options{Seed: 1, MayFreeze: true}), imageSplits[0]
	s.connectOnly(split.getWriters())
	s.runFor(failoverTimeout)
	s.connectOnly(split.getRivals())
	rivals := s.getMachines(split.getRivals()...)
	s.runFor(failoverTimeout)
	s.requireWaitForFourthVoter(rivals)
	s.requireOneConfirmation(rivals)
	s.streamChecks(rivals, continuity.MaxGap, s.expectUndecided)
	s.runFor(minImageAge)
	s.runFor(failoverTimeout)
	s.verifyService(rivals)
}

// A rejoin of site a would take a quorum of the other three.
func TestInterruptedTripleStartsColdWithRebootedVoters(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true, MayRestoreSnapshots: true})
	running := s.interruptSurvivors(0, pauseProcess, 1)
	s.getMachine("a1").bootMachine()
	s.streamChecks(running, failoverTimeout, s.expectUndecided)
	s.runFor(failoverTimeout)
	s.getMachine("a2").bootMachine()
	s.requireReady(s.machines...)
}

func TestLossOfTwoVotersStopsNoCheckAndStallsWritesOnce(t *testing.T) {
	const maxStall = 2500 * time.Millisecond
	for name, inject := range map[string]func(*machine){
		"power loss": (*machine).killProcess,
		"crash":      (*machine).crashProcess,
		"hung disk":  func(m *machine) { m.process.minTaskDelay = time.Hour },
	} {
		for _, faultyNames := range [][]string{{"a1"}, {"a1", "a2"}, {"b1", "b2"}} {
			for _, hasVMClock := range []bool{false, true} {
				t.Run(fmt.Sprint(name, faultyNames, "VMClock=", hasVMClock), func(t *testing.T) {
					s := newScenario(t, Options{Seed: 1, MayFreeze: true, HasVMClock: hasVMClock})
					faulty := s.getMachines(faultyNames...)
					healthy, startedAt := s.getOthers(faulty...), s.now
					s.requireGrant(healthy[0], time.Hour)
					for _, m := range faulty {
						inject(m)
					}
					failedAt := s.now
					s.streamChecks(healthy, failoverTimeout, s.expectAllowed)
					s.requireGrant(healthy[0], time.Hour)
					t.Logf("a write took %v before the fault, and %v after it", failedAt-startedAt, s.now-failedAt)
					if s.now-failedAt > maxStall {
						t.Errorf("writes stalled for %v, expected at most %v", s.now-failedAt, maxStall)
					}
					s.runFor(failoverTimeout)
					s.verifyService(healthy)
				})
			}
		}
	}
}

// Site a reaches only c1, so it needs the leases that c1 relays from site b.
func TestRelayedStatesRestoreSyncLeases(t *testing.T) {
	s, split := newScenario(t, Options{Seed: 1, MayFreeze: true}), imageSplits[0]
	previousIDs := listRaftIDs(s.machines)
	s.connectOnly(split.getWriters(), split.staleNames)
	s.runFor(failoverTimeout)
	s.connectOnly(split.getWriters(), split.getRivals())
	s.runFor(placementTimeout)
	s.verifyService(s.machines)
	s.expectRaftIDs(s.machines, previousIDs)
}

// An image of c1 could give site b its vote for the same term.
func TestTripleElectsNoLeaderBeforeItsPin(t *testing.T) {
	s, split := newScenario(t, Options{Seed: 1, MayFreeze: true}), imageSplits[0]
	s.connectOnly(split.getRivals())
	for _, m := range s.getMachines(split.getRivals()...) {
		s.scheduleEvent(synclease.HeldDuration, func() {
			if m.isLeader() {
				s.recordFailure("%s leads, although site b may hold sync leases", m.name)
			}
		})
	}
	s.runFor(failoverTimeout)
}

// a1 acknowledges the revoke, but nothing shows that it has applied it. With an image of c1, site a could miss it.
func TestTripleReleasesNoWriteBeforeItsPin(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true, DisableLeases: true})
	leader := s.getLeader()
	target := s.requireGrant(leader, time.Hour)
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		return path.from == "a2" || path.from == "a1" && envelope.GetRaft() == nil
	}
	cutAt := s.now
	s.requireRevoke(leader, target)
	if s.now-cutAt < synclease.HeldDuration {
		t.Errorf("three voters released a revoke after %v, although site a may hold sync leases", s.now-cutAt)
	}
	s.expectReasonAt(s.getMachines(survivorNames...), pb.Reason_REVOKED)
}

// By its host clock, c1 was down for seconds when site a was cut off.
func TestRestartWithAFastHostClockInterruptsSyncLeases(t *testing.T) {
	for _, name := range []string{"fast host clock", "dead witness and fast host clock"} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, MayFreeze: true})
			concealingClockFaults[name](s.getMachine("c1"))
			s.runFor(time.Second)
			target := s.requireGrant(s.getMachine("b1"), time.Hour)
			s.isolateNodes("a1", "a2")
			s.killReplicas("c1")
			s.runFor(drainDuration / 5)
			takeMemoryImage(s.getMachine("c1"), false)
			s.runFor(failoverTimeout)
			s.requireWaitForFourthVoter(s.getMachines(survivorNames...))
			s.network.healPartitions()
			s.requireRevoke(s.getMachine("b1"), target)
			s.requireRevokeSurvives()
		})
	}
}

func TestBrokenSiteLinkExcludesNoHealthyVoter(t *testing.T) {
	runWithSeveralSeeds(t, func(t *testing.T, seed uint64) {
		const step = 10 * time.Millisecond
		s, split := newScenario(t, Options{Seed: seed, MayFreeze: true}), imageSplits[0]
		s.connectOnly(split.getWriters(), split.getRivals())
		var refusedDuration time.Duration
		for end := s.now + placementTimeout; s.now < end; s.runFor(step) {
			if !s.getMachine("a1").isReady() {
				refusedDuration += step
			}
		}
		if t.Logf("a1 refused checks for %v", refusedDuration); refusedDuration > time.Second {
			t.Errorf("a1 refused checks for %v, expected at most 1s", refusedDuration)
		}
	})
}

// A pin of site b with c1 would stop site a and c1, although only site b is ever faulty.
func TestSiteThatFailsAfterItsLinkStopsNoService(t *testing.T) {
	for delay := time.Duration(0); delay <= 1500*time.Millisecond; delay += 300 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			s, split := newScenario(t, Options{Seed: 1, MayFreeze: true}), imageSplits[0]
			s.connectOnly(split.getWriters(), split.getRivals())
			s.runFor(delay)
			s.killReplicas(split.holderNames...)
			s.runFor(failoverTimeout)
			s.verifyService(s.getMachines(split.getRivals()...))
		})
	}
}

// The leader reaches only a1 and c1, which lack a link. A pin of those three would outlast the service of the leader.
func TestLeaderHandsOverToAVoterWithFourOtherLinks(t *testing.T) {
	runWithSeveralSeeds(t, func(t *testing.T, seed uint64) {
		s := newScenario(t, Options{Seed: seed, MayFreeze: true})
		leader := s.getLeader()
		healthy := s.getOthers(leader, s.getMachine("c1"))
		s.connectOnly([]string{"a1", "a2", healthy[2].name}, []string{"a1", leader.name}, []string{"c1", leader.name})
		leader.process.minTaskDelay = time.Hour
		s.runFor(placementTimeout)
		s.verifyService(healthy)
	})
}

// Only a2 may campaign at first. It lacks two links that its voters have.
func TestFirstCampaignPinsNoTripleBesideAVoterWithFourLinks(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true})
	candidate, isCandidate := s.getMachine("a2"), false
	s.network.partitionMachines([]*machine{candidate}, []*machine{s.getMachine("a1"), s.getLeader()})
	term := candidate.getStatus().Term
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		message := &raftpb.Message{}
		return !isCandidate && proto.Unmarshal(envelope.GetRaft(), message) == nil && envelope.GetRaft() != nil &&
			!raft.IsResponseMsg(message.GetType()) && path.from != candidate.name
	}
	s.requireCondition("a2 campaigns", func() bool { return candidate.getStatus().Term > term })
	isCandidate = true
	s.runUntil(failoverTimeout, func() bool { return candidate.getStatus().Term > term+1 })
	if s.counts["replica: three voters may decide without the other two"] > 0 {
		t.Error("a2 has pinned its triple in its first campaign")
	}
	s.runFor(placementTimeout)
	s.verifyService(s.getOthers(candidate))
}

// The leader loses the answers of site a first, and so asks c1 for the rival of the healthy triple.
func TestLeaderThatReceivesNothingInterruptsNoSyncLease(t *testing.T) {
	runWithSeveralSeeds(t, func(t *testing.T, seed uint64) {
		s := newScenario(t, Options{Seed: seed, MayFreeze: true})
		leader := s.getLeader()
		healthy := s.getMachines(imageSplits[0].getRivals()...)
		s.network.blockTraffic(s.getMachines("a1", "a2"), []*machine{leader})
		s.runFor(100 * time.Millisecond)
		s.network.blockTraffic(s.machines, s.getOthers(healthy...))
		s.runFor(failoverTimeout)
		s.verifyService(healthy)
	})
}

// Such a follower ignores every append that starts below its commit index.
func TestTripleServesIfAFollowerHasCommittedMoreThanItsNewLeader(t *testing.T) {
	runWithAndWithoutAppliedHashes(t, verifyTripleWithALaggingLeader)
}

// finalIntercept applies after the election. The set-up always withholds the applied hashes.
func verifyTripleWithALaggingLeader(t *testing.T, finalIntercept func(link, *wire.Envelope) bool) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true, RetainLog: true})
	leader, a1 := s.getLeader(), s.getMachine("a1")
	successor := s.getOthers(s.getMachines("a1", "a2", "c1", leader.name)...)[0]
	hashIntercept := removeAppliedHash
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		if hashIntercept != nil {
			hashIntercept(path, envelope)
		}
		isAcknowledgement := path.to == leader.name && (path.from == "a1" || path.from == "c1") && envelope.GetRaft() != nil
		return isAcknowledgement || path.to == successor.name && envelope.GetConditionalCommit() != nil
	}
	s.clients.sendWrite(leader, adminSubject, newGrantWrite(s.newOperationID(), productionQuery, time.Hour), ignoreWrite)
	// The leader never sees a fourth acknowledgement, so only conditional commits commit the entry.
	s.runFor(250 * time.Millisecond)
	if a1.getStatus().AppliedIndex <= successor.getStatus().AppliedIndex {
		t.Fatalf("a1 has applied no more than %s", successor.name)
	}
	leader.crashProcess()
	if !s.runUntil(time.Second, successor.isLeader) {
		t.Fatalf("%s does not lead", successor.name)
	}
	hashIntercept = finalIntercept
	s.killReplicas("a2")
	s.runFor(failoverTimeout)
	s.verifyService(s.getMachines("a1", "c1", successor.name))
}

func TestReturningVoterSaysWhatItWaitsFor(t *testing.T) {
	s, split := newScenario(t, Options{Seed: 1, MayFreeze: true, RetainLog: true}), imageSplits[0]
	s.connectOnly(split.getWriters(), split.staleNames)
	s.runFor(failoverTimeout)
	s.network.healPartitions()
	hasNamedLeases := false
	s.requireCondition("a1 is ready", func() bool {
		status := s.getMachine("a1").getStatus()
		if hasNamedLeases = hasNamedLeases || strings.Contains(status.WaitingFor, "sync leases"); !status.Ready && status.WaitingFor == "" {
			t.Fatalf("a1 refuses calls with %v, but waiting_for is empty", status.Error)
		}
		return status.Ready
	})
	if !hasNamedLeases {
		t.Error("waiting_for never named the sync leases")
	}
}

func TestFollowerWithoutAQuorumSaysWhatItWaitsFor(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true, RetainLog: true})
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		return path.to == "a1" && envelope.GetLeaseReply() != nil
	}
	s.runFor(failoverTimeout)
	if status := s.getMachine("a1").getStatus(); status.Ready || !strings.Contains(status.WaitingFor, "a majority of voters") {
		t.Errorf("ready = %v and waiting_for = %q, expected a wait for a majority", status.Ready, status.WaitingFor)
	}
}

// enableSyncLeases restarts the replica of c1 under may-freeze. Every later start uses that setting too.
func (s scenario) enableSyncLeases() {
	s.options.MayFreeze = true
	restartReplicas(s.getMachines("c1"))
	s.runFor(2 * failoverTimeout)
}

func TestSyncLeasesThatStartWithFourVotersOutlastTheLossOfOne(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	s.stopVoters("a1")
	s.enableSyncLeases()
	s.stopVoters("a2")
	s.verifyService(s.getMachines(survivorNames...))
}

func TestSyncLeasesThatStartWithThreeVotersWaitForAFourthOrAnOperator(t *testing.T) {
	for name, endWait := range map[string]func(scenario, []*machine){
		"operator": scenario.requireOneConfirmation,
		"fourth voter": func(s scenario, _ []*machine) {
			s.options.MayFreeze = false
			s.getMachine("a1").startProcess()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			running := s.getMachines(survivorNames...)
			s.stopVoters("a1", "a2")
			s.enableSyncLeases()
			s.requireWaitForFourthVoter(running)
			for _, m := range running {
				if status := m.getStatus(); !strings.Contains(status.WaitingFor, "have just been enabled") {
					t.Fatalf("%s waits for %q, expected the start of sync leases as a cause", m.name, status.WaitingFor)
				}
			}
			endWait(s, running)
			s.runFor(failoverTimeout)
			s.verifyService(running)
		})
	}
}
