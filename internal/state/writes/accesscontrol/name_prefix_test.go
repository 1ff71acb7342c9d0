package accesscontrol_test

import (
	"errors"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

const (
	tenantRoleFormat = `add_role {subject: %q role: "issuer" scopes: %q name_prefix: %q max_ttl {seconds: 3600}}`
	joinFormat       = `add_member {group: %q subject: "outer" ttl {seconds: 60}}`
)

func TestTenantGetsNoNamesOfAnother(t *testing.T) {
	for _, test := range []struct {
		outerScope, outerPrefix, innerScope, innerPrefix string
		isNested                                         bool
	}{
		{"acme/**", "acme-", "acme-eu/**", "acme-eu-", false},
		{"acme/**", "acme.", "eu/**", "acme.eu.west/", false},
		{"acme/us/**", "acme.", "acme/**", "acme.eu.", false},
		{"acme/**", "acme.", "acme/eu/**", "acme.eu.", true},
	} {
		expectedJoin, expectedRole := apierror.PermissionDenied, apierror.FailedPrecondition
		if test.isNested {
			expectedJoin, expectedRole = statetest.Succeeded, statetest.Succeeded
		}
		group := test.innerPrefix + "admins"
		upgraded := statetest.NewFixtureOfFormat(t, migration.Format5)
		upgraded.RunWrite("admin", tenantRoleFormat, "outer", test.outerScope, test.outerPrefix)
		upgraded.RunWrite("admin", tenantRoleFormat, "inner", test.innerScope, test.innerPrefix)
		upgraded.RunWrite("inner", `create_group {group: %q}`, group)
		upgraded.RunWrite("outer", joinFormat, group)
		upgraded.RaiseFormat(migration.Format6)
		upgraded.ExpectWrite("outer", upgraded.ParseWrite(joinFormat, group), expectedJoin)
		upgraded.ReopenMachine(state.Options{})
		upgraded.ExpectWrite("outer", upgraded.ParseWrite(joinFormat, group), expectedJoin)
		upgraded.RunWrite("outer", `create_group {group: %q}`, test.outerPrefix+"staff")
		// A tenant that has its own groups can have its role replaced.
		upgraded.RunWrite("admin", `remove_role {subject: "inner" role: "issuer"}`)
		upgraded.RunWrite("admin", tenantRoleFormat, "inner", test.innerScope, test.innerPrefix)

		fresh := statetest.NewFixture(t)
		fresh.RunWrite("admin", tenantRoleFormat, "outer", test.outerScope, test.outerPrefix)
		fresh.ExpectWrite("admin", fresh.ParseWrite(tenantRoleFormat, "inner", test.innerScope, test.innerPrefix), expectedRole)
	}
}

func TestNamesOfANestedTenantFollowTheCallersOwnScopes(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `add_role {subject: "gateway" role: "checker" scopes: "**" name_prefix: "acme."}`)
	for _, scope := range []string{"db/acme/eu/**", "web/acme/eu/**"} {
		f.RunWrite("admin", tenantRoleFormat, "inner", scope, "acme.eu.")
	}
	f.RunWrite("inner", `create_group {group: "acme.eu.admins"}`)
	f.RunWrite("admin", tenantRoleFormat, "outer", "db/acme/**", "acme.")
	f.ExpectRefusal("outer", apierror.PermissionDenied, joinFormat, "acme.eu.admins")
	f.RunWrite("admin", tenantRoleFormat, "outer", "web/acme/**", "acme.")
	f.RunWrite("outer", joinFormat, "acme.eu.admins")
	f.RunWrite("admin", `remove_role {subject: "outer" role: "issuer" scopes: "db/acme/**"}`)
	f.ExpectRefusal("outer", apierror.PermissionDenied, joinFormat, "acme.eu.admins")
}

