//go:build integration

package signin

import (
	"testing"

	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

// TestPolicyPagesInChromium has a cluster of its own, because a grant to everyone would reach the subjects of other tests.
func TestPolicyPagesInChromium(t *testing.T) {
	harness.RunInParallel(t)
	s := startConsoleSession(t, harness.StartCluster(t, devcluster.Options{RoundTrips: harness.ShortRoundTrips}), true)
	for _, arguments := range [][]string{
		{"role", "add", s.subject, "admin"},
		{"group", "create", "oncall"},
		{"grant", "--group", "*", "read", "wiki", "--ttl", "1h"},
		{"grant", s.subject, "deploy", "prod/web", "--ttl", "1h"},
		{"deny-rule", "put", "freeze", "deploy", "prod/**", "--ttl", "1h", "--except-group", "oncall"},
		{"entitlement", "create", "database", "read", "db", "--requester", s.subject, "--approvals", "0",
			"--max-sign-in-age", "10m", "--description", "first\nsecond"},
	} {
		s.runAsAdmin(t, arguments...)
	}
	for path, fragments := range map[string][]string{
		"":                          {"Deny rule freeze denies deploy", "refused", "Grants to everyone", "wiki"},
		"lookup?subject=user:other": {"a grant to everyone"},
		"group/delete?group=oncall": {"The deny rule freeze excepts oncall"},
	} {
		s.openPage(path)
		s.requirePage("policy", fragments...)
	}

	s.openPage("entitlements/edit?entitlement=database")
	s.submitValues("max_ttl", "20m")
	s.waitForText(".notice", "Entitlement updated")
	requireText(t, s.runAsAdmin(t, "entitlement", "list", "--json"), `first\nsecond`)

	s.deleteCookie("grantd-dev-sign-in-time-0")
	s.openPage("request?entitlement=database")
	s.submitValues("justification", "typed before the sign-in")
	s.waitForText("#failure", "requires a sign-in")
	requireNoText(t, s.getText("#failure"), "grantd login")
	s.clickAndLoad(`a[href*="reauthenticate"]`)
	s.submitDevSignIn()
	s.requireValue("justification", "typed before the sign-in")
	s.submitValues()
	s.waitForText(".notice", "Access granted")
}
