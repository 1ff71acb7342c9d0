package state

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

func (f *fixture) expectQuotaUsage(subject string, expectedCount uint64) {
	f.Helper()
	reader := f.newReader()
	requireEqual(f, "quota usage of "+subject, reader.quotas.getQuota(subject).toProto(reader.summary).Usage.GrantCount, expectedCount)
}

func TestPurgeReleasesTheMembershipsOfADeletedGroup(t *testing.T) {
	f, granted, _ := newGroupFixture(t)
	f.runWrite("lead", `add_member {group: "sre" subject: "bob" ttl {seconds: 86400}}`)
	f.expectWrite("bob", f.newDelegation(granted, "carol"), succeeded)
	f.runWrite("admin", `add_member {group: "engineers" subject: "bob" ttl {seconds: 86400}}`)
	for index := range basePurgeStepCount {
		f.runWrite("lead", `add_member {group: "sre" subject: "u%d" ttl {seconds: 86400}}`, index)
	}
	f.runWrite("admin", `delete_group {group: "sre"}`)
	for f.startPurge(); f.isPurging(); {
		f.advanceTime(time.Millisecond)
		f.expectStoredCheck("bob", "docs/a", pb.Reason_ALLOWED)
		requireEqual(t, "the delegation allows", f.decideCheck("carol", "docs/a").Reason == pb.Reason_ALLOWED, false)
	}
	f.expectQuotaUsage("lead", 0)
	f.expectQuotaUsage("bob", 0)
}

func TestPurgeDeletesTheAssignmentKeysOfADeletedGroup(t *testing.T) {
	f := newFixture(t).provisionUser(2)
	f.runWrite("scim", `deprovision {kind: GROUP entry_id: "g0"}`)
	keyCount := f.countKeys(prefixDirectory)
	f.finishPurge()
	requireEqual(t, "directory key count", f.countKeys(prefixDirectory), keyCount-1)
	f.expectQuotaUsage("scim", 1)
}

func TestRiseToFormat3PurgesTheGroupsDeletedBefore(t *testing.T) {
	f, entry := newFixture(t), newFirstEntry()
	f.store, entry.ClusterFormat = openStore(t, memorykv.NewVolume()), uint32(Format2)
	f.reopen(Options{})
	f.apply(entry)
	for _, group := range []string{"a", "b", "c"} {
		f.runWrite("admin", `create_group {group: %q admins {subjects: "lead"}}`, group)
		f.runWrite("lead", `add_member {group: %q subject: "bob" ttl {seconds: 86400}}`, group)
	}
	f.runWrite("admin", `delete_group {group: "a"}`)
	f.runWrite("admin", `delete_group {group: "c"}`)
	f.finishPurge()
	f.expectQuotaUsage("lead", 3)
	f.apply(&wire.LogEntry{ClusterFormat: uint32(Format3)})
	f.finishPurge()
	f.expectQuotaUsage("lead", 1)
}
