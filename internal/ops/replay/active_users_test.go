package replay

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

func TestProviderCanOffboardAUserThatTheBackupLacks(t *testing.T) {
	lost, own := newForkedHistories(t, migration.LatestFormat, grantToAlice)
	var exports [][]byte
	for revision, name := range []string{"erin", "dana"} {
		runAdminWrites(lost, formatNamedUserWrite("u", name, name, true, revision))
		exports = append(exports, exportHistory(lost).Bytes())
	}
	acceptDataLoss(own)
	for _, export := range slices.Backward(slices.Repeat(exports, 2)) {
		_, err := RepeatRevocations(t.Context(), stateCluster{own}, bytes.NewReader(export))
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "users", describeUsers(own), "dana active=true")
	}
	own.AcceptGrantsAsRecovery()
	isReused := func() bool { return own.Machine.GetSummary().Access.GetReuse("dana").Index != 0 }
	testutil.RequireEqual(t, "dana is reused before the new hire", isReused(), false)
	runAdminWrites(own, `deprovision {kind: USER entry_id: "u"}`, formatUserWrite("v", "2", true, 0))
	testutil.RequireEqual(t, "dana is reused", isReused(), true)
}

func TestReplayOfALongerExportOffboardsARecreatedUser(t *testing.T) {
	for offboarding, expectedUsers := range map[string]string{
		`deprovision {kind: USER entry_id: "u"}`: "", formatUserWrite("u", "1", false, 1): "dana active=false",
	} {
		lost, own := newForkedHistories(t, migration.LatestFormat, grantToAlice)
		runAdminWrites(lost, formatUserWrite("u", "1", true, 0))
		shorter := exportHistory(lost).Bytes()
		runAdminWrites(lost, offboarding)
		acceptDataLoss(own)
		for _, export := range [][]byte{shorter, exportHistory(lost).Bytes(), shorter} {
			_, err := RepeatRevocations(t.Context(), stateCluster{own}, bytes.NewReader(export))
			testutil.RequireNoError(t, err)
		}
		testutil.RequireEqual(t, "users", describeUsers(own), expectedUsers)
	}
}

func isSubjectReused(f *statetest.Fixture, subject string) bool {
	return f.Machine.GetSummary().Access.GetReuse(subject).Index != 0
}

func TestAnotherExternalIDGivesARecreatedUserToAnotherPerson(t *testing.T) {
	for externalID, isReuse := range map[string]bool{"1": false, "2": true} {
		lost, own := newForkedHistories(t, migration.LatestFormat, grantToAlice)
		runAdminWrites(lost, formatUserWrite("u", "1", true, 0))
		recoverHistory(lost, own)
		runAdminWrites(own, formatUserWrite("u", externalID, true, 1))
		testutil.RequireEqual(t, "dana is reused", isSubjectReused(own, "dana"), isReuse)

		second, _ := newForkedHistories(t, migration.LatestFormat, grantToAlice)
		second.AdvanceTime(time.Second)
		recoverHistory(own, second)
		testutil.RequireEqual(t, "dana has a former user after a second restore",
			second.OpenTables().GetSubjectHistory("dana").FormerEntryId != "", isReuse)
	}
}

func TestSuccessorOfALostUserIsAReuseAfterAnySuspension(t *testing.T) {
	const suspension, reinstatement = `suspend_subject {subject: "dana"}`, `reinstate_subject {subject: "dana"}`
	creation := formatUserWrite("u", "1", true, 0)
	for name, test := range map[string]struct{ sharedWrites, lostWrites []string }{
		"lost reinstatement": {[]string{suspension}, []string{reinstatement, creation}},
		"second suspension":  {[]string{suspension}, []string{reinstatement, formatUserWrite("u", "", true, 0), suspension}},
		"another spelling":   {nil, []string{creation, `suspend_subject {subject: "Dana"}`}},
	} {
		t.Run(name, func(t *testing.T) {
			lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
				grantToAlice(f)
				runAdminWrites(f, test.sharedWrites...)
			})
			runAdminWrites(lost, test.lostWrites...)
			recoverHistory(lost, own)
			if describeUsers(own) != "" {
				runAdminWrites(own, `deprovision {kind: USER entry_id: "u"}`)
			}
			runAdminWrites(own, formatUserWrite("v", "2", true, 0))
			testutil.RequireEqual(t, "dana is reused", isSubjectReused(own, "dana"), true)
		})
	}
}

func TestReplayRecreatesAUserThatSharesAnExternalID(t *testing.T) {
	lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
		runAdminWrites(f, formatNamedUserWrite("u", "erin", "erin", true, 0))
	})
	runAdminWrites(lost, formatUserWrite("v", "u", true, 0))
	recoverHistory(lost, own)
	runAdminWrites(own, `deprovision {kind: USER entry_id: "u"}`)
	testutil.RequireEqual(t, "users", describeUsers(own), "dana active=true")
}

func TestOffboardingAfterALostRenameSuspendsTheLastSubject(t *testing.T) {
	for _, offboarding := range []string{`deprovision {kind: USER entry_id: "u"}`, `deprovision {kind: USER entry_id: "u" keep_entry: true}`} {
		for _, isInLongerExport := range []bool{false, true} {
			lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
				runAdminWrites(f, formatNamedUserWrite("u", "dana", "dana", true, 0))
			})
			runAdminWrites(lost, formatNamedUserWrite("u", "erin", "erin", true, 1))
			acceptDataLoss(own)
			for range 2 {
				testutil.RequireNoError(t, replayHistory(lost, own))
				testutil.RequireEqual(t, "users after the replay", describeUsers(own), "erin active=false")
			}
			if isInLongerExport {
				runAdminWrites(lost, offboarding)
				testutil.RequireNoError(t, replayHistory(lost, own))
				testutil.RequireEqual(t, "users", describeUsers(own), describeUsers(lost))
			} else {
				own.AcceptGrantsAsRecovery()
				runAdminWrites(own, offboarding)
			}
			testutil.RequireEqual(t, "erin is suspended", own.Machine.GetSummary().Access.IsSuspended("erin"), true)
		}
	}
}

func TestPushAfterALostRenameReusesTheLastSubjectOnlyForAnotherPerson(t *testing.T) {
	for externalID, isReuse := range map[string]bool{"u": false, "v": true} {
		lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
			runAdminWrites(f, formatNamedUserWrite("u", "erin", "erin", true, 0))
		})
		runAdminWrites(lost, formatUserWrite("u", "u", true, 1))
		recoverHistory(lost, own)
		runAdminWrites(own, formatUserWrite("u", externalID, true, 3), `reinstate_subject {subject: "dana"}`)
		if !isReuse {
			runAdminWrites(own, `confirm_person {subject: "dana" identity: RETURNING}`)
		}
		testutil.RequireEqual(t, "dana is reused", isSubjectReused(own, "dana"), isReuse)
		testutil.RequireEqual(t, "Dana is refused", own.Machine.GetSummary().Access.IsSuspendedInAnyCase("Dana"), false)
	}
}
