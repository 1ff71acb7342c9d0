package replay

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

func formatUserWrite(entryID, externalID string, isActive bool, revision int) string {
	return fmt.Sprintf(
		`put_directory_entry {entry {kind: USER entry_id: %q name: "dana" target: "dana" external_id: %q active: %t revision: %d}}`,
		entryID, externalID, isActive, revision)
}

func TestReplayRepeatsTheReuseOfAnEntryThatTheBackupLacks(t *testing.T) {
	type version struct {
		externalID string
		isActive   bool
	}
	for name, test := range map[string]struct {
		versions []version
		isReuse  bool
	}{
		"inactive at the end":     {[]version{{"1", true}, {"1", false}, {"2", true}, {"2", false}}, true},
		"active at the end":       {[]version{{"1", true}, {"1", false}, {"2", true}}, true},
		"cleared external ID":     {[]version{{"1", true}, {"", false}, {"2", false}}, true},
		"change after activation": {[]version{{"1", false}, {"1", true}, {"2", true}, {"2", false}}, true},
		"change while active":     {[]version{{"1", true}, {"2", true}, {"2", false}}, false},
		"change in deactivation":  {[]version{{"1", true}, {"2", false}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			lost, own := newForkedHistories(t, migration.LatestFormat, grantToAlice)
			for revision, version := range test.versions {
				lost.RunWrite("admin", "%s", formatUserWrite("u", version.externalID, version.isActive, revision))
			}
			recoverHistory(lost, own)
			if describeUsers(own) == "" {
				own.RunWrite("admin", "%s", formatUserWrite("v", "2", true, 0))
			} else {
				own.RunWrite("admin", "%s", formatUserWrite("u", "2", true, 1))
			}
			for _, key := range []string{"dana", access.GetAnyCaseKey("dana")} {
				testutil.RequireEqual(t, key+" is reused before the loss", lost.Machine.GetSummary().Access.GetReuse(key).Index != 0, test.isReuse)
				testutil.RequireEqual(t, key+" is reused", own.Machine.GetSummary().Access.GetReuse(key).Index != 0, test.isReuse)
			}
		})
	}
}

func TestReplayRepeatsAReuseDuringAnAdminsSuspension(t *testing.T) {
	writes := []string{
		formatUserWrite("u", "1", false, 0), formatUserWrite("u", "1", true, 1),
		`suspend_subject {subject: "dana"}`, formatUserWrite("u", "2", true, 2),
	}
	for sharedCount := range writes {
		t.Run(fmt.Sprintf("%d writes in the backup", sharedCount), func(t *testing.T) {
			lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
				grantToAlice(f)
				for _, write := range writes[:sharedCount] {
					f.RunWrite("admin", "%s", write)
				}
			})
			for _, write := range writes[sharedCount:] {
				lost.RunWrite("admin", "%s", write)
			}
			recoverHistory(lost, own)
			testutil.RequireEqual(t, "users after the replay", describeUsers(own), "")
			own.RunWrite("admin", "%s", formatUserWrite("v", "2", true, 0))
			for name, f := range map[string]*statetest.Fixture{"lost": lost, "restored": own} {
				policy := f.Machine.GetSummary().Access
				testutil.RequireEqual(t, "dana is reused in the "+name+" history", policy.GetReuse("dana").Index != 0, true)
				testutil.RequireEqual(t, "dana is suspended in the "+name+" history", policy.IsSuspended("dana"), true)
			}
		})
	}
}

const overrideFormat = `reinstate_subject {subject: %q overrides_offboarding: true}`

