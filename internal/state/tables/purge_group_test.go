package tables_test

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

func expectQuotaUsage(f *statetest.Fixture, subject string, expectedCount uint64) {
	f.Helper()
	view := f.OpenTables()
	testutil.RequireEqual(f, "quota usage of "+subject, view.Quotas.GetQuota(subject).ToProto(view.Summary).Usage.GrantCount, expectedCount)
}

func TestPurgeReleasesTheMembershipsOfADeletedGroup(t *testing.T) {
	f, granted, _ := statetest.NewGroupFixture(t)
	f.RunWrite("lead", `add_member {group: "sre" subject: "bob" ttl {seconds: 86400}}`)
	f.ExpectWrite("bob", f.NewDelegation(granted, "carol"), statetest.Succeeded)
	f.RunWrite("admin", `add_member {group: "engineers" subject: "bob" ttl {seconds: 86400}}`)
	for index := range tables.BasePurgeStepCount {
		f.RunWrite("lead", `add_member {group: "sre" subject: "u%d" ttl {seconds: 86400}}`, index)
	}
	f.RunWrite("admin", `delete_group {group: "sre"}`)
	for f.StartPurge(); f.IsPurging(); {
		f.AdvanceTime(time.Millisecond)
		f.ExpectStoredCheck("bob", "docs/a", pb.Reason_ALLOWED)
		testutil.RequireEqual(t, "the delegation allows", f.DecideCheck("carol", "docs/a").Reason == pb.Reason_ALLOWED, false)
	}
	expectQuotaUsage(f, "lead", 0)
	expectQuotaUsage(f, "bob", 0)
}

func TestPurgeDeletesTheAssignmentKeysOfADeletedGroup(t *testing.T) {
	f := statetest.NewFixture(t).ProvisionUser(2)
	f.RunWrite("scim", `deprovision {kind: GROUP entry_id: "g0"}`)
	keyCount := f.CountKeys(keyspace.PrefixProvisioning)
	f.FinishPurge()
	testutil.RequireEqual(t, "provisioning key count", f.CountKeys(keyspace.PrefixProvisioning), keyCount-1)
	expectQuotaUsage(f, "scim", 1)
}

func TestRiseToFormat3PurgesTheGroupsDeletedBefore(t *testing.T) {
	f, entry := statetest.NewFixture(t), statetest.NewFirstEntry()
	f.Store, entry.ClusterFormat = statetest.OpenStore(t, memorykv.NewVolume()), uint32(migration.Format2)
	f.ReopenMachine(state.Options{})
	f.ApplyEntry(entry)
	for _, group := range []string{"a", "b", "c"} {
		f.RunWrite("admin", `create_group {group: %q admins {subjects: "lead"}}`, group)
		f.RunWrite("lead", `add_member {group: %q subject: "bob" ttl {seconds: 86400}}`, group)
	}
	f.RunWrite("admin", `delete_group {group: "a"}`)
	f.RunWrite("admin", `delete_group {group: "c"}`)
	f.FinishPurge()
	expectQuotaUsage(f, "lead", 3)
	f.ApplyEntry(&wire.LogEntry{ClusterFormat: uint32(migration.Format3)})
	f.FinishPurge()
	expectQuotaUsage(f, "lead", 1)
}
