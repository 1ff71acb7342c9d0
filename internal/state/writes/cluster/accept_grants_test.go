package cluster_test

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/idempotency"
	"polaris.example/grantd/internal/state/statetest"
)

func TestAcceptGrantsRequiresRepeatedRevocations(t *testing.T) {
	f := statetest.NewFixture(t)
	f.IssueGrant("alice", time.Hour)
	f.ApplyEntry(statetest.NewDataLossEntry())
	f.AdvanceTime(0)
	f.AdvanceTime(idempotency.MaxSkew + time.Second)
	write := f.NewAcceptGrants()
	write.GetAcceptGrants().RevocationsRepeated = false
	result := f.ApplyEntry(f.NewEntry(statetest.RecoveryCaller, write)).Results[0].Writes[0]
	statetest.RequireReason(t, apierror.FromProto(result.Error), apierror.FailedPrecondition)
	testutil.RequireEqual(t, "grants are suspended", f.Machine.GetSummary().GrantsSuspended, true)
	f.AcceptGrantsAsRecovery()
	f.ExpectCheck("alice", "docs/a", pb.Reason_ALLOWED)
}
