package provisioning_test

import (
	"errors"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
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

func TestKnownIssueUnlinkedCertificateApprovesTheRequestOfASignIn(t *testing.T) {
	f := statetest.NewFixture(t)
	f.ExpectWrite("admin", f.NewEntitlement("docs", 1), statetest.Succeeded)
	request := f.ExpectWriteBy(newTokenCaller("alice", oktaID), f.NewRequest("docs"), statetest.Succeeded).Request
	certificate := statetest.NewCaller("bob")
	certificate.CertificateSerial = "1"
	result := f.ApplyEntry(f.NewEntry(certificate, f.NewApproval(request))).Results[0].Writes[0]
	expectKnownIssue(t, "a certificate whose holder no admin has named approves a token's request", result.Error == nil)
}

func TestKnownIssueRecreatedUserWithANicknameEscapesItsSuspension(t *testing.T) {
	f := statetest.NewFixture(t)
	putActiveUser(f, "u", "ann", "ann@example.com", 0)
	f.ExpectWrite("admin", f.NewSuspension("ann@example.com"), statetest.Succeeded)
	f.RunWrite("admin", deletionFormat, "u")
	putActiveUser(f, "v", "ann", "ann.lee@example.com", 0)
	isAdmitted := !f.Machine.GetSummary().Access.IsSuspended("ann.lee@example.com")
	expectKnownIssue(t, "a new user with the nickname of a suspended one is neither suspended nor unconfirmed",
		isAdmitted && len(listPeople(f, &pb.ListPeopleRequest{UnconfirmedOnly: true})) == 0)
}

func TestKnownIssueSuspensionMissesATokenSubjectThatNeverRequestedAccess(t *testing.T) {
	f := statetest.NewFixture(t)
	putActiveUser(f, "u", oktaID, "ann", 0)
	parent := f.IssueGrant("new", time.Hour)
	f.ExpectWriteBy(newTokenCaller("new", oktaID), f.NewDelegation(parent, "bot"), statetest.Succeeded)
	f.ExpectWrite("admin", f.NewSuspension("ann"), statetest.Succeeded)
	expectKnownIssue(t, "the subject of the token keeps its grant", f.DecideCheck("new", "docs/a").Reason == pb.Reason_ALLOWED)
}

func TestKnownIssueUsersStayOnePersonAfterACorrectedExternalID(t *testing.T) {
	f := statetest.NewFixture(t)
	putActiveUser(f, "u", "100001", "ann", 0)
	putActiveUser(f, "v", "100001", "bob", 0)
	putActiveUser(f, "v", "100002", "bob", 1)
	expectKnownIssue(t, "both users are still one person", getPerson(f, "ann").PersonId == getPerson(f, "bob").PersonId)
}

func TestKnownIssueUserWithManyUnconfirmedActivationsCannotBeActivated(t *testing.T) {
	f := statetest.NewFixture(t)
	for index := range 33 {
		putActiveUser(f, "u", "", "ann", 2*index)
		f.RunWrite("admin", statetest.Deactivation)
	}
	result := f.ApplyWrites("admin", f.ParseWrite(statetest.PutUserFormat, "u", "ann", 66))[0]
	expectKnownIssue(t, "the activation is refused", result.Error != nil)
}
