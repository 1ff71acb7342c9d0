package backup

import (
	"errors"
	"fmt"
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

func TestKnownIssueReplayKeepsTheFormerNameOfARecreatedEntry(t *testing.T) {
	const writeFormat = `put_directory_entry {entry {kind: %v entry_id: %q target: "t" active: %t name: %q revision: %d}}`
	for _, kind := range []pb.DirectoryEntry_Kind{pb.DirectoryEntry_GROUP, pb.DirectoryEntry_USER} {
		t.Run(kind.String(), func(t *testing.T) {
			formatWrite := func(entryID, name string, revision int) string {
				return fmt.Sprintf(writeFormat, kind, entryID, kind == pb.DirectoryEntry_USER, name, revision)
			}
			intermediate, own := newTwoRestoreHistories(t, formatWrite("e", "former", 0))
			runAdminWrites(intermediate, formatWrite("f", "former", 0), formatWrite("f", "present", 1))
			requireErrorText(t, replayHistory(intermediate, own), ErrOtherExportNeeded.Error())
			page, err := stateCluster{own}.ListDirectoryEntries(t.Context(), &pb.ListDirectoryEntriesRequest{Kind: kind})
			testutil.RequireNoError(t, err)
			testutil.ExpectFailure(t, "former name", func() error {
				if len(page.Entries) > 0 && page.Entries[0].Name == "former" {
					return errors.New("the entry has its former name")
				}
				return nil
			})
		})
	}
}
