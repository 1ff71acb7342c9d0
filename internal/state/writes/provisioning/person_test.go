package provisioning_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

const (
	linkFormat = `link_subject {subject: %q other_subject: %q}`
	oktaID     = "00uid4BxXw6I6TV4m0g3"
)

func newTokenCaller(subject, userID string) *wire.Caller {
	return &wire.Caller{Subject: subject, NotAfterUnixNanos: int64(model.MaxTime), UserIdDigests: [][]byte{model.HashUserID(userID)}}
}

func listPeople(f *statetest.Fixture, request *pb.ListPeopleRequest) []*pb.Person {
	f.Helper()
	response, err := f.NewReader().ListPeople(statetest.NewCaller("admin"), request)
	testutil.RequireNoError(f, err)
	return response.People
}

func getPerson(f *statetest.Fixture, subject string) *pb.Person {
	return listPeople(f, &pb.ListPeopleRequest{Subject: subject})[0]
}

// secondNames each make the second of two subjects a name of the person that has the first, and return the IDs in their tokens.
var secondNames = map[string]func(f *statetest.Fixture, first, second string) (firstID, secondID string){
	"link": func(f *statetest.Fixture, first, second string) (string, string) {
		f.RunWrite("admin", linkFormat, first, "third")
		f.RunWrite("admin", linkFormat, second, "third")
		return "a", "b"
	},
	"two users": func(f *statetest.Fixture, first, second string) (string, string) {
		putActiveUser(f, "u1", oktaID, first, 0)
		putActiveUser(f, "u2", oktaID, strings.ToUpper(second), 0)
		return "a", "b"
	},
	"former name": func(f *statetest.Fixture, first, second string) (string, string) {
		putActiveUser(f, "u", "", first, 0)
		putActiveUser(f, "u", "", second, 1)
		f.RunWrite("admin", `reinstate_subject {subject: %q overrides_offboarding: true}`, first)
		return "a", "b"
	},
	"token ID": func(*statetest.Fixture, string, string) (string, string) { return "a", "a" },
	"external ID": func(f *statetest.Fixture, first, _ string) (string, string) {
		putActiveUser(f, "u", oktaID, first, 0)
		return "a", oktaID
	},
}

func TestPersonCountsOnceInARequest(t *testing.T) {
	for name, addSecondName := range secondNames {
		t.Run(name, func(t *testing.T) {
			f := statetest.NewFixture(t)
			aliceID, bobID := addSecondName(f, "alice", "bob")
			f.ExpectWrite("admin", f.NewEntitlement("docs", 1), statetest.Succeeded)
			request := f.ExpectWriteBy(newTokenCaller("alice", aliceID), f.NewRequest("docs"), statetest.Succeeded).Request
			f.ExpectWriteBy(newTokenCaller("bob", bobID), f.NewApproval(request), apierror.PermissionDenied, "its own request")
			f.ExpectWriteBy(newTokenCaller("carol", "c"), f.NewApproval(request), statetest.Succeeded)

			f = statetest.NewFixture(t)
			bobID, carolID := addSecondName(f, "bob", "carol")
			request = f.RequestAccess(2)
			f.RunWrite("admin", `link_subject {subject: "alice" has_no_sign_in: true}`)
			f.ExpectWriteBy(newTokenCaller("bob", bobID), f.NewApproval(request), statetest.Succeeded)
			f.ExpectWriteBy(newTokenCaller("carol", carolID), f.NewApproval(request), apierror.FailedPrecondition, "already approved")
		})
	}
}

func TestLinkVoidsAnApprovalOfTheRequestersOtherSubject(t *testing.T) {
	f := statetest.NewFixture(t)
	request := f.RequestAccess(2)
	f.ExpectWrite("bob", f.NewApproval(request), statetest.Succeeded)
	f.RunWrite("admin", linkFormat, "alice", "bob")
	f.ExpectWrite("carol", f.NewApproval(request), statetest.Succeeded)
	f.ExpectState(request, pb.AccessRequest_PENDING)
}

