package provisioning_test

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/state/statetest"
)

func putInactiveUser(f *statetest.Fixture, entryID, name string, revision int) {
	f.Helper()
	f.RunWrite("admin", `put_directory_entry {entry {kind: USER entry_id: %q external_id: %q name: %q target: %[3]q revision: %d}}`,
		entryID, oktaID, name, revision)
}

func linkCertificate(f *statetest.Fixture, subject string) {
	f.Helper()
	f.RunWrite("admin", `link_subject {subject: %q other_subject: "ann-key"}`, subject)
	f.IssueGrant("ann-key", time.Hour)
}

func TestUserCreatedInactiveSuspendsItsLinksUntilItsActivation(t *testing.T) {
	for _, linkedName := range []string{"ann@example.com", "Ann@example.com"} {
		runInFormats5And6(t, func(f *statetest.Fixture, isFormat6 bool) {
			linkCertificate(f, linkedName)
			putInactiveUser(f, "u", "ann@example.com", 0)
			expectAccess(f, "ann-key", !isFormat6)
			expectAuthentication(f, "ann-key", 0, !isFormat6)
			putInactiveUser(f, "u", "anne@example.com", 1)
			putActiveUser(f, "u", oktaID, "anne@example.com", 2)
			expectAuthentication(f, "ann-key", time.Minute, true)
		})
	}
}

func TestFirstActivationKeepsOtherSuspensionsOfLinks(t *testing.T) {
	for _, c := range []struct{ write, externalID string }{
		{`suspend_subject {subject: "ann-key"}`, oktaID},
		{`unlink_subject {subject: "ann-key"}`, oktaID},
		{`create_group {group: "unrelated"}`, "100002"},
	} {
		f := statetest.NewFixture(t)
		linkCertificate(f, "ann")
		putInactiveUser(f, "u", "ann", 0)
		f.RunWrite("admin", "%s", c.write)
		putActiveUser(f, "u", c.externalID, "ann", 1)
		expectAuthentication(f, "ann-key", 0, false)
	}
}

func TestInactiveUserRenamedToALinkedNameOffboardsItsLinks(t *testing.T) {
	for _, isAlreadyInactive := range []bool{false, true} {
		runInFormats5And6(t, func(f *statetest.Fixture, isFormat6 bool) {
			linkCertificate(f, "anne")
			putActiveUser(f, "u", oktaID, "ann", 0)
			revision := 1
			if isAlreadyInactive {
				putInactiveUser(f, "u", "ann", revision)
				revision++
			}
			putInactiveUser(f, "u", "anne", revision)
			expectAccess(f, "ann-key", !isFormat6)
			putActiveUser(f, "u", oktaID, "anne", revision+1)
			expectAuthentication(f, "ann-key", 0, !isFormat6)
			f.RunWrite("admin", `confirm_person {subject: "anne" identity: RETURNING}`)
			expectAuthentication(f, "ann-key", 0, true)
		})
	}
}

func TestInactiveUserKeepsTheLinksOfAPersonWithAnActiveUser(t *testing.T) {
	f := statetest.NewFixture(t)
	putActiveUser(f, "u", oktaID, "ann", 0)
	linkCertificate(f, "ann-admin")
	putInactiveUser(f, "v", "ann-admin", 0)
	expectAccess(f, "ann-key", true)
}
