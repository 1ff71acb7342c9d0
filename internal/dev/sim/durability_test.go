package sim

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
)

// The leader's neighbor campaigns first. It crashes before its term is durable, and campaigns again without site a.
func TestCandidateWithAFaultyDiskLeadsNoTermTwice(t *testing.T) {
	for name, injectFault := range map[string]func(*process){
		"slow sync":   func(p *process) { p.minTaskDelay = 400 * time.Millisecond },
		"hung sync":   func(p *process) { p.minTaskDelay = time.Hour },
		"failed sync": func(p *process) { p.minTaskDelay = 120 * time.Millisecond; p.volume.FailWritesAfter(0, errInjected) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1, RetainLog: true})
			leader, siteA, c1 := s.getLeader(), s.getMachines("a1", "a2"), s.getMachine("c1")
			candidate := s.getOthers(leader, siteA[0], siteA[1], c1)[0]
			target := s.requireGrant(leader, time.Hour)
			s.network.partitionMachines([]*machine{candidate}, []*machine{c1})
			injectFault(candidate.process)
			leader.crashProcess()
			s.runFor(150 * time.Millisecond)
			candidate.killProcess()
			s.isolateNodes("a1", "a2")
			candidate.startProcess()
			leader.startProcess()
			s.requireRevoke(candidate, target)
			restartProcesses(candidate, leader, c1)
			s.network.healPartitions()
			s.requireReady(s.machines...)
			s.expectReasonAt(s.machines, pb.Reason_REVOKED)
		})
	}
}
