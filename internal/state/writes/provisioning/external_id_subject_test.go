package provisioning_test

import (
	"testing"
	"time"

	"polaris.example/grantd/internal/state/statetest"
)

// putUserNamedByID stores a user whose subject is formed from externalID.
func putUserNamedByID(f *statetest.Fixture, entryID, externalID string, isActive bool, revision int) {
	f.Helper()
	f.RunWrite("admin", `put_directory_entry {entry {kind: USER entry_id: %q external_id: %q target: "oidc:%[2]s"
		name: "%[1]s@example.com" active: %[3]t revision: %[4]d}}`, entryID, externalID, isActive, revision)
}

func TestRecreatedUserThatIsNamedByItsIDKeepsItsLinks(t *testing.T) {
	runInFormats5And6(t, func(f *statetest.Fixture, hasRule bool) {
		putUserNamedByID(f, "u", oktaID, true, 0)
		f.RunWrite("admin", linkFormat, "oidc:"+oktaID, "ann-key")
		f.RunWrite("admin", deletionFormat, "u")
		putUserNamedByID(f, "v", oktaID, true, 0)
		expectSuspension(f, "ann-key", true)
		f.RunWrite("admin", `reinstate_subject {subject: "ann-key" overrides_offboarding: %t}`, hasRule)
		f.IssueGrant("ann-key", time.Hour)
		putUserNamedByID(f, "v", oktaID, false, 1)
		expectAccess(f, "ann-key", !hasRule)
	})
}

func TestSubjectIdentifiesAPersonOnlyAsAGeneratedIDThatWasNotCorrected(t *testing.T) {
	for name, test := range map[string]struct {
		externalID   string
		releaseID    func(f *statetest.Fixture)
		isSamePerson bool
	}{
		"nickname":   {"ann", func(f *statetest.Fixture) { f.RunWrite("admin", deletionFormat, "u") }, false},
		"correction": {oktaID, func(f *statetest.Fixture) { putUserNamedByID(f, "u", "100002", true, 1) }, false},
		"new hire": {oktaID, func(f *statetest.Fixture) {
			putUserNamedByID(f, "u", oktaID, false, 1)
			putUserNamedByID(f, "u", "100002", true, 2)
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := statetest.NewFixture(t)
			putUserNamedByID(f, "u", test.externalID, true, 0)
			f.RunWrite("admin", linkFormat, "oidc:"+test.externalID, "ann-key")
			test.releaseID(f)
			putUserNamedByID(f, "v", test.externalID, true, 0)
			expectSamePerson(f, "oidc:"+test.externalID, "ann-key", test.isSamePerson)
		})
	}
}
