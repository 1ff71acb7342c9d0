//go:build integration

package signin

import (
	"errors"
	"slices"
	"strings"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/test/harness"
)

func (s *consoleSession) signInAsAlice() {
	s.t.Helper()
	s.clickAndLoad("#sign-in")
	s.enterPassword("alice")
}

// countEvents returns how many of alice's last writes have the given reason.
func (s *consoleSession) countEvents(reason string) int {
	return strings.Count(s.runAsAdmin(s.t, "audit", "list", "--subject", alice, "--node", "b1"), reason)
}

// testAdministrationExpiry lets the session expire in each form, which must then return as typed, and write only when it is sent again.
func testAdministrationExpiry(s *consoleSession, consoleURL string) {
	name, expiredCookies := newUniqueName(), s.createExpiredSession(consoleURL)
	s.runAsAdmin(s.t, "role", "add", alice, "admin")
	s.setCookies(consoleURL, expiredCookies)
	s.openURL(consoleURL)
	s.signInAsAlice()
	for sentCount, step := range []struct {
		path   string
		values []string
	}{
		{"groups/create", []string{"group", name, "description", markup}},
		{"group/add-member?group=" + name, []string{"subject", s.subject, "ttl", "8h"}},
		{"group/add-admin?group=" + name, []string{"subject", s.subject}},
		{"action-sets/create", []string{"name", name, "actions", "get\nlist"}},
		{"action-sets/edit?name=" + name, []string{"actions", "get\nwatch"}},
		{"entitlements/create", []string{
			"name", name, "resource", "db/**", "actions", "read", "requesters.subjects", "user:a\nuser:b", "approvers.stored_groups", name,
		}},
		{"entitlements/edit?entitlement=" + name, []string{"description", markup, "additional_resources", "login ssh/a\nlogin ssh/b"}},
		{"entitlements/revoke?entitlement=" + name, nil},
		{"grants/" + s.createGrant("app") + "/revoke", nil},
		{"group/remove-admin?group=" + name + "&subject=" + s.subject, nil},
		{"group/remove-member?group=" + name + "&subject=" + s.subject, nil},
		{"subject/revoke?subject=" + s.subject, nil},
		{"subject/suspend?subject=" + s.subject, nil},
		{"subject/reinstate?subject=" + s.subject, nil},
		{"group/delete?group=" + name, nil},
	} {
		reason := "ticket " + name
		values := slices.Concat(step.values, []string{"reason", reason})
		const readFields = `new URLSearchParams([...new FormData(document.querySelector(".fields"))]
			.filter(([name]) => name !== "csrf_token")).toString()`
		s.openURL(consoleURL + step.path)
		s.setValues(values...)
		typedFields := evaluateScript[string](s.browser, readFields)
		s.setCookies(consoleURL, expiredCookies)
		s.submitValues()
		s.waitForText("main", "the form was not sent")
		s.signInAsAlice()
		s.requireValue("reason", reason)
		testutil.RequireEqual(s.t, "fields of "+step.path, evaluateScript[string](s.browser, readFields), typedFields)
		testutil.RequireEqual(s.t, "writes before "+step.path, s.countEvents(reason), sentCount)
		s.submitValues()
		s.waitForCount(".notice", 1)
		testutil.RequireEqual(s.t, "writes after "+step.path, s.countEvents(reason), sentCount+1)
	}
}

// testPartitionBehindProxy cuts off first one and then both of the proxy's nodes.
func testPartitionBehindProxy(s *consoleSession, consoleURL string) {
	name := newUniqueName()
	s.runAsAdmin(s.t, "role", "add", alice, "admin")
	s.runAsAdmin(s.t, "group", "create", name)
	revocationURL := consoleURL + "grants/" + s.createGrant("app") + "/revoke"
	s.expireSession(consoleURL)
	s.openURL(revocationURL)
	s.signInAsAlice()

	harness.RequireNoError(s.t, s.cluster.Partition(s.t.Context(), []string{"a1"}, []string{"a2", "b1", "b2", "c1"}, false))
	s.runAsAdmin(s.t, "group", "add-member", name, "user:probe", "--ttl", "1h", "--node", "a2") // It waits for any election.
	s.submitValues()
	s.waitForCount(".notice", 1)
	s.requireCheckReason(s.subject, "app", "REVOKED")
	// The proxy alternates, so one of two consecutive requests reaches a1 first.
	for range 2 {
		requireText(s.t, s.fetchText(consoleURL+"grants?subject="+s.subject), "No grant matches")
	}

	s.openURL(consoleURL + "group/add-member?group=" + name)
	harness.RequireNoError(s.t, s.cluster.Partition(s.t.Context(), []string{"a1", "a2"}, []string{"b1", "b2", "c1"}, false))
	reason := "on call " + name
	s.submitValues("subject", s.subject, "ttl", "8h", "reason", reason)
	s.requirePage("proxy-outage", "cannot answer now", "safe to send this form again")
	s.requireValue("reason", reason)
	requireText(s.t, s.fetchText(consoleURL+"cluster"), "Refusing")

	harness.RequireNoError(s.t, s.cluster.Heal(s.t.Context()))
	harness.RequireNoError(s.t, s.cluster.WaitUntilReady(harness.NewContext(s.t)))
	s.submitUntilAccepted()
	testutil.RequireEqual(s.t, "writes", s.countEvents(reason), 1)
}

// submitUntilAccepted follows the page's advice to send the form again, because a leader change can follow a healing.
func (s *consoleSession) submitUntilAccepted() {
	harness.WaitUntil(s.t, func() error {
		s.submitValues()
		if failure := s.getText("#failure"); failure != "" {
			return errors.New(failure)
		}
		return nil
	})
}
