package storage_test

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
)

func TestDamageToTheIndexEndsWithItsCheckpoint(t *testing.T) {
	f, query := newCheckpointFixture(t, 1), model.Query{Subject: "mallory", Action: "read", Resource: "data"}
	f.addUnstoredGrant(query, 0)
	f.completeCheckpoint()
	f.disk.DiscardCheckpoint()
	testutil.RequireNoError(t, f.disk.Close())
	f.openDisk()
	testutil.RequireEqual(t, "reason", decideAtFloor(f.disk.GetMachine(), query).Reason, pb.Reason_NO_GRANT)
}