func TestSuspensionAndReinstatementCoverEveryNameOfAPerson(t *testing.T) {
	for name, addSecondName := range secondNames {
		t.Run(name, func(t *testing.T) {
			f := statetest.NewFixture(t)
			aliceID, bobID := addSecondName(f, "alice", "bob")
			f.ExpectWrite("admin", f.NewEntitlement("docs", 1), statetest.Succeeded)
			request := f.ExpectWriteBy(newTokenCaller("alice", aliceID), f.NewRequest("docs"), statetest.Succeeded).Request
			f.ExpectWrite("admin", f.NewSuspension("alice"), statetest.Succeeded)
			for range 2 {
				f.ExpectWriteBy(newTokenCaller("bob", bobID), f.NewRequest("docs"), apierror.Unauthenticated, "suspended")
				f.ExpectWriteBy(newTokenCaller("carol", "c"), f.NewApproval(request), apierror.FailedPrecondition, "REVOKED")
				f.ReopenMachine(state.Options{})
			}
			f.RunWrite("admin", `reinstate_subject {subject: "alice" overrides_offboarding: %t}`, name == "former name")
			f.ExpectWriteBy(newTokenCaller("bob", bobID), f.NewRequest("docs"), statetest.Succeeded)
		})
	}
}

func TestSuspensionOfAnyNameEndsTheGrantsOfAllNames(t *testing.T) {
	for _, suspended := range []string{"oidc:Ann.Lee", "oidc:ANN.LEE", "oidc:ann", "oidc:ANN", "user:ann"} {
		f := statetest.NewFixture(t)
		for revision, name := range []string{"ann", "Ann.Lee"} {
			f.RunWrite("admin", `put_directory_entry {entry {kind: USER entry_id: "u" name: %q target: "oidc:%[1]s" active: true revision: %d}}`,
				name, revision)
		}
		f.RunWrite("admin", linkFormat, "oidc:ann.lee", "user:ann")
		holders := []string{"oidc:Ann.Lee", "oidc:ann.lee", "oidc:Ann.lee", "user:ann"}
		for _, subject := range append(holders, "user:Ann") {
			f.IssueGrant(subject, time.Hour)
		}
		f.ExpectWrite("admin", f.NewSuspension(suspended), statetest.Succeeded)
		for _, subject := range holders {
			f.ExpectCheck(subject, "docs/a", pb.Reason_REVOKED)
			expectAuthentication(f, subject, 0, false)
		}
		f.ExpectCheck("user:Ann", "docs/a", pb.Reason_ALLOWED)
		f.ExpectWrite("admin", f.NewReinstatement("oidc:Ann.Lee"), statetest.Succeeded)
		for _, subject := range holders {
			expectAuthentication(f, subject, 0, true)
		}
		expectAuthentication(f, "oidc:Ann", 0, false)
	}
}

func TestSuspensionOutsideSCIMIgnoresLetterCaseOnlyInAnEmailAddress(t *testing.T) {
	for subject, expected := range map[string]pb.Reason{"oidc:Ann@example.com": pb.Reason_REVOKED, "svc:Build": pb.Reason_ALLOWED} {
		f := statetest.NewFixture(t)
		f.IssueGrant(subject, time.Hour)
		f.ExpectWrite("admin", f.NewSuspension(strings.ToLower(subject)), statetest.Succeeded)
		f.ExpectCheck(subject, "docs/a", expected)
		expectAuthentication(f, subject, 0, expected == pb.Reason_ALLOWED)
		putActiveUser(f, "u", "", subject, 0)
		expectAuthentication(f, subject, 0, false)
	}
}

func TestLastAdminIsNotSuspendedUnderAnotherName(t *testing.T) {
	f := statetest.NewFixture(t)
	putActiveUser(f, "u", oktaID, "ann", 0)
	f.ExpectWriteBy(newTokenCaller("admin", oktaID), f.NewSuspension("ann"), apierror.FailedPrecondition, "last admin")
	f.RunWrite("admin", linkFormat, "ann", "admin")
	f.ExpectWrite("admin", f.NewSuspension("ann"), apierror.FailedPrecondition, "last admin")
	f.ExpectRefusal("admin", apierror.FailedPrecondition, statetest.Deactivation)
	f.RunWrite("admin", `unlink_subject {subject: "admin"}`)
	f.ExpectWrite("admin", f.NewSuspension("ann"), statetest.Succeeded)
}

