package provisioning_test

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

func TestActiveEntryThatPassesToAnotherPersonOffboardsItsLinks(t *testing.T) {
	runInFormats5And6(t, func(f *statetest.Fixture, isFormat6 bool) {
		putActiveUser(f, "u", "100001", "ann", 0)
		f.RunWrite("admin", statetest.Deactivation)
		putActiveUser(f, "u", "100001", "ann", 2)
		f.RunWrite("admin", `confirm_person {subject: "ann" identity: RETURNING}`)
		f.RunWrite("admin", `link_subject {subject: "ann" other_subject: "ann-key"}`)
		f.IssueGrant("ann-key", time.Hour)
		putActiveUser(f, "u", "100002", "ann", 3)
		expectAccess(f, "ann-key", !isFormat6)
	})
}

func TestSecondUserUnderASuspendedNameSuspendsItsPerson(t *testing.T) {
	for _, names := range [][2]string{{"ann-admin", "ann-admin"}, {"ann-admin", "Ann-Admin"}, {"Ann-Admin", "ann-admin"}} {
		runInFormats5And6(t, func(f *statetest.Fixture, isFormat6 bool) {
			putActiveUser(f, "u", oktaID, "ann", 0)
			f.IssueGrant("ann", time.Hour)
			f.ExpectWrite("admin", f.NewSuspension(names[0]), statetest.Succeeded)
			putActiveUser(f, "v", oktaID, names[1], 0)
			expectAccess(f, "ann", !isFormat6)
		})
	}
}

func TestUpgradeDoesNotTakeARenameForAnOffboarding(t *testing.T) {
	f := statetest.NewFixtureOfFormat(t, migration.Format5)
	putActiveUser(f, "u", oktaID, "ann", 0)
	f.RunWrite("admin", `link_subject {subject: "ann" other_subject: "ann-key"}`)
	putActiveUser(f, "u", oktaID, "anne", 1)
	f.RunWrite("admin", `unlink_subject {subject: "anne"}`)
	f.IssueGrant("ann-key", time.Hour)
	f.RaiseFormat(migration.Format6)
	for f.Machine.GetSummary().IsPersonMigrationDue() {
		f.AdvanceTime(time.Second)
	}
	expectAccess(f, "ann-key", true)
}
