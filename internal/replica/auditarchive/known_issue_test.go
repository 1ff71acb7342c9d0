package auditarchive

import (
	"fmt"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

func TestKnownIssueBudgetDropsRecordsBeforeTheirAge(t *testing.T) {
	f := newSealedFixture(t)
	f.a.options.MaxBytes = f.a.GetStatus().SizeBytes / 2
	f.advanceTime(day)
	matches, causes := f.a.queryAudit(&pb.QueryAuditRequest{Subject: "root"})
	testutil.ExpectFailure(t, "OVER_BUDGET", func() error {
		if len(matches) != 1 {
			return fmt.Errorf("a grant of yesterday has %d matches and the gaps %q, expected one match", len(matches), causes)
		}
		return nil
	})
}
