package state_test

import (
	"errors"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/statetest"
)

func TestKnownIssueRepeatedBatchRunsAGrantAfterItsRevocation(t *testing.T) {
	f := statetest.NewFixture(t)
	writes := []*pb.Write{f.NewGrant("alice", time.Hour), f.NewRevokeSubject("alice")}
	for _, f.ClockFailure = range []string{apierror.ClockEvidenceMissing, ""} {
		testutil.RequireEqual(t, "error of the revocation", f.ApplyWrites("admin", writes...)[1].GetError().GetReason(), "")
	}
	testutil.ExpectFailure(t, "survived", func() error {
		if f.DecideCheck("alice", "docs/a").Reason == pb.Reason_ALLOWED {
			return errors.New("the grant survived its revocation")
		}
		return nil
	})
}