func TestSecondReplayDoesNotSuspendAReinstatedSubject(t *testing.T) {
	const deletion = `deprovision {kind: USER entry_id: "u"}`
	for name, test := range map[string]struct {
		writeShared func(*statetest.Fixture)
		lostWrites  []string
	}{
		"update and deletion":    {provisionDana, []string{formatUserWrite("u", "1", true, 1), deletion}},
		"inactive successor":     {provisionDana, []string{deletion, formatUserWrite("v", "2", false, 0)}},
		"reused restored entry":  {provisionDana, []string{formatUserWrite("u", "1", false, 1), formatUserWrite("u", "2", true, 2)}},
		"deactivated lost entry": {grantToAlice, []string{formatUserWrite("u", "1", true, 0), formatUserWrite("u", "1", false, 1)}},
	} {
		t.Run(name, func(t *testing.T) {
			lost, own := newForkedHistories(t, migration.LatestFormat, test.writeShared)
			for _, write := range test.lostWrites {
				lost.RunWrite("admin", "%s", write)
			}
			acceptDataLoss(own)
			testutil.RequireNoError(t, replayHistory(lost, own))
			own.ExpectWriteBy(statetest.RecoveryCaller, own.ParseWrite(overrideFormat, "dana"), statetest.Succeeded)
			own.ExpectWriteBy(statetest.RecoveryCaller, own.NewGrant("dana", time.Hour), statetest.Succeeded)
			testutil.RequireNoError(t, replayHistory(lost, own))
			own.AcceptGrantsAsRecovery()
			own.ExpectCheck("dana", "docs/a", pb.Reason_ALLOWED)
		})
	}
}

func TestReplayAcceptsRevertedRenamesOfGroups(t *testing.T) {
	const renameFormat = `put_directory_entry {entry {kind: GROUP entry_id: "g%d" target: "g%[1]d" name: %q revision: %d}}`
	lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) { f.ProvisionUser(2) })
	lost.RunWrite("scim", renameFormat, 0, "old", 1)
	lost.RunWrite("scim", renameFormat, 1, "g0", 1)
	lost.RunWrite("scim", renameFormat, 1, "next", 2)
	lost.RunWrite("scim", renameFormat, 0, "g0", 2)
	acceptDataLoss(own)
	for range 2 {
		testutil.RequireNoError(t, replayHistory(lost, own))
		page, err := stateCluster{own}.ListDirectoryEntries(t.Context(), &pb.ListDirectoryEntriesRequest{Kind: pb.DirectoryEntry_GROUP})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "names", page.Entries[0].Name+" "+page.Entries[1].Name, "g0 next")
	}
}

// formatNamedUserWrite returns the write of a user whose external ID is its entry ID.
func formatNamedUserWrite(entryID, name, subject string, isActive bool, revision int) string {
	return fmt.Sprintf(`put_directory_entry {entry {kind: USER entry_id: %q external_id: %[1]q name: %q target: %q active: %t revision: %d}}`,
		entryID, name, subject, isActive, revision)
}

func runAdminWrites(f *statetest.Fixture, writes ...string) {
	f.Helper()
	for _, write := range writes {
		f.RunWrite("admin", "%s", write)
	}
}

func TestReplayDeletesAUserWhoseNamePassedToAnother(t *testing.T) {
	putUser := func(entryID, name string, isActive bool, revision int) string {
		return formatNamedUserWrite(entryID, name, name, isActive, revision)
	}
	const deletion = `deprovision {kind: USER entry_id: "v"}`
	rename := putUser("u", "erin", true, 1)
	for name, test := range map[string]struct {
		lostWrites    []string
		expectedUsers string
	}{
		"interim user":                 {[]string{rename, putUser("v", "Dana", true, 0), deletion, putUser("u", "Dana", true, 2)}, ""},
		"interim user in another case": {[]string{rename, putUser("v", "dana", true, 0), deletion, putUser("u", "Dana", true, 2)}, ""},
		"inactive successor in another case": {
			[]string{putUser("u", "Dana", true, 1), putUser("u", "erin", true, 2), putUser("v", "dana", true, 0), putUser("v", "dana", false, 1)},
			"dana active=false",
		},
		"no other user": {[]string{rename, putUser("u", "Dana", true, 2)}, "Dana active=false"},
	} {
		t.Run(name, func(t *testing.T) {
			lost, own := newForkedHistories(
				t,
				migration.LatestFormat,
				func(f *statetest.Fixture) { runAdminWrites(f, putUser("u", "Dana", true, 0)) },
			)
			runAdminWrites(lost, test.lostWrites...)
			acceptDataLoss(own)
			for range 2 {
				testutil.RequireNoError(t, replayHistory(lost, own))
				testutil.RequireEqual(t, "users", describeUsers(own), test.expectedUsers)
			}
			own.AcceptGrantsAsRecovery()
			if test.expectedUsers == "" {
				runAdminWrites(own, putUser("w", "Dana", true, 0))
			}
			isReused := func(f *statetest.Fixture) bool { return f.Machine.GetSummary().Access.GetReuse("dana").Index != 0 }
			testutil.RequireEqual(t, "dana is reused", isReused(own), isReused(lost))
		})
	}
}

