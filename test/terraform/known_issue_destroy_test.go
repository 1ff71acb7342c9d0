//go:build integration

package terraform

import (
	"fmt"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

// The state has the rule at index 1 and the configuration at index 0, as after a move without a moved block.
func TestKnownIssueDestroyFailsForADenyRuleAtAnotherAddress(t *testing.T) {
	w := newServerWorkspace(t)
	w.writeResources(`resource "grantd_deny_rule" "r" {; count = 1; name = "first"; resource = "a"; actions = ["read"]; ttl = "1d";};`)
	w.applyConfiguration()
	w.runTofu(0, "state mv grantd_deny_rule.r[0] grantd_deny_rule.r[1]")
	testutil.ExpectFailure(t, "Cannot plan grantd_deny_rule", func() error {
		if output, err := w.newTofuCommand("destroy -auto-approve").CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
}
