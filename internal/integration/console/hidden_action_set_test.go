package console

import (
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestHiddenActionSetIsNotShownAsDeleted(t *testing.T) {
	f := startPageFixture(t,
		`add_role {subject: "owner" role: "issuer" scopes: "prod/**" name_prefix: "ops." max_ttl {seconds: 60}}`,
		`add_role {subject: "carol" role: "auditor" scopes: "prod/**"}`,
		`put_action_set {name: "ops.reader" actions: "read"}`,
		`grant {subject: "alice" resource: "prod/db" action_sets: "ops.reader" ttl {seconds: 3600}}`)
	requireTexts := func(subject string, isExpected bool) {
		t.Helper()
		page := f.getText(subject, "grants?subject=alice&resource=prod/db")
		testutil.RequireEqual(t, "the page of "+subject+" lists the grant", strings.Contains(page, "ops.reader"), true)
		for _, text := range []string{"was deleted", "allows nothing"} {
			testutil.RequireEqual(t, "the page of "+subject+" contains "+text, strings.Contains(page, text), isExpected)
		}
	}
	requireTexts("carol", false)
	f.runWrite(testAdmin, `delete_action_set {name: "ops.reader"}`)
	requireTexts(testAdmin, true)
}
