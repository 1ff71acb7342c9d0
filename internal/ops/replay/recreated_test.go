package replay

import (
	"fmt"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

// newTwoRestoreHistories returns a cluster restored from a backup before newerWrites, and one from a backup after them.
// The first has replayed them without recreating their users.
func newTwoRestoreHistories(t *testing.T, newerWrites ...string) (intermediate, own *statetest.Fixture) {
	original, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
		grantToAlice(f)
		runAdminWrites(f, newerWrites...)
	})
	intermediate, _ = newForkedHistories(t, migration.LatestFormat, grantToAlice)
	recoverUsers(original, intermediate, false)
	acceptDataLoss(own)
	return intermediate, own
}

func TestReplayOffboardsAUserThatWasRecreatedUnderAnotherID(t *testing.T) {
	putUser := func(entryID, name string, isActive bool, revision int) string {
		return formatNamedUserWrite(entryID, name, name, isActive, revision)
	}
	const deletion = `deprovision {kind: USER entry_id: "v"}`
	creation := putUser("v", "dana", true, 0)
	for name, test := range map[string]struct {
		lostWrites    []string
		expectedUsers string
	}{
		"no change":                    {[]string{creation}, "dana active=true"},
		"deactivation":                 {[]string{creation, putUser("v", "dana", false, 1)}, "dana active=false"},
		"deactivation by ID":           {[]string{creation, `deprovision {kind: USER entry_id: "v" keep_entry: true}`}, "dana active=false"},
		"deactivation in another case": {[]string{putUser("v", "Dana", true, 0), putUser("v", "Dana", false, 1)}, "Dana active=false"},
		"deletion":                     {[]string{creation, deletion}, ""},
		"deletion and reuse":           {[]string{creation, deletion, putUser("w", "dana", true, 0)}, ""},
		"rename":                       {[]string{creation, putUser("v", "erin", true, 1)}, "erin active=true"},
		"deletion of another user":     {[]string{putUser("v", "erin", true, 0), deletion}, "dana active=true"},
	} {
		t.Run(name, func(t *testing.T) {
			intermediate, own := newTwoRestoreHistories(t, putUser("u", "dana", true, 0))
			runAdminWrites(intermediate, test.lostWrites...)
			for range 2 {
				requireErrorText(t, replayHistory(intermediate, own), ErrOtherExportNeeded.Error())
				testutil.RequireEqual(t, "users", describeUsers(own), test.expectedUsers)
			}
		})
	}
}

func TestReplayKeepsTheSuccessorOfAFormerUserThatAnotherReplayRecorded(t *testing.T) {
	original, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
		grantToAlice(f)
		runAdminWrites(f, formatUserWrite("u", "1", true, 0), `deprovision {kind: USER entry_id: "u"}`, formatUserWrite("v", "2", true, 0))
	})
	intermediate, _ := newForkedHistories(t, migration.LatestFormat, grantToAlice)
	recoverHistory(original, intermediate)
	acceptDataLoss(own)
	runAdminWrites(intermediate, formatUserWrite("w", "2", true, 0))
	requireErrorText(t, replayHistory(intermediate, own), ErrOtherExportNeeded.Error())
	testutil.RequireEqual(t, "users", describeUsers(own), "dana active=true")
}

func formatGroupWrite(entryID, name string, revision int) string {
	return fmt.Sprintf(`put_directory_entry {entry {kind: GROUP entry_id: %q target: "sre" name: %q revision: %d}}`, entryID, name, revision)
}

func describeEntryNames(t *testing.T, f *statetest.Fixture, kind pb.DirectoryEntry_Kind) (description string) {
	page, err := stateCluster{f}.ListDirectoryEntries(t.Context(), &pb.ListDirectoryEntriesRequest{Kind: kind})
	testutil.RequireNoError(t, err)
	for _, entry := range page.Entries {
		description += entry.Name
	}
	return description
}

