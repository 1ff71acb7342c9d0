package execution_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/statetest"
)

func TestCallerWithoutARoleAddsABoundedAmountToTheAuditLog(t *testing.T) {
	f := statetest.NewFixture(t)
	own := f.IssueGrant("alice", 24*time.Hour)
	request := f.RequestAccess(1)
	for _, newWrite := range []func() *pb.Write{
		func() *pb.Write { return f.NewCancellation(request) },
		func() *pb.Write { return f.NewRevoke(own) },
		func() *pb.Write { return f.NewRevokeSubject("alice") },
		func() *pb.Write { return f.NewRevokeSubject("bob") },
	} {
		before := f.Machine.GetSummary().EncodeProgress().Audit.Complete.TotalBytes
		f.RepeatWrite("alice", 8000, newWrite)
		addedBytes := f.Machine.GetSummary().EncodeProgress().Audit.Complete.TotalBytes - before
		testutil.RequireEqual(t, fmt.Sprint(addedBytes, " bytes for ", newWrite(), " are within the quota"), addedBytes <= 256<<10, true)

		// A revocation that takes effect is recorded all the same.
		other := f.IssueGrant("alice", time.Hour)
		f.ExpectWrite("alice", f.NewRevokeSubject("alice"), apierror.LimitExceeded, "revoke each grant")
		f.ExpectWrite("alice", f.NewRevoke(other), statetest.Succeeded)
		page, err := f.NewReader().QueryAudit(statetest.NewCaller("alice"), &pb.QueryAuditRequest{PageSize: 1})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "last event", page.Matches[0].Event.Write.GetRevoke().GetGrantId(), other.GrantId)
		f.ExpectWrite("admin", f.NewRevokeSubject("alice"), statetest.Succeeded)
		own = f.IssueGrant("alice", 24*time.Hour)
		f.AdvanceTime(time.Hour)
	}
}

func TestFloodHidesNoRefusedWriteOfAnotherCaller(t *testing.T) {
	f := statetest.NewFixture(t)
	for number := range 100 {
		f.ApplyWrites(fmt.Sprint("user:", number), f.NewRevokeSubject("alice"))
	}
	f.RepeatWrite("unprivileged", 2000, func() *pb.Write { return f.NewRevokeSubject("alice") })
	f.ApplyWrites("bob", f.NewRevokeSubject("alice"))
	testutil.RequireEqual(t, "events", f.QueryAudit("auditor", &pb.QueryAuditRequest{Subject: "bob"}), "revoke_subject:alice")
}

func TestRepeatedRevocationEndsEachDescendantOnce(t *testing.T) {
	f := statetest.NewFixture(t)
	alice, bob, _ := f.IssueChain()
	f.ApplyWrites("alice", f.NewRevoke(bob), f.NewRevoke(alice), f.NewRevoke(alice), f.NewRevokeSubject("alice"))
	testutil.RequireEqual(t, "end count", strings.Count(f.QueryAudit("carol", &pb.QueryAuditRequest{}), "revoke"), 1)
}
