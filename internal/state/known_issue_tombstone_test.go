package state_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

// newRevokedItemFixture has a revoked grant of the owner "x", which ends in a day.
func newRevokedItemFixture(t *testing.T, format migration.Format) *statetest.Fixture {
	f := statetest.NewFixtureOfFormat(t, format)
	f.RunWrite("admin", `set_owner {items: %q owner: "released"}`, entity.NewLockKey("x"))
	grant := f.RunWrite("admin", `grant {subject: "alice" resource: "a" actions: "read" ttl {seconds: 86400} owner: "x"}`).Grant
	f.RunWrite("admin", `revoke {grant_id: %q}`, grant.GrantId)
	return f
}

func TestKnownIssueFloorJumpErasesARecentRevocationOfAFileItem(t *testing.T) {
	f := newRevokedItemFixture(t, migration.LatestFormat)
	lastCorrectTime := f.Now.Add(time.Second)
	for _, step := range []time.Duration{30 * 24 * time.Hour, 2 * time.Hour, 0, 0, 0} {
		f.AdvanceTime(step)
	}
	f.Now = lastCorrectTime.Add(time.Minute)
	f.RestoreState(lastCorrectTime)
	f.AcceptGrantsAsRecovery()
	expectForgottenRevocation(t, f)
}

func TestKnownIssuePurgeOfFormat5ErasesTheRevocationOfAFileItem(t *testing.T) {
	f := newRevokedItemFixture(t, migration.Format5)
	f.StartPurge()
	f.AdvanceTime(0)
	f.AdvanceTime(0)
	expectForgottenRevocation(t, f)
}

func expectForgottenRevocation(t *testing.T, f *statetest.Fixture) {
	t.Helper()
	items, err := f.NewReader().ListOwnedItems(statetest.NewCaller("admin"), &pb.ListOwnedItemsRequest{})
	testutil.RequireNoError(t, err)
	grants, err := f.NewReader().ListGrants(statetest.NewCaller("admin"), &pb.ListGrantsRequest{Owner: "x", IncludeInactive: true})
	testutil.RequireNoError(t, err)
	testutil.ExpectFailure(t, "neither the revoked grant nor a tombstone exists", func() error {
		if len(grants.Grants) == 0 && !strings.Contains(items.String(), entity.TombstoneMarker) {
			return errors.New("neither the revoked grant nor a tombstone exists, so apply would create it again")
		}
		return nil
	})
}
