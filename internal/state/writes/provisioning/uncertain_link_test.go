package provisioning_test

import (
	"fmt"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/statetest"
)

func putInactiveUser(f *statetest.Fixture, entryID, externalID, name string, revision int) {
	f.Helper()
	f.RunWrite("admin", `put_directory_entry {entry {kind: USER entry_id: %q external_id: %q name: %q target: %[3]q revision: %d}}`,
		entryID, externalID, name, revision)
}

// expectSamePerson tests the comparison that refuses a self-approval.
func expectSamePerson(f *statetest.Fixture, subject, other string, expected bool) {
	f.Helper()
	isSame := f.OpenTables().Requests.MayBeSamePerson(subject, statetest.NewCaller(other))
	testutil.RequireEqual(f, subject+" and "+other+" are one person", isSame, expected)
}

func expectSuspension(f *statetest.Fixture, subject string, expected bool) {
	f.Helper()
	testutil.RequireEqual(f, subject+" is suspended", f.Machine.GetSummary().Access.IsSuspendedInAnyCase(subject), expected)
}

// offboardLinkedSignIns links "old", "main" and "old-key", and deactivates the user of "old".
func offboardLinkedSignIns(f *statetest.Fixture) {
	f.RunWrite("admin", linkFormat, "old", "main")
	f.RunWrite("admin", linkFormat, "old", "old-key")
	putActiveUser(f, "u", "100001", "old", 0)
	putInactiveUser(f, "u", "100001", "old", 1)
}

func TestUserOfAnOffboardedLinkStaysWithItsPerson(t *testing.T) {
	runInFormats5And6(t, func(f *statetest.Fixture, hasRule bool) {
		offboardLinkedSignIns(f)
		putActiveUser(f, "v", "100002", "main", 0)
		f.RunWrite("admin", confirmationFormat, "main", "RETURNING")
		f.IssueGrant("main", time.Hour)
		f.ExpectWrite("admin", f.NewSuspension("old"), statetest.Succeeded)
		expectAccess(f, "main", !hasRule)
	})
}

func TestConfirmationDecidesTheLinksOfAnOffboardedSubject(t *testing.T) {
	// Each function gives "main" to a user that has no connection to "old", and returns its other subjects.
	for name, takeSubject := range map[string]func(*statetest.Fixture) []string{
		"creation": func(f *statetest.Fixture) []string {
			putActiveUser(f, "v", "100002", "main", 0)
			return nil
		},
		"first activation": func(f *statetest.Fixture) []string {
			putInactiveUser(f, "v", "100002", "main", 0)
			putActiveUser(f, "v", "100002", "main", 1)
			return nil
		},
		"rename": func(f *statetest.Fixture) []string {
			putActiveUser(f, "v", "100002", "other", 0)
			f.RunWrite("admin", linkFormat, "other", "other-key")
			putActiveUser(f, "v", "100002", "main", 1)
			return []string{"other-key"}
		},
		"second account": func(f *statetest.Fixture) []string {
			putActiveUser(f, "w", "100002", "other", 0)
			f.RunWrite("admin", linkFormat, "other", "other-key")
			putActiveUser(f, "v", "100002", "main", 0)
			return []string{"other", "other-key"}
		},
		"another external ID": func(f *statetest.Fixture) []string {
			putActiveUser(f, "u", "100002", "main", 2)
			return nil
		},
	} {
		for identity, isSamePerson := range map[string]bool{"RETURNING": true, "NEW_HIRE": false} {
			t.Run(name+" "+identity, func(t *testing.T) {
				f := statetest.NewFixture(t)
				offboardLinkedSignIns(f)
				ownSubjects := append(takeSubject(f), "main")
				expectState := func(isJoined, isCertificateSuspended bool) {
					for _, subject := range ownSubjects {
						expectSuspension(f, subject, false)
						expectSamePerson(f, "main", subject, true)
						expectSamePerson(f, "old-key", subject, isJoined)
					}
					expectSamePerson(f, "old", "old-key", true)
					expectSuspension(f, "old", true)
					expectSuspension(f, "old-key", isCertificateSuspended)
				}
				expectState(true, true)
				f.RunWrite("admin", confirmationFormat, "main", identity)
				expectState(isSamePerson, !isSamePerson)
			})
		}
	}
}

