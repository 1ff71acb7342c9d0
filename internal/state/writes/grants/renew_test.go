package grants_test

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/statetest"
)

func TestRenewalKeepsOneGrantThroughReclamation(t *testing.T) {
	f := statetest.NewFixture(t)
	granted := f.IssueGrant("alice", time.Hour)
	keyCount := f.CountKeys(keyspace.PrefixGrant, keyspace.PrefixListing, keyspace.PrefixExpiry)
	for range 12 {
		f.AdvanceTime(45 * time.Minute)
		renewed := f.RunWrite("admin", statetest.RenewalFormat, granted.GrantId, 3600).Grant
		testutil.RequireEqual(t, "end", model.TimeFromProto(renewed.ExpiresAt), f.Now.Add(time.Hour))
		listed, _ := f.ListAllGrants("alice", &pb.ListGrantsRequest{IncludeInactive: true})
		testutil.RequireEqual(t, "listed once", len(listed) == 1 && proto.Equal(listed[0], renewed) && renewed.GrantId == granted.GrantId, true)
		testutil.RequireEqual(t, "key count", f.CountKeys(keyspace.PrefixGrant, keyspace.PrefixListing, keyspace.PrefixExpiry), keyCount)
		f.ExpectCheck("alice", "docs/a", pb.Reason_ALLOWED)
	}
	f.AdvanceTime(time.Hour)
	f.ExpectStoredCheck("alice", "docs/a", pb.Reason_EXPIRED)
}

func TestRenewalStaysWithinTheParentAndTheMemberships(t *testing.T) {
	f, granted, alice := statetest.NewGroupFixture(t)
	bob := f.ExpectWrite("alice", f.NewDelegation(granted, "bob"), statetest.Succeeded).Grant
	carol := f.DelegateGrant(bob, "carol")
	f.ExpectRefusal("alice", apierror.DelegationWidens, statetest.RenewalFormat, bob.GrantId, 7200)
	f.RunWrite("lead", `renew {membership_id: %q ttl {seconds: 7200}}`, alice.MembershipId)
	f.ExpectRefusal("bob", apierror.PermissionDenied, statetest.RenewalFormat, bob.GrantId, 7200)
	f.ExpectRefusal("auditor", apierror.PermissionDenied, statetest.RenewalFormat, bob.GrantId, 7200)
	f.ExpectRefusal("admin", apierror.DelegationWidens, statetest.RenewalFormat, carol.GrantId, 7200)
	f.RunWrite("alice", statetest.RenewalFormat, bob.GrantId, 7200)
	f.AdvanceTime(90 * time.Minute)
	f.ExpectStoredCheck("bob", "docs/a", pb.Reason_ALLOWED)
	f.ExpectCheck("carol", "docs/a", pb.Reason_EXPIRED)
}

func TestRenewalRevivesAndShortensNothing(t *testing.T) {
	f := statetest.NewFixture(t)
	alice, bob, _ := f.IssueChain()
	f.ExpectWrite("admin", f.NewRevoke(alice), statetest.Succeeded)
	fragmentsByID := map[string]string{
		bob.GrantId: "revoked", f.IssueGrant("a", time.Second).GrantId: "expired", f.IssueGrant("b", 1200*time.Millisecond).GrantId: "precede",
		f.IssueGrant("c", 24*time.Hour).GrantId: "only extends", f.RequestAccess(0).GrantId: "request access again",
	}
	f.AdvanceTime(time.Second)
	for id, fragment := range fragmentsByID {
		f.ExpectWrite("admin", f.ParseWrite(statetest.RenewalFormat, id, 7200), apierror.FailedPrecondition, fragment)
	}
}

func TestPossibleBucketsIncludeTheChosenOne(t *testing.T) {
	for ttl := time.Nanosecond; ttl < entity.MaxGrantTime.Sub(statetest.StartTime); ttl += ttl/7 + 1 {
		expiresAt := statetest.StartTime.Add(ttl)
		testutil.RequireEqual(t, ttl.String(),
			slices.Contains(keyspace.ListPossibleBuckets(expiresAt), keyspace.ChooseBucket(statetest.StartTime, expiresAt)), true)
	}
}

func TestLoweringTheFloorEndsGrantsRenewedAtTheWrongTime(t *testing.T) {
	f := statetest.NewFixture(t)
	renewed := f.IssueGrant("alice", 48*time.Hour)
	f.IssueGrant("bob", 48*time.Hour)
	f.AdvanceTime(24 * time.Hour)
	f.RunWrite("admin", statetest.RenewalFormat, renewed.GrantId, 48*3600)
	restore := state.Restore{
		Admin:           statetest.NewCaller("admin"),
		LastCorrectTime: statetest.StartTime.Add(time.Minute),
		PresentTime:     statetest.StartTime.Add(time.Hour),
	}
	endedCount, err := f.Machine.Restore(restore, [32]byte{1})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "ended grant count", endedCount, 1)
}
