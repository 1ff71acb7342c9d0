package provisioning_test

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

const confirmationFormat = `confirm_person {subject: %q identity: %s}`

func expectRoleCount(f *statetest.Fixture, subject string, expected int) {
	f.Helper()
	testutil.RequireEqual(f, "role count of "+subject, len(f.Machine.GetSummary().Access.ListBindings(subject)), expected)
}

func TestReinstatementHasTheSameResultBeforeAndAfterAConfirmation(t *testing.T) {
	for identity, isSamePerson := range map[string]bool{"RETURNING": true, "NEW_HIRE": false} {
		writes := []string{`reinstate_subject {subject: "ann"}`, `confirm_person {subject: "ann" identity: ` + identity + `}`}
		for first := range writes {
			f := statetest.NewFixture(t)
			putActiveUser(f, "u", "ann", "ann", 0)
			f.RunWrite("admin", linkFormat, "ann", "user:ann")
			f.RunWrite("admin", `suspend_subject {subject: "ann"}`)
			f.RunWrite("admin", statetest.Deactivation)
			putActiveUser(f, "u", "ann", "ann", 2)
			f.RunWrite("admin", "%s", writes[first])
			expectAuthentication(f, "user:ann", 0, false)
			f.RunWrite("admin", "%s", writes[1-first])
			expectAuthentication(f, "ann", 0, true)
			expectAuthentication(f, "user:ann", 0, isSamePerson)
		}
	}
}

func TestConfirmationDecidesOnlyTheActivationThatTheAdminHasSeen(t *testing.T) {
	f := statetest.NewFixture(t)
	putActiveUser(f, "u", "", "ann", 0)
	for index, role := range []string{"admin", "checker"} {
		f.ExpectWrite("admin", f.NewAddRole("ann", role), statetest.Succeeded)
		f.RunWrite("admin", statetest.Deactivation)
		putActiveUser(f, "u", "", "ann", 2*index+2)
	}
	const format = `confirm_person {subject: "ann" identity: RETURNING activation_index: %d}`
	rights := getPerson(f, "ann").DormantRights
	f.ExpectRefusal("admin", apierror.FailedPrecondition, format, rights[0].Index)
	f.RunWrite("admin", format, rights[1].Index)
	f.ExpectRefusal("admin", apierror.FailedPrecondition, format, rights[1].Index)
	f.RunWrite("admin", confirmationFormat, "ann", "NEW_HIRE")
	expectRoleCount(f, "ann", 1)
	testutil.RequireEqual(t, "role", f.Machine.GetSummary().Access.ListBindings("ann")[0].Role, "checker")
}

func TestUnconfirmedActivationsAreLimitedInFormat5(t *testing.T) {
	f := statetest.NewFixtureOfFormat(t, migration.Format5)
	for index := range 33 {
		putActiveUser(f, "u", "", "ann", 2*index)
		f.RunWrite("admin", statetest.Deactivation)
	}
	f.ExpectRefusal("admin", apierror.LimitExceeded, statetest.PutUserFormat, "u", "ann", 66)
	f.RunWrite("admin", confirmationFormat, "ann", "RETURNING")
	putActiveUser(f, "u", "", "ann", 66)
}

func TestRolesFollowAUserThatWasRenamedWhileInactive(t *testing.T) {
	f := statetest.NewFixture(t)
	putActiveUser(f, "u", "", "ann", 0)
	f.ExpectWrite("admin", f.NewAddRole("ann", "auditor"), statetest.Succeeded)
	for index, name := range []string{"ann", "deleted", "lee"} {
		f.RunWrite("admin", `put_directory_entry {entry {kind: USER entry_id: "u" name: %q target: %[1]q revision: %d}}`, name, index+1)
	}
	testutil.RequireEqual(t, "unconfirmed count", len(listPeople(f, &pb.ListPeopleRequest{UnconfirmedOnly: true})), 0)
	putActiveUser(f, "u", "", "lee", 4)
	expectRoleCount(f, "lee", 0)
	f.RunWrite("admin", confirmationFormat, "lee", "RETURNING")
	expectRoleCount(f, "lee", 1)
}

func TestNewHireCanBecomeARequesterWhereTheLeaverWasAnApprover(t *testing.T) {
	f := statetest.NewFixture(t)
	putActiveUser(f, "u", "", "carol", 0)
	source := f.ExpectWrite("admin", f.NewEntitlement("docs", 1), statetest.Succeeded).Entitlement
	f.RunWrite("admin", statetest.Deactivation)
	putActiveUser(f, "u", "", "carol", 2)
	addRequester := func(updated *pb.Entitlement) {
		updated.Requesters.Subjects = append(updated.Requesters.Subjects, "carol")
	}
	f.ExpectWrite("admin", f.NewUpdate(source, addRequester), statetest.Succeeded)
	expectOnlyRequester := func() {
		carol := statetest.NewCaller("carol")
		carol.IssuedUnixNanos = int64(f.Now)
		f.ExpectWriteBy(carol, f.NewRequest("docs"), statetest.Succeeded)
		request := f.ExpectWrite("alice", f.NewRequest("docs"), statetest.Succeeded).Request
		f.ExpectWriteBy(carol, f.NewApproval(request), apierror.PermissionDenied)
	}
	expectOnlyRequester()
	f.RunWrite("admin", confirmationFormat, "carol", "NEW_HIRE")
	expectOnlyRequester()
}

func TestUnconfirmedUserDoesNotPreventTheOffboardingOfALinkedSubject(t *testing.T) {
	f := statetest.NewFixture(t)
	putActiveUser(f, "u", oktaID, "ann", 0)
	putActiveUser(f, "v", oktaID, "ann-admin", 0)
	f.RunWrite("admin", linkFormat, "ann", "user:ann")
	f.RunWrite("admin", statetest.Deactivation)
	putActiveUser(f, "u", oktaID, "ann", 2)
	expectAuthentication(f, "user:ann", 0, true)
	f.RunWrite("admin", `deprovision {kind: USER entry_id: "v"}`)
	expectAuthentication(f, "user:ann", 0, false)
}

func TestReactivatedUserHasNoGroupAndNoEarlierCredentialUntilItIsConfirmed(t *testing.T) {
	for identity, isSamePerson := range map[string]bool{"RETURNING": true, "NEW_HIRE": false} {
		runInFormats5And6(t, func(f *statetest.Fixture, hasRule bool) {
			f.ProvisionUser(1)
			f.RunWrite("scim", statetest.Deactivation)
			f.AdvanceTime(time.Hour)
			f.RunWrite("scim", statetest.PutUserFormat, "u", "dana", 2)
			expectRights := func(expected bool) {
				f.Helper()
				expectAuthentication(f, "dana", time.Hour, expected)
				expectAuthentication(f, "dana", 0, true)
				testutil.RequireEqual(f, "dana is assigned", len(f.OpenTables().GetAssignments("u").Groups) > 0, expected)
			}
			expectRights(!hasRule)
			if f.RunWrite("admin", confirmationFormat, "dana", identity); hasRule {
				expectRights(isSamePerson)
			}
		})
	}
}
