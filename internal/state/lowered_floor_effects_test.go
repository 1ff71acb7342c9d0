package state_test

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/statetest"
)

func TestLoweredFloorShortensARenewalByItsLargestPossibleError(t *testing.T) {
	const day = 24 * time.Hour
	f := statetest.NewFixture(t)
	parent := f.IssueGrant("parent", 9*day)
	child := f.DelegateGrant(parent, "child")
	f.DelegateGrant(parent, "unrenewed")
	lastCorrectTime := f.Now
	f.AdvanceTime(2 * time.Hour)
	for _, target := range []*pb.Grant{parent, child} {
		f.RunWrite("admin", statetest.RenewalFormat, target.GrantId, int((9*day - time.Hour).Seconds()))
	}
	f.AdvanceTime(day)
	f.Now = lastCorrectTime.Add(3 * time.Hour)
	testutil.RequireEqual(t, "ended grant count", f.RestoreState(lastCorrectTime), 0)
	f.AcceptGrantsAsRecovery()

	// The ttl counts from the last correct time, and no delegation outlasts its parent.
	f.Now = lastCorrectTime.Add(9*day - time.Hour - 3*time.Minute)
	for _, expected := range []pb.Reason{pb.Reason_ALLOWED, pb.Reason_EXPIRED} {
		f.AdvanceTime(2 * time.Minute)
		f.ReopenMachine(state.Options{})
		for _, subject := range []string{"parent", "child", "unrenewed"} {
			f.ExpectCheck(subject, "docs/a", expected)
		}
	}
}

func TestPurgeContinuesAfterALoweredFloor(t *testing.T) {
	const day = 24 * time.Hour
	f := statetest.NewFixture(t)
	subjects := []string{"before", "during", "after"}
	for _, subject := range subjects {
		f.IssueGrant(subject, 90*day)
	}
	f.AdvanceTime(time.Second)
	f.ExpectWrite("admin", f.NewRevokeSubject("before"), statetest.Succeeded)
	lastCorrectTime := f.Now
	f.AdvanceTime(30 * day)
	f.ExpectWrite("admin", f.NewRevokeSubject("during"), statetest.Succeeded)
	f.Now = lastCorrectTime.Add(time.Minute)
	f.RestoreState(lastCorrectTime)
	f.AcceptGrantsAsRecovery()
	f.ExpectWrite("admin", f.NewRevokeSubject("after"), statetest.Succeeded)
	for _, expected := range []pb.Reason{pb.Reason_REVOKED, pb.Reason_NO_GRANT} {
		for range 4 {
			f.AdvanceTime(10 * time.Minute)
		}
		for _, subject := range subjects {
			f.ExpectCheck(subject, "docs/a", expected)
		}
	}
}

func TestRecoverySubjectDoesNotCountAsAnotherAdmin(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RestoreState(0)
	expectWrite := func(write *pb.Write, reason string) {
		t.Helper()
		result := f.ApplyEntry(f.NewEntry(statetest.RecoveryCaller, write)).Results[0].Writes[0]
		statetest.RequireReason(t, apierror.FromProto(result.Error), reason)
	}
	expectWrite(f.NewRemoveRole("admin", "admin"), apierror.FailedPrecondition)
	expectWrite(f.NewAddRole("bob", "admin"), statetest.Succeeded)
	expectWrite(f.NewRemoveRole("admin", "admin"), statetest.Succeeded)
}

func TestLoweredFloorShortensAnExtendedRequestWithItsGrant(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `create_entitlement {entitlement {name: "docs" resource: "docs/**" actions: "read" requesters {subjects: "alice"}
		max_ttl {seconds: 14400}}}`)
	const extension = `request_access {earlier_request_id: %q extend: true}`
	request, lastCorrectTime := f.ExpectWrite("alice", f.NewRequest("docs"), statetest.Succeeded).Request, f.Now
	f.AdvanceTime(2 * time.Hour)
	request = f.RunWrite("alice", extension, request.RequestId).Request
	f.RestoreState(lastCorrectTime)
	f.AcceptGrantsAsRecovery()
	f.ExpectState(request, pb.AccessRequest_ACTIVE)

	f.Now = lastCorrectTime.Add(4 * time.Hour)
	f.AdvanceTime(time.Minute)
	f.ExpectCheck("alice", "docs/a", pb.Reason_EXPIRED)
	f.ExpectState(request, pb.AccessRequest_EXPIRED)
	f.ExpectRefusal("alice", apierror.FailedPrecondition, extension, request.RequestId)
}