func TestLinkedSubjectIsOffboardedUntilItsPersonIsConfirmed(t *testing.T) {
	for identity, isSamePerson := range map[string]bool{"RETURNING": true, "NEW_HIRE": false} {
		f := statetest.NewFixture(t)
		f.RunWrite("admin", linkFormat, "ann", "user:ann")
		personID := getPerson(f, "ann").PersonId
		putActiveUser(f, "u", "ann", "ann", 0)
		f.IssueGrant("user:ann", time.Hour)
		f.RunWrite("admin", statetest.Deactivation)
		f.ExpectCheck("user:ann", "docs/a", pb.Reason_REVOKED)
		putActiveUser(f, "u", "ann", "ann", 2)
		expectAuthentication(f, "user:ann", 0, false)
		f.AdvanceTime(time.Minute)
		f.RunWrite("admin", `confirm_person {subject: "user:ann" identity: %s}`, identity)
		expectAuthentication(f, "user:ann", 0, isSamePerson)
		expectAuthentication(f, "ann", 2*time.Minute, isSamePerson)
		expectAuthentication(f, "ann", time.Minute/2, true)
		testutil.RequireEqual(t, "the person ID is unchanged", getPerson(f, "ann").PersonId == personID, isSamePerson)
	}
}

func TestNewUserInheritsNoRoleOfALeaversLinkedSubject(t *testing.T) {
	f := statetest.NewFixture(t)
	putActiveUser(f, "u", "", "ann", 0)
	f.RunWrite("admin", linkFormat, "ann", "alias")
	f.ExpectWrite("admin", f.NewAddRole("alias", "auditor"), statetest.Succeeded)
	f.RunWrite("admin", statetest.Deactivation)
	putActiveUser(f, "v", "", "alias", 0)
	testutil.RequireEqual(t, "role count", len(f.Machine.GetSummary().Access.ListBindings("alias")), 0)
	expectAuthentication(f, "alias", time.Minute, false)
	expectAuthentication(f, "alias", 0, true)
}

func TestRemovedDormantRoleDoesNotReturn(t *testing.T) {
	f := statetest.NewFixture(t)
	putActiveUser(f, "u", "", "ann", 0)
	f.ExpectWrite("admin", f.NewAddRole("ann", "admin"), statetest.Succeeded)
	f.RunWrite("admin", `add_role {subject: "ann" role: "issuer" scopes: ["a", "b"] max_ttl {seconds: 60}}`)
	f.RunWrite("admin", statetest.Deactivation)
	putActiveUser(f, "u", "", "ann", 2)
	ann := statetest.NewCaller("ann")
	ann.IssuedUnixNanos = int64(f.Now)
	f.ExpectWriteBy(ann, f.ParseWrite(`confirm_person {subject: "ann" identity: RETURNING}`), apierror.PermissionDenied)
	roles, err := f.NewReader().ListRoles(ann, &pb.ListRolesRequest{Subject: "ann"})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "counts of active and dormant roles", [2]int{len(roles.Bindings), len(roles.DormantBindings)}, [2]int{0, 2})
	for _, role := range []string{`role: "admin"`, `role: "issuer" scopes: "a"`} {
		testutil.RequireEqual(t, "the removal matched", f.RunWrite("admin", `remove_role {subject: "ann" %s}`, role).Removal.Matched, true)
	}
	f.RunWrite("admin", `confirm_person {subject: "ann" identity: RETURNING}`)
	bindings := f.Machine.GetSummary().Access.ListBindings("ann")
	testutil.RequireEqual(t, "bindings", fmt.Sprint(len(bindings), len(bindings[0].Scopes), bindings[0].Scopes[0].Resource), "1 1b")
}

func TestLinkIsRefusedBeyondTheLimitAndAcrossASuspension(t *testing.T) {
	f := statetest.NewFixture(t)
	f.ExpectWrite("admin", f.NewSuspension("suspended"), statetest.Succeeded)
	f.ExpectRefusal("admin", apierror.FailedPrecondition, linkFormat, "ann", "suspended")
	f.ExpectRefusal("admin", apierror.FailedPrecondition, `unlink_subject {subject: "ann"}`)
	for index := range tables.MaxPersonSubjectCount - 1 {
		f.RunWrite("admin", linkFormat, "ann", fmt.Sprint("alias", index))
	}
	f.RunWrite("admin", linkFormat, "alias0", "alias1")
	f.ExpectRefusal("admin", apierror.LimitExceeded, linkFormat, "ann", "another")
}

