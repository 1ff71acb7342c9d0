package grants_test

import (
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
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
