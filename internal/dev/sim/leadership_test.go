package sim

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/wire"
)

// The next leader may hold older evidence of some witness than the last entry recorded.
func TestWritesSucceedAcrossALeaderChange(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	for name, endLeader := range map[string]func(*machine){
		"kill":     (*machine).killProcess,
		"handover": func(m *machine) { stopGracefully(m) },
	} {
		for phase := time.Duration(0); phase < 100*time.Millisecond; phase += 20 * time.Millisecond {
			t.Run(fmt.Sprint(name, "/", phase), func(t *testing.T) {
				s := newScenario(t, Options{Seed: 1})
				leader := s.getLeader()
				// Only the old leader keeps receiving the evidence of c1.
				far := s.getMachine("c1")
				origins := s.getOthers(leader, far)
				s.network.blockTraffic([]*machine{far}, origins)
				for offset := time.Duration(0); offset < time.Second; offset += 5 * time.Millisecond {
					s.scheduleEvent(offset, func() {
						request := newGrantWrite(s.newOperationID(), productionQuery, time.Hour)
						s.clients.sendWrite(drawElement(s.cluster, origins), adminSubject, request, func(_ *pb.WriteResult, failure *apierror.Error) {
							if failure != nil {
								s.recordFailure("a write across the leader change failed: %v", failure)
							}
						})
					})
				}
				s.scheduleEvent(200*time.Millisecond+phase, func() { endLeader(leader) })
				s.runFor(3 * time.Second)
			})
		}
	}
}

// A voter that cannot reach the farthest one has the shortest round trips, yet must not lead.
func TestLeaderReachesEveryVoter(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	for _, node := range []string{"b1", "b2"} {
		for name, isOneWay := range map[string]bool{"both ways": false, "one way": true} {
			t.Run(fmt.Sprint(node, " to c1/", name), func(t *testing.T) {
				s := newScenario(t, Options{Seed: 1})
				near, far := s.getMachines(node), s.getMachines("c1")
				if s.network.blockTraffic(near, far); !isOneWay {
					s.network.blockTraffic(far, near)
				}
				s.runFor(placementTimeout)
				leader := s.getLeader()
				s.verifyService(s.machines)
				if s.runFor(placementTimeout); s.getLeader() != leader {
					t.Errorf("the leadership moved on from %s to %s, expected no further handover", leader.name, s.getLeader().name)
				}
			})
		}
	}
}

// Raft keeps a leader whose own disk hangs, because the followers commit without
// it. It applies nothing, so it would never complete a rejoin or drain its window.
func TestLeaderWithAHungDiskHandsOver(t *testing.T) {
	runWithAndWithoutVMClock(t, rebootBesideAHungLeader)
}

func rebootBesideAHungLeader(t *testing.T, hasVMClock bool) {
	s := newScenario(t, Options{Seed: 1, HasVMClock: hasVMClock})
	hung, rebooted := s.getLeader(), s.getMachine("c1")
	hung.process.minTaskDelay = time.Hour
	s.runFor(time.Second)
	rebooted.bootMachine()
	s.requireReady(rebooted)
	s.requireWrite(rebooted, newGrantWrite(s.newOperationID(), model.Query{Subject: "user:bob", Action: action, Resource: "wiki"}, time.Hour))
}

func TestVoterWithoutALinkToTheLeaderServesAfterAFailedHandover(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	leader := s.getLeader()
	s.requireGrant(leader, time.Hour)
	disconnected := s.getOthers(leader)[0]
	droppedCount := 0
	s.network.intercept = func(_ link, envelope *wire.Envelope) bool {
		if droppedCount > 0 || envelope.GetRaft() == nil || s.decodeRaftMessage(envelope).GetType() != raftpb.MsgTimeoutNow {
			return false
		}
		droppedCount++
		return true
	}
	s.network.partitionMachines([]*machine{leader}, []*machine{disconnected})
	s.runFor(placementTimeout)
	if droppedCount != 1 || !disconnected.isReady() {
		t.Errorf("%d handovers were dropped and %s is ready: %t, expected 1 and true", droppedCount, disconnected.name, disconnected.isReady())
	}
}

