package sim

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/wire"
)

// dropRaftMessages loses the Raft messages of one kind on the selected links.
func (s scenario) dropRaftMessages(kind raftpb.MessageType, isSelected func(link) bool) {
	s.network.intercept = func(path link, envelope *wire.Envelope) bool {
		message := &raftpb.Message{}
		return isSelected(path) && proto.Unmarshal(envelope.GetRaft(), message) == nil && message.GetType() == kind
	}
}

// The other voter of the leader's site campaigns first.
// It crashes before its term is durable, and campaigns again without site a.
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
			// c1 votes, but receives no entry.
			s.dropRaftMessages(raftpb.MsgApp, func(path link) bool { return path == link{candidate.name, c1.name} })
			injectFault(candidate.process)
			leader.crashProcess()
			s.runFor(150 * time.Millisecond)
			candidate.killProcess()
			s.isolateNodes("a1", "a2")
			s.dropRaftMessages(raftpb.MsgPreVote, func(path link) bool { return path.from != candidate.name })
			candidate.startProcess()
			leader.startProcess()
			s.requireRevoke(candidate, target)
			s.network.intercept = nil
			restartProcesses(candidate, leader, c1)
			s.network.healPartitions()
			s.requireReady(s.machines...)
			s.expectReasonAt(s.machines, pb.Reason_REVOKED)
		})
	}
}
