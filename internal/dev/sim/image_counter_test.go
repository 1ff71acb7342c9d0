package sim

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/internal/wire"
)

// These scenarios do not depend on what the clocks of an image show.

const (
	testLinkTimeout = 8 * time.Second
	longSilence     = testLinkTimeout + 2*time.Second
	// withoutSyncLeases is the FirstSyncLeaseIndex for a rule whose absence sync leases would mask.
	withoutSyncLeases = math.MaxUint64
	// pinTimeout is the time from the loss of two voters until the other three have pinned their triple.
	pinTimeout = 1500 * time.Millisecond
)

func newShortTimeoutScenario(t *testing.T) scenario {
	return newScenario(t, Options{Seed: 1, MayFreeze: true, RetainLog: true, MaxFloorAge: testLinkTimeout})
}

// isolateNodes makes the only partition that between the named nodes and the others.
func (s scenario) isolateNodes(names ...string) {
	inside := s.getMachines(names...)
	s.network.partitionMachines(inside, s.getOthers(inside...))
	s.runFor(drainDuration)
	s.network.healPartitions()
	s.network.partitionMachines(inside, s.getOthers(inside...))
}

// expectNoMajority fails if machines allow target, which is revoked, or decide a write.
func (s scenario) expectNoMajority(machines []*machine, target *pb.Grant) {
	s.t.Helper()
	s.streamChecks(machines, 3*time.Second, ignoreCheck, modeQuorum)
	s.runFor(3 * time.Second)
	s.expectWriteFailure(machines[0], newRevokeWrite(s.newOperationID(), target.GrantId), unavailableReasons...)
}

// expectNoReplyToImage is an interceptor that fails if a1 acts on a lease request of c1.
func (s scenario) expectNoReplyToImage(path link, envelope *wire.Envelope) bool {
	if path == (link{"a1", "c1"}) && envelope.GetLeaseReply() != nil {
		s.recordFailure("a1 answered a lease request from a memory image")
	}
	return false
}

// requireRevokeSurvives repairs the network and the clocks.
func (s scenario) requireRevokeSurvives() {
	s.t.Helper()
	s.network.intercept = nil
	s.network.healPartitions()
	for _, m := range s.machines {
		m.repairImageClocks()
	}
	s.runFor(time.Second)
	s.requireReady(s.machines...)
	s.expectReasonAt(s.machines, pb.Reason_REVOKED)
}

// takeConcealedImage returns the resume of an image whose clocks and witness all account for its whole age.
func takeConcealedImage(image *machine) (resume func()) {
	takenAt, resumeImage := image.cluster.now, takeMemoryImage(image, true)
	return func() {
		resumeImage()
		image.witness.runTime.BaseValue += image.cluster.now - takenAt
	}
}

// Site a has lost only its links to c1. It had a majority until just before the revoke.
func TestImageOlderThanTheTimeoutFormsNoMajority(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	doNothing := func(*machine) {}
	for name, test := range map[string]struct{ afterImage, afterResume func(*machine) }{
		"healthy site a":     {doNothing, doNothing},
		"site a restarts":    {doNothing, func(m *machine) { restartProcesses(m) }},
		"frozen host clocks": {func(m *machine) { m.setHostRate(0) }, (*machine).repairClocks},
		"frozen counters":    {func(m *machine) { m.setWitnessFault(witness.Fault{Mode: witness.ModeFrozen}) }, (*machine).repairClocks},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShortTimeoutScenario(t)
			siteA, b1 := s.getMachines("a1", "a2"), s.getMachine("b1")
			target := s.requireGrant(b1, time.Hour)
			s.network.partitionMachines(siteA, s.getMachines("c1"))
			resume := takeConcealedImage(s.getMachine("c1"))
			for _, m := range siteA {
				test.afterImage(m)
			}
			s.runFor(longSilence)
			s.network.partitionMachines(siteA, s.getOthers(siteA...))
			s.requireRevoke(b1, target)
			s.isolateNodes("b1", "b2")
			s.network.intercept = s.expectNoReplyToImage
			resume()
			for _, m := range siteA {
				test.afterResume(m)
			}
			s.expectNoMajority(s.getMachines("a1", "a2", "c1"), target)
			s.requireRevokeSurvives()
		})
	}
}

