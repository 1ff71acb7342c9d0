package provisioning_test

import (
	"errors"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/statetest"
)

// expectKnownIssue marks a test whose state hasIssue.
func expectKnownIssue(t *testing.T, description string, hasIssue bool) {
	t.Helper()
	testutil.ExpectFailure(t, description, func() error {
		if hasIssue {
			return errors.New(description)
		}
		return nil
	})
}

func TestKnownIssueSuspensionMissesATokenSubjectThatOnlyReads(t *testing.T) {
	f := statetest.NewFixture(t)
	putActiveUser(f, "u", oktaID, "ann", 0)
	f.IssueGrant("new", time.Hour)
	_, err := f.NewReader().ListRequests(newTokenCaller("new", oktaID), &pb.ListRequestsRequest{})
	testutil.RequireNoError(t, err)
	f.ExpectWrite("admin", f.NewSuspension("ann"), statetest.Succeeded)
	expectKnownIssue(t, "the subject of the token keeps its grant", f.DecideCheck("new", "docs/a").Reason == pb.Reason_ALLOWED)
}
