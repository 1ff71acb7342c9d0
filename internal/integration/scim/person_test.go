package scim

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
)

func (f *fixture) confirmAlice(identity string) {
	f.Helper()
	f.runWrite("admin", `confirm_person {subject: "user:alice" identity: %s}`, identity)
}

func (f *fixture) expectAuthority(refusal string) {
	f.Helper()
	for _, write := range privilegedWrites {
		testutil.RequireEqual(f, "refusal of "+write, f.tryWrite("user:alice", "%s", write), refusal)
	}
}

func formatRename(userName string) string { return fmt.Sprintf(renameFormat, userName) }

// uncertainReturns has the requests that a provider sends alike for a returning person and for a new hire.
var uncertainReturns = map[string][]string{
	"same externalId":     {deactivation, activation},
	"renamed in between":  {deactivation, formatRename("first"), formatRename("alice"), activation},
	"new nickname":        {deactivation, activation + "," + newNickname},
	"nickname first":      {deactivation, newNickname, activation},
	"nickname last":       {deactivation, activation, newNickname},
	"another letter case": {deactivation, activation + "," + formatRename("Alice")},
	"soft deletion":       {deactivation + "," + formatRename("deleted"), activation + "," + formatRename("alice")},
	"twice":               {deactivation, activation, deactivation, activation},
	"name regained later": {formatRename("former"), deactivation, activation, formatRename("alice")},
}

var newNickname = fmt.Sprintf(externalIDFormat, "alice.lee")

func TestRightsOfAnActivatedUserWaitForAnAdmin(t *testing.T) {
	for name, patches := range uncertainReturns {
		for identity, refusal := range map[string]string{"RETURNING": "", "NEW_HIRE": apierror.PermissionDenied} {
			t.Run(name+"/"+identity, func(t *testing.T) {
				runOnBothOrigins(t, func(f *fixture) {
					f.grantAuthority()
					for _, patch := range patches {
						f.patchResource(f.alice, "%s", patch)
					}
					f.runWrite("admin", `add_group_admin {group: "dba" subject: "other"}`)
					f.expectAuthority(apierror.PermissionDenied)
					f.runWrite("x", "%s", privilegedWrites[2])
					if name == "twice" {
						f.confirmAlice("RETURNING") // This decides only the second activation.
						f.expectAuthority(apierror.PermissionDenied)
					}
					f.confirmAlice(identity)
					f.expectAuthority(refusal)
				})
			})
		}
	}
}

func TestRightsThatAnAdminGivesAfterTheActivationApplyAtOnce(t *testing.T) {
	f := newFixture(t)
	f.patchResource(f.alice, deactivation)
	f.patchResource(f.alice, activation)
	f.grantAuthority()
	f.expectAuthority("")
	f.confirmAlice("NEW_HIRE")
	f.expectAuthority("")
}

func TestFirstActivationOfAUserNeedsNoConfirmation(t *testing.T) {
	f := newFixture(t)
	bob := "Users/" + f.createResource("Users", `{"userName": "bob", "externalId": "bob", "active": false}`)
	f.runWrite("admin", `add_role {subject: "user:bob" role: "auditor"}`)
	f.patchResource(bob, deactivation+","+externalIDFormat, "robert")
	f.patchResource(bob, activation)
	f.expectAuditorRole("bob", true)
}

func TestAnotherGeneratedIDIsANewHireWithoutAConfirmation(t *testing.T) {
	f := newFixture(t)
	f.patchResource(f.alice, externalIDFormat, "00uid4BxXw6I6TV4m0g3")
	f.grantAuthority()
	f.patchResource(f.alice, deactivation)
	f.patchResource(f.alice, activation)
	f.patchResource(f.alice, externalIDFormat, "00ub0oNGTSWTBKOLGLNR")
	f.expectAuthority(apierror.PermissionDenied)
	refusal := f.tryWrite("admin", `confirm_person {subject: "user:alice" identity: RETURNING}`)
	testutil.RequireEqual(t, "refusal of the confirmation", refusal, apierror.NotFound)
}

func TestConfirmationRestoresOnlyTheGroupsThatTheProviderHasNotTaken(t *testing.T) {
	for name, removeMember := range map[string]func(*fixture){
		"kept":        nil,
		"removal":     offboardings["member removal"],
		"replacement": func(f *fixture) { f.expectResponse(http.StatusOK, http.MethodPut, f.sre, `{"displayName": "sre"}`) },
		"all removed": func(f *fixture) { f.patchResource(f.sre, `{"op": "remove", "path": "members"}`) },
		"by an admin": func(f *fixture) { f.runWrite("admin", `remove_member {group: "sre" subject: "user:alice"}`) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.patchResource(f.alice, deactivation)
			f.patchResource(f.alice, "%s", activation+","+newNickname)
			f.expectAccess("alice", false)
			if removeMember != nil {
				removeMember(f)
			}
			f.confirmAlice("RETURNING")
			f.expectAccess("alice", removeMember == nil)
		})
	}
}

func TestSuspensionFollowsAnExternalIDUnlessItIsANickname(t *testing.T) {
	for _, test := range []struct {
		externalID, suspended, created string
		isSamePerson                   bool
	}{
		{"kim", "kim@a.example", "kim@c.example", false},
		{"Kim2", "kim@a.example", "kim.lee@a.example", false},
		{"jsmith", "john.smith@a.example", "jane.smith@a.example", false},
		{"bobby", "robert@a.example", "roberta@c.example", false},
		{"123456", "123456@a.example", "123456@c.example", false},
		{"00uid4BxXw6I6TV4m0g3", "kim@a.example", "lee@c.example", true},
		{"f81d4fae-7dec-11d0-a765-00a0c91e6bf6", "kim@a.example", "lee@c.example", true},
		{"employee-7", "kim@a.example", "lee@a.example", true},
	} {
		for _, isDeleted := range []bool{false, true} {
			f := newFixture(t)
			const userFormat = `{"userName": %q, "externalId": %q}`
			path := "Users/" + f.createResource("Users", userFormat, test.suspended, test.externalID)
			f.runWrite("admin", `suspend_subject {subject: "user:%s"}`, test.suspended)
			if isDeleted {
				f.deleteResource(path)
			}
			f.createResource("Users", userFormat, test.created, test.externalID)
			// A creation with a suspended user's nickname in its domain can be a rename, which deletes that user before or after.
			f.expectSuspension(test.created, test.isSamePerson || strings.HasSuffix(test.created, "@a.example"))
		}
	}
}

func TestSubjectThatWasSuspendedBeforeFormat4WaitsForAnAdminAtItsFirstProvisioning(t *testing.T) {
	for identity, isSamePerson := range map[string]bool{"RETURNING": true, "NEW_HIRE": false} {
		f := newFormat3Fixture(t)
		isReused := func() bool { return f.machine.GetSummary().Access.GetReuse("user:bob").Index != 0 }
		f.runWrite("admin", `add_role {subject: "user:bob" role: "auditor"}`)
		f.runWrite("admin", `suspend_subject {subject: "user:bob"}`)
		f.raiseFormat()
		f.createResource("Users", `{"userName": "bob"}`)
		f.runWrite("admin", `reinstate_subject {subject: "user:bob"}`)
		testutil.RequireEqual(t, "earlier credentials are refused before the decision", isReused(), false)
		f.expectAuditorRole("bob", false)
		f.runWrite("admin", `confirm_person {subject: "user:bob" identity: %s}`, identity)
		f.expectAuditorRole("bob", isSamePerson)
		testutil.RequireEqual(t, "earlier credentials are refused after "+identity, isReused(), !isSamePerson)
	}
}