func TestReplayDeletesAGroupWhoseRecreatedEntryReleasedItsName(t *testing.T) {
	creation, rename := formatGroupWrite("f", "sre", 0), formatGroupWrite("f", "dba", 1)
	for name, test := range map[string]struct {
		lostWrites    []string
		expectedNames string
	}{
		"no change":             {[]string{creation}, "sre"},
		"rename":                {[]string{creation, rename}, ""},
		"rename and reuse":      {[]string{creation, rename, formatGroupWrite("g", "sre", 0)}, ""},
		"reverted rename":       {[]string{creation, rename, formatGroupWrite("f", "sre", 2)}, "sre"},
		"change of letter case": {[]string{creation, formatGroupWrite("f", "SRE", 1)}, "sre"},
		"deletion":              {[]string{creation, `deprovision {kind: GROUP entry_id: "f"}`}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			intermediate, own := newTwoRestoreHistories(t, formatGroupWrite("e", "sre", 0))
			runAdminWrites(intermediate, test.lostWrites...)
			for range 2 {
				requireErrorText(t, replayHistory(intermediate, own), ErrOtherExportNeeded.Error())
				testutil.RequireEqual(t, "groups", describeEntryNames(t, own, pb.DirectoryEntry_GROUP), test.expectedNames)
			}
		})
	}
}

func TestReplayRenamesAUserThatWasRecreatedUnderAnotherID(t *testing.T) {
	intermediate, own := newTwoRestoreHistories(t, formatNamedUserWrite("u", "former", "id", true, 0))
	runAdminWrites(intermediate, formatNamedUserWrite("v", "former", "id", true, 0), formatNamedUserWrite("v", "present", "id", true, 1))
	for range 2 {
		requireErrorText(t, replayHistory(intermediate, own), ErrOtherExportNeeded.Error())
		testutil.RequireEqual(t, "names", describeEntryNames(t, own, pb.DirectoryEntry_USER), "present")
		testutil.RequireEqual(t, "users", describeUsers(own), "id active=true")
	}
}

func TestReplayOfTheEarlierExportGivesNoGroupAReleasedName(t *testing.T) {
	for lastName, expectedNames := range map[string]string{"present": "", "former": "former"} {
		original, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
			grantToAlice(f)
			runAdminWrites(f, formatGroupWrite("e", "sre", 0))
		})
		runAdminWrites(original, formatGroupWrite("e", "former", 1))
		intermediate, _ := newForkedHistories(t, migration.LatestFormat, grantToAlice)
		recoverHistory(original, intermediate)
		runAdminWrites(intermediate, formatGroupWrite("f", "former", 0), formatGroupWrite("f", lastName, 1))
		acceptDataLoss(own)
		for range 2 {
			requireErrorText(t, replayHistory(intermediate, own), ErrOtherExportNeeded.Error())
			testutil.RequireNoError(t, replayHistory(original, own))
			testutil.RequireEqual(t, "groups", describeEntryNames(t, own, pb.DirectoryEntry_GROUP), expectedNames)
		}
	}
}

func TestReplayRemovesAMemberFromAGroupThatWasRecreatedUnderAnotherStoredName(t *testing.T) {
	const creationFormat = `put_directory_entry {entry {kind: GROUP entry_id: %q target: %q name: %q external_id: %q}}`
	for name, test := range map[string]struct {
		restoredName, externalID string
		isRemoved                bool
	}{"same name": {"sre", "", true}, "same external ID": {"ops", "1", true}, "another group": {"ops", "", false}} {
		t.Run(name, func(t *testing.T) {
			intermediate, own := newTwoRestoreHistories(t, fmt.Sprintf(creationFormat, "e", "ops", test.restoredName, test.externalID),
				`create_group {group: "staff"}`, `add_member {group: "staff" member_group: "ops" ttl {seconds: 3600}}`,
				`add_member {group: "ops" subject: "bob" ttl {seconds: 3600}}`, `add_member {group: "ops" subject: "carol" ttl {seconds: 3600}}`)
			runAdminWrites(intermediate, fmt.Sprintf(creationFormat, "f", "sre", "sre", test.externalID), `create_group {group: "staff"}`,
				`remove_member {group: "sre" subject: "bob"}`, `remove_member {group: "staff" member_group: "sre"}`)
			requireErrorText(t, replayHistory(intermediate, own), ErrOtherExportNeeded.Error())
			own.AcceptGrantsAsRecovery()
			isMember := func(subject, group string) bool {
				_, isFound := own.OpenTables().Groups.FindPathAtFloor(subject, group)
				return isFound
			}
			testutil.RequireEqual(t, "bob is in ops", isMember("bob", "ops"), !test.isRemoved)
			testutil.RequireEqual(t, "carol is in ops", isMember("carol", "ops"), true)
			testutil.RequireEqual(t, "carol is in staff", isMember("carol", "staff"), !test.isRemoved)
		})
	}
}