func TestNestedTenantKeepsItsNamesWithoutItsRole(t *testing.T) {
	for name, removal := range map[string]string{
		"role":            `remove_role {subject: "inner" role: "issuer"}`,
		"uncovered scope": `remove_role {subject: "inner" role: "issuer" scopes: "acme-eu/**"}`,
	} {
		t.Run(name, func(t *testing.T) {
			f := statetest.NewFixture(t)
			for _, scope := range []string{"acme-eu/**", "acme/eu/**"} {
				f.RunWrite("admin", tenantRoleFormat, "inner", scope, "acme-eu-")
			}
			f.RunWrite("admin", tenantRoleFormat, "outer", "acme/**", "acme-")
			f.RunWrite("admin", `create_group {group: "acme-eu-admins"}`)
			f.RunWrite("admin", "%s", removal)
			for range 2 {
				f.ExpectRefusal("outer", apierror.PermissionDenied, joinFormat, "acme-eu-admins")
				f.ExpectRefusal("outer", apierror.PermissionDenied, `create_group {group: "acme-eu-staff"}`)
				f.ReopenMachine(state.Options{})
			}
			f.RunWrite("outer", `create_group {group: "acme-staff"}`)
			f.RunWrite("admin", tenantRoleFormat, "inner", "acme-eu/**", "acme-eu-")
			f.RunWrite("inner", joinFormat, "acme-eu-admins")
			f.RunWrite("admin", "%s", removal)
			f.ReopenMachine(state.Options{})
			f.ExpectRefusal("outer", apierror.PermissionDenied, joinFormat, "acme-eu-admins")
		})
	}
}

func TestFormerPrefixReturnsOnlyWithItsScopesOrToItsOuterTenant(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", tenantRoleFormat, "inner", "acme-eu/**", "acme-eu-")
	f.RunWrite("admin", `remove_role {subject: "inner" role: "issuer"}`)
	f.RunWrite("admin", tenantRoleFormat, "outer", "acme/**", "acme-")
	f.ExpectRefusal("admin", apierror.FailedPrecondition, tenantRoleFormat, "stranger", "other/**", "acme-eu-")
	f.RunWrite("admin", tenantRoleFormat, "outer", "acme/eu/**", "acme-eu-")
	f.RunWrite("outer", `create_group {group: "acme-eu-staff"}`)
}

func TestNewPrefixTakesNoNamesOfATenantWithoutItsRole(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", tenantRoleFormat, "outer", "acme/**", "acme-")
	f.RunWrite("outer", `create_group {group: "acme-eu-ops"}`)
	f.RunWrite("admin", `remove_role {subject: "outer" role: "issuer"}`)
	f.ExpectRefusal("admin", apierror.FailedPrecondition, tenantRoleFormat, "inner", "acme-eu/**", "acme-eu-")
	f.RunWrite("admin", tenantRoleFormat, "inner", "acme/eu/**", "acme-eu-")
}

func TestLostScopeOfAPresentTenantAdmitsNoNestedPrefix(t *testing.T) {
	f := statetest.NewFixture(t)
	for _, scope := range []string{"acme/**", "acme-eu/**"} {
		f.RunWrite("admin", tenantRoleFormat, "outer", scope, "acme-")
	}
	f.RunWrite("admin", `remove_role {subject: "outer" role: "issuer" scopes: "acme-eu/**"}`)
	f.ExpectRefusal("admin", apierror.FailedPrecondition, tenantRoleFormat, "inner", "acme-eu/**", "acme-eu-")
}

func TestKnownIssueLostScopeOfATenantWithoutARoleAdmitsANestedPrefix(t *testing.T) {
	f := statetest.NewFixture(t)
	for _, scope := range []string{"acme/**", "eu/**"} {
		f.RunWrite("admin", tenantRoleFormat, "outer", scope, "acme-")
	}
	f.RunWrite("outer", `create_group {group: "acme-eu-admins"}`)
	f.RunWrite("admin", `remove_role {subject: "outer" role: "issuer"}`)
	testutil.ExpectFailure(t, "the prefix is accepted", func() error {
		if f.Machine.GetSummary().Access.TenantNames.CheckNewPrefix("name_prefix", "acme-eu-", []string{"eu/**"}) == nil {
			return errors.New("the prefix is accepted, expected a refusal because it takes the group acme-eu-admins")
		}
		return nil
	})
}
