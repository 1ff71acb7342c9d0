package replay

import (
	"fmt"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

func TestReplayLetsAnAdminsSuspensionFollowALostUser(t *testing.T) {
	const suspension, deletion = `suspend_subject {subject: "dana"}`, `deprovision {kind: USER entry_id: "u"}`
	const recreation = `put_directory_entry {entry {kind: USER entry_id: "w" name: "erin" target: "erin" external_id: "u" active: true}}`
	rename, successor := formatNamedUserWrite("u", "fay", "fay", true, 1), formatUserWrite("v", "v", true, 0)
	for name, test := range map[string]struct {
		lostWrites  []string
		isSuspended bool
	}{
		"suspension":                  {[]string{suspension}, true},
		"suspension and deletion":     {[]string{suspension, deletion}, true},
		"deletion and suspension":     {[]string{deletion, suspension}, true},
		"suspension and rename":       {[]string{suspension, rename, deletion}, true},
		"suspension and reuse":        {[]string{suspension, deletion, successor}, true},
		"inactive successor":          {[]string{suspension, deletion, formatUserWrite("v", "v", false, 0)}, true},
		"deletion":                    {[]string{deletion}, false},
		"reinstatement":               {[]string{suspension, `reinstate_subject {subject: "dana"}`, deletion}, false},
		"reinstatement after rename":  {[]string{suspension, rename, `reinstate_subject {subject: "fay"}`}, false},
		"suspension of a successor":   {[]string{deletion, successor, suspension}, false},
		"suspension of a former name": {[]string{rename, suspension}, true},
	} {
		t.Run(name, func(t *testing.T) {
			lost, own := newForkedHistories(t, migration.LatestFormat, grantToAlice)
			runAdminWrites(lost, formatUserWrite("u", "u", true, 0))
			runAdminWrites(lost, test.lostWrites...)
			acceptDataLoss(own)
			for range 2 {
				testutil.RequireNoError(t, replayHistory(lost, own))
			}
			own.AcceptGrantsAsRecovery()
			runAdminWrites(own, recreation)
			testutil.RequireEqual(t, "erin is suspended", own.Machine.GetSummary().Access.IsSuspended("erin"), test.isSuspended)
		})
	}
}

func TestReplayRefusesEverySpellingOfASuspendedUserThatWasActivated(t *testing.T) {
	putUser := func(name string, isActive bool, revision int) string {
		return formatNamedUserWrite("u", name, name, isActive, revision)
	}
	for _, name := range []string{"Dana", "Erin"} {
		writes := []string{
			putUser(name, true, 0), fmt.Sprintf(`suspend_subject {subject: %q}`, name),
			putUser(name, false, 1), putUser("Erin", false, 2), putUser("Erin", true, 3),
		}
		for sharedCount := range writes {
			t.Run(fmt.Sprintf("%s with %d writes in the backup", name, sharedCount), func(t *testing.T) {
				lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
					grantToAlice(f)
					runAdminWrites(f, writes[:sharedCount]...)
				})
				runAdminWrites(lost, writes[sharedCount:]...)
				recoverHistory(lost, own)
				testutil.RequireEqual(t, "erin is refused before the loss", lost.Machine.GetSummary().Access.IsSuspendedInAnyCase("erin"), true)
				testutil.RequireEqual(t, "erin is refused", own.Machine.GetSummary().Access.IsSuspendedInAnyCase("erin"), true)
			})
		}
	}
}

func TestReplayOfALongerExportRefusesEverySpellingOfASuspendedUsersFormerName(t *testing.T) {
	lost, own := newForkedHistories(t, migration.LatestFormat, grantToAlice)
	runAdminWrites(lost, formatNamedUserWrite("u", "dana", "dana", true, 0), `suspend_subject {subject: "dana"}`)
	acceptDataLoss(own)
	testutil.RequireNoError(t, replayHistory(lost, own))
	runAdminWrites(lost, formatNamedUserWrite("u", "erin", "erin", true, 1))
	testutil.RequireNoError(t, replayHistory(lost, own))
	testutil.RequireEqual(t, "Dana is refused", own.Machine.GetSummary().Access.IsSuspendedInAnyCase("Dana"), true)
}

