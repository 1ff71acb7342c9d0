//go:build integration

package sim

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"testing/cryptotest"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/internal/wire"
)

// No node can detect the images in these scenarios, so only sync leases keep them from undoing a write.

// takeExactImage runs prepare, and returns the resume of an image of the machine that prepare returns. The image
// comes from a second run of the same seed, so the original continues without a restart.
func takeExactImage(t *testing.T, options Options, prepare func(s scenario) *machine) (s scenario, resume func(advancesClocks bool)) {
	cryptotest.SetGlobalRandom(t, options.Seed)
	firstRun := scenario{cluster: newCluster(options), t: t}
	firstRun.requireReady(firstRun.machines...)
	firstRun.runFor(5 * time.Second)
	image := prepare(firstRun)
	takenAt := firstRun.now
	image.process.paused = true
	image.stopTimebases()
	for _, m := range firstRun.getOthers(image) {
		m.killProcess()
	}
	// The timers and tasks of the image move to its backlog, but no later message does.
	firstRun.machines = slices.Clone(firstRun.machines)
	firstRun.machines[slices.Index(firstRun.machines, image)] = newMachine(firstRun.cluster, image.node)
	firstRun.runFor(time.Second)

	s = newScenario(t, options)
	original := prepare(s)
	if s.now != takenAt {
		t.Fatalf("two runs of one seed took %v and %v", takenAt, s.now)
	}
	return s, func(advancesClocks bool) {
		s.recordEvent("fault: memory image of the age", s.now-takenAt, image.name)
		original.killProcess()
		s.machines[slices.Index(s.machines, original)] = image
		image.cluster, image.clockFaulty = s.cluster, true
		image.startTimebases()
		if advancesClocks {
			image.hostClock.BaseValue += s.now - takenAt
			image.witness.uptime.BaseValue += s.now - takenAt
		}
		image.process.resumeExecution()
	}
}

// connectOnly blocks every link whose nodes are not both in one of groups.
func (s scenario) connectOnly(groups ...[]string) {
	s.recordEvent("fault: partition into", groups)
	s.network.partitionMachines(s.machines, s.machines)
	for _, group := range groups {
		for _, source := range group {
			for _, target := range group {
				delete(s.network.blocked, link{source, target})
			}
		}
	}
}

// imageSplit divides the voters into two triples that share only the machine of the image.
type imageSplit struct {
	imageName               string
	holderNames, staleNames []string
}

func (i imageSplit) getWriters() []string { return append([]string{i.imageName}, i.holderNames...) }

func (i imageSplit) getRivals() []string { return append([]string{i.imageName}, i.staleNames...) }

// With seed 1, b1 or b2 leads.
var imageSplits = []imageSplit{
	{"c1", []string{"b1", "b2"}, []string{"a1", "a2"}},
	{"c1", []string{"a1", "a2"}, []string{"b1", "b2"}},
	{"b1", []string{"b2", "c1"}, []string{"a1", "a2"}},
	{"b2", []string{"b1", "c1"}, []string{"a1", "a2"}},
}

// revokeAfterImage takes an image imageDelay after the stale voters are cut off, and resumes it alone after a revoke.
func revokeAfterImage(t *testing.T, options Options, split imageSplit, imageDelay time.Duration) (scenario, *pb.Grant) {
	var target *pb.Grant
	s, resume := takeExactImage(t, options, func(s scenario) *machine {
		target = s.requireGrant(s.machines[0], time.Hour)
		s.connectOnly(split.getWriters(), split.staleNames)
		s.runFor(imageDelay)
		return s.getMachine(split.imageName)
	})
	s.requireRevoke(s.getMachine(split.holderNames[0]), target)
	s.connectOnly(split.holderNames, split.staleNames)
	s.runFor(drainDuration)
	resume(true)
	return s, target
}

