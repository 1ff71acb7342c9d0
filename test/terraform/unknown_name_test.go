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

// The plan of a tainted resource has no prior state, so only the apply can see that its name passes to another resource.
func TestApplyKeepsATaintedDenyRuleWhoseNamePassesToAnUnknownName(t *testing.T) {
	const format = `resource "grantd_deny_rule" %q {; name = %s; resource = "a"; actions = ["read"]; ttl = "1d"; %s;};`
	w := newServerWorkspace(t)
	w.writeResources(format+format, "tainted", `"first"`, "", "next", `"third"`, "")
	w.applyConfiguration()
	w.runTofu(0, "taint grantd_deny_rule.tainted")
	// This makes the destruction follow the refusal of the other resource in most runs. The rule must exist in either order.
	const lateDestruction = `depends_on = [terraform_data.d]; lifecycle {; create_before_destroy = true;}`
	w.writeResources(format+format+`resource "terraform_data" "d" {; input = "first";};`,
		"tainted", `"second"`, lateDestruction, "next", "terraform_data.d.output", "")
	output, _ := w.newTofuCommand("apply -auto-approve -refresh=false").CombinedOutput() // It fails in one order.
	if rules := w.runCommand("deny-rule list"); !strings.Contains(rules, "first") || !strings.Contains(rules, "second") {
		t.Errorf("the rules are:\n%s\nexpected first and second, after:\n%s", rules, output)
	}
}
