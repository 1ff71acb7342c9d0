package sim

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
)

func TestKnownIssueLowResourcesRefuseTheRevocationsOfAMixedBatch(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	revocation := &pb.RevokeRequest{OperationId: s.newOperationID(), GrantId: s.requireGrant(s.getLeader(), time.Hour).GetGrantId()}
	writes := []*pb.Write{{Operation: &pb.Write_Revoke{Revoke: revocation}}, newGrantWrite(s.newOperationID(), productionQuery, time.Hour)}
	var failures []*apierror.Error
	p := s.getLeader().process
	p.postEvent(func() {
		p.node.SetResourcesLow(true)
		p.node.Submit(newCaller(adminSubject), writes, func(_ []*pb.WriteResult, failure *apierror.Error) {
			failures = append(failures, failure)
		})
	})
	s.requireCondition("the end of the batch", func() bool { return len(failures) > 0 })
	testutil.ExpectFailure(t, "disk space or memory is low", func() error {
		if failures[0] != nil {
			return failures[0]
		}
		return nil
	})
}
