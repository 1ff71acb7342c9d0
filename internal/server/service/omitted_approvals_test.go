package service

import (
	"fmt"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/server/codec"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

func TestEntitlementWithoutApprovalsNeedsAConfirmation(t *testing.T) {
	for fields, expected := range map[string]string{
		``:                             apierror.InvalidArgument,
		`, "required_approvals": null`: apierror.InvalidArgument,
		`, "required_approvals": 0`:    statetest.Succeeded,
		`, "requiredApprovals": "0"`:   statetest.Succeeded,
		`, "break_glass": true`:        statetest.Succeeded,
	} {
		for _, kind := range []string{"create_entitlement", "update_entitlement"} {
			for _, format := range []migration.Format{migration.Format5, migration.Format6} {
				f := statetest.NewFixtureOfFormat(t, format)
				id := f.ExpectWrite("admin", f.NewEntitlement("docs", 1), statetest.Succeeded).Entitlement.EntitlementId
				batch := &pb.BatchWriteRequest{}
				statetest.RequireReason(t, codec.JSON{}.Decode(fmt.Appendf(nil, `{"writes": [{%q: {"operation_id": %q, "entitlement": {
					"entitlement_id": %q, "name": "docs", "resource": "a", "actions": ["read"], "requesters": {"subjects": ["bob"]} %s}}}]}`,
					kind, f.NewID(), map[string]string{"update_entitlement": id}[kind], fields), batch), statetest.Succeeded)
				statetest.RequireReason(t, validateAsAdmin(f, batch.Writes[0]), map[migration.Format]string{migration.Format6: expected}[format])
				_, grantsAtOnce := writekind.GetDefinition(batch.Writes[0])
				testutil.RequireEqual(t, "grants_at_once in the proposal", *grantsAtOnce, false)
			}
		}
	}
}

func TestUpdateOfAnEntitlementThatGrantsAtOnceNeedsNoConfirmation(t *testing.T) {
	f := statetest.NewFixture(t)
	present := f.RunWrite("admin", `create_entitlement {entitlement {name: "db" resource: "db" actions: "read" requesters {subjects: "bob"}}}`)
	statetest.RequireReason(t, validateAsAdmin(f, f.NewUpdate(present.Entitlement, func(e *pb.Entitlement) { e.Description = "edited" })),
		statetest.Succeeded)
}