func TestReplayFreesTheFormerNameOfAUserThatKeptItsSubject(t *testing.T) {
	putUser := func(entryID, name string, isActive bool, revision int) string {
		return formatNamedUserWrite(entryID, name, "id-"+entryID, isActive, revision)
	}
	for _, format := range []migration.Format{migration.Format3, migration.LatestFormat} {
		lost, own := newForkedHistories(t, format, func(f *statetest.Fixture) {
			runAdminWrites(f, putUser("1", "a", true, 0), putUser("2", "b", true, 0), putUser("3", "c", true, 0))
			f.IssueGrant("id-1", time.Hour)
			f.IssueGrant("id-2", time.Hour)
		})
		runAdminWrites(lost, putUser("1", "d", true, 1), putUser("2", "a", false, 1), putUser("3", "c", true, 1), putUser("4", "b", true, 0))
		acceptDataLoss(own)
		testutil.RequireNoError(t, replayHistory(lost, own))
		describeNames := func() (description string) {
			page, err := stateCluster{own}.ListDirectoryEntries(t.Context(), &pb.ListDirectoryEntriesRequest{Kind: pb.DirectoryEntry_USER})
			testutil.RequireNoError(t, err)
			for _, user := range page.Entries {
				description += fmt.Sprintf("%s=%s,%t ", user.EntryId, user.Name, user.Active)
			}
			return description
		}
		const expected = "1=d,true 2=a,false 3=c,true 4=b,true "
		testutil.RequireEqual(t, "users", describeNames(), expected)
		testutil.RequireNoError(t, replayHistory(lost, own))
		testutil.RequireEqual(t, "users after a second replay", describeNames(), expected)
		own.AcceptGrantsAsRecovery()
		own.ExpectCheck("id-1", "docs/a", pb.Reason_ALLOWED)
		own.ExpectCheck("id-2", "docs/a", pb.Reason_REVOKED)
	}
}

func TestReinstatementAfterAReplayAdmitsAUserWhoseNameChangedInLetterCase(t *testing.T) {
	lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
		runAdminWrites(f, formatNamedUserWrite("u", "Dana", "Dana", true, 0))
	})
	runAdminWrites(lost, formatNamedUserWrite("u", "dana", "dana", true, 1))
	recoverHistory(lost, own)
	runAdminWrites(own, formatNamedUserWrite("u", "dana", "dana", true, 2), `reinstate_subject {subject: "dana"}`)
	for subject, expected := range map[string]bool{"dana": false, "Dana": false} {
		testutil.RequireEqual(t, subject+" is refused", own.Machine.GetSummary().Access.IsSuspendedInAnyCase(subject), expected)
	}
}

func TestReplayOfALongerExportFollowsTheRenamesOfAnInactiveUser(t *testing.T) {
	lost, own := newForkedHistories(t, migration.LatestFormat, grantToAlice)
	runAdminWrites(lost, formatNamedUserWrite("u", "dana", "dana", true, 0))
	acceptDataLoss(own)
	for index, name := range []string{"dana", "erin", "fay"} {
		runAdminWrites(lost, formatNamedUserWrite("u", name, name, false, index+1))
		for range 2 {
			testutil.RequireNoError(t, replayHistory(lost, own))
			testutil.RequireEqual(t, "users", describeUsers(own), name+" active=false")
		}
	}
	for subject, expected := range map[string]bool{"dana": true, "erin": true, "fay": false} {
		testutil.RequireEqual(t, subject+" has a former user", own.OpenTables().GetSubjectHistory(subject).FormerEntryId != "", expected)
	}
}

