//go:build integration

package sim

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/protocol/lease"
	"polaris.example/grantd/internal/wire"
)

// c1 syncs a revoke and forgets it. Site a then confirms lease rounds with a voter that has not yet applied the revoke.
func TestImageIsNotTrustedWhileItsAcknowledgementCounts(t *testing.T) {
	for name, isCommitted := range map[string]bool{"committed before the resume": true, "committed after the resume": false} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, MayFreeze: true, RetainLog: true})
			leader, siteA, siteB := s.getLeader(), s.getMachines("a1", "a2"), s.getMachines("b1", "b2")
			if !slices.Contains(siteB, leader) {
				t.Fatalf("%s leads, expected a voter of site b", leader.name)
			}
			target := s.requireGrant(leader, time.Hour)
			s.runFor(time.Second)
			s.network.partitionMachines(siteA, s.getMachines("c1"))
			resume := takeMemoryImage(s.getMachine("c1"), false)
			s.runFor(minImageAge)

			lastIndex, _ := leader.process.disk.LastIndex()
			s.network.intercept = func(path link, envelope *wire.Envelope) bool {
				message := s.decodeRaftMessage(envelope)
				if path.to == "c1" || path.to == leader.name {
					return false
				}
				if isCommitted && path.to[0] == 'b' {
					return max(message.GetCommit(), envelope.GetConditionalCommit().GetIndex()) > lastIndex
				}
				return message.GetType() == raftpb.MsgApp && message.GetIndex()+uint64(len(message.Entries)) > lastIndex
			}
			revoke := newRevokeWrite(s.newOperationID(), target.GrantId)
			s.clients.sendWrite(leader, adminSubject, revoke, ignoreWrite)
			s.runFor(200 * time.Millisecond)
			s.network.partitionMachines(siteB, s.getMachines("c1"))
			s.runFor(drainDuration)
			resume()
			s.network.healPartitions()
			s.network.partitionMachines(siteB, s.getMachines("c1"))
			// Votes are lost meanwhile, so the leader stays.
			holdEntries := s.network.intercept
			s.network.intercept = func(path link, envelope *wire.Envelope) bool {
				return holdEntries(path, envelope) || s.decodeRaftMessage(envelope).GetType() == raftpb.MsgPreVote
			}
			s.runFor(2 * lease.MaxHonoredDuration)

			minority := s.getOthers(siteB...)
			s.network.partitionMachines(siteB, minority)
			s.network.intercept = nil
			s.getMachine("c1").repairImageClocks()
			s.expectNoMajority(minority, target)
			s.requireRevokeSurvives()
		})
	}
}

// Two images and a frozen voter agree that no time has passed. Only the witnesses of site a show the gap.
func TestTwoImagesFormNoMajorityWithAFrozenSite(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true, RetainLog: true})
	b2, siteA := s.getMachine("b2"), s.getMachines("a1", "a2")
	target := s.requireGrant(b2, time.Hour)
	s.resumeTwoImagesAfterAStop(siteA, target)
	for _, m := range siteA {
		m.process.resumeExecution()
	}
	s.expectNoMajority(s.getOthers(b2), target)
	s.requireRevokeSurvives()
}

// resumeTwoImagesAfterAStop leaves the revoke of target only on b2, which is cut off. It returns
// how long the timebases of stopped did not run. Their processes stay paused.
func (s scenario) resumeTwoImagesAfterAStop(stopped []*machine, target *pb.Grant) time.Duration {
	s.isolateNodes("a1", "a2")
	stoppedAt := s.now
	for _, m := range stopped {
		m.clockFaulty, m.process.paused = true, true
		m.stopTimebases()
	}
	resumeB1, resumeC1 := takeMemoryImage(s.getMachine("b1"), false), takeMemoryImage(s.getMachine("c1"), false)
	s.requireRevoke(s.getMachine("b2"), target)
	s.runFor(longSilence)
	s.network.partitionMachines(s.getMachines("b1"), s.getMachines("c1"))
	s.isolateNodes("b2")
	resumeB1()
	resumeC1()
	for _, m := range stopped {
		m.startTimebases()
	}
	return s.now - stoppedAt
}

// The replicas of site a run for one tick between their pauses, so each tick looks like one on fast timebases.
func TestConsecutivePausesHideNoMemoryImage(t *testing.T) {
	for name, injectFault := range map[string]func(*machine){
		"healthy clocks":     func(*machine) {},
		"dead witnesses":     (*machine).killWitness,
		"witnesses die late": func(m *machine) { m.cluster.scheduleEvent(4*time.Second, m.killWitness) },
		"both faults":        func(m *machine) { m.killWitness(); m.setHostRate(0) },
		"frozen host clocks": func(m *machine) { m.setHostRate(0) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Run("old clocks", func(t *testing.T) { resumeImageAfterConsecutivePauses(t, false, injectFault) })
			t.Run("advanced clocks", func(t *testing.T) { resumeImageAfterConsecutivePauses(t, true, injectFault) })
		})
	}
}

func resumeImageAfterConsecutivePauses(t *testing.T, advancesClocks bool, injectFault func(*machine)) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true})
	a1, a2, b1 := s.getMachine("a1"), s.getMachine("a2"), s.getMachine("b1")
	target := s.requireGrant(b1, time.Hour)
	injectFault(a1)
	injectFault(a2)
	s.runFor(time.Second)
	s.isolateNodes("a1", "a2")
	resume := takeMemoryImage(s.getMachine("c1"), advancesClocks)
	s.requireRevoke(b1, target)
	for range 20 {
		resumeA1, resumeA2 := pauseProcess(a1), pauseProcess(a2)
		s.runFor(1200 * time.Millisecond)
		resumeA1()
		resumeA2()
		s.runFor(time.Millisecond)
	}
	s.isolateNodes("b1", "b2")
	resume()
	s.expectNoMajority(s.getMachines("a1", "a2", "c1"), target)
	s.requireRevokeSurvives()
}

// a2 granted leases until the instant of its resume, and would clear a write without waiting for their holders.
func TestImageIsNotTrustedWhileItsForgottenLeasesRun(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MayFreeze: true})
	s.network.partitionMachines(s.getMachines("a1"), s.getMachines("a2"))
	resume := takeMemoryImage(s.getMachine("a2"), false)
	s.runFor(minImageAge)
	s.network.partitionMachines(s.getMachines("a2"), s.machines)
	leasesEndAt := s.now + lease.MaxHonoredDuration
	s.runFor(drainDuration / 2)
	s.network.healPartitions()
	s.network.partitionMachines(s.getMachines("a2"), s.getMachines("b1", "b2", "c1"))
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		if path == (link{"a1", "a2"}) && envelope.GetLeaseReply() != nil && s.now < leasesEndAt {
			s.recordFailure("a1 answered a lease request from a memory image, %v before its leases end", leasesEndAt-s.now)
		}
		return false
	}
	resume()
	s.runFor(time.Second)
}