func TestReplayLetsARestoredSuspensionOrThatOfAnotherSpellingFollowALostUser(t *testing.T) {
	const suspension, variantSuspension = `suspend_subject {subject: "dana"}`, `suspend_subject {subject: "Dana"}`
	const reinstatement = `reinstate_subject {subject: "dana" overrides_offboarding: true}`
	const deletion = `deprovision {kind: USER entry_id: "u"}`
	creation := formatUserWrite("u", "w", true, 0)
	for name, test := range map[string]struct {
		sharedWrites, lostWrites []string
		isSuspended              bool
	}{
		"restored":                 {[]string{suspension}, []string{creation, deletion}, true},
		"reinstatement first":      {[]string{suspension}, []string{creation, reinstatement, deletion}, false},
		"reinstatement last":       {[]string{suspension}, []string{creation, deletion, reinstatement}, false},
		"variant":                  {nil, []string{creation, variantSuspension, deletion}, true},
		"variant after a deletion": {nil, []string{creation, deletion, variantSuspension}, true},
		"restored variant":         {[]string{variantSuspension}, []string{creation, deletion}, true},
		"reinstated variant":       {nil, []string{creation, variantSuspension, deletion, `reinstate_subject {subject: "Dana"}`}, false},
	} {
		t.Run(name, func(t *testing.T) {
			lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
				grantToAlice(f)
				runAdminWrites(f, test.sharedWrites...)
			})
			runAdminWrites(lost, test.lostWrites...)
			acceptDataLoss(own)
			for range 2 {
				testutil.RequireNoError(t, replayHistory(lost, own))
			}
			own.AcceptGrantsAsRecovery()
			for history, f := range map[string]*statetest.Fixture{"lost": lost, "restored": own} {
				runAdminWrites(f, formatNamedUserWrite("w", "erin", "erin", true, 0))
				isSuspended := f.Machine.GetSummary().Access.IsSuspended("erin")
				testutil.RequireEqual(t, "erin is suspended in the "+history+" history", isSuspended, test.isSuspended)
			}
		})
	}
}

func TestReplayRefusesEverySpellingOfALostUserThatWasSuspended(t *testing.T) {
	const suspension = `suspend_subject {subject: "Dana"}`
	putUser := func(name string, revision int) string { return formatNamedUserWrite("u", name, name, true, revision) }
	for name, test := range map[string]struct {
		writes    []string
		isRefused bool
	}{
		"creation":                 {[]string{putUser("Dana", 0), suspension}, true},
		"rename":                   {[]string{putUser("Erin", 0), putUser("Dana", 1), suspension}, true},
		"change of letter case":    {[]string{putUser("DANA", 0), putUser("Dana", 1), suspension}, true},
		"later update":             {[]string{putUser("Dana", 0), suspension, putUser("Dana", 1)}, true},
		"subject from external ID": {[]string{formatNamedUserWrite("u", "erin", "Dana", true, 0), suspension}, false},
	} {
		for sharedCount := range test.writes {
			t.Run(fmt.Sprintf("%s with %d writes in the backup", name, sharedCount), func(t *testing.T) {
				lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
					grantToAlice(f)
					runAdminWrites(f, test.writes[:sharedCount]...)
				})
				runAdminWrites(lost, test.writes[sharedCount:]...)
				acceptDataLoss(own)
				for range 2 {
					testutil.RequireNoError(t, replayHistory(lost, own))
					for history, f := range map[string]*statetest.Fixture{"lost": lost, "restored": own} {
						isRefused := f.Machine.GetSummary().Access.IsSuspendedInAnyCase("dana")
						testutil.RequireEqual(t, "dana is refused in the "+history+" history", isRefused, test.isRefused)
					}
				}
			})
		}
	}
}
