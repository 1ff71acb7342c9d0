package sim

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
)

func TestLowResourcesRefuseNoRevocationOfAMixedBatch(t *testing.T) {
	s := newScenario(t, Options{Seed: 1})
	revocation := &pb.RevokeRequest{OperationId: s.newOperationID(), GrantId: s.requireGrant(s.getLeader(), time.Hour).GetGrantId()}
	writes := []*pb.Write{newGrantWrite(s.newOperationID(), productionQuery, time.Hour), {Operation: &pb.Write_Revoke{Revoke: revocation}}}
	var results []*pb.WriteResult
	var failures []*apierror.Error
	p := s.getLeader().process
	p.postEvent(func() {
		p.node.SetResourcesLow(true)
		p.node.Submit(newCaller(adminSubject), writes, func(received []*pb.WriteResult, failure *apierror.Error) {
			results, failures = received, append(failures, failure)
		})
	})
	s.requireCondition("the end of the batch", func() bool { return len(failures) > 0 })
	testutil.RequireEqual(t, "failure of the batch", failures[0], nil)
	testutil.RequireEqual(t, "error of the grant", results[0].GetError().GetReason(), apierror.ResourcesLow)
	testutil.RequireEqual(t, "the revocation matched", results[1].GetRemoval().GetMatched(), true)
}
