package state_test

import (
	"fmt"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

func TestPurgeLeavesATombstoneOnlyForARevocationByOthers(t *testing.T) {
	for format, expected := range map[migration.Format]string{migration.Format5: "[]", migration.Format6: "[true]"} {
		f := statetest.NewFixtureOfFormat(t, format)
		issueGrant := func(subject, owner string) *pb.Grant {
			return f.RunWrite("admin", `grant {subject: %q resource: "a" actions: "read" ttl {seconds: 86400} owner: %q}`, subject, owner).Grant
		}
		f.RunWrite("admin", `set_owner {items: %q owner: "released"}`, entity.NewLockKey("x"))
		revoked, pruned, ended := issueGrant("alice", "x"), issueGrant("bob", "x"), issueGrant("carol", "x")
		f.RunWrite("admin", `revoke {grant_id: %q reason: %q}`, pruned.GrantId, entity.FormatOwnerReason("x"))
		for _, grant := range []*pb.Grant{revoked, ended, issueGrant("dana", "owner-without-a-lock")} {
			f.RunWrite("admin", `revoke {grant_id: %q}`, grant.GrantId)
		}
		f.RunWrite("admin", `set_owner {items: %q owner: "ended"}`, entity.NewMarkerKey("x", entity.EndedMarker, ended.GrantId))
		f.StartPurge()
		f.AdvanceTime(0)
		f.AdvanceTime(0)

		page, err := f.NewReader().ListOwnedItems(statetest.NewCaller("admin"), &pb.ListOwnedItemsRequest{})
		testutil.RequireNoError(t, err)
		var matches []bool
		for _, owned := range page.Items {
			if tombstone, isTombstone := entity.ParseTombstone(owned.Item); isTombstone {
				matches = append(matches, tombstone.CreatedIndex == revoked.CreatedIndex)
			}
		}
		testutil.RequireEqual(t, "tombstones that are alice's", fmt.Sprint(matches), expected)
	}
}
