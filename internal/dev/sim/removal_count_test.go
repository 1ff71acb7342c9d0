package sim

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/operationid"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/replica/witness"
)

func TestRemovalDuringAClockOutageCountsByTheLeadersTime(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	leader := s.getLeader()
	target := s.requireGrant(leader, time.Minute)
	s.setAllWitnessFaults(witness.Fault{Mode: witness.ModeSilent})
	s.runFor(placementTimeout)
	request := &pb.RevokeSubjectRequest{OperationId: operationid.New(target.ExpiresAt.AsTime().Add(time.Minute)), Subject: target.Subject}
	writes := []*pb.Write{{Operation: &pb.Write_RevokeSubject{RevokeSubject: request}}}
	results := []*pb.WriteResult{s.requireWrite(leader, writes[0])}
	leader.process.node.GetView().GetMachine().ReportRemovals(writes, results)
	testutil.RequireEqual(t, "grant_count", results[0].Removal.GetGrantCount(), 1)
}
