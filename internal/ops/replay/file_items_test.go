package replay

import (
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

func TestReplayMarksTheRevokedGrantsAmongThoseThatALoweredFloorHasEnded(t *testing.T) {
	lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
		f.RunWrite("admin", `set_owner {items: "lock x token" owner: "released"}`)
		f.AdvanceTime(time.Minute)
		for _, subject := range []string{"alice", "bob"} {
			f.RunWrite("admin", `grant {subject: %q resource: "a" actions: "read" ttl {seconds: 3600} owner: "x"}`, subject)
		}
	})
	lost.RunWrite("admin", `revoke_subject {subject: "alice"}`)
	testutil.RequireEqual(t, "ended grants", own.RestoreState(own.Now.Add(-time.Second)), 2)
	testutil.RequireNoError(t, replayHistory(lost, own))

	grants, err := stateCluster{own}.ListGrants(t.Context(), &pb.ListGrantsRequest{Owner: "x", IncludeInactive: true})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "cause of bob's end", grants.Grants[1].RevocationCause, pb.RevocationCause_REVOCATION_CAUSE_LOWERED_FLOOR)
	items, err := stateCluster{own}.ListOwnedItems(t.Context(), &pb.ListOwnedItemsRequest{})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "markers for alice's grant", strings.Count(items.String(), "marker x tombstone "), 1)
}
