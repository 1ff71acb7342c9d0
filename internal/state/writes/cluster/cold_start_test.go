package cluster_test

import (
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/idempotency"
	"polaris.example/grantd/internal/state/statetest"
)

func TestDataLossMakesTheRecoveryCertificateTheOnlyAdminUntilAcceptGrants(t *testing.T) {
	f := statetest.NewFixture(t)
	f.IssueGrant("alice", 24*time.Hour)
	f.ExpectWrite("admin", f.NewAddRole("former", "admin"), statetest.Succeeded)
	pending := f.RequestAccess(1)
	f.ApplyEntry(statetest.NewDataLossEntry())
	f.AdvanceTime(0)
	f.AdvanceTime(idempotency.MaxSkew + time.Second)
	f.ReopenMachine(state.Options{})
	expectRecoveryWrite := func(write *pb.Write, reason string) {
		t.Helper()
		statetest.RequireReason(t, apierror.FromProto(f.ApplyEntry(f.NewEntry(statetest.RecoveryCaller, write)).Results[0].Writes[0].Error),
			reason)
	}

	testutil.RequireEqual(t, "IsRestoredBy", f.Machine.GetSummary().IsRestoredBy(statetest.RecoveryCaller), false)
	for _, subject := range []string{"admin", "former", statetest.RecoveryCaller.Subject} {
		f.ExpectWrite(subject, f.NewAcceptGrants(), apierror.Recovering, "recovery certificate")
	}
	identity, err := f.NewReader().WhoAmI(statetest.RecoveryCaller, nil)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "roles", strings.Join(identity.Roles, ","), "admin")
	expectRecoveryWrite(f.NewRemoveRole("former", "admin"), statetest.Succeeded)
	// The recovery certificate loses its role, so it does not count as an admin that remains.
	expectRecoveryWrite(f.NewRemoveRole("admin", "admin"), apierror.FailedPrecondition)

	f.AcceptGrantsAsRecovery()
	expectRecoveryWrite(f.NewGrant("bob", time.Hour), apierror.PermissionDenied)
	f.ExpectWrite("former", f.NewGrant("bob", time.Hour), apierror.PermissionDenied)
	f.ExpectCheck("alice", "docs/a", pb.Reason_ALLOWED)
	f.ExpectState(pending, pb.AccessRequest_CANCELED)
}

func TestDataLossCancelsARequestOfTheSameApply(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RequestAccess(1)
	index := f.Machine.GetSummary().Index
	applied, err := f.Machine.Apply([]state.Entry{
		{Index: index + 1, Term: 1, Data: f.NewEntry(statetest.NewCaller("alice"), f.NewRequest("docs"))},
		{Index: index + 2, Term: 2, Data: statetest.NewDataLossEntry()},
	})
	testutil.RequireNoError(t, err)
	request, err := f.NewReader().GetRequest(statetest.RecoveryCaller,
		&pb.GetRequestRequest{RequestId: applied.Results[0].Writes[0].GetRequest().GetRequestId()})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "state", request.GetRequest().GetState(), pb.AccessRequest_CANCELED)
}
