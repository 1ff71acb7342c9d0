package provisioning_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

// Each case has writes in its first format and in format 5. The repair must then end the access of subject, or keep it.
func TestRepairExtendsTheSuspensionsThatFormat5Missed(t *testing.T) {
	formatUser := func(entryID, name string, revision int) string {
		return fmt.Sprintf(`put_directory_entry {entry {kind: USER entry_id: %q external_id: %q name: %q target: %[3]q
			active: true revision: %d}}`, entryID, oktaID, name, revision)
	}
	formatSuspension := func(subject string) string { return fmt.Sprintf(`suspend_subject {subject: %q}`, subject) }
	creation, deletion := formatUser("u", "Ann@a", 0), fmt.Sprintf(deletionFormat, "u")
	for name, test := range map[string]struct {
		format        migration.Format
		writes        []string
		subject       string
		format5Writes []string
		keepsAccess   bool
	}{
		"activation before the suspension": {
			format: migration.Format4, subject: "Ann@a",
			writes: []string{creation, statetest.Deactivation, formatUser("u", "Ann@a", 2), formatSuspension("ann@a")},
		},
		"activation after the suspension": {
			format: migration.Format4, subject: "Ann@a",
			writes: []string{creation, statetest.Deactivation, formatSuspension("ann@a"), formatUser("u", "Ann@a", 2)},
		},
		"former letter case": {
			format: migration.Format4, subject: "ann@a", writes: []string{creation, formatUser("u", "ann@a", 1), formatSuspension("Ann@a")},
		},
		"deletion without a history": {
			format: migration.Format2, subject: "ann@a", writes: []string{formatSuspension("Ann@a")},
		},
		"other account": {
			format: migration.Format4, subject: "root@a", writes: []string{creation, formatUser("v", "root@a", 0), formatSuspension("Ann@a")},
		},
		"account that format 5 created": {
			format: migration.Format4, subject: "root@a", writes: []string{creation},
			format5Writes: []string{formatUser("v", "root@a", 0), formatSuspension("Ann@a")},
		},
		"deleted account": {
			format: migration.Format4, subject: "lee@a", writes: []string{creation, deletion, formatUser("v", "lee@a", 0)},
			format5Writes: []string{formatSuspension("Ann@a")},
		},
		"link of another letter case": {
			format: migration.Format5, subject: "user:ann",
			format5Writes: []string{fmt.Sprintf(linkFormat, "ann", "user:ann"), formatUser("u", "Ann", 0), formatSuspension("Ann")},
		},
		"offboarding with a link of another letter case": {
			format: migration.Format5, subject: "user:ann",
			format5Writes: []string{fmt.Sprintf(linkFormat, "ann", "user:ann"), formatUser("u", "Ann", 0), statetest.Deactivation},
		},
		"reinstatement after a rename": {
			format: migration.Format4, subject: "lee@a", keepsAccess: true,
			writes: []string{creation, formatSuspension("Ann@a"), formatUser("u", "lee@a", 1), `reinstate_subject {subject: "lee@a"}`},
		},
		"link after a reinstatement of a renamed and deactivated user": {
			format: migration.Format5, subject: "user:ann", keepsAccess: true,
			format5Writes: []string{
				creation, formatUser("u", "lee@a", 1), strings.Replace(formatUser("u", "lee@a", 2), "active: true", "", 1),
				`reinstate_subject {subject: "lee@a"}`, fmt.Sprintf(linkFormat, "lee@a", "user:ann"),
			},
		},
		"rename": {format: migration.Format4, subject: "ann@a", keepsAccess: true, writes: []string{creation, formatUser("u", "ann@a", 1)}},
		"unlinked account": {
			format: migration.Format4, subject: "root@a", keepsAccess: true, writes: []string{creation, formatUser("v", "root@a", 0)},
			format5Writes: []string{`unlink_subject {subject: "root@a"}`, formatSuspension("Ann@a")},
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := statetest.NewFixtureOfFormat(t, test.format)
			for _, write := range test.writes {
				f.RunWrite("admin", "%s", write)
			}
			f.RaiseFormat(migration.Format5)
			for _, write := range test.format5Writes {
				f.RunWrite("admin", "%s", write)
			}
			f.IssueGrant(test.subject, time.Hour)
			f.RaiseFormat(migration.Format6)
			expectAccess(f, test.subject, test.keepsAccess)
			expectAuthentication(f, test.subject, 0, test.keepsAccess)
		})
	}
}

