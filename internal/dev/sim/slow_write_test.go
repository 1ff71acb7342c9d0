package sim

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
)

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
