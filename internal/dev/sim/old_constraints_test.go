package sim

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/storage"
)

func TestLogOfAnEarlierFormatHasNoConstraintWithAnExpiredID(t *testing.T) {
	s := newScenario(t, Options{Seed: 1, MaxFormat: migration.Format5})
	s.requireGrant(s.getLeader(), time.Hour)
	old := statetest.WriteFactory{Random: rand.New(rand.NewPCG(1, 0)), Now: s.getTrueTime().Add(-model.RetryWindow - time.Second)}
	writes := []*pb.Write{newGrantWrite(s.newOperationID(), productionQuery, time.Hour), old.NewRevokeSubject(productionQuery.Subject)}
	leader := s.getLeader().process
	var results []*pb.WriteResult
	leader.postEvent(func() {
		leader.node.Submit(newCaller(adminSubject), writes, func(received []*pb.WriteResult, _ *apierror.Error) { results = received })
	})
	s.requireCondition("the end of the batch", func() bool { return results != nil })
	testutil.RequireEqual(t, "error of the grant", results[0].GetError().GetReason(), "")
	entries, err := leader.disk.Entries(results[0].Index, results[0].Index+1, math.MaxUint64)
	testutil.RequireNoError(t, err)
	entry, err := storage.DecodeEntryData(entries[0])
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "constraint count", len(entry.Proposals[0].OrderConstraints), 0)
}
