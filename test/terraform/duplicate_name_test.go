//go:build integration

package terraform

import (
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

// If an apply created one of the two rules, it could be the one whose address the corrected configuration lacks.
func TestPlanFailsForTwoNewDenyRulesWithOneName(t *testing.T) {
	w := newServerWorkspace(t)
	const format = `resource "grantd_deny_rule" "r" {; count = %d; name = "first"; resource = "a"; actions = ["read"]; ttl = "1d";};`
	w.writeResources(format, 2)
	w.runTofu(exitError, "apply -auto-approve", "Cannot plan", "already exists in the plan")
	testutil.RequireEqual(t, "existence after the failure", strings.Contains(w.runCommand("deny-rule list"), "first"), false)
	w.runTofu(0, "destroy -auto-approve")
	w.writeResources(format, 1)
	w.applyConfiguration("1 added")
}
