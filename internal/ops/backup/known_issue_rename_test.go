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

// The provider renamed "sre" to "dba" while the running cluster lacked that group, so no export has the rename.
func TestKnownIssueRenameThatNoExportHasGivesANewGroupOldGrants(t *testing.T) {
	intermediate, own := newTwoRestoreHistories(t, formatGroupWrite("e", "sre", 0))
	runAdminWrites(intermediate, formatGroupWrite("f", "dba", 0), formatGroupWrite("g", "sre", 0))
	requireErrorText(t, replayHistory(intermediate, own), ErrOtherExportNeeded.Error())
	testutil.ExpectFailure(t, "former name", func() error {
		if describeEntryNames(t, own, pb.DirectoryEntry_GROUP) == "sre" {
			return errors.New("the group has its former name")
		}
		return nil
	})
}

func TestKnownIssueReplayInFormat3ForgetsAnActiveUser(t *testing.T) {
	lost, own := newForkedHistories(t, tables.Format3, grantToAlice)
	runAdminWrites(lost, formatUserWrite("u", "1", true, 0))
	recoverHistory(lost, own)
	testutil.ExpectFailure(t, "cannot offboard", func() error {
		if describeUsers(own) == "" {
			return errors.New("the provider cannot offboard the user")
		}
		return nil
	})
}