func TestUpgradeExtendsEarlierSuspensionsToEveryLetterCase(t *testing.T) {
	const rename = `put_directory_entry {entry {kind: USER entry_id: "u" name: "aLice" target: "aLice" active: true revision: 1}}`
	for _, test := range []struct {
		format   migration.Format
		write    string
		expected pb.Reason
	}{
		{migration.Format3, `suspend_subject {subject: "Alice"}`, pb.Reason_REVOKED},
		{migration.Format3, statetest.Deactivation, pb.Reason_REVOKED},
		{migration.Format3, `deprovision {kind: USER entry_id: "u"}`, pb.Reason_REVOKED},
		{migration.Format4, `suspend_subject {subject: "aLice"}`, pb.Reason_REVOKED},
		{migration.Format3, rename, pb.Reason_ALLOWED},
	} {
		t.Run(test.write, func(t *testing.T) {
			f := statetest.NewFixtureOfFormat(t, test.format)
			putActiveUser(f, "u", "x", "Alice", 0)
			f.IssueGrant("alice", time.Hour)
			f.IssueGrant("ALICE", time.Hour)
			f.RunWrite("admin", "%s", test.write)
			expectAuthentication(f, "alice", 0, true)
			f.RaiseFormat(migration.Format5)
			isAudited := strings.Contains(f.QueryAudit("admin", &pb.QueryAuditRequest{Subject: "alice"}), "revoke_subject")
			testutil.RequireEqual(t, "a revocation is audited", isAudited, test.expected == pb.Reason_REVOKED)
			for _, subject := range []string{"alice", "ALICE"} {
				f.ExpectStoredCheck(subject, "docs/a", test.expected)
				expectAuthentication(f, subject, 0, test.expected == pb.Reason_ALLOWED)
			}
		})
	}
}

func TestFormerNameFromFormat4LeadsToItsPersonAfterTheUpgrade(t *testing.T) {
	f := statetest.NewFixtureOfFormat(t, migration.Format4)
	putActiveUser(f, "u", "", "ann", 0)
	putActiveUser(f, "u", "", "lee", 1)
	f.ExpectWrite("admin", f.NewAddRole("lee", "auditor"), statetest.Succeeded)
	f.RunWrite("admin", statetest.Deactivation)
	putActiveUser(f, "u", "", "lee", 3)
	testutil.RequireEqual(t, "role count after an activation in format 4", len(f.Machine.GetSummary().Access.ListBindings("lee")), 1)
	f.ExpectWrite("admin", f.NewSuspension("ann"), statetest.Succeeded)
	expectAuthentication(f, "lee", 0, true)
	f.RaiseFormat(migration.Format5)
	f.ExpectWrite("admin", f.NewSuspension("ann"), statetest.Succeeded)
	expectAuthentication(f, "lee", 0, false)
}

func TestUpgradeMakesOnePersonOfUsersThatShareAGeneratedID(t *testing.T) {
	for externalID, isSamePerson := range map[string]bool{oktaID: true, "ann": false} {
		f := statetest.NewFixtureOfFormat(t, migration.Format4)
		for _, name := range []string{"ann", "ann.admin", "ann.test"} {
			putActiveUser(f, name, externalID, name, 0)
		}
		f.RaiseFormat(migration.Format5)
		f.ExpectWrite("admin", f.NewSuspension("ann.admin"), statetest.Succeeded)
		expectAuthentication(f, "ann", 0, !isSamePerson)
		expectAuthentication(f, "ann.test", 0, !isSamePerson)
	}
}

func TestCorrectedExternalIDNoLongerIdentifiesItsUser(t *testing.T) {
	f := statetest.NewFixture(t)
	putActiveUser(f, "u", "100001", "ann", 0)
	putActiveUser(f, "u", "100002", "ann", 1)
	putActiveUser(f, "v", "100001", "bob", 0)
	f.ExpectWrite("admin", f.NewSuspension("ann"), statetest.Succeeded)
	expectAuthentication(f, "bob", 0, true)
}
