package state_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/keyspace"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

func TestUpgradeWidensNothing(t *testing.T) {
	f := &statetest.Fixture{
		TB:           t,
		Store:        statetest.OpenStore(t, memorykv.NewVolume()),
		WriteFactory: statetest.WriteFactory{Random: rand.New(rand.NewPCG(1, 2)), Now: statetest.StartTime},
	}
	f.ReopenMachine(state.Options{})
	f.ApplyEntry(&wire.LogEntry{ColdStart: statetest.NewFirstEntry().ColdStart})
	const grantFormat = `grant {subject: %q resource: "docs/*/x" actions: "read" ttl {seconds: 3600} delegation_depth: 1}`
	applyFromFirstRelease := func(write *pb.Write) *pb.WriteResult {
		entry := f.NewEntry(statetest.NewCaller("admin"), write)
		entry.Proposals[0].Format = 0
		return f.ApplyEntry(entry).Results[0].Writes[0]
	}
	old := applyFromFirstRelease(f.ParseWrite(grantFormat, "alice")).Grant
	oldEntitlement := applyFromFirstRelease(f.ParseWrite(
		`create_entitlement {entitlement {name: "old" requesters {subjects: "carol"} resource: "docs/*/x" actions: "read"}}`)).Entitlement
	outcomeCount := f.CountKeys(keyspace.PrefixOutcome)
	for _, text := range []string{
		fmt.Sprintf(grantFormat, "bob"), `create_group {group: "sre"}`, fmt.Sprintf(statetest.RenewalFormat, old.GrantId, 7200),
		`grant {subject: "bob" resource: "a" actions: "read" action_sets: "viewer" ttl {seconds: 1}}`,
		`request_access {earlier_request_id: "r_00000000002a0000c0ffee42"}`, `record_notification {request_id: "r_00000000002a0000c0ffee42"}`,
		`create_entitlement {entitlement {name: "new" requesters {stored_groups: "sre"} resource: "a" actions: "read"}}`,
		`create_entitlement {entitlement {name: "new" requesters {subjects: "bob"} resource: "a" actions: "read"
			additional_resources {resource: "b" actions: "read"}}}`,
		`add_role {subject: "bob" role: "provisioner"}`, `delete_directory_entry {kind: USER entry_id: "1"}`,
		`add_role {subject: "bob" role: "issuer" scopes: "a" max_ttl {seconds: 1}}`,
	} {
		f.ExpectWrite("admin", f.ParseWrite("%s", text), apierror.FailedPrecondition, "cluster format 2")
	}
	testutil.RequireEqual(t, "outcome count", f.CountKeys(keyspace.PrefixOutcome), outcomeCount)

	f.ApplyEntry(&wire.LogEntry{ClusterFormat: uint32(migration.Format2)})
	applyFromFirstRelease(f.ParseWrite(grantFormat, "bob"))
	f.RunWrite("carol", `request_access {entitlement: "old" justification: "test"}`)
	f.ExpectWrite("admin", f.NewUpdate(oldEntitlement, func(updated *pb.Entitlement) { updated.Description = "edited" }), statetest.Succeeded)
	f.RunWrite("carol", `request_access {entitlement: "old" justification: "after the update"}`)
	listingCount := f.CountKeys(keyspace.PrefixListing)
	f.RunWrite("admin", statetest.RenewalFormat, old.GrantId, 86400)
	testutil.RequireEqual(t, "listing count after the renewal", f.CountKeys(keyspace.PrefixListing), listingCount)
	for _, subject := range []string{"alice", "bob", "carol"} {
		f.ExpectStoredCheck(subject, "docs/a/x", pb.Reason_NO_GRANT)
		f.ExpectCheck(subject, "docs/*/x", pb.Reason_ALLOWED)
	}
	for _, resource := range []string{"docs/a/x", "docs/*/x"} {
		f.ExpectRefusal("alice", apierror.DelegationWidens,
			`delegate {parent_grant_id: %q subject: "dave" resource: %q actions: "read"}`, old.GrantId, resource)
		f.ExpectRefusal("carol", apierror.PermissionDenied, `request_access {entitlement: "old" resource: %q justification: "test"}`, resource)
	}
	sameText := f.ParseWrite(`delegate {parent_grant_id: %q subject: "dave" resource: "docs/*/x" actions: "read"}`, old.GrantId)
	f.ExpectWrite("alice", sameText, apierror.DelegationWidens, "matches only itself")
	f.RunWrite("admin", grantFormat, "dave")
	f.ExpectStoredCheck("dave", "docs/a/x", pb.Reason_ALLOWED)
	f.ExpectCheck("dave", "docs/a/b/x", pb.Reason_NO_GRANT)
}
