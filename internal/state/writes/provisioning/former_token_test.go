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

// In each order, "t" is a request with the ID of ann under "shared@a", "a" and "s" create the users of both names, and "6" upgrades.
func TestNewUserIsNotThePersonWhoseTokenHadItsName(t *testing.T) {
	for order, isOnePerson := range map[string]bool{
		"6ats": false, "6tas": false, "6tsa": false, "t6sa": false, "ts6a": false, "tsa6": false, "ats6": false, "at6s": false,
		"6sat": true, "6sta": true, "sa6t": true, "tsa6t": true,
	} {
		for suspended, other := range map[string]string{"ann": "shared@a", "shared@a": "ann"} {
			t.Run(order+"/"+suspended, func(t *testing.T) {
				f := statetest.NewFixtureOfFormat(t, migration.Format5)
				for _, step := range order {
					map[rune]func(){
						't': func() { requestWithToken(f, "shared@a", oktaID, statetest.Succeeded) },
						'a': func() { putActiveUser(f, "u", oktaID, "ann", 0) },
						's': func() { putActiveUser(f, "v", otherOktaID, "shared@a", 0) },
						'6': func() { f.RaiseFormat(migration.Format6) },
					}[step]()
				}
				f.IssueGrant(other, time.Hour)
				f.ExpectWrite("admin", f.NewSuspension(suspended), statetest.Succeeded)
				expectAccess(f, other, !isOnePerson)
			})
		}
	}
}

func TestNewUserInheritsNoSuspensionFromTheNextUserOfItsTokensName(t *testing.T) {
	f := statetest.NewFixture(t)
	requestWithToken(f, "shared@a", oktaID, statetest.Succeeded)
	putActiveUser(f, "v", otherOktaID, "shared@a", 0)
	f.ExpectWrite("admin", f.NewSuspension("shared@a"), statetest.Succeeded)
	putActiveUser(f, "u", oktaID, "ann", 0)
	f.IssueGrant("ann", time.Hour)
	expectAccess(f, "ann", true)
}