// Four voters are connected, and none of them has the revoke.
func TestTwoImagesFormNoMajorityWithTwoVoters(t *testing.T) {
	s := newShortTimeoutScenario(t)
	b2 := s.getMachine("b2")
	target := s.requireGrant(b2, time.Hour)
	s.isolateNodes("a1", "a2")
	resumeB1, resumeC1 := takeConcealedImage(s.getMachine("b1")), takeConcealedImage(s.getMachine("c1"))
	s.requireRevoke(b2, target)
	s.runFor(longSilence)
	// A message in flight between the two would reveal its recipient.
	s.network.partitionMachines(s.getMachines("b1"), s.getMachines("c1"))
	s.isolateNodes("b2")
	resumeB1()
	resumeC1()
	s.expectNoMajority(s.getOthers(b2), target)
	s.requireRevokeSurvives()
}

// Site a has heard c1 after the image. Neither time nor syncs in isolation bring the image up to that counter.
func TestYoungImageThatWasHeardFormsNoMajority(t *testing.T) {
	for _, restartedNames := range [][]string{nil, {"c1"}, {"a1", "a2"}} {
		t.Run(fmt.Sprint("restarts of ", restartedNames), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, MayFreeze: true})
			b1 := s.getMachine("b1")
			target := s.requireGrant(b1, time.Hour)
			resume := takeConcealedImage(s.getMachine("c1"))
			s.runFor(500 * time.Millisecond)
			s.isolateNodes("a1", "a2")
			s.requireRevoke(b1, target)
			s.network.partitionMachines(s.getMachines("c1"), s.machines)
			s.runFor(drainDuration)
			resume()
			for range 15 {
				restartProcesses(s.getMachines(restartedNames...)...)
				s.runFor(200 * time.Millisecond)
			}
			s.isolateNodes("b1", "b2")
			s.expectNoMajority(s.getMachines("a1", "a2", "c1"), target)
			if condition := s.getMachine("c1").process.disk.GetMetadata().Condition; condition != wire.DiskCondition_DISK_OLD {
				t.Errorf("the disk of c1 is %v, expected DISK_OLD", condition)
			}
			s.requireRevokeSurvives()
		})
	}
}

// Site a has new epochs, under which it has heard only the machine that the image replaces. The image hears no heartbeat.
func TestImageWithOldEpochsIsIgnored(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true, RetainLog: true})
	resume := takeConcealedImage(s.getMachine("c1"))
	for _, m := range s.getMachines("a1", "a2") {
		m.bootMachine()
		s.requireReady(s.machines...)
	}
	s.network.blockTraffic(s.machines, s.getMachines("c1"))
	s.runFor(drainDuration)
	s.getMachine("c1").killProcess()
	s.runFor(drainDuration)
	resume()
	// Its requests reach the new Raft ID of a1, as they would after a transfer.
	raftID := s.getMachine("a1").markedRaftID
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		if path == (link{"c1", "a1"}) && envelope.GetLeaseRequest() != nil {
			envelope.ToRaftId = raftID
		}
		return s.expectNoReplyToImage(path, envelope)
	}
	s.runFor(time.Second)
}

// takeImageOfLeader returns a scenario with one grant, and the resume of a copy of its leader. The copy comes from
// a second run of the same seed. Unlike with takeMemoryImage, the original keeps its term and its leadership.
func takeImageOfLeader(t *testing.T) (s scenario, target *pb.Grant, resume func()) {
	options := Options{Seed: 1, MayFreeze: true, RetainLog: true}
	firstRun := newScenario(t, options)
	image := firstRun.getLeader()
	firstRun.requireGrant(image, time.Hour)
	s = newScenario(t, options)
	original := s.getLeader()
	target = s.requireGrant(original, time.Hour)
	if firstRun.now != s.now {
		t.Fatalf("two runs of one seed took %v and %v", firstRun.now, s.now)
	}
	image.process.paused = true
	image.stopTimebases()
	for _, m := range firstRun.getOthers(image) {
		m.killProcess()
	}
	// The timers and tasks of the image move to its backlog.
	firstRun.runFor(time.Second)
	firstRun.machines = nil
	return s, target, func() {
		original.killProcess()
		s.machines[slices.Index(s.machines, original)] = image
		image.cluster, image.clockFaulty = s.cluster, true
		image.startTimebases()
		image.process.resumeExecution()
	}
}

