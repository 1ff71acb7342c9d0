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

func TestKnownIssueReplayKeepsTheFormerNameOfARecreatedUser(t *testing.T) {
	intermediate, own := newTwoRestoreHistories(t, formatNamedUserWrite("u", "former", "id", true, 0))
	runAdminWrites(intermediate, formatNamedUserWrite("v", "former", "id", true, 0), formatNamedUserWrite("v", "present", "id", true, 1))
	requireErrorText(t, replayHistory(intermediate, own), ErrOtherExportNeeded.Error())
	testutil.ExpectFailure(t, "former name", func() error {
		if describeEntryNames(t, own, pb.DirectoryEntry_USER) == "former" {
			return errors.New("the user has its former name")
		}
		return nil
	})
}

func TestKnownIssueReplayOfTheEarlierExportGivesARecreatedGroupAFormerName(t *testing.T) {
	original, own := newForkedHistories(t, tables.LatestFormat, func(f *statetest.Fixture) {
		grantToAlice(f)
		runAdminWrites(f, formatGroupWrite("e", "sre", 0))
	})
	runAdminWrites(original, formatGroupWrite("e", "former", 1))
	intermediate, _ := newForkedHistories(t, tables.LatestFormat, grantToAlice)
	recoverHistory(original, intermediate)
	runAdminWrites(intermediate, formatGroupWrite("f", "former", 0), formatGroupWrite("f", "present", 1))
	acceptDataLoss(own)
	requireErrorText(t, replayHistory(intermediate, own), ErrOtherExportNeeded.Error())
	testutil.RequireNoError(t, replayHistory(original, own))
	testutil.ExpectFailure(t, "former name", func() error {
		if describeEntryNames(t, own, pb.DirectoryEntry_GROUP) == "former" {
			return errors.New("the group has its former name")
		}
		return nil
	})
}