// isolateLeaderAfterAppend leaves follower with a longer log than the other voters, so that it refuses each of them its vote.
func (s scenario) isolateLeaderAfterAppend(follower *machine) {
	leader := s.getLeader()
	s.network.partitionMachines([]*machine{leader}, s.getOthers(leader, follower))
	s.clients.sendWrite(leader, adminSubject, s.newPutOfC1(1), ignoreWrite)
	s.runFor(100 * time.Millisecond)
	s.network.partitionMachines([]*machine{leader}, []*machine{follower})
}

func TestRepeatedCampaignYieldsToALongerLog(t *testing.T) {
	runWithSeveralSeeds(t, func(t *testing.T, seed uint64) {
		s := newScenario(t, Options{Seed: seed, MayFreeze: true})
		refuser, candidate, firstTerm := s.getMachine("a1"), s.getMachine("c1"), s.getLeader().getStatus().Term
		// The leader can postpone an append for longer than isolateLeaderAfterAppend waits.
		s.dropRaftMessages(raftpb.MsgApp, func(path link) bool { return path.to != refuser.name })
		s.runFor(150 * time.Millisecond)
		s.isolateLeaderAfterAppend(refuser)
		// Only c1 may campaign in the next term, and only c1 and a1 in later ones.
		s.network.intercept = func(path link, envelope *wire.Envelope) bool {
			if envelope.GetRaft() == nil || path.from == candidate.name {
				return false
			}
			message := s.decodeRaftMessage(envelope)
			return message.GetType() == raftpb.MsgPreVote && (path.from != refuser.name || message.GetTerm() == firstTerm+1)
		}
		s.requireCondition("the campaign of c1", func() bool { return refuser.getStatus().Term > firstTerm })
		s.requireCondition("a leader", func() bool { return refuser.getStatus().Leader != "" })
		if status := refuser.getStatus(); status.Leader != refuser.name || status.Term != firstTerm+2 {
			t.Errorf("%s leads term %d, expected a1 in term %d", status.Leader, status.Term, firstTerm+2)
		}
	})
}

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

// A second copy of a write could overrule a refusal that is not recorded, so sending one makes the outcome unknown.
func TestSlowWriteKeepsItsRefusal(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	suspension := &pb.SuspensionRequest{OperationId: s.newOperationID(), Subject: "user:suspended"}
	s.requireWrite(s.getLeader(), &pb.Write{Operation: &pb.Write_SuspendSubject{SuspendSubject: suspension}})
	for _, m := range s.machines {
		m.process.minTaskDelay = 400 * time.Millisecond
	}
	for _, m := range s.machines {
		write := newGrantWrite(s.newOperationID(), productionQuery, time.Hour)
		s.clients.sendWrite(m, suspension.Subject, write, func(_ *pb.WriteResult, failure *apierror.Error) {
			if failure == nil || failure.Reason != apierror.Unauthenticated {
				s.recordFailure("a slow write through %s returned error %v, expected %s", m.name, failure, apierror.Unauthenticated)
			}
		})
	}
	s.runFor(callTimeout)
}

// A leader admits further writes only as it applies earlier ones, so its own disk would limit the whole cluster.
func TestLeaderWithASlowDiskHandsOver(t *testing.T) {
	for _, taskDelay := range []time.Duration{250 * time.Millisecond, 450 * time.Millisecond, 900 * time.Millisecond} {
		t.Run(taskDelay.String(), func(t *testing.T) {
			s := newScenario(t, Options{Seed: 1})
			slow, observer := s.getLeader(), s.getMachine("a1")
			// No successor is placed as well, so the leadership could return.
			for _, m := range s.getMachines("b1", "b2") {
				if m != slow {
					m.crashProcess()
				}
			}
			slow.process.minTaskDelay = taskDelay
			s.runFor(failoverTimeout)
			term := observer.getStatus().Term
			if s.getLeader() == slow {
				t.Fatalf("%s still leads, expected a handover", slow.name)
			}
			s.runFor(placementTimeout)
			if laterTerm := observer.getStatus().Term; laterTerm != term {
				t.Errorf("the term rose from %d to %d, expected no further handover", term, laterTerm)
			}
		})
	}
}
