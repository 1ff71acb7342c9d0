package provisioning_test

import (
	"testing"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/wire"
)

const addMemberFormat = `add_member {group: %q subject: "erin" ttl {seconds: 60}}`

func TestProvisionerAdministersItsGroupsOnlyWithItsRole(t *testing.T) {
	f := statetest.NewFixture(t).ProvisionUser(1)
	f.RunWrite("scim", `create_group {group: "direct" admins {subjects: "scim"}}`)
	for _, group := range []string{"g0", "direct"} {
		membership := f.RunWrite("scim", addMemberFormat, group).Membership
		f.RunWrite("admin", `remove_role {subject: "scim" role: "provisioner"}`)
		f.RunWrite("admin", `add_group_admin {group: %q subject: "lead"}`, group)
		f.ReopenMachine(state.Options{})
		f.ExpectRefusal("scim", apierror.PermissionDenied, addMemberFormat, group)
		f.ExpectRefusal("scim", apierror.PermissionDenied, `renew {membership_id: %q ttl {seconds: 600}}`, membership.MembershipId)
		f.RunWrite("admin", `add_role {subject: "scim" role: "provisioner"}`)
		f.RunWrite("scim", addMemberFormat, group)
	}
}

func TestAppointmentByAnAdminNeedsNoRole(t *testing.T) {
	f := statetest.NewFixture(t).ProvisionUser(1)
	f.RunWrite("admin", `remove_role {subject: "scim" role: "provisioner"}`)
	f.RunWrite("admin", `add_group_admin {group: "g0" subject: "scim"}`)
	f.RunWrite("scim", addMemberFormat, "g0")

	f.RunWrite("admin", `add_role {subject: "lead" role: "admin"}`)
	f.RunWrite("lead", `create_group {group: "g1" admins {subjects: ["lead", "admin"]}}`)
	f.RunWrite("admin", statetest.PutGroupFormat, 1)
	f.RunWrite("admin", `remove_role {subject: "lead" role: "admin"}`)
	f.RunWrite("lead", addMemberFormat, "g1")
}

func TestGroupProvisionedInFormat2NeedsTheRoleFromFormat3(t *testing.T) {
	f := statetest.NewFormat1Fixture(t)
	f.ApplyEntry(&wire.LogEntry{ClusterFormat: uint32(migration.Format2)})
	f.RunWrite("admin", `add_role {subject: "scim" role: "provisioner"}`)
	f.RunWrite("scim", `create_group {group: "g0" admins {subjects: "scim"}}`)
	f.RunWrite("scim", statetest.PutGroupFormat, 0)
	f.RunWrite("admin", `remove_role {subject: "scim" role: "provisioner"}`)
	f.RunWrite("scim", addMemberFormat, "g0")
	f.ApplyEntry(&wire.LogEntry{ClusterFormat: uint32(migration.Format3)})
	f.ExpectRefusal("scim", apierror.PermissionDenied, addMemberFormat, "g0")
}