func TestReplayOfAShorterExportUndoesNoRename(t *testing.T) {
	for kind, format := range map[pb.DirectoryEntry_Kind]string{
		pb.DirectoryEntry_GROUP: `put_directory_entry {entry {kind: GROUP entry_id: "e" target: "t" name: %q revision: %d}}`,
		pb.DirectoryEntry_USER:  `put_directory_entry {entry {kind: USER entry_id: "e" target: "t" active: true name: %q revision: %d}}`,
	} {
		t.Run(kind.String(), func(t *testing.T) {
			lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) { f.RunWrite("admin", format, "a", 0) })
			acceptDataLoss(own)
			var exports [][]byte
			for index, name := range []string{"a", "b", "a", "c", "b"} {
				lost.RunWrite("admin", format, name, index+1)
				export, err := io.ReadAll(exportHistory(lost))
				testutil.RequireNoError(t, err)
				exports = append(exports, export)
				for _, export := range slices.Backward(exports) {
					_, err := RepeatRevocations(t.Context(), stateCluster{own}, bytes.NewReader(export))
					testutil.RequireNoError(t, err)
					page, err := stateCluster{own}.ListDirectoryEntries(t.Context(), &pb.ListDirectoryEntriesRequest{Kind: kind})
					testutil.RequireNoError(t, err)
					testutil.RequireEqual(t, "name", page.Entries[0].Name, name)
				}
			}
		})
	}
}

func TestReplayRefusesEverySpellingOfARenamedInactiveUser(t *testing.T) {
	for _, name := range []string{"Erin", "DANA"} {
		lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
			runAdminWrites(f, formatNamedUserWrite("u", "Dana", "Dana", true, 0))
		})
		runAdminWrites(lost, formatNamedUserWrite("u", name, name, true, 1), formatNamedUserWrite("u", name, name, false, 2))
		acceptDataLoss(own)
		for range 2 {
			testutil.RequireNoError(t, replayHistory(lost, own))
		}
		own.AcceptGrantsAsRecovery()
		isRefused := func() bool { return own.Machine.GetSummary().Access.IsSuspendedInAnyCase(strings.ToLower(name)) }
		testutil.RequireEqual(t, name+" is refused in lowercase", isRefused(), true)
		runAdminWrites(own, formatNamedUserWrite("u", name, name, true, 2), fmt.Sprintf(`reinstate_subject {subject: %q}`, name))
		testutil.RequireEqual(t, name+" is refused after its reinstatement", isRefused(), false)
	}
}

func TestReplayOfAnEarlierHistoryUndoesNoRename(t *testing.T) {
	const renameFormat = `put_directory_entry {entry {kind: GROUP entry_id: "e" target: "t" name: %q revision: %d}}`
	writeOlderBackup := func(f *statetest.Fixture) { f.RunWrite("admin", renameFormat, "ops", 0) }
	original, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
		writeOlderBackup(f)
		f.RunWrite("admin", renameFormat, "ops", 1)
	})
	original.RunWrite("admin", renameFormat, "sre", 2)
	intermediate, _ := newForkedHistories(t, migration.LatestFormat, writeOlderBackup)
	recoverHistory(original, intermediate)
	intermediate.RunWrite("admin", renameFormat, "dba", 2)

	acceptDataLoss(own)
	requireErrorText(t, replayHistory(intermediate, own), "also replay the export")
	testutil.RequireNoError(t, replayHistory(original, own))
	page, err := stateCluster{own}.ListDirectoryEntries(t.Context(), &pb.ListDirectoryEntriesRequest{Kind: pb.DirectoryEntry_GROUP})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "name", page.Entries[0].Name, "dba")
}