func TestYoungImageRevivesNoGrant(t *testing.T) {
	for _, split := range imageSplits {
		for _, imageDelay := range []time.Duration{0, 3 * time.Second} {
			for _, vmClockNodes := range [][]string{nil, slices.Concat(split.holderNames, split.staleNames)} {
				t.Run(fmt.Sprint(split, " taken after ", imageDelay, " beside VMClock devices at ", vmClockNodes), func(t *testing.T) {
					s, target := revokeAfterImage(t, Options{Seed: 1, MayFreeze: true, RetainLog: true, VMClockNodes: vmClockNodes}, split, imageDelay)
					others := s.getOthers(s.getMachine(split.imageName))
					previousIDs := listRaftIDs(others)
					s.connectOnly(split.getRivals(), split.holderNames)
					s.expectNoMajority(s.getMachines(split.getRivals()...), target)
					s.expectRaftIDs(others, previousIDs)
					s.requireRevokeSurvives()
				})
			}
		}
	}
}

// The voters that have the revoke reboot, so no link counter exposes the image.
func TestYoungImageAndRebootsReviveNoGrant(t *testing.T) {
	for _, split := range imageSplits {
		for _, isHeardFirst := range []bool{false, true} {
			t.Run(fmt.Sprint(split, " hears the rebooted voters first: ", isHeardFirst), func(t *testing.T) {
				s, _ := revokeAfterImage(t, Options{Seed: 1, MayFreeze: true, RetainLog: true}, split, 2*time.Second)
				for _, m := range s.getMachines(split.holderNames...) {
					m.bootMachine()
				}
				if isHeardFirst {
					s.connectOnly(split.getWriters(), split.staleNames)
					s.runFor(time.Second)
				}
				s.streamChecks(s.machines, 4*time.Second, ignoreCheck, modeQuorum)
				s.requireRevokeSurvives()
			})
		}
	}
}

// The holders reboot before they have stored that the revoke is committed, and the leader's image appends a longer log.
func TestUnclearedEntriesOfAnImageYieldInAColdStart(t *testing.T) {
	runWithSeveralSeeds(t, func(t *testing.T, seed uint64) {
		var target *pb.Grant
		var leaderName string
		s, resume := takeExactImage(t, Options{Seed: seed, MayFreeze: true, RetainLog: true}, func(s scenario) *machine {
			target = s.requireGrant(s.machines[0], time.Hour)
			s.connectOnly(survivorNames)
			s.runFor(failoverTimeout)
			leaderName = s.getMachine("c1").getStatus().Leader
			return s.getMachine(leaderName)
		})
		request := newRevokeWrite(s.newOperationID(), target.GrantId)
		hasRevoke := map[string]bool{}
		s.network.intercept = func(path link, envelope *wire.Envelope) bool {
			message := &raftpb.Message{}
			if proto.Unmarshal(envelope.GetRaft(), message) != nil || len(message.Entries) == 0 {
				return false
			}
			isLater := hasRevoke[path.to]
			hasRevoke[path.to] = isLater || bytes.Contains(envelope.GetRaft(), []byte(request.GetRevoke().OperationId))
			return isLater
		}
		s.requireWrite(s.getMachine(leaderName), request)
		s.connectOnly()
		s.runFor(drainDuration)
		for _, m := range s.getOthers(s.getMachines("a1", "a2", leaderName)...) {
			m.bootMachine()
		}
		resume(true)
		for range 10 {
			request := &pb.RevokeSubjectRequest{OperationId: s.newOperationID(), Subject: "user:bob"}
			write := &pb.Write{Operation: &pb.Write_RevokeSubject{RevokeSubject: request}}
			s.clients.sendWrite(s.getMachine(leaderName), adminSubject, write, ignoreWrite)
			s.runFor(30 * time.Millisecond)
		}
		// The image stops leading, so only the cold start meets its entries.
		s.runFor(time.Second)
		s.requireRevokeSurvives()
	})
}

// a1 does not notice that its sync leases expire, but a2 does.
func TestYoungImageAndOneFrozenVoterReviveNoGrant(t *testing.T) {
	var target *pb.Grant
	split := imageSplits[0]
	s, resume := takeExactImage(t, Options{Seed: 1, MayFreeze: true, RetainLog: true}, func(s scenario) *machine {
		target = s.requireGrant(s.machines[0], time.Hour)
		return s.getMachine(split.imageName)
	})
	frozen, frozenAt := s.getMachine("a1"), s.now
	s.connectOnly(split.getWriters())
	frozen.clockFaulty, frozen.process.paused = true, true
	frozen.stopTimebases()
	s.requireRevoke(s.getMachine("b1"), target)
	s.connectOnly()
	s.runFor(drainDuration)
	s.connectOnly(split.getRivals())
	resume(false)
	frozen.startTimebases()
	frozen.setWitnessFault(witness.Fault{Offset: frozenAt - s.now})
	frozen.process.resumeExecution()
	s.runFor(drainDuration)
	frozen.repairClocks()
	s.expectNoMajority(s.getMachines(split.getRivals()...), target)
	s.requireRevokeSurvives()
}

