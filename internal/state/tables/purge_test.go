package tables_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
)

func TestRevokedTreeLeavesTheStateAndNeverAllowsMeanwhile(t *testing.T) {
	for _, revokesSubject := range []bool{false, true} {
		f := statetest.NewFixture(t)
		alice := f.IssueGrant("alice", statetest.LastingTTL)
		for range 20 {
			bob := f.DelegateGrant(alice, "bob")
			f.RepeatWrite("bob", 50, func() *pb.Write { return f.NewDelegation(bob, "carol") })
		}
		revocation := f.NewRevoke(alice)
		if revokesSubject {
			revocation = f.NewRevokeSubject("alice")
		}
		f.ApplyWrites("admin", revocation, f.NewGrant("alice", statetest.LastingTTL))

		entryCount := 0
		for f.StartPurge(); f.IsPurging(); entryCount++ {
			f.AdvanceTime(time.Millisecond)
			f.ReopenMachine(state.Options{})
			for _, subject := range []string{"bob", "carol"} {
				testutil.RequireEqual(t, subject+" is allowed", f.DecideCheck(subject, "docs/a").Reason == pb.Reason_ALLOWED, false)
			}
		}
		testutil.RequireEqual(t, "the purge took several entries", entryCount >= 1000/tables.BasePurgeStepCount, true)
		f.ExpectCheck("alice", "docs/a", pb.Reason_ALLOWED)
		testutil.RequireEqual(t, "key count, which is that of one grant",
			f.CountKeys(keyspace.PrefixGrant, keyspace.PrefixListing, keyspace.PrefixExpiry, keyspace.PrefixPurge), 4)
	}
}

func TestRevokedGrantIsReadableForTheRetryWindow(t *testing.T) {
	f := statetest.NewFixture(t)
	alice := f.IssueGrant("alice", statetest.LastingTTL)
	bob := f.DelegateGrant(alice, "bob")
	revokedIndex := f.ExpectWrite("admin", f.NewRevoke(alice), statetest.Succeeded).Index
	for range 6 {
		f.AdvanceTime(model.RetryWindow / 6)
	}
	f.AdvanceTime(time.Second)
	f.ExpectCheck("bob", "docs/a", pb.Reason_REVOKED)
	earlier := f.NewReader()
	f.AdvanceTime(time.Minute)
	f.AdvanceTime(time.Second)
	f.ExpectCheck("bob", "docs/a", pb.Reason_NO_GRANT)
	testutil.RequireEqual(t, "grant count of the index", f.Machine.GetGrantCount(), 0)
	f.ExpectWrite("admin", f.NewRevoke(alice), apierror.GrantNotFound)

	response, err := earlier.GetGrant(statetest.NewCaller("bob"), &pb.GetGrantRequest{GrantId: bob.GrantId})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "revoked index in a snapshot from before the purge", response.Grant.RevokedIndex, revokedIndex)
}

func TestEntryThatPurgesAGrantCannotDelegateIt(t *testing.T) {
	f := statetest.NewFixture(t)
	alice := f.IssueGrant("alice", statetest.LastingTTL)
	bob := f.DelegateGrant(alice, "bob")
	f.ExpectWrite("admin", f.NewRevoke(alice), statetest.Succeeded)
	f.StartPurge()
	f.ExpectWrite("bob", f.NewDelegation(bob, "carol"), apierror.PermissionDenied, "does not exist")
}

func TestRevocationWithoutAClockIsNotPurgedWhenTheClockReturns(t *testing.T) {
	f := statetest.NewFixture(t)
	alice := f.IssueGrant("alice", statetest.LastingTTL)
	f.Now, f.ClockFailure = f.Now.Add(3*time.Hour), apierror.ClockEvidenceStale
	f.ExpectWrite("admin", f.NewRevoke(alice), statetest.Succeeded)
	f.ClockFailure = ""
	f.AdvanceTime(time.Millisecond)
	f.AdvanceTime(time.Millisecond)
	f.ExpectCheck("alice", "docs/a", pb.Reason_REVOKED)
}

func TestRequestStaysRevokedAfterItsGrantIsPurged(t *testing.T) {
	f := statetest.NewFixture(t)
	entitlement, asked := f.NewEntitlement("docs", 0), f.NewRequest("docs")
	entitlement.GetCreateEntitlement().Entitlement.MaxTtl = durationpb.New(8 * time.Hour)
	asked.GetRequestAccess().Ttl = durationpb.New(8 * time.Hour)
	f.ExpectWrite("admin", entitlement, statetest.Succeeded)
	request := f.ExpectWrite("alice", asked, statetest.Succeeded).Request
	f.ExpectWrite("admin", f.NewRevokeEntitlement("docs"), statetest.Succeeded)
	f.FinishPurge()
	f.ExpectCheck("alice", "docs/a", pb.Reason_NO_GRANT)
	f.ReopenMachine(state.Options{})
	f.ExpectState(request, pb.AccessRequest_REVOKED)
}

func TestPurgeOfAMembershipTakesTheDelegationsThroughIt(t *testing.T) {
	for _, removal := range []string{
		`remove_member {group: "sre" subject: "alice"}`, `remove_member {group: "engineers" member_group: "sre"}`,
		`delete_group {group: "sre"}`, `delete_group {group: "engineers"}`, `suspend_subject {subject: "alice"}`,
	} {
		t.Run(removal, func(t *testing.T) {
			f, granted, alice := statetest.NewGroupFixture(t)
			f.RunWrite("lead", `renew {membership_id: %q ttl {seconds: 80000}}`, alice.MembershipId)
			f.DelegateGrant(f.ExpectWrite("alice", f.NewDelegation(granted, "bob"), statetest.Succeeded).Grant, "carol")
			f.RunWrite("admin", "%s", removal)
			f.FinishPurge()
			f.ExpectStoredCheck("carol", "docs/a", pb.Reason_NO_GRANT)
			testutil.RequireEqual(t, "alice is allowed", f.DecideCheck("alice", "docs/a").Reason == pb.Reason_ALLOWED, false)
			f.ExpectUsage("alice", 0, 0)
		})
	}
}
