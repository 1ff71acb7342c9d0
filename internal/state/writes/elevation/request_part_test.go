package elevation_test

import (
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

func TestRequestForAPartDefaultsToTheNarrowestPart(t *testing.T) {
	for _, test := range []struct {
		format             migration.Format
		resource, expected string
	}{
		{migration.Format4, "db/orders/**", "write"},
		{migration.Format4, "db/orders/1", "write"},
		{migration.Format4, "db/users", "read"},
		{migration.Format3, "db/orders/**", "read"},
	} {
		f := statetest.NewFixtureOfFormat(t, test.format)
		f.RunWrite("admin", `create_entitlement {entitlement {name: "db" requesters {subjects: "ann"} resource: "db/**" actions: "read"
			additional_resources {resource: "db/orders/**" actions: "write"}}}`)
		request := f.RunWrite("ann", `request_access {entitlement: "db" justification: "incident" resource: %q}`, test.resource).Request
		testutil.RequireEqual(t, "actions on "+test.resource, strings.Join(request.Actions, ","), test.expected)
	}
}

func TestMaxAccessRefusesWhatTheEntitlementHasGainedSinceItWasRead(t *testing.T) {
	const request = `request_access {entitlement: %q justification: "x"
		max_access [{resource: "db/*" actions: ["write", "read"]}, {resource: "logs" actions: "read"}]}`
	for name, widenEntitlement := range map[string]func(*pb.Entitlement){
		"part": func(e *pb.Entitlement) {
			e.AdditionalResources = append(e.AdditionalResources, &pb.ResourceAccess{Resource: "keys", Actions: []string{"read"}})
		},
		"pattern": func(e *pb.Entitlement) { e.Resource = "db/**" },
		"action":  func(e *pb.Entitlement) { e.AdditionalResources[0].Actions = []string{"read", "write"} },
	} {
		t.Run(name, func(t *testing.T) {
			f := statetest.NewFixture(t)
			entitlement := f.RunWrite("admin", `create_entitlement {entitlement {name: "db" requesters {subjects: "ann"}
				resource: "db/*" actions: ["read", "write"] additional_resources {resource: "logs" actions: "read"}}}`).Entitlement
			f.RunWrite("ann", request, "db")
			f.ExpectWrite("admin", f.NewUpdate(entitlement, widenEntitlement), statetest.Succeeded)
			f.ExpectRefusal("ann", apierror.FailedPrecondition, request, "db")
		})
	}
	t.Run("action set", func(t *testing.T) {
		f := statetest.NewFixture(t)
		f.RunWrite("admin", `put_action_set {name: "viewer" actions: "read"}`)
		f.RunWrite("admin", `create_entitlement {entitlement {name: "logs" requesters {subjects: "ann"} resource: "logs" action_sets: "viewer"}}`)
		f.RunWrite("ann", request, "logs")
		f.RunWrite("admin", `put_action_set {name: "viewer" actions: ["read", "write"]}`)
		f.ExpectRefusal("ann", apierror.FailedPrecondition, request, "logs")
	})
}
