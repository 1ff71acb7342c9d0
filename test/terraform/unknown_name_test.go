//go:build integration

package terraform

import (
	"fmt"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

func TestPlanFailsIfAnUnknownNameCanBeThatOfADestroyedDenyRule(t *testing.T) {
	w := newServerWorkspace(t)
	formatRule := func(address, name string) string {
		return fmt.Sprintf(`resource "grantd_deny_rule" %q {; name = %s; resource = "a"; actions = ["read"]; ttl = "1d";};`, address, name)
	}
	const format, unknownName = `resource "terraform_data" "d" {; input = %q;};%s`, "terraform_data.d.output"
	w.writeResources("%s", formatRule("old", `"first"`))
	w.applyConfiguration()
	w.writeResources(format, "first", formatRule("new", unknownName))
	w.runTofu(exitError, "plan", "-target")

	// The renaming of one rule releases no other's name.
	w.writeResources(format, "second", formatRule("old", unknownName))
	w.applyConfiguration("1 changed")
	testutil.RequireEqual(t, "the renamed rule exists", strings.Contains(w.runCommand("deny-rule list"), "second"), true)
}
