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
