package grants_test

import (
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/statetest"
)

func TestKnownIssueRevokedShapesCountUntilThePurge(t *testing.T) {
	f, newDelegation := newRevokedShapesFixture(t)
	testutil.ExpectFailure(t, "limit of 64 shapes", func() error {
		if failure := apierror.FromProto(f.ApplyWrites("alice", newDelegation())[0].Error); failure != nil {
			return failure
		}
		return nil
	})
}

func TestKnownIssueDelayedRenewalFollowsAnExpiredAnswer(t *testing.T) {
	f := statetest.NewFixture(t)
	granted := f.IssueGrant("alice", time.Second)
	sequenced := f.NewEntry(statetest.NewCaller("admin"), f.ParseWrite(statetest.RenewalFormat, granted.GrantId, 60))
	f.Now = f.Now.Add(2 * time.Second)
	before := f.DecideCheck("alice", "docs/a").Reason
	f.ApplyEntry(sequenced)
	testutil.ExpectFailure(t, "EXPIRED and then ALLOWED", func() error {
		if after := f.DecideCheck("alice", "docs/a").Reason; before == pb.Reason_EXPIRED && after != before {
			return fmt.Errorf("checks answered %s and then %s", before, after)
		}
		return nil
	})
}
