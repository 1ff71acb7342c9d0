package grants_test

import (
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/statetest"
)

func TestRevokeCascadesToDescendantsOnly(t *testing.T) {
	f := statetest.NewFixture(t)
	alice, bob, carol := f.IssueChain()
	revokedIndex := f.ExpectWrite("alice", f.NewRevoke(bob), statetest.Succeeded).Index
	f.ExpectWrite("alice", f.NewRevoke(bob), statetest.Succeeded)
	f.ExpectWrite("alice", f.NewRevoke(carol), statetest.Succeeded)
	for range 2 {
		f.ExpectCheck("alice", "docs/a", pb.Reason_ALLOWED)
		f.ExpectCheck("bob", "docs/a", pb.Reason_REVOKED)
		f.ExpectCheck("carol", "docs/a", pb.Reason_REVOKED)
		testutil.RequireEqual(t, "alice's revoked_index", f.GetRevokedIndex(alice), 0)
		testutil.RequireEqual(t, "bob's revoked_index", f.GetRevokedIndex(bob), revokedIndex)
		testutil.RequireEqual(t, "carol's revoked_index", f.GetRevokedIndex(carol), revokedIndex)
		f.ReopenMachine(state.Options{})
	}
}

func TestRevokeSucceedsWhileTheGrantIsRetained(t *testing.T) {
	f := statetest.NewFixture(t)
	target := f.IssueGrant("alice", time.Minute)
	f.AdvanceTime(time.Minute + model.RetryWindow - 1)
	f.ExpectWrite("admin", f.NewRevoke(target), statetest.Succeeded)
	f.AdvanceTime(1)
	f.ExpectWrite("admin", f.NewRevoke(target), apierror.GrantNotFound, target.GrantId)
}

func TestIssuerMayRevokeAfterLosingItsRole(t *testing.T) {
	f := statetest.NewFixture(t)
	target := f.IssueGrant("alice", time.Hour)
	f.ApplyWrites("admin", f.NewAddRole("successor", "admin"), f.NewRemoveRole("admin", "admin"))
	f.ExpectWrite("admin", f.NewRevoke(target), statetest.Succeeded)
}

func TestRevokeSubjectCoversExactlyTheEarlierWrites(t *testing.T) {
	f := statetest.NewFixture(t)
	_, _, carol := f.IssueChain()
	results := f.ApplyWrites("admin", f.NewGrant("bob", time.Hour), f.NewRevokeSubject("bob"), f.NewGrant("bob", time.Hour))
	for range 2 {
		testutil.RequireEqual(t, "revoked_index before", f.GetRevokedIndex(results[0].Grant), results[1].Index)
		testutil.RequireEqual(t, "revoked_index of a descendant", f.GetRevokedIndex(carol), results[1].Index)
		testutil.RequireEqual(t, "revoked_index after", f.GetRevokedIndex(results[2].Grant), 0)
		f.ReopenMachine(state.Options{})
	}
}

func TestRevokeOfManyDescendantsChangesOneGrant(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	const childCount, grandchildCount = 100, 999
	f := statetest.NewFixture(t)
	root := f.IssueGrant("alice", time.Hour)
	writes := make([]*pb.Write, grandchildCount)
	for childNumber := range childCount {
		child := f.DelegateGrant(root, "bob")
		for number := range writes {
			writes[number] = f.NewDelegation(child, fmt.Sprint(childNumber*grandchildCount+number))
		}
		f.ApplyWrites("bob", writes...)
	}
	testutil.RequireEqual(t, "descendant count", f.Machine.GetIndex().GetGrantCount()-1, 100_000)
	f.ExpectCheck("0", "docs/a", pb.Reason_ALLOWED)

	counter := &statetest.CountingStore{Store: f.Store}
	f.ReplaceMachineStore(counter)
	f.ExpectWrite("alice", f.NewRevoke(root), statetest.Succeeded)
	testutil.RequireEqual(t, "reads (the outcome; the delegations have cached the grant)", counter.ReadCount, 1)
	testutil.RequireEqual(t, "changes (grant, purge, outcome, audit record, progress)", counter.ChangeCount, 5)
	for number := range childCount * grandchildCount {
		testutil.RequireEqual(t, "reason", f.DecideCheck(fmt.Sprint(number), "docs/a").Reason, pb.Reason_REVOKED)
	}
}
