package provisioning_test

import (
	"errors"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

// expectKnownIssue marks a test whose state hasIssue.
func expectKnownIssue(t *testing.T, description string, hasIssue bool) {
	t.Helper()
	testutil.ExpectFailure(t, description, func() error {
		if hasIssue {
			return errors.New(description)
		}
		return nil
	})
}

func TestKnownIssueSuspensionMissesATokenSubjectThatOnlyReads(t *testing.T) {
	f := statetest.NewFixture(t)
	putActiveUser(f, "u", oktaID, "ann", 0)
	f.IssueGrant("new", time.Hour)
	_, err := f.NewReader().ListRequests(newTokenCaller("new", oktaID), &pb.ListRequestsRequest{})
	testutil.RequireNoError(t, err)
	f.ExpectWrite("admin", f.NewSuspension("ann"), statetest.Succeeded)
	expectKnownIssue(t, "the subject of the token keeps its grant", hasAccess(f, "new"))
}

func hasAccess(f *statetest.Fixture, subject string) bool {
	return f.DecideCheck(subject, "docs/a").Reason == pb.Reason_ALLOWED
}

// One human holds both credentials, which no write shows.
func TestKnownIssueSuspensionMissesAnUnlinkedCertificate(t *testing.T) {
	f := statetest.NewFixture(t)
	putActiveUser(f, "u", oktaID, "oidc:ann@example.com", 0)
	issueCertificate(f, "user:ann")
	f.IssueGrant("user:ann", time.Hour)
	f.ExpectWrite("admin", f.NewSuspension("oidc:ann@example.com"), statetest.Succeeded)
	expectKnownIssue(t, "the subject of the certificate keeps its grant", hasAccess(f, "user:ann"))
}

// Both users are one human, whose writes equal those for a leaver and a new hire.
func TestKnownIssueUserWithAnotherNicknameOrDomainEscapesItsSuspension(t *testing.T) {
	for name, nickname := range map[string]string{"lee@example.com": "lee", "ann@example.org": "ann"} {
		t.Run(name, func(t *testing.T) {
			f := statetest.NewFixture(t)
			putActiveUser(f, "u", "ann", "ann@example.com", 0)
			f.ExpectWrite("admin", f.NewSuspension("ann@example.com"), statetest.Succeeded)
			f.RunWrite("admin", deletionFormat, "u")
			putActiveUser(f, "v", nickname, name, 0)
			expectKnownIssue(t, "the new user is admitted", !f.Machine.GetSummary().Access.IsSuspended(name))
		})
	}
}

// Ann and Bob are two humans. The same writes rename one human by a creation and a deletion.
func TestKnownIssueCorrectionAfterADeletionKeepsALeaversLinkWorking(t *testing.T) {
	f := statetest.NewFixture(t)
	f.IssueGrant("ann-key", time.Hour)
	runDirectorySteps(f, "create ann 1, create bob 1, link ann ann-key, delete ann, correct bob 2")
	expectKnownIssue(t, "the leaver's certificate is allowed", hasAccess(f, "ann-key"))
}

// Format 5 does not record which subjects of a person an admin has linked.
func TestKnownIssuePersonFromFormat5KeepsALeaversLinkWorking(t *testing.T) {
	f := statetest.NewFixtureOfFormat(t, migration.Format5)
	f.IssueGrant("ann-key", time.Hour)
	putActiveUser(f, "u", "100001", "ann", 0)
	putActiveUser(f, "v", "100001", "bob", 0)
	f.RunWrite("admin", linkFormat, "ann", "ann-key")
	f.RaiseFormat(migration.Format6)
	putActiveUser(f, "v", "100002", "bob", 1)
	putInactiveUser(f, "u", "100001", "ann", 1)
	expectKnownIssue(t, "the leaver's certificate is allowed", hasAccess(f, "ann-key"))
}

func TestKnownIssueUsersStayOnePersonAfterACorrection(t *testing.T) {
	for name, test := range map[string]struct {
		format migration.Format
		steps  string
	}{
		"deleted user":        {migration.Format6, "create ann 1, create cal 1, delete cal"},
		"unconfirmed user":    {migration.Format6, "create ann 1, deactivate ann, activate ann"},
		"another external ID": {migration.Format6, "create ann 1, create cal 3, link ann cal"},
		"person of format 5":  {migration.Format5, "create ann 1"},
	} {
		t.Run(name, func(t *testing.T) {
			f := statetest.NewFixtureOfFormat(t, test.format)
			putActiveUser(f, "v", "100001", "bob", 0)
			runDirectorySteps(f, test.steps)
			if test.format < migration.Format6 {
				f.RaiseFormat(migration.Format6)
			}
			putActiveUser(f, "v", "100002", "bob", 1)
			f.IssueGrant("bob", time.Hour)
			f.ExpectWrite("admin", f.NewSuspension("ann"), statetest.Succeeded)
			expectKnownIssue(t, "the other user has lost its grant", !hasAccess(f, "bob"))
		})
	}
}

// The admin confirms that the entry has the same holder, which does not make it the earlier holder of "main".
func TestKnownIssueReturnUnderAnOffboardedLinkRestoresTheLeaversRoles(t *testing.T) {
	f := statetest.NewFixture(t)
	f.ExpectWrite("admin", f.NewAddRole("main", "auditor"), statetest.Succeeded)
	runDirectorySteps(f, leaverSteps+"deactivate old, create new 3, deactivate new, return new main, confirm main RETURNING")
	expectKnownIssue(t, "the employee has the leaver's role", len(f.Machine.GetSummary().Access.ListBindings("main")) > 0)
}

func TestKnownIssueDeletionOfAStagedAccountKeepsItsLinksSuspended(t *testing.T) {
	f := statetest.NewFixture(t)
	runDirectorySteps(f, "link ann key, stage ann 1, stage new 1, delete ann, activate new")
	expectKnownIssue(t, "the certificate stays suspended", f.Machine.GetSummary().Access.IsSuspended("key"))
}

func TestKnownIssueLinkLosesTheExternalIDOfADeletedUserWhoseNameWasReused(t *testing.T) {
	f := statetest.NewFixture(t)
	runDirectorySteps(f, "link old key, create old 1, delete old, create old 2, create new 3, deactivate new, link new key, "+
		"suspend key, create back 1")
	expectKnownIssue(t, "the returning user escapes its suspension", !f.Machine.GetSummary().Access.IsSuspended("back"))
}

// Both users are one human. The same writes delete a leaver and correct a colleague's external ID.
func TestKnownIssueLinkOfAReplacedUserStaysSuspendedAfterACorrection(t *testing.T) {
	f := statetest.NewFixture(t)
	runDirectorySteps(f, "link ann key, create ann 1, create new 1, delete ann, correct new 2, suspend new, reinstate new")
	expectKnownIssue(t, "the certificate stays suspended", f.Machine.GetSummary().Access.IsSuspended("key"))
}
