package provisioning_test

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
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

// A new user with a leaver's name stays a delegate of the entitlements that named the leaver.
func TestKnownIssueNewUserWithAReusedNameStaysADelegate(t *testing.T) {
	f := statetest.NewFixture(t)
	putActiveUser(f, "u", "00u11111aaaaaaaaaaaa", "ann", 0)
	f.RunWrite("admin", ordersEntitlementFormat, `requesters {subjects: "bob"} delegates: "ann"`)
	f.RunWrite("admin", deletionFormat, "u")
	putActiveUser(f, "v", "00u22222bbbbbbbbbbbb", "ann", 0)
	request := f.ExpectWrite("bob", f.NewRequest("orders"), statetest.Succeeded).Request
	f.ApplyWrites("bob", f.ParseWrite(`delegate {parent_grant_id: %q subject: "ann" resource: "orders" actions: "read"}`, request.GrantId))
	expectKnownIssue(t, "the new user receives a delegation", f.DecideCheck("ann", "orders").Reason == pb.Reason_ALLOWED)
}

// A leaver's dormant name among the requesters keeps the new holder's access after an update removes its group.
func TestKnownIssueDormantRequesterKeepsTheAccessOfANewHire(t *testing.T) {
	f := statetest.NewFixture(t)
	putActiveUser(f, "u", "", "ann", 0)
	source := f.RunWrite("admin", ordersEntitlementFormat, `requesters {subjects: ["ann", "bob"] groups: "team"}`).Entitlement
	reactivateAsPossibleNewHire(f)
	newHire := issueCertificate(f, "ann", "team")
	newHire.IssuedUnixNanos = int64(f.Now)
	f.ExpectWriteBy(newHire, f.NewRequest("orders"), statetest.Succeeded)
	f.ExpectWrite("admin", f.NewUpdate(source, func(updated *pb.Entitlement) { updated.Requesters.Groups = nil }), statetest.Succeeded)
	expectKnownIssue(t, "the access outlasts the removal of the group", f.DecideCheck("ann", "orders").Reason == pb.Reason_ALLOWED)
}

// A leaver's dormant entitlement grants again once the new holder of the name gets the issuer role.
func TestKnownIssueDormantEntitlementGrantsOnceTheNewHolderIsAnIssuer(t *testing.T) {
	f := statetest.NewFixture(t)
	putActiveUser(f, "u", "", "ann", 0)
	f.RunWrite("admin", ordersIssuerFormat, `subject: "ann"`)
	f.ExpectWriteBy(issueCertificate(f, "ann"), f.ParseWrite(ordersEntitlementFormat, `requesters {subjects: "bob"}`), statetest.Succeeded)
	reactivateAsPossibleNewHire(f)
	f.ExpectWrite("bob", f.NewRequest("orders"), apierror.FailedPrecondition)
	f.RunWrite("admin", ordersIssuerFormat, `subject: "ann"`)
	f.ApplyWrites("bob", f.NewRequest("orders"))
	expectKnownIssue(t, "the dormant entitlement grants", f.DecideCheck("bob", "orders").Reason == pb.Reason_ALLOWED)
}

// The dormant entitlement of a leaver who was an issuer through a certificate's group grants once the user is activated again.
func TestKnownIssueDormantEntitlementOfAGroupIssuerGrantsAfterAnActivation(t *testing.T) {
	f := statetest.NewFixture(t)
	putActiveUser(f, "u", "", "ann", 0)
	f.RunWrite("admin", ordersIssuerFormat, `group: "leads"`)
	expectWriteOfLead(f, "ann", f.ParseWrite(ordersEntitlementFormat, `requesters {subjects: "bob"}`), statetest.Succeeded)
	reactivateAsPossibleNewHire(f)
	f.ApplyWrites("bob", f.NewRequest("orders"))
	expectKnownIssue(t, "the dormant entitlement grants", f.DecideCheck("bob", "orders").Reason == pb.Reason_ALLOWED)
}
