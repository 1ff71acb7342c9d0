package quota_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
)

func newSetQuota(f *statetest.Fixture, request *pb.SetQuotaRequest) *pb.Write {
	request.OperationId = f.NewID()
	return &pb.Write{Operation: &pb.Write_SetQuota{SetQuota: request}}
}

// setQuota sets the default if subject is empty.
func setQuota(f *statetest.Fixture, subject string, grantCount, sizeBytes uint64) {
	limit := &pb.QuotaAmount{GrantCount: grantCount, SizeBytes: sizeBytes}
	f.ExpectWrite("admin", newSetQuota(f, &pb.SetQuotaRequest{Subject: subject, DefaultQuota: subject == "", Limit: limit}),
		statetest.Succeeded)
}

func TestDefaultQuotaBoundsMaximumSizeDelegations(t *testing.T) {
	f := statetest.NewFixture(t)
	parent, actions := f.NewGrant("alice", time.Hour), make([]string, 64)
	parent.GetGrant().Actions = []string{"*"}
	alice := f.ExpectWrite("admin", parent, statetest.Succeeded).Grant
	for position := range actions {
		actions[position] = fmt.Sprintf("%0128d", position)
	}
	newDelegation := func() *pb.Write {
		write := f.NewDelegation(alice, strings.Repeat("s", 512))
		write.GetDelegate().Actions = actions
		write.GetDelegate().Resource = "docs/" + strings.Repeat("r", 2043)
		return write
	}
	f.RepeatWrite("alice", 5300, newDelegation)
	f.ExpectWrite("alice", newDelegation(), apierror.QuotaExceeded, `"alice"`, "67108864 bytes")
	testutil.RequireEqual(t, "the peak utilization exceeds 1", f.Machine.GetSummary().GetPeakQuotaUtilization() > 1, true)
	f.DelegateGrant(f.IssueGrant("bob", time.Hour), "carol")
	f.AdvanceTime(tables.PeakLifetime + time.Second)
	testutil.RequireEqual(t, "later peak utilization", f.Machine.GetSummary().GetPeakQuotaUtilization(), 0)
}

func TestQuotaCoversChainsOfDelegation(t *testing.T) {
	f := statetest.NewFixture(t)
	setQuota(f, "alice", 2, 0)
	setQuota(f, "", 5, 0)
	alice := f.IssueGrant("alice", time.Hour)
	bob := f.DelegateGrant(alice, "bob")
	f.RepeatWrite("bob", 9, func() *pb.Write { return f.NewDelegation(bob, "dave") })
	f.ReopenMachine(state.Options{})
	f.ExpectWrite("bob", f.NewDelegation(bob, "dave"), apierror.QuotaExceeded, `issued by "bob"`)

	carol := f.DelegateGrant(alice, "carol")
	f.RepeatWrite("carol", 3, func() *pb.Write { return f.NewDelegation(carol, "dave") })
	f.ExpectWrite("carol", f.NewDelegation(carol, "dave"), apierror.QuotaExceeded, `from the delegations of "alice"`)
	f.ExpectUsage("alice", 2, 8)
	f.ExpectUsage("bob", 5, 0)
	f.ExpectUsage("carol", 3, 0)

	f.ExpectWrite("admin", newSetQuota(f, &pb.SetQuotaRequest{Subject: "alice", ClearLimit: true}), statetest.Succeeded)
	f.DelegateGrant(carol, "dave")
	own := f.IssueGrant("admin", time.Hour)
	for range 6 {
		f.DelegateGrant(own, "dave")
	}
}

func TestExpiryAndPurgeReleaseQuotas(t *testing.T) {
	f := statetest.NewFixture(t)
	f.IssueChain()
	lasting := f.IssueGrant("alice", 30*24*time.Hour)
	f.DelegateGrant(f.DelegateGrant(lasting, "bob"), "carol")
	f.ExpectUsage("alice", 2, 2)
	f.AdvanceTime(3 * time.Hour)
	f.ExpectWrite("admin", f.NewRevoke(lasting), statetest.Succeeded)
	f.ExpectUsage("alice", 1, 1)
	f.FinishPurge()
	f.ExpectUsage("alice", 0, 0)
	for range 5 {
		f.AdvanceTime(tables.SweepPeriod)
	}
	testutil.RequireEqual(t, "stored quota count", f.CountKeys(keyspace.PrefixQuota), 0)
}

func TestOnlyAdminsSetQuotasAndAuditorsListThem(t *testing.T) {
	f := statetest.NewFixture(t)
	limit := &pb.QuotaAmount{GrantCount: 1}
	f.ExpectWrite("alice", newSetQuota(f, &pb.SetQuotaRequest{Subject: "alice", Limit: limit}), apierror.PermissionDenied)
	for _, invalid := range []*pb.SetQuotaRequest{
		{Limit: limit}, {Subject: "alice"}, {Subject: "alice", DefaultQuota: true, Limit: limit}, {Subject: "*", Limit: limit},
		{Subject: "alice", Limit: limit, ClearLimit: true}, {Subject: "alice", Limit: &pb.QuotaAmount{SizeBytes: 1 << 63}},
	} {
		f.ExpectWrite("admin", newSetQuota(f, invalid), apierror.InvalidArgument)
	}
	f.IssueChain()
	request := &pb.ListQuotasRequest{PageSize: 1}
	_, err := f.NewReader().ListQuotas(statetest.NewCaller("alice"), request)
	statetest.RequireReason(t, apierror.From(err), apierror.PermissionDenied)
	for _, expected := range []string{"alice", "bob"} {
		page, err := f.NewReader().ListQuotas(statetest.NewCaller("auditor"), request)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "subject", page.Quotas[0].Subject, expected)
		request.PageToken = page.NextPageToken
	}
	testutil.RequireEqual(t, "last page token", request.PageToken, "")
}

func TestQuotaCoversMembershipsAndRenewals(t *testing.T) {
	f, _, alice := statetest.NewGroupFixture(t)
	setQuota(f, "lead", 1, 1000)
	f.ExpectRefusal("lead", apierror.QuotaExceeded, `add_member {group: "sre" subject: "bob" ttl {seconds: 60}}`)
	const renewal = `renew {membership_id: %q ttl {seconds: 80000} reason: %q}`
	f.RunWrite("lead", renewal, alice.MembershipId, strings.Repeat("x", 500))
	f.AdvanceTime(time.Second)
	f.ExpectRefusal("lead", apierror.QuotaExceeded, renewal, alice.MembershipId, strings.Repeat("x", 500))
	f.AdvanceTime(5 * time.Hour)
	f.ExpectUsage("lead", 1, 0)
	f.RunWrite("lead", renewal, alice.MembershipId, strings.Repeat("x", 500))
}

func TestQuotaCoversRenewalsOfAnotherIssuersMembership(t *testing.T) {
	f, _, _ := statetest.NewGroupFixture(t)
	bob := f.RunWrite("admin", `add_member {group: "sre" subject: "bob" ttl {seconds: 60}}`).Membership
	setQuota(f, "lead", 10, 1000)
	const renewal = `renew {membership_id: %q ttl {seconds: %d} reason: %q}`
	reason := strings.Repeat("x", 500)
	f.RunWrite("lead", renewal, bob.MembershipId, 80000, reason)
	f.ExpectRefusal("lead", apierror.QuotaExceeded, renewal, bob.MembershipId, 80001, reason)
	f.RunWrite("admin", renewal, bob.MembershipId, 80001, reason)
	f.AdvanceTime(5 * time.Hour)
	f.RunWrite("lead", renewal, bob.MembershipId, 80000, reason)
}
