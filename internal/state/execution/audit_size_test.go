package execution_test

import (
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

func TestLargeBatchHasSeveralAuditRecordsFromFormat5(t *testing.T) {
	for format, expectedCount := range map[migration.Format]uint64{migration.Format4: 1, migration.Format5: 2} {
		f := statetest.NewFixtureOfFormat(t, format)
		var writes []*pb.Write
		for range 60 {
			write := f.NewGrant("alice", time.Minute)
			for index := range 60 {
				write.GetGrant().Actions = append(write.GetGrant().Actions, fmt.Sprintf("%0100d", index))
			}
			writes = append(writes, write)
		}
		previousSequence := f.Machine.GetSummary().GetLastAuditSequence()
		f.ApplyWrites("admin", writes...)
		testutil.RequireEqual(t, "record count", f.Machine.GetSummary().GetLastAuditSequence()-previousSequence, expectedCount)
		verifyAudit(f)
	}
}
