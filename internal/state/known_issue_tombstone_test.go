package state_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/statetest"
)

func TestKnownIssueFloorJumpErasesARecentRevocationOfAFileItem(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `set_owner {items: %q owner: "released"}`, entity.NewLockKey("x"))
	grant := f.RunWrite("admin", `grant {subject: "alice" resource: "a" actions: "read" ttl {seconds: 86400} owner: "x"}`).Grant
	f.RunWrite("admin", `revoke {grant_id: %q}`, grant.GrantId)
	lastCorrectTime := f.Now.Add(time.Second)
	for _, step := range []time.Duration{30 * 24 * time.Hour, 2 * time.Hour, 0, 0, 0} {
		f.AdvanceTime(step)
	}
	f.Now = lastCorrectTime.Add(time.Minute)
	f.RestoreState(lastCorrectTime)
	f.AcceptGrantsAsRecovery()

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
