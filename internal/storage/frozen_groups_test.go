package storage_test

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/storage"
)

// newFrozenWriter returns a function that runs a write in protobuf text format, with the operation numbers after operationNumber.
func newFrozenWriter(t *testing.T, disk *storage.Disk, operationNumber int) func(caller, format string, arguments ...any) *pb.WriteResult {
	return func(caller, format string, arguments ...any) *pb.WriteResult {
		write := parseFrozenWrite(t, format, arguments...)
		operationNumber++
		_, operationID := writekind.GetRequest(write)
		*operationID = newFrozenOperationID(operationNumber)
		return runFrozenWrite(t, disk, caller, write)
	}
}

// writeFrozenGroups adds ten entries, which use every stored field of groups, action sets, renewals and scopes.
func writeFrozenGroups(t *testing.T, disk *storage.Disk) {
	runWrite := newFrozenWriter(t, disk, 900)
	runWrite("admin", `add_role {subject: "issuer" role: "issuer" scopes: "*/orders" max_ttl {seconds: 3600}}`)
	runWrite("admin", `create_group {group: "sre" admins {subjects: "lead"}}`)
	runWrite("admin", `put_action_set {name: "viewer" actions: "read"}`)
	granted := runWrite("issuer", `grant {group: "sre" resource: "*/orders" action_sets: "viewer" ttl {seconds: 3} delegation_depth: 1}`)
	runWrite("issuer", `renew {grant_id: %q ttl {seconds: 3600}}`, granted.Grant.GrantId)
	for _, subject := range []string{"member", "removed"} {
		runWrite("lead", `add_member {group: "sre" subject: %q ttl {seconds: 3600}}`, subject)
		runWrite(subject, `delegate {parent_grant_id: %q subject: "%s-child" resource: "db/orders" actions: "read"}`,
			granted.Grant.GrantId, subject)
	}
	runWrite("lead", `remove_member {group: "sre" subject: "removed"}`)
}

func verifyFrozenGroups(t *testing.T, disk *storage.Disk) {
	expectFrozenChecks(t, disk, map[string]pb.Reason{
		"member": pb.Reason_ALLOWED, "member-child": pb.Reason_ALLOWED, "removed": pb.Reason_REVOKED, "removed-child": pb.Reason_REVOKED,
	})
	scope, _ := disk.GetMachine().GetSummary().Access.FindScope(newFrozenCaller("issuer"), access.RoleIssuer, model.NewPattern("db/orders"))
	testutil.RequireEqual(t, "max_ttl of the issuer", scope.GetMaxTtl().AsDuration(), time.Hour)
}
