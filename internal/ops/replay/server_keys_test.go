package replay

import (
	"bytes"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/trust"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

func TestReplayRepeatsTheRetirementOfAServerKey(t *testing.T) {
	lost, own := newForkedHistories(t, migration.LatestFormat, grantToAlice)
	key := bytes.Repeat([]byte{1}, 32)
	lost.AdvanceTime(time.Second)
	lost.ExpectWrite("admin", &pb.Write{Operation: &pb.Write_PutNode{PutNode: &pb.PutNodeRequest{
		OperationId: lost.NewID(), Node: lost.Machine.GetSummary().Nodes[0],
		ServerKeys: &pb.ServerKeyChange{Retirements: []*pb.ServerKeyRetirement{{KeyFingerprints: [][]byte{key}, Signature: []byte("signed")}}},
	}}}, statetest.Succeeded)
	acceptDataLoss(own)
	for range 2 {
		testutil.RequireNoError(t, replayHistory(lost, own))
		testutil.RequireEqual(t, "retirements", len(own.Machine.GetSummary().Trust.Retirements), 1)
	}
	testutil.RequireEqual(t, "the key is retired", trust.IsServerKeyRetired(own.Machine.GetSummary().Trust, key), true)
}
