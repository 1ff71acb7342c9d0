package provisioning_test

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

const otherOktaID = "00u9zyxw8vuts7rqpo6n"

// reactivateSuspendedLeaver gives the entry of a suspended leaver, whose token had the subjects ann and user:ann, to a new hire.
func reactivateSuspendedLeaver(f *statetest.Fixture) {
	putActiveUser(f, "u", "ann", "ann", 0)
	f.RunWrite("admin", linkFormat, "ann", "user:ann")
	requestWithToken(f, "ann", oktaID, statetest.Succeeded)
	requestWithToken(f, "user:ann", oktaID, statetest.Succeeded)
	f.ExpectWrite("admin", f.NewSuspension("ann"), statetest.Succeeded)
	f.RunWrite("admin", `put_directory_entry {entry {kind: USER entry_id: "u" external_id: "ann" name: "ann" target: "ann" revision: 1}}`)
	putActiveUser(f, "u", "ann", "ann", 2)
	f.ExpectWrite("admin", f.NewReinstatement("ann"), statetest.Succeeded)
}

func TestLeaversTokenIDDoesNotJoinTheHoldersOfAnEntry(t *testing.T) {
	for _, format := range []migration.Format{migration.Format5, migration.Format6} {
		f := statetest.NewFixtureOfFormat(t, format)
		reactivateSuspendedLeaver(f)
		f.IssueGrant("ann", time.Hour)
		f.RaiseFormat(migration.Format6)
		expectAccess(f, "ann", true)
		testutil.RequireEqual(t, "the leaver is suspended", f.Machine.GetSummary().Access.IsSuspended("user:ann"), true)
	}
}

func TestNewUserIsNotThePersonWhoseTokenHadItsName(t *testing.T) {
	for suspended, other := range map[string]string{"ann": "shared@a", "shared@a": "ann"} {
		f := statetest.NewFixtureOfFormat(t, migration.Format6)
		putActiveUser(f, "u", oktaID, "ann", 0)
		requestWithToken(f, "shared@a", oktaID, statetest.Succeeded)
		putActiveUser(f, "v", otherOktaID, "shared@a", 0)
		f.IssueGrant(other, time.Hour)
		f.ExpectWrite("admin", f.NewSuspension(suspended), statetest.Succeeded)
		expectAccess(f, other, true)
	}
}
