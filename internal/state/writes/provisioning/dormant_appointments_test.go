package provisioning_test

import (
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

const (
	ordersEntitlementFormat = `create_entitlement {entitlement {name: "orders" resource: "orders" actions: "read" %s}}`
	ordersIssuerFormat      = `add_role {%s role: "issuer" scopes: "orders" max_ttl {seconds: 3600}}`
)

// reactivateAsPossibleNewHire deactivates and activates the user "u", which makes the rights of "ann" dormant.
func reactivateAsPossibleNewHire(f *statetest.Fixture) {
	f.Helper()
	f.AdvanceTime(time.Minute)
	f.RunWrite("admin", statetest.Deactivation)
	putActiveUser(f, "u", "", "ann", 2)
	f.AdvanceTime(time.Minute)
	testutil.RequireEqual(f, "count of dormant rights", len(getPerson(f, "ann").DormantRights), 1)
}

// runWithAndWithoutDormancyRule passes a state in which "ann" is an active user, and whether it has DormancyCoversEveryAppointment.
func runWithAndWithoutDormancyRule(t *testing.T, test func(f *statetest.Fixture, hasRule bool)) {
	for _, format := range []migration.Format{migration.Format5, migration.Format6} {
		t.Run(fmt.Sprint("format-", format), func(t *testing.T) {
			f := statetest.NewFixtureOfFormat(t, format)
			putActiveUser(f, "u", "", "ann", 0)
			test(f, format.HasRule(migration.DormancyCoversEveryAppointment))
		})
	}
}

func expectOrdersAccess(f *statetest.Fixture, subject string, expected bool) {
	f.Helper()
	testutil.RequireEqual(f, "access of "+subject, f.DecideCheck(subject, "orders").Reason == pb.Reason_ALLOWED, expected)
}

func TestNextHolderOfANameIsNoDelegate(t *testing.T) {
	confirmAs := func(identity string) func(*statetest.Fixture) {
		return func(f *statetest.Fixture) {
			reactivateAsPossibleNewHire(f)
			f.RunWrite("admin", `confirm_person {subject: "ann" identity: %s}`, identity)
		}
	}
	for name, changeHolder := range map[string]func(*statetest.Fixture){
		"reuse": func(f *statetest.Fixture) {
			f.RunWrite("admin", deletionFormat, "u")
			putActiveUser(f, "v", "", "ann", 0)
		},
		"dormancy": reactivateAsPossibleNewHire, "new hire": confirmAs("NEW_HIRE"), "return": confirmAs("RETURNING"),
	} {
		for _, delegate := range []string{"ann", "Ann"} {
			t.Run(name+"/"+delegate, func(t *testing.T) {
				runWithAndWithoutDormancyRule(t, func(f *statetest.Fixture, hasRule bool) {
					f.RunWrite("admin", ordersEntitlementFormat, fmt.Sprintf(`requesters {subjects: "bob"} delegates: %q`, delegate))
					changeHolder(f)
					request := f.ExpectWrite("bob", f.NewRequest("orders"), statetest.Succeeded).Request
					f.ApplyWrites("bob",
						f.ParseWrite(`delegate {parent_grant_id: %q subject: %q resource: "orders" actions: "read"}`, request.GrantId, delegate))
					expectOrdersAccess(f, delegate, !hasRule || name == "return")
				})
			})
		}
	}
}

func TestDormantRequesterKeepsNoAccessOfANewHire(t *testing.T) {
	runWithAndWithoutDormancyRule(t, func(f *statetest.Fixture, hasRule bool) {
		source := f.RunWrite("admin", ordersEntitlementFormat, `requesters {subjects: ["ann", "bob"] groups: "team"}`).Entitlement
		reactivateAsPossibleNewHire(f)
		newHire := issueCertificate(f, "ann", "team")
		newHire.IssuedUnixNanos = int64(f.Now)
		f.ExpectWriteBy(newHire, f.NewRequest("orders"), statetest.Succeeded)
		f.ExpectWrite("admin", f.NewUpdate(source, func(updated *pb.Entitlement) { updated.Requesters.Groups = nil }), statetest.Succeeded)
		expectOrdersAccess(f, "ann", !hasRule)
	})
}

func TestDormantRequesterKeepsNoAccessBeyondTheMembershipOfANewHire(t *testing.T) {
	runWithAndWithoutDormancyRule(t, func(f *statetest.Fixture, _ bool) {
		f.RunWrite("admin", `create_group {group: "team"}`)
		f.RunWrite("admin", ordersEntitlementFormat, `requesters {subjects: "ann" stored_groups: "team"}`)
		reactivateAsPossibleNewHire(f)
		f.RunWrite("admin", `add_member {group: "team" subject: "ann" ttl {seconds: 3600}}`)
		newHire := issueCertificate(f, "ann")
		newHire.IssuedUnixNanos = int64(f.Now)
		f.ExpectWriteBy(newHire, f.NewRequest("orders"), statetest.Succeeded)
		f.RunWrite("admin", `remove_member {group: "team" subject: "ann"}`)
		expectOrdersAccess(f, "ann", false)
	})
}

func TestDormantEntitlementGrantsNothingOnceTheNewHolderIsAnIssuer(t *testing.T) {
	runWithAndWithoutDormancyRule(t, func(f *statetest.Fixture, hasRule bool) {
		f.RunWrite("admin", ordersIssuerFormat, `subject: "ann"`)
		f.ExpectWriteBy(issueCertificate(f, "ann"), f.ParseWrite(ordersEntitlementFormat, `requesters {subjects: "bob"}`), statetest.Succeeded)
		reactivateAsPossibleNewHire(f)
		f.ExpectWrite("bob", f.NewRequest("orders"), apierror.FailedPrecondition)
		f.RunWrite("admin", ordersIssuerFormat, `subject: "ann"`)
		f.ApplyWrites("bob", f.NewRequest("orders"))
		expectOrdersAccess(f, "bob", !hasRule)
	})
}
