package console

import (
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestLookupNamesAnExceptedGroup(t *testing.T) {
	f := startPageFixture(t, oncallGroup, everyoneGrant, freezeRule,
		`add_member {group: "oncall" subject: "oncall-engineer" ttl {seconds: 3600}}`)
	text := f.getText(testAdmin, "lookup?action=read&resource=prod/db")
	testutil.RequireEqual(t, "the page names the group", strings.Contains(text, "unless a member of oncall"), true)
}
