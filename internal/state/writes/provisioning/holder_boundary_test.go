package provisioning_test

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/statetest"
)

// leaverSteps give a leaver the user "old", the linked sign-in "main" and the linked certificate "key".
const leaverSteps = "link old key, link old main, create old 1, "

// expectKeySuspensions runs prefix and each key of suspensionsBySteps on a new fixture, and tests the suspension of "key".
func expectKeySuspensions(t *testing.T, prefix string, suspensionsBySteps map[string]bool) {
	for steps, isSuspended := range suspensionsBySteps {
		t.Run(steps, func(t *testing.T) {
			f := statetest.NewFixture(t)
			runDirectorySteps(f, prefix+steps)
			expectSuspension(f, "key", isSuspended)
		})
	}
}

func TestUserOfAnOffboardedLinkNeedsAConfirmationAfterAnAdminSuspension(t *testing.T) {
	for _, steps := range []string{
		"suspend old, deactivate old", "deactivate old, suspend old", "suspend old, delete old", "suspend old, deactivate old, correct old 2",
	} {
		for identity, isSamePerson := range map[string]bool{"RETURNING": true, "NEW_HIRE": false} {
			t.Run(steps+" "+identity, func(t *testing.T) {
				f := statetest.NewFixture(t)
				f.ExpectWrite("admin", f.NewAddRole("main", "auditor"), statetest.Succeeded)
				runDirectorySteps(f, leaverSteps+steps+", create main 3")
				expectSuspension(f, "main", true)
				runDirectorySteps(f, "reinstate main")
				expectRoleCount(f, "main", 0)
				expectSuspension(f, "key", true)
				expectSamePerson(f, "main", "key", true)
				runDirectorySteps(f, "confirm main "+identity)
				expectSuspension(f, "main", false)
				expectSuspension(f, "key", !isSamePerson)
				expectSamePerson(f, "main", "key", isSamePerson)
			})
		}
	}
}

func TestUserOfASuspendedLinkWithoutAnOffboardingNeedsNoConfirmation(t *testing.T) {
	expectKeySuspensions(t, "", map[string]bool{
		leaverSteps + "suspend old, create main 3, reinstate main":   false,
		"link main key, suspend main, create main 3, reinstate main": false,
	})
}

func TestEveryUnconfirmedActivationSeparatesHolders(t *testing.T) {
	const steps = "deactivate old, create main 3, create new 3, deactivate main, deactivate new, activate main, activate new, "
	expectKeySuspensions(t, leaverSteps+steps, map[string]bool{
		"confirm new RETURNING":                                                 true,
		"confirm new RETURNING, confirm main RETURNING":                         true,
		"confirm new RETURNING, suspend new, reinstate new":                     true,
		"confirm new RETURNING, confirm main RETURNING, confirm main RETURNING": false,
	})
}

func TestReturnUnderAnOffboardedLinkKeepsTheLeaversLinksSuspended(t *testing.T) {
	for _, steps := range []string{"return new main", "rename new main, activate new", "activate new, rename new main"} {
		t.Run(steps, func(t *testing.T) {
			f := statetest.NewFixture(t)
			runDirectorySteps(f, leaverSteps+"deactivate old, create new 3, deactivate new, "+steps+", confirm main RETURNING")
			expectSuspension(f, "main", false)
			expectSuspension(f, "key", true)
			expectSamePerson(f, "main", "key", true)
			runDirectorySteps(f, "suspend main, reinstate main")
			expectSuspension(f, "key", true)
			runDirectorySteps(f, "override key")
			expectSuspension(f, "key", false)
		})
	}
}

func TestCommandForAJoinedUserKeepsALeaversLinkSuspended(t *testing.T) {
	expectKeySuspensions(t, "link ann key, create ann 1, create bob 1, create cal 1, delete cal, correct bob 2, ", map[string]bool{
		"suspend bob, reinstate bob":                                      false,
		"deactivate ann, suspend bob, reinstate bob":                      true,
		"delete ann, suspend bob, reinstate bob":                          true,
		"delete ann, deactivate bob, activate bob, confirm bob RETURNING": true,
		"deactivate ann, suspend bob, reinstate bob, override key":        false,
		"link bob key, delete ann, suspend bob, reinstate bob":            false,
	})
}

func TestLinkOfADeletedAccountIsReinstatedWithItsPerson(t *testing.T) {
	expectKeySuspensions(t, "link ann key, create ann 1, ", map[string]bool{
		"rename ann anne, delete ann, create anne 1, reinstate key":                                        false,
		"rename ann anne, delete ann, create anne 1, reinstate key, suspend anne, reinstate anne":          false,
		"delete ann, create new 1, reinstate key, correct new 2, link new key, suspend new, reinstate new": false,
		"create new 1, delete ann, suspend new, reinstate new":                                             false,
		"rename ann anne, create new 1, delete ann, suspend new, reinstate new":                            false,
		"create new 1, delete ann, deactivate new, activate new, confirm new RETURNING":                    false,
		"rename ann anne, correct ann 2, suspend anne, reinstate anne":                                     false,
	})
}

func TestRepeatedDeactivationOfAStagedUserKeepsItsLinksStaged(t *testing.T) {
	expectKeySuspensions(t, "link ann key, stage ann 1, ", map[string]bool{
		"deprovision ann":                             true,
		"deprovision ann, activate ann":               false,
		"suspend key, deprovision ann, activate ann":  true,
		"activate ann, deprovision ann, activate ann": true,
	})
}

func TestExternalIDOfADeletedUserOutlastsAMerge(t *testing.T) {
	const hireSteps = leaverSteps + "delete old, create old 2, create main 2, "
	const accountSteps = leaverSteps + "delete old, create new 2, create gone 3, link new gone, delete gone, create main 2, "
	for _, test := range []struct{ steps, samePerson, otherPerson string }{
		{hireSteps + "create back 1", "key", ""},
		{hireSteps + "confirm main RETURNING, create back 1", "key", ""},
		{hireSteps + "confirm main NEW_HIRE, create back 1", "key", "main"},
		{leaverSteps + "delete old, create old 2, rename old main, confirm main NEW_HIRE, create back 1", "key", "main"},
		{accountSteps + "confirm main RETURNING, create back 3", "new", ""},
		{accountSteps + "confirm main NEW_HIRE, create back 3", "new", "key"},
		{"link old key, create old 1, create new 2, delete old, deactivate new, link new old, create back 1", "new", ""},
	} {
		t.Run(test.steps, func(t *testing.T) {
			f := statetest.NewFixture(t)
			runDirectorySteps(f, test.steps)
			expectSamePerson(f, "back", test.samePerson, true)
			if test.otherPerson != "" {
				expectSamePerson(f, "back", test.otherPerson, false)
			}
		})
	}
}

func TestNewHireOfAReactivatedEntryLeavesTheExternalIDWithTheLeaver(t *testing.T) {
	f := statetest.NewFixture(t)
	runDirectorySteps(f, "link old key, create old 1, deactivate old, activate old, create second 1, delete second")
	user := f.OpenTables().GetUserTable().GetEntry(pb.DirectoryEntry_TARGET, "old")
	putActiveUser(f, user.EntryId, "nickname", "old", int(user.Revision))
	runDirectorySteps(f, "confirm old NEW_HIRE, suspend key, create back 1")
	expectSuspension(f, "back", true)
}