func TestReplayRefusesEverySpellingOfARenamedUserThatAnEarlierRunDeleted(t *testing.T) {
	lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
		runAdminWrites(f, formatNamedUserWrite("u", "Dana", "Dana", true, 0))
	})
	runAdminWrites(lost, formatNamedUserWrite("u", "Erin", "Erin", true, 1), formatNamedUserWrite("v", "Dana", "Dana", true, 0))
	acceptDataLoss(own)
	testutil.RequireNoError(t, replayHistory(lost, own))
	runAdminWrites(lost, formatNamedUserWrite("u", "Erin", "Erin", false, 2))
	testutil.RequireNoError(t, replayHistory(lost, own))
	testutil.RequireEqual(t, "erin is refused", own.Machine.GetSummary().Access.IsSuspendedInAnyCase("erin"), true)

	own.ExpectWriteBy(statetest.RecoveryCaller, own.ParseWrite(overrideFormat, "Erin"), statetest.Succeeded)
	testutil.RequireNoError(t, replayHistory(lost, own))
	testutil.RequireEqual(t, "Erin is suspended after its reinstatement", own.Machine.GetSummary().Access.IsSuspended("Erin"), false)
}

func TestReplayRefusesEverySpellingOfARenamedSuspendedUser(t *testing.T) {
	writes := []string{
		formatNamedUserWrite("u", "Dana", "Dana", true, 0), `suspend_subject {subject: "Dana"}`,
		formatNamedUserWrite("u", "Erin", "Erin", true, 1),
	}
	for sharedCount := range writes {
		for _, isReinstated := range []bool{false, true} {
			t.Run(fmt.Sprintf("%d writes in the backup, reinstated=%t", sharedCount, isReinstated), func(t *testing.T) {
				lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
					grantToAlice(f)
					runAdminWrites(f, writes[:sharedCount]...)
				})
				runAdminWrites(lost, writes[sharedCount:]...)
				if isReinstated {
					runAdminWrites(lost, `reinstate_subject {subject: "Erin"}`)
				}
				acceptDataLoss(own)
				for range 2 {
					testutil.RequireNoError(t, replayHistory(lost, own))
				}
				own.AcceptGrantsAsRecovery()
				isRefused := func(f *statetest.Fixture) bool { return f.Machine.GetSummary().Access.IsSuspendedInAnyCase("erin") }
				testutil.RequireEqual(t, "erin is refused before the loss", isRefused(lost), !isReinstated)
				testutil.RequireEqual(t, "erin is refused", isRefused(own), !isReinstated)

				runAdminWrites(own, formatNamedUserWrite("u", "Erin", "Erin", true, 2*min(sharedCount, 1)))
				testutil.RequireEqual(t, "Erin is suspended after the push", own.Machine.GetSummary().Access.IsSuspended("Erin"), true)
				runAdminWrites(own, `reinstate_subject {subject: "Erin"}`)
				testutil.RequireEqual(t, "erin is refused after the reinstatement", isRefused(own), false)
			})
		}
	}
}

// formerUserKeepingCluster fails at the batch that would delete the entry of a former user.
type formerUserKeepingCluster struct{ stateCluster }

func (c formerUserKeepingCluster) BatchWrite(ctx context.Context, request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
	if strings.HasPrefix(request.Writes[0].GetDeprovision().GetEntryId(), formerEntryIDPrefix) {
		return nil, context.Canceled
	}
	return c.stateCluster.BatchWrite(ctx, request)
}

func TestReplayDeletesTheEntryOfAFormerUserThatAnInterruptedRunLeft(t *testing.T) {
	lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
		runAdminWrites(f, formatNamedUserWrite("u", "dana", "dana", true, 0))
	})
	runAdminWrites(lost, formatNamedUserWrite("u", "erin", "erin", false, 1), formatNamedUserWrite("v", "dana", "dana", true, 0))
	acceptDataLoss(own)
	_, err := RepeatRevocations(t.Context(), formerUserKeepingCluster{stateCluster{own}}, exportHistory(lost))
	requireErrorText(t, err, "run it again")
	testutil.RequireNoError(t, replayHistory(lost, own))
	testutil.RequireEqual(t, "users", describeUsers(own), "")
}
