package queries_test

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/statetest"
)

func TestReadFromBeforeAJumpOfTheFloorOmitsNoRevocation(t *testing.T) {
	f := statetest.NewFixture(t)
	f.ExpectWrite("admin", f.NewRevoke(f.IssueGrant("alice", time.Hour)), statetest.Succeeded)
	caller, request := statetest.NewCaller("admin"), &pb.ListGrantsRequest{Subject: "alice"}
	earlier := f.NewReader()
	f.AdvanceTime(3 * time.Hour)
	f.AdvanceTime(time.Second)
	if page, err := earlier.ListGrants(caller, request); err == nil || !apierror.From(err).IsRetryable() {
		t.Errorf("the earlier reader returned {%v} and the error %v, expected a retryable error", page, err)
	}
	_, err := f.NewReader().ListGrants(caller, request)
	testutil.RequireNoError(t, err)
}
