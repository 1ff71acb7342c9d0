package service

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/statetest"
)

func TestRepeatedBatchReportsARevocationThatMissedItsGrant(t *testing.T) {
	for clockFailure, expectedReason := range map[string]string{"": "", apierror.ClockEvidenceMissing: apierror.FailedPrecondition} {
		f := statetest.NewFixture(t)
		writes := []*pb.Write{f.NewGrant("alice", time.Hour), f.NewRevokeSubject("alice"), f.NewRevokeSubject("bob")}
		f.ClockFailure = clockFailure
		f.ApplyWrites("admin", writes...)
		f.ClockFailure = ""
		results := f.ApplyWrites("admin", writes...)
		markPrematureRevocations(writes, results)
		testutil.RequireEqual(t, "the grant allows", f.DecideCheck("alice", "docs/a").Reason == pb.Reason_ALLOWED, expectedReason != "")
		for position, expected := range []string{"", expectedReason, ""} {
			testutil.RequireEqual(t, "reason", results[position].GetError().GetReason(), expected)
		}
	}
}
