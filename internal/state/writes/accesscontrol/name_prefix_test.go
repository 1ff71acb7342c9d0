package accesscontrol_test

import (
	"testing"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

const tenantRoleFormat = `add_role {subject: %q role: "auditor" scopes: %q name_prefix: %q}`

func TestTenantGetsNoNamesOfAnother(t *testing.T) {
	type tenant struct{ scope, prefix string }
	for _, test := range []struct {
		first, second tenant
		isOverlap     bool
	}{
		{tenant{"acme/**", "acme-"}, tenant{"acme-eu/**", "acme-eu-"}, true},
		{tenant{"acme/**", "acme."}, tenant{"eu/**", "acme.eu.west/"}, true},
		{tenant{"acme/us/**", "acme."}, tenant{"acme/**", "acme.eu."}, true},
		{tenant{"acme/**", "acme."}, tenant{"acme/eu/**", "acme.eu."}, false},
		{tenant{"acme/**", "acme."}, tenant{"acme-eu/**", "acme-eu."}, false},
		{tenant{"acme/**", "acme."}, tenant{"billing/**", "acme."}, false},
		{tenant{"a/**", "customer.a."}, tenant{"b/**", "customer.b."}, false},
	} {
		for _, format := range []migration.Format{migration.Format5, migration.Format6} {
			for _, pair := range [][2]tenant{{test.first, test.second}, {test.second, test.first}} {
				f, expected := statetest.NewFixtureOfFormat(t, format), statetest.Succeeded
				if test.isOverlap && format == migration.Format6 {
					expected = apierror.FailedPrecondition
				}
				f.RunWrite("admin", tenantRoleFormat, "alice", pair[0].scope, pair[0].prefix)
				f.ExpectWrite("admin", f.ParseWrite(tenantRoleFormat, "bob", pair[1].scope, pair[1].prefix), expected)
				f.RunWrite("admin", `remove_role {subject: "alice" role: "auditor"}`)
				f.RunWrite("admin", tenantRoleFormat, "bob", pair[1].scope, pair[1].prefix)
			}
		}
	}
}

func TestNestedTenantStaysWithinTheScopesOfItsParent(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", tenantRoleFormat, "parent", "acme/**", "acme.")
	f.RunWrite("admin", tenantRoleFormat, "child", "acme/eu/**", "acme.eu.")
	// The scopes of all bindings with one prefix are those of the tenant.
	f.RunWrite("admin", tenantRoleFormat, "parent-api", "acme/api/**", "acme.")
	f.ExpectWrite("admin", f.ParseWrite(tenantRoleFormat, "child", "billing/**", "acme.eu."), apierror.FailedPrecondition)
}
