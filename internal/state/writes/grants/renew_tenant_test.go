package grants_test

import (
	"fmt"
	"testing"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

func TestRenewalNeedsTheUseOfAnotherTenantsGroup(t *testing.T) {
	for format, expected := range map[migration.Format]string{
		migration.Format5: statetest.Succeeded, migration.Format6: apierror.PermissionDenied,
	} {
		for _, grantee := range []string{`group: "other.team"`, `subject: "bob" condition: "member"`} {
			for _, kind := range []string{"grant", "delegate"} {
				f := statetest.NewFixtureOfFormat(t, format)
				for _, tenant := range []string{"acme", "other"} {
					f.RunWrite("admin", `add_role {subject: %q role: "issuer" scopes: "%[1]s/**" name_prefix: "%[1]s." max_ttl {seconds: 3600}}`, tenant)
				}
				f.RunWrite("admin", `create_group {group: "other.team"}`)
				f.RunWrite("admin", `put_condition {name: "member" required_groups: "other.team"}`)
				f.RunWrite("admin", `add_member {group: "other.team" subject: "acme" ttl {seconds: 3600}}`)
				fields := grantee + ` resource: "acme/a" actions: "read" ttl {seconds: 60}`
				if kind == "delegate" {
					parent := f.RunWrite("admin", `grant {subject: "acme" resource: "acme/a" actions: "read" delegation_depth: 1 ttl {seconds: 3600}}`)
					fields += fmt.Sprintf(" parent_grant_id: %q", parent.Grant.GrantId)
				}
				issued := f.RunWrite("acme", "%s {%s}", kind, fields).Grant
				f.RunWrite("acme", `renew {grant_id: %q ttl {seconds: 120}}`, issued.GrantId)
				f.RunWrite("admin", `remove_member {group: "other.team" subject: "acme"}`)
				f.ExpectRefusal("acme", apierror.PermissionDenied, "%s {%s}", kind, fields)
				f.ExpectWrite("acme", f.ParseWrite(`renew {grant_id: %q ttl {seconds: 1800}}`, issued.GrantId), expected)
			}
		}
	}
}
