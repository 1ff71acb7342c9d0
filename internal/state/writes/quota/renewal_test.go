package quota_test

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/statetest"
)

func TestRenewalToThePresentEndIsCharged(t *testing.T) {
	f := statetest.NewFixture(t)
	delegated := f.DelegateGrant(f.IssueGrant("alice", time.Hour), "bob")
	f.RunWrite("admin", `set_quota {subject: "alice" limit {size_bytes: 4096}}`)
	newRenewal := func() *pb.Write { return f.ParseWrite(statetest.RenewalFormat, delegated.GrantId, 3600) }
	f.ExpectWrite("alice", newRenewal(), statetest.Succeeded)
	f.RepeatWrite("alice", 100, newRenewal)
	f.ExpectWrite("alice", newRenewal(), apierror.QuotaExceeded)
	f.ExpectUsage("alice", 1, 0)
}