func TestRepairRefusesTheRenamedTokenOfAnEarlierSuspension(t *testing.T) {
	f := statetest.NewFixtureOfFormat(t, migration.Format4)
	putActiveUser(f, "u", oktaID, "ann", 0)
	f.ExpectWrite("admin", f.NewSuspension("ann"), statetest.Succeeded)
	f.RaiseFormat(migration.Format5)
	requestWithToken(f, "recorded", oktaID, statetest.Succeeded)
	f.IssueGrant("recorded", time.Hour)
	f.RaiseFormat(migration.Format6)
	expectAccess(f, "recorded", false)
	f.ExpectWrite("admin", f.NewReinstatement("recorded"), statetest.Succeeded)
	requestWithToken(f, "new", oktaID, statetest.Succeeded)

	f = statetest.NewFixtureOfFormat(t, migration.Format4)
	putActiveUser(f, "u", oktaID, "ann", 0)
	f.ExpectWrite("admin", f.NewSuspension("ann"), statetest.Succeeded)
	f.RaiseFormat(migration.Format6)
	requestWithToken(f, "new", oktaID, apierror.Unauthenticated)
}

func TestRepairExemptsOnlyAFirstActivationFromDormancy(t *testing.T) {
	for _, wasActive := range []bool{false, true} {
		f := statetest.NewFixtureOfFormat(t, migration.Format4)
		f.RunWrite("admin", `put_directory_entry {entry {kind: USER entry_id: "u" name: "ann" target: "ann" active: %t}}`, wasActive)
		f.RunWrite("admin", `put_directory_entry {entry {kind: USER entry_id: "u" name: "ann" target: "ann" revision: 1}}`)
		f.RaiseFormat(migration.Format6)
		f.ExpectWrite("admin", f.NewAddRole("ann", "auditor"), statetest.Succeeded)
		putActiveUser(f, "u", "", "ann", 2)
		testutil.RequireEqual(t, "the role is dormant", len(f.Machine.GetSummary().Access.ListBindings("ann")) == 0, wasActive)
	}
}

// The users have more spellings with a grant than the migration of format 5 has positions.
func TestRepairContinuesInLaterEntriesAndAfterARestart(t *testing.T) {
	t.Parallel()
	testutil.SkipInQuickSuite(t)
	const userCount, spellingCount = 4200, 8
	getSubject := func(user, spelling int) string { return fmt.Sprint(getSpelling(spelling), user) }
	f := statetest.NewFixtureOfFormat(t, migration.Format3)
	for user := range userCount {
		writes := []*pb.Write{f.ParseWrite(namedUserFormat, getSubject(user, 0)), f.NewSuspension(getSubject(user, 0))}
		for spelling := 1; spelling <= spellingCount; spelling++ {
			writes = append(writes, f.NewGrant(getSubject(user, spelling), time.Hour))
		}
		f.ApplyWrites("admin", writes...)
	}
	countAllowed := func() (count int) {
		for index := range userCount * spellingCount {
			if f.DecideCheck(getSubject(index/spellingCount, 1+index%spellingCount), "docs/a").Reason == pb.Reason_ALLOWED {
				count++
			}
		}
		return count
	}
	f.RaiseFormat(migration.Format5)
	testutil.RequireEqual(t, "format 5 leaves grants", countAllowed() > 0, true)
	f.RaiseFormat(migration.Format6)
	f.ReopenMachine(state.Options{})
	for entryCount := 0; f.Machine.GetSummary().IsPersonMigrationDue() && entryCount < 100; entryCount++ {
		f.AdvanceTime(time.Second)
	}
	testutil.RequireEqual(t, "allowed count", countAllowed(), 0)
}

func TestRepairAdvancesWithTheFloorAndNotWithEachEntry(t *testing.T) {
	const userCount = 400
	f := statetest.NewFixtureOfFormat(t, migration.Format5)
	for user := range userCount {
		f.ApplyWrites("admin", f.NewSuspension(fmt.Sprint("user-", user)))
	}
	f.RaiseFormat(migration.Format6)
	for range 50 {
		f.IssueGrant("alice", time.Hour)
	}
	isDue := func() bool { return f.Machine.GetSummary().IsPersonMigrationDue() }
	testutil.RequireEqual(t, "the repair is due after entries at one floor", isDue(), true)
	f.AdvanceTime(time.Hour)
	testutil.RequireEqual(t, "the repair is due after one late entry", isDue(), true)
	for range 200 {
		f.AdvanceTime(10 * time.Millisecond)
	}
	testutil.RequireEqual(t, "the repair is due after two more seconds", isDue(), false)
}
