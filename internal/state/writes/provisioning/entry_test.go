package provisioning_test

import (
	"fmt"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/statetest"
)

func newProvisionerFixture(t *testing.T) *statetest.Fixture {
	f, _, _ := statetest.NewGroupFixture(t)
	f.RunWrite("admin", `add_role {subject: "scim" role: "provisioner"}`)
	return f
}

func TestProvisionerLiftsOnlyItsOwnSuspension(t *testing.T) {
	for _, suspenders := range [][]string{{"scim"}, {"admin"}, {"scim", "admin"}, {"admin", "scim"}} {
		f := newProvisionerFixture(t)
		for _, caller := range suspenders {
			f.RunWrite(caller, `suspend_subject {subject: "alice"}`)
		}
		f.RunWrite("scim", statetest.PutUserFormat, "1", "alice", 0)
		f.ExpectStoredCheck("alice", "docs/a", pb.Reason_REVOKED)
		testutil.RequireEqual(t, fmt.Sprint("suspended after ", suspenders), f.Machine.GetSummary().Access.IsSuspended("alice"),
			fmt.Sprint(suspenders) != "[scim]")
	}
}

func TestProvisionerControlsOnlyItsOwnGroups(t *testing.T) {
	f := newProvisionerFixture(t)
	for _, text := range []string{
		`add_member {group: "sre" subject: "x" ttl {seconds: 9}}`, `delete_group {group: "sre"}`,
		`add_group_admin {group: "sre" subject: "scim"}`,
		`grant {subject: "x" resource: "a" actions: "read" ttl {seconds: 9}}`, `add_role {subject: "x" role: "admin"}`,
		`reinstate_subject {subject: "x"}`,
		`create_group {group: "dba" admins {subjects: ["scim", "x"]}}`, `create_group {group: "dba" admins {groups: "scim"}}`,
	} {
		f.ExpectRefusal("scim", apierror.PermissionDenied, "%s", text)
	}
	f.ExpectRefusal("scim", apierror.FailedPrecondition, `suspend_subject {subject: "admin"}`)
	f.RunWrite("scim", `create_group {group: "dba" admins {subjects: "scim"}}`)
	f.RunWrite("scim", `delete_group {group: "dba"}`)
}

func TestDirectoryKeepsAttributesUnique(t *testing.T) {
	f := newProvisionerFixture(t)
	for id, name := range []string{"alice", "bob", "carol"} {
		f.RunWrite("scim", statetest.PutUserFormat, fmt.Sprint(id), name, 0)
	}
	f.ExpectRefusal("scim", apierror.FailedPrecondition, statetest.PutUserFormat, "3", "ALICE", 0)
	f.ExpectRefusal("scim", apierror.FailedPrecondition, statetest.PutUserFormat, "0", "alicia", 0)
	f.RunWrite("scim", statetest.PutUserFormat, "0", "alicia", 1)
	f.RunWrite("scim", statetest.PutUserFormat, "3", "alice", 0)
	for range 2 {
		f.RunWrite("scim", `delete_directory_entry {kind: USER entry_id: "1"}`)
	}
	request := &pb.ListDirectoryEntriesRequest{Kind: pb.DirectoryEntry_USER, Offset: 1, PageSize: 1}
	page, err := f.NewReader().ListDirectoryEntries(statetest.NewCaller("scim"), request)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "page", fmt.Sprint(page.TotalCount, len(page.Entries), " ", page.Entries[0].Name), "3 1 carol")
}
