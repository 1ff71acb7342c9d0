package elevation_test

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

func TestIssuerEndsNoAccessOutsideItsScopesThroughANarrowedEntitlement(t *testing.T) {
	for _, test := range []struct {
		format            migration.Format
		requestedResource string
		delay             time.Duration
		caller, expected  string
	}{
		{migration.Format5, "db/payments", 0, "bob", statetest.Succeeded},
		{migration.Format6, "db/payments", 0, "bob", apierror.PermissionDenied},
		{migration.Format6, "db/payments", 0, "admin", statetest.Succeeded},
		{migration.Format6, "db/payments", time.Hour, "bob", statetest.Succeeded},
		{migration.Format6, "db/orders/1", 0, "bob", statetest.Succeeded},
	} {
		f := statetest.NewFixtureOfFormat(t, test.format)
		f.RunWrite("admin", `add_role {subject: "bob" role: "issuer" scopes: "db/orders/**" max_ttl {seconds: 86400}}`)
		entitlement := f.RunWrite("admin", `create_entitlement {entitlement {name: "db" resource: "db/**" actions: "read"
			requesters {subjects: ["alice", "carol"]} required_approvals: 0 max_ttl {seconds: 3600}}}`).Entitlement
		f.RunWrite("alice", `request_access {entitlement: "db" resource: %q justification: "x" ttl {seconds: 900}}`, test.requestedResource)
		narrowing := f.NewUpdate(entitlement, func(updated *pb.Entitlement) { updated.Resource = "db/orders/**" })
		entitlement = f.ExpectWrite("admin", narrowing, statetest.Succeeded).Entitlement
		f.AdvanceTime(test.delay)
		if test.expected != statetest.Succeeded {
			removal := f.NewUpdate(entitlement, func(updated *pb.Entitlement) { updated.Requesters.Subjects = []string{"carol"} })
			f.ExpectWrite(test.caller, removal, test.expected, "outside the scopes")
		}
		f.ExpectWrite(test.caller, f.ParseWrite(`revoke_entitlement {entitlement: "db"}`), test.expected)
	}
}

func TestIssuerEndsNoDelegationOutsideItsScopesByRemovingADelegate(t *testing.T) {
	for resource, expected := range map[string]string{"db/payments": apierror.PermissionDenied, "db/orders/1": statetest.Succeeded} {
		f := statetest.NewFixture(t)
		f.RunWrite("admin", `add_role {subject: "bob" role: "issuer" scopes: "db/orders/**" max_ttl {seconds: 86400}}`)
		entitlement := f.RunWrite("admin", `create_entitlement {entitlement {name: "db" resource: "db/**" actions: "read"
			requesters {subjects: "alice"} delegates: "bot"}}`).Entitlement
		parent := f.RunWrite("alice", `request_access {entitlement: "db" justification: "x"}`).Grant
		f.RunWrite("alice", `delegate {parent_grant_id: %q subject: "bot" resource: %q actions: "read"}`, parent.GrantId, resource)
		narrowing := f.NewUpdate(entitlement, func(updated *pb.Entitlement) { updated.Resource = "db/orders/**" })
		entitlement = f.ExpectWrite("admin", narrowing, statetest.Succeeded).Entitlement
		f.ExpectWrite("bob", f.NewUpdate(entitlement, func(updated *pb.Entitlement) { updated.Delegates = nil }), expected)
	}
}
