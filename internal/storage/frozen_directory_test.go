package storage_test

import (
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/storage"
)

const (
	// The log entries and audit records that writeFrozenDirectory adds.
	directoryEntryCount  = 8
	directoryRecordCount = 11

	frozenUserFormat = `put_directory_entry {entry {kind: USER entry_id: %q name: %q target: %[2]q external_id: %q active: true revision: %d}}`
	frozenMemberIDs  = `{group_id: "team" member_kind: USER member_id: "renamed"}`
)

// writeFrozenDirectory stores each kind of key that format 3 adds to the directory.
func writeFrozenDirectory(t *testing.T, disk *storage.Disk) {
	runWrite := newFrozenWriter(t, disk, 1100)
	runWrite("scim", frozenUserFormat, "renamed", "first-name", "", 0)
	runWrite("scim", `put_directory_entry {entry {kind: GROUP entry_id: "team" name: "team" target: "provisioned" incomplete: true}}`)
	runWrite("scim", "add_directory_member "+frozenMemberIDs)
	runWrite("scim", frozenUserFormat, "renamed", "second-name", "", 1)
	runWrite("scim", frozenUserFormat, "successor", "first-name", "external", 0)
	runWrite("admin", `add_group_admin {group: "provisioned" subject: "first-name"}`)
	runWrite("admin", `suspend_subject {subject: "first-name"}`)
	runWrite("scim", `deprovision {kind: USER entry_id: "successor"}`)
}

func verifyFrozenDirectory(t *testing.T, disk *storage.Disk) {
	runWrite := newFrozenWriter(t, disk, 1120)
	runWrite("scim", frozenUserFormat, "renamed", "third-name", "", 2)
	testutil.RequireEqual(
		t,
		"restored membership count",
		runWrite("scim", "remove_directory_member "+frozenMemberIDs).Removal.MembershipCount,
		1,
	)
	runWrite("scim", frozenUserFormat, "recreated", "other-name", "external", 0)
	testutil.RequireEqual(t, "suspended", disk.GetMachine().GetSummary().Access.IsSuspended("other-name"), true)
}
