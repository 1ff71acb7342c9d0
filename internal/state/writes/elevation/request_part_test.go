package elevation_test

import (
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/tables"
)

func TestRequestForAPartDefaultsToTheNarrowestPart(t *testing.T) {
	for _, test := range []struct {
		format             tables.Format
		resource, expected string
	}{
		{tables.Format4, "db/orders/**", "write"},
		{tables.Format4, "db/orders/1", "write"},
		{tables.Format4, "db/users", "read"},
		{tables.Format3, "db/orders/**", "read"},
	} {
		f := statetest.NewFixtureOfFormat(t, test.format)
		f.RunWrite("admin", `create_entitlement {entitlement {name: "db" requesters {subjects: "ann"} resource: "db/**" actions: "read"
			additional_resources {resource: "db/orders/**" actions: "write"}}}`)
		request := f.RunWrite("ann", `request_access {entitlement: "db" justification: "incident" resource: %q}`, test.resource).Request
		testutil.RequireEqual(t, "actions on "+test.resource, strings.Join(request.Actions, ","), test.expected)
	}
}