// A leader's image would append other entries than the original, with the same indexes and the same term.
func TestYoungImageOfALeaderGetsNoFollower(t *testing.T) {
	for _, split := range imageSplits[2:] {
		s, target := revokeAfterImage(t, Options{Seed: 1, MayFreeze: true, RetainLog: true}, split, 0)
		a1 := s.getMachine("a1")
		lastIndex, _ := a1.process.disk.LastIndex()
		s.connectOnly(split.getRivals())
		s.clients.sendWrite(s.getMachine(split.imageName), adminSubject, newRevokeWrite(s.newOperationID(), target.GrantId), ignoreWrite)
		s.runFor(2 * time.Second)
		if index, _ := a1.process.disk.LastIndex(); index != lastIndex {
			t.Errorf("a1 accepted entries %d to %d from a memory image", lastIndex+1, index)
		}
	}
}

// The image returns before the sync leases of the stale voters expire, so they serve with it. The other triple must have decided nothing.
func TestImageWithinASyncLeaseForksNoLog(t *testing.T) {
	for _, split := range imageSplits[:2] {
		for _, age := range []time.Duration{400 * time.Millisecond, 700 * time.Millisecond} {
			t.Run(fmt.Sprint(split, age), func(t *testing.T) {
				var target *pb.Grant
				s, resume := takeExactImage(t, Options{Seed: 1, MayFreeze: true, RetainLog: true, DisableLeases: true}, func(s scenario) *machine {
					target = s.requireGrant(s.machines[0], time.Hour)
					s.connectOnly(split.getWriters(), split.staleNames)
					return s.getMachine(split.imageName)
				})
				s.clients.sendWrite(s.getMachine(split.holderNames[0]), adminSubject, newRevokeWrite(s.newOperationID(), target.GrantId), ignoreWrite)
				s.runFor(age - drainDuration/2)
				s.connectOnly(split.holderNames, split.staleNames)
				s.runFor(drainDuration / 2)
				resume(true)
				s.connectOnly(split.getRivals(), split.holderNames)
				rivals := s.getMachines(split.getRivals()...)
				s.streamChecks(rivals, failoverTimeout, ignoreCheck)
				s.runFor(failoverTimeout)
				s.verifyService(rivals)
				s.network.healPartitions()
				s.runFor(time.Second)
				s.requireReady(s.machines...)
			})
		}
	}
}

// The image has forgotten that it reported the revoke, and its read lease has ended by no clock.
func TestImageWithinItsReadLeaseAllowsNoRevokedGrant(t *testing.T) {
	var target *pb.Grant
	s, resume := takeExactImage(t, Options{Seed: 1, MayFreeze: true, RetainLog: true}, func(s scenario) *machine {
		target = s.requireGrant(s.machines[0], time.Hour)
		s.streamChecks(s.getMachines("c1"), time.Second, ignoreCheck, modeStream)
		s.runFor(time.Second)
		return s.getMachine("c1")
	})
	s.requireRevoke(s.getLeader(), target)
	resume(true)
	s.streamChecks(s.getMachines("c1"), 400*time.Millisecond, ignoreCheck, modeStream)
	s.runFor(failoverTimeout)
	s.requireReady(s.machines...)
	s.expectReasonAt(s.machines, pb.Reason_REVOKED)
}

func TestStatusSaysWhetherIndependentCallersIsIgnored(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true, VMClockNodes: []string{"a1"}})
	for name, expected := range map[string]bool{"a1": false, "a2": true} {
		if actual := s.getMachine(name).getStatus().IndependentCallersIgnored; actual != expected {
			t.Errorf("independent_callers_ignored of %s = %v, expected %v", name, actual, expected)
		}
	}
}

