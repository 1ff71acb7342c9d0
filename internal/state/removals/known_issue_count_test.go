package removals_test

import (
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/statetest"
)

// expectKnownCount marks a test in which the count called name is knownCount instead of expected.
func expectKnownCount(t *testing.T, name string, actual, expected, knownCount uint32) {
	t.Helper()
	testutil.ExpectFailure(t, fmt.Sprintf("%s = %d,", name, knownCount), func() error {
		if actual != expected {
			return fmt.Errorf("%s = %d, expected %d", name, actual, expected)
		}
		return nil
	})
}

// During a clock outage, a revocation omits a live grant that expires before the time in the caller's operation ID.
func TestKnownIssueRemovalWithoutAClockCountsByTheCallersTime(t *testing.T) {
	f := statetest.NewFixture(t)
	f.IssueGrant("alice", time.Minute)
	f.ClockFailure = apierror.ClockEvidenceMissing
	revocation := f.NewRevokeSubject("alice")
	revocation.GetRevokeSubject().OperationId = f.NewIDAt(f.Now.Add(2 * time.Minute))
	report := reportRemovals(f, revocation)[0]
	f.ExpectCheck("alice", "docs/a", pb.Reason_REVOKED)
	expectKnownCount(t, "grant_count", report.GrantCount, 1, 0)
}
