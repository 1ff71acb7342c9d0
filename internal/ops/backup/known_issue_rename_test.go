package backup

import (
	"errors"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
)

func TestKnownIssueReplayInFormat2KeepsTheFormerNameOfAUser(t *testing.T) {
	lost, own := newForkedHistories(t, tables.Format2, func(f *statetest.Fixture) {
		runAdminWrites(f, formatNamedUserWrite("u", "former", "id", true, 0))
	})
	runAdminWrites(lost, formatNamedUserWrite("u", "present", "id", true, 1))
	acceptDataLoss(own)
	testutil.RequireNoError(t, replayHistory(lost, own))
	page, err := stateCluster{own}.ListDirectoryEntries(t.Context(), &pb.ListDirectoryEntriesRequest{Kind: pb.DirectoryEntry_USER})
	testutil.RequireNoError(t, err)
	testutil.ExpectFailure(t, "former name", func() error {
		if page.Entries[0].Name != "present" {
			return errors.New("the user has its former name")
		}
		return nil
	})
}