// Site a keeps its pin, although a truthful confirmation lets the rival serve.
func TestImageAroundAConfirmationRevivesNoGrant(t *testing.T) {
	for _, imageDelay := range []time.Duration{0, 2 * placementTimeout} {
		t.Run(fmt.Sprint("taken after ", imageDelay), func(t *testing.T) {
			var target *pb.Grant
			split := imageSplits[0]
			s, resume := takeExactImage(t, Options{Seed: 1, MayFreeze: true, RetainLog: true}, func(s scenario) *machine {
				target = s.requireGrant(s.machines[0], time.Hour)
				for _, names := range [][]string{split.getRivals(), split.getWriters()} {
					s.connectOnly(names, split.staleNames)
					s.runFor(failoverTimeout)
				}
				if imageDelay != 0 {
					s.requireOneConfirmation(s.getMachines(split.getWriters()...))
					s.runFor(imageDelay)
				}
				return s.getMachine(split.imageName)
			})
			if imageDelay == 0 {
				if failure := s.confirmDisks(s.getMachine("b1")); failure != nil {
					t.Fatal(failure)
				}
			}
			s.requireRevoke(s.getMachine("b1"), target)
			s.connectOnly(split.staleNames)
			s.runFor(drainDuration)
			resume(false)
			s.connectOnly(split.getRivals())
			s.expectNoMajority(s.getMachines(split.getRivals()...), target)
			s.requireRevokeSurvives()
		})
	}
}

// The image sends no endorsement, and site a requires none for itself.
func TestImageFromBeforeSyncLeasesRevivesNoGrant(t *testing.T) {
	var target *pb.Grant
	split := imageSplits[0]
	options := Options{Seed: 1, MayFreeze: true, RetainLog: true, VMClockNodes: split.staleNames, FirstSyncLeaseIndex: withoutSyncLeases}
	s, resume := takeExactImage(t, options, func(s scenario) *machine {
		target = s.requireGrant(s.machines[0], time.Hour)
		s.connectOnly(split.getWriters(), slices.Concat(split.holderNames, split.staleNames))
		return s.getMachine(split.imageName)
	})
	s.options.FirstSyncLeaseIndex = s.getMachine("b1").getStatus().AppliedIndex + 1
	s.runFor(time.Second)
	s.connectOnly(split.getWriters(), split.staleNames)
	s.requireRevoke(s.getMachine("b1"), target)
	s.connectOnly(split.staleNames)
	s.runFor(drainDuration)
	resume(true)
	s.connectOnly(split.getRivals())
	s.expectNoMajority(s.getMachines(split.getRivals()...), target)
	s.requireRevokeSurvives()
}

// Neither a check replica nor a restarted voter has received a sync state of the machine.
func TestImageFromBeforeSyncLeasesMisleadsNoOtherProcess(t *testing.T) {
	for name, restartedNames := range map[string][]string{"check replica": nil, "restarted voters": imageSplits[0].staleNames} {
		t.Run(name, func(t *testing.T) {
			var target *pb.Grant
			split := imageSplit{"c1", []string{"b1", "b2"}, []string{"a1", "a2", "a3"}}
			options := Options{
				Seed: 1, MayFreeze: true, RetainLog: true, CheckReplicaCount: 1, VMClockNodes: split.staleNames, FirstSyncLeaseIndex: withoutSyncLeases,
			}
			s, resume := takeExactImage(t, options, func(s scenario) *machine {
				target = s.requireGrant(s.machines[0], time.Hour)
				s.connectOnly(split.getWriters(), slices.Concat(split.holderNames, split.staleNames))
				return s.getMachine(split.imageName)
			})
			s.options.FirstSyncLeaseIndex = s.getMachine("b1").getStatus().AppliedIndex + 1
			s.runFor(time.Second)
			s.connectOnly(split.getWriters(), split.staleNames)
			s.requireRevoke(s.getMachine("b1"), target)
			s.connectOnly(split.staleNames)
			for _, m := range s.getMachines(restartedNames...) {
				m.killProcess()
				m.startProcess()
			}
			s.runFor(drainDuration)
			resume(true)
			s.connectOnly(split.getRivals())
			s.expectNoMajority(s.getMachines(split.getRivals()...), target)
			s.requireRevokeSurvives()
		})
	}
}

