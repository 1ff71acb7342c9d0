package replay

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

func TestKnownIssueOffboardingInFormat3MissesALostRename(t *testing.T) {
	expectMissedOffboarding(t, tables.Format3)
}

func TestKnownIssueOffboardingMissesALostRenameIfTheFormerNameWasReused(t *testing.T) {
	expectMissedOffboarding(t, tables.LatestFormat, formatNamedUserWrite("v", "dana", "dana", true, 0))
}

// expectMissedOffboarding loses a rename and laterWrites, and then deletes the renamed user if the cluster has it.
func expectMissedOffboarding(t *testing.T, format tables.Format, laterWrites ...string) {
	lost, own := newForkedHistories(t, format, func(f *statetest.Fixture) {
		runAdminWrites(f, formatNamedUserWrite("u", "dana", "dana", true, 0))
	})
	runAdminWrites(lost, formatNamedUserWrite("u", "erin", "erin", true, 1))
	runAdminWrites(lost, laterWrites...)
	recoverHistory(lost, own)
	if describeUsers(own) != "" {
		runAdminWrites(own, `deprovision {kind: USER entry_id: "u"}`)
	}
	testutil.ExpectFailure(t, "not suspended", func() error {
		if !own.Machine.GetSummary().Access.IsSuspended("erin") {
			return errors.New("the user's last subject is not suspended")
		}
		return nil
	})
}
