package sim

import (
	"slices"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
)

// submitMixedBatch sends a grant and a revocation to the leader, whose resources are low, as are those of lowPeerCount other voters.
func submitMixedBatch(t *testing.T, lowPeerCount int) (results []*pb.WriteResult, failure *apierror.Error) {
	s := newScenario(t, Options{Seed: 1})
	revocation := &pb.RevokeRequest{OperationId: s.newOperationID(), GrantId: s.requireGrant(s.getLeader(), time.Hour).GetGrantId()}
	writes := []*pb.Write{newGrantWrite(s.newOperationID(), productionQuery, time.Hour), {Operation: &pb.Write_Revoke{Revoke: revocation}}}
	leader := s.getLeader()
	peers := slices.DeleteFunc(slices.Clone(s.machines[:voterCount]), func(m *machine) bool { return m == leader })
	for _, m := range append(peers[:lowPeerCount], leader) {
		m.process.postEvent(func() { m.process.node.SetResources(true, true) })
	}
	s.runFor(time.Second)
	isDone := false
	leader.process.postEvent(func() {
		leader.process.node.Submit(newCaller(adminSubject), writes, func(received []*pb.WriteResult, receivedFailure *apierror.Error) {
			results, failure, isDone = received, receivedFailure, true
		})
	})
	s.requireCondition("the end of the batch", func() bool { return isDone })
	return results, failure
}

func TestLowResourcesRefuseNoRevocationOfAMixedBatch(t *testing.T) {
	results, failure := submitMixedBatch(t, 2)
	testutil.RequireEqual(t, "failure of the batch", failure, nil)
	testutil.RequireEqual(t, "error of the grant", results[0].GetError().GetReason(), apierror.ResourcesLow)
	testutil.RequireEqual(t, "the revocation matched", results[1].GetRemoval().GetMatched(), true)
}

func TestLowMinorityLeavesAMixedBatchToAnotherReplica(t *testing.T) {
	_, failure := submitMixedBatch(t, 1)
	testutil.RequireEqual(t, "the whole batch is refused", failure != nil && failure.Reason == apierror.ResourcesLow, true)
}