func TestUnconfirmedUserOfAnOffboardedLinkNeverRestoresTheEarlierHolder(t *testing.T) {
	for name, endUser := range map[string]func(*statetest.Fixture){
		"deletion":            func(f *statetest.Fixture) { f.RunWrite("admin", deletionFormat, "v") },
		"another external ID": func(f *statetest.Fixture) { putActiveUser(f, "v", "100003", "main", 1) },
	} {
		t.Run(name, func(t *testing.T) {
			f := statetest.NewFixture(t)
			offboardLinkedSignIns(f)
			putActiveUser(f, "v", "100002", "main", 0)
			endUser(f)
			putActiveUser(f, "w", "100002", "hire", 0)
			putInactiveUser(f, "w", "100002", "hire", 1)
			putActiveUser(f, "w", "100002", "hire", 2)
			f.RunWrite("admin", confirmationFormat, "hire", "RETURNING")
			expectSuspension(f, "old-key", true)
		})
	}
}

func TestAccountOfAnUnconfirmedHolderDoesNotPreventAnOffboarding(t *testing.T) {
	f := statetest.NewFixture(t)
	offboardLinkedSignIns(f)
	putActiveUser(f, "w", "100002", "other", 0)
	putActiveUser(f, "v", "100002", "main", 0)
	putActiveUser(f, "u", "100001", "old", 2)
	f.RunWrite("admin", confirmationFormat, "old", "RETURNING")
	expectSuspension(f, "old-key", false)
	putInactiveUser(f, "u", "100001", "old", 3)
	expectSuspension(f, "old-key", true)
}

func TestActivationUnderALinkedNameKeepsTheLink(t *testing.T) {
	for _, externalID := range []string{"100001", "100002"} {
		t.Run(fmt.Sprint("external ID ", externalID), func(t *testing.T) {
			runInFormats5And6(t, func(f *statetest.Fixture, hasRule bool) {
				f.RunWrite("admin", linkFormat, "new", "new-key")
				putActiveUser(f, "u", "100001", "old", 0)
				putInactiveUser(f, "u", "100001", "old", 1)
				putActiveUser(f, "u", externalID, "new", 2)
				if externalID == "100001" {
					f.RunWrite("admin", confirmationFormat, "new", "NEW_HIRE")
				}
				expectSamePerson(f, "new", "new-key", hasRule)
				expectSamePerson(f, "old", "new-key", false)
			})
		})
	}
}

func TestInheritedSuspensionCoversTheLinksOfTheNewSubject(t *testing.T) {
	f := statetest.NewFixture(t)
	putActiveUser(f, "u", "ann", "ann@example.com", 0)
	f.ExpectWrite("admin", f.NewSuspension("ann@example.com"), statetest.Succeeded)
	f.RunWrite("admin", linkFormat, "ann.lee@example.com", "ann-key")
	putActiveUser(f, "v", "ann", "ann.lee@example.com", 0)
	expectSuspension(f, "ann-key", true)
	f.ExpectWrite("admin", f.NewReinstatement("ann.lee@example.com"), statetest.Succeeded)
	expectSuspension(f, "ann-key", false)
}

func TestReactivationUnderAnOffboardedLinkMakesGroupsDormant(t *testing.T) {
	f := statetest.NewFixture(t)
	f.ProvisionUser(1)
	f.RunWrite("admin", linkFormat, "dana", "main")
	f.RunWrite("scim", statetest.Deactivation)
	f.RunWrite("scim", statetest.PutUserFormat, "u", "main", 2)
	expectSuspension(f, "main", false)
	testutil.RequireEqual(t, "assigned group count", len(f.OpenTables().GetAssignments("u").Groups), 0)
	f.RunWrite("admin", confirmationFormat, "main", "RETURNING")
	testutil.RequireEqual(t, "assigned group count of the confirmed user", len(f.OpenTables().GetAssignments("u").Groups), 1)
}