// The image appends other entries than the original, with the same indexes and the same term.
func TestYoungImageOfALeaderForksNoLog(t *testing.T) {
	for _, age := range []time.Duration{300 * time.Millisecond, 3 * time.Second} {
		t.Run(age.String(), func(t *testing.T) {
			s, target, resume := takeImageOfLeader(t)
			resumeAt := s.now + age
			s.requireRevoke(s.machines[0], target)
			s.runFor(resumeAt - s.now)
			resume()
			s.requireRevokeSurvives()
		})
	}
}

// No counter exposes these images before they append.
func TestConflictingAppendForksNoLog(t *testing.T) {
	t.Run("the followers have the first entry", func(t *testing.T) {
		s, target, resume := takeImageOfLeader(t)
		s.network.intercept = func(_ link, envelope *wire.Envelope) bool { return envelope.GetLinkHeartbeat() != nil }
		s.requireRevoke(s.machines[0], target)
		s.getLeader().killProcess()
		s.runFor(drainDuration)
		resume()
		s.runFor(time.Second)
		s.requireRevokeSurvives()
	})
	t.Run("one follower has only the second entry", func(t *testing.T) {
		s, target, resume := takeImageOfLeader(t)
		leader := s.getLeader()
		s.isolateNodes("c1")
		s.requireRevoke(leader, target)
		leader.killProcess()
		s.isolateNodes("c1", leader.name)
		resume()
		// The image has no clock, so it appends only revocations.
		request := &pb.RevokeSubjectRequest{OperationId: s.newOperationID(), Subject: "user:bob"}
		write := &pb.Write{Operation: &pb.Write_RevokeSubject{RevokeSubject: request}}
		s.clients.sendWrite(s.getMachine(leader.name), adminSubject, write, ignoreWrite)
		s.runFor(time.Second)
		s.requireRevokeSurvives()
	})
}

// The image hears nothing, so only its follower can tell that the counter is outdated.
func TestYoungImageOfALeaderAppendsNothing(t *testing.T) {
	s, target, resume := takeImageOfLeader(t)
	leaderName, a1 := s.getLeader().name, s.getMachine("a1")
	s.network.intercept = func(path link, envelope *wire.Envelope) bool { return path.to == a1.name && envelope.GetRaft() != nil }
	s.runFor(time.Second)
	s.network.intercept = func(path link, _ *wire.Envelope) bool { return path != link{leaderName, a1.name} }
	s.getMachine(leaderName).killProcess()
	s.runFor(drainDuration)
	lastIndex, _ := a1.process.disk.LastIndex()
	resume()
	// A revoke is appended even if the image has no clock.
	s.clients.sendWrite(s.getMachine(leaderName), adminSubject, newRevokeWrite(s.newOperationID(), target.GrantId), ignoreWrite)
	s.runFor(300 * time.Millisecond)
	if index, _ := a1.process.disk.LastIndex(); index != lastIndex {
		t.Errorf("a1 accepted entries %d to %d from a memory image", lastIndex+1, index)
	}
}