func TestForkByTwoYoungImagesIsReported(t *testing.T) {
	for _, hasReboot := range []bool{false, true} {
		t.Run(fmt.Sprint("b2 reboots: ", hasReboot), func(t *testing.T) {
			s := resumeTwoYoungImages(t)
			s.runFor(placementTimeout)
			if hasReboot {
				s.getMachine("b2").bootMachine()
			}
			s.network.healPartitions()
			s.requireDataLossReport()
		})
	}
}

// drawSplitFaults changes the links stepCount times, mostly so that one of the two triples of split is connected.
func (s scenario) drawSplitFaults(split imageSplit, stepCount int, maxDuration time.Duration) {
	others := slices.Concat(split.holderNames, split.staleNames)
	for range stepCount {
		groups := [][]string{split.holderNames, split.staleNames}
		switch s.random.IntN(8) {
		case 0:
			groups = append(groups, nodeNames[:voterCount])
		case 1:
			groups = append(groups, split.getWriters(), split.getRivals())
		case 2:
			groups = append(groups, others, []string{split.imageName, drawElement(s.cluster, others)})
		default:
			groups = append(groups, drawElement(s.cluster, [][]string{split.getWriters(), split.getRivals()}))
		}
		for _, m := range s.machines[voterCount:] {
			for _, name := range nodeNames[:voterCount] {
				groups = append(groups, []string{m.name, name})
			}
		}
		s.connectOnly(groups...)
		for s.drawChance(0.3) {
			path := link{s.drawMachine().name, s.drawMachine().name}
			s.network.blocked[path] = !s.network.blocked[path]
			s.recordEvent("fault: one direction of a link inverted", path)
		}
		if m := s.drawMachine(); s.drawChance(0.2) {
			s.recordEvent("fault: restart", m.name)
			restartProcesses(m)
		} else if s.drawChance(0.1) && m.name != split.imageName {
			s.recordEvent("fault: reboot", m.name)
			m.bootMachine()
		}
		s.runFor(s.drawDuration(0, drawElement(s.cluster, []time.Duration{maxDuration / 3, maxDuration})))
	}
}

// TestYoungImageSeeds resumes one exact image at any age, between random partitions, restarts and reboots.
func TestYoungImageSeeds(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, names := rand.New(rand.NewPCG(seed, 1)), slices.Clone(nodeNames[:voterCount])
			random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
			split := imageSplit{names[0], names[1:3], names[3:]}
			options := Options{Seed: seed, MayFreeze: true, RetainLog: seed%3 != 0, DisableLeases: seed%7 == 0, CheckReplicaCount: int(seed % 2)}
			if seed%5 == 0 {
				options.VMClockNodes = drawSubset(random, names[1:])
			}
			var load *workload
			s, resume := takeExactImage(t, options, func(s scenario) *machine {
				load = startWorkload(s.cluster)
				s.drawSplitFaults(split, s.random.IntN(4), 3*time.Second)
				return s.getMachine(split.imageName)
			})
			s.drawSplitFaults(split, s.random.IntN(3), 2500*time.Millisecond)
			s.runFor(s.drawDuration(0, time.Second))
			// No connection carries a message across a resume.
			s.network.partitionMachines(s.getMachines(split.imageName), s.machines)
			s.runFor(drainDuration / 2)
			resume(s.drawChance(0.5))
			s.drawSplitFaults(split, 1+s.random.IntN(3), 3*time.Second)
			s.network.healPartitions()
			s.runOperator()
			s.runFor(failoverTimeout)
			s.requireReady(s.machines...)
			s.runFor(failoverTimeout)
			s.verifyService(s.machines)
			load.finishLoad(s.machines[0])
			load.stopped = true
		})
	}
}

func drawSubset(random *rand.Rand, names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(string) bool { return random.IntN(2) == 0 })
}

// TestSyncLeaseSeeds is TestSeeds for clusters in which all voters, or only some, need sync leases.
func TestSyncLeaseSeeds(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			cryptotest.SetGlobalRandom(t, seed)
			options := Options{Seed: seed, MayFreeze: true, RetainLog: seed%4 == 0, CheckReplicaCount: int(seed % 5 / 4)}
			if seed%3 == 0 {
				options.VMClockNodes = drawSubset(rand.New(rand.NewPCG(seed, 1)), nodeNames[:voterCount])
			}
			if *traceRuns {
				options.Trace = os.Stdout
			}
			if _, err := runCluster(options); err != nil {
				t.Error(err)
			}
		})
	}
}
