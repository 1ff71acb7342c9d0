package storage_test

import (
	"fmt"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
)

func TestKnownIssueCheckpointKeepsADamagedIndexThroughACrash(t *testing.T) {
	f, query := newCheckpointFixture(t, 1), model.Query{Subject: "mallory", Action: "read", Resource: "data"}
	f.addUnstoredGrant(query, 0)
	f.completeCheckpoint()
	f.volume = f.volume.Crash(f.random)
	f.openDisk()
	testutil.ExpectFailure(t, "is ALLOWED", func() error {
		if reason := decideAtFloor(f.disk.GetMachine(), query).Reason; reason != pb.Reason_NO_GRANT {
			return fmt.Errorf("the check after a restart is %v, expected NO_GRANT as in the stored state", reason)
		}
		return nil
	})
}