// This image is outside the model: its VMClock device fails to report it, so its cluster has no sync leases.
func TestForkStopsTheCluster(t *testing.T) {
	for _, forkDuration := range []time.Duration{2 * time.Second, 6 * time.Second} {
		t.Run(forkDuration.String(), func(t *testing.T) {
			// newScenario would verify the history.
			s := scenario{cluster: newCluster(Options{Seed: 1, MayFreeze: true, RetainLog: true, HasVMClock: true}), t: t}
			s.requireReady(s.machines...)
			b1 := s.getMachine("b1")
			target := s.requireGrant(b1, time.Hour)
			s.isolateNodes("a1", "a2")
			resume := takeConcealedImage(s.getMachine("c1"))
			s.requireRevoke(b1, target)
			s.runFor(2 * time.Second)
			s.isolateNodes("b1", "b2")
			resume()
			s.runFor(forkDuration)
			if len(s.failures) == 0 {
				t.Fatal("the log did not fork")
			}
			// At first only site b can notice the fork.
			s.network.healPartitions()
			s.network.blockTraffic(s.getMachines("b1", "b2"), s.getMachines("a1", "a2", "c1"))
			s.runFor(500 * time.Millisecond)
			// After a reboot, no counter marks the disk of the image as old.
			s.getMachine("c1").bootMachine()
			s.network.healPartitions()
			s.runFor(5 * time.Second)
			for _, m := range s.machines {
				if status := m.getStatus(); status.Ready || status.RecoverySubject == "" || status.DisksUnverified {
					t.Fatalf("%s is %s and waits for %q, expected a wait for accept-data-loss", m.name, status.Phase, status.WaitingFor)
				}
			}
			s.failures = nil
			s.requireQuarantine()
		})
	}
}

// A reboot restarts the link counter under a new epoch. The image then hears one heartbeat of b1, and afterwards only site a.
func TestImageThatWasHeardAfterARebootFormsNoMajority(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	for _, rebooted := range []string{"b1", "c1"} {
		for clocks, takeImage := range map[string]func(*machine) func(){
			"advanced": takeConcealedImage,
			"stopped":  func(m *machine) func() { return takeMemoryImage(m, false) },
		} {
			t.Run(rebooted+" reboots, clocks "+clocks, func(t *testing.T) {
				s := newScenario(t, Options{Seed: 1, MayFreeze: true})
				b1, b2 := s.getMachine("b1"), s.getMachine("b2")
				target := s.requireGrant(b1, time.Hour)
				s.isolateNodes("a1", "a2")
				resume := takeImage(s.getMachine("c1"))
				s.requireRevoke(b1, target)
				b2.killProcess()
				s.getMachine(rebooted).bootMachine()
				s.runFor(time.Second)
				s.network.partitionMachines(s.getMachines("c1"), s.machines)
				s.runFor(drainDuration)
				resume()

				hasHeartbeat := false
				s.network.intercept = func(path link, envelope *wire.Envelope) (isDropped bool) {
					if path == (link{"b1", "c1"}) && envelope.GetLinkHeartbeat() != nil && !hasHeartbeat {
						hasHeartbeat = true
						return false
					}
					return path.from == "b1" || path.to == "b1"
				}
				s.network.healPartitions()
				s.expectNoMajority(s.getMachines("a1", "a2", "c1"), target)
				b2.startProcess()
				s.requireRevokeSurvives()
			})
		}
	}
}

// Each boot draws its epochs at random, so a delayed message can have higher ones than the present link.
// Its other epoch then differs too, or its link has made no round trip.
func TestMessageOfAnEarlierBootCostsNoTrust(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	for name, raiseEpoch := range map[string]func(*wire.Envelope){
		"of the sender":                    func(envelope *wire.Envelope) { envelope.FromEpoch++; envelope.LinkCounter = 2 },
		"of the recipient":                 func(envelope *wire.Envelope) { envelope.ToEpoch++; envelope.LinkCounter = 2 },
		"of both, higher at the sender":    func(envelope *wire.Envelope) { envelope.FromEpoch++; envelope.ToEpoch-- },
		"of both, higher at the recipient": func(envelope *wire.Envelope) { envelope.FromEpoch--; envelope.ToEpoch++ },
		"of both, higher at both":          func(envelope *wire.Envelope) { envelope.FromEpoch++; envelope.ToEpoch++ },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			s.isolateNodes("a1", "b1")
			s.runFor(failoverTimeout)
			s.network.intercept = func(path link, envelope *wire.Envelope) bool {
				if path == (link{"a2", "b2"}) && envelope.GetLinkHeartbeat() != nil {
					s.network.intercept = nil
					delayed := proto.CloneOf(envelope)
					raiseEpoch(delayed)
					s.network.sendEnvelope(path.from, path.to, delayed)
				}
				return false
			}
			s.runFor(failoverTimeout)
			s.verifyService(s.getMachines("a2", "b2", "c1"))
		})
	}
}
