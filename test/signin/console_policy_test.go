//go:build integration || race

package signin

import (
	"net/url"
	"testing"
)

func TestDenyRuleInTheConsole(t *testing.T) {
	s, name := startAdminSession(t)
	s.runAsAdmin(t, "grant", s.subject, "deploy", name+"/**", "--ttl", "1h")
	creation := s.openForm("deny-rules/create").
		setValues("name", name, "ttl", "1h", "resource", name+"/prod/**", "actions", "deploy", "reason", "release week")
	creation.submitForm("applies until")
	explanation := "explain?action=deploy&resource=" + name + "/prod/web&subject=" + url.QueryEscape(s.subject)
	requireText(t, s.getPage("deny-rules"), name, "release week")
	requireText(t, s.getPage(explanation), "Refused: denied by rule", "release week")
	requireText(t, s.getPage("lookup"), "by deny rule "+name)
	s.openForm("deny-rules/delete?name=" + name).submitForm("Deny rule deleted")
	requireText(t, s.getPage(explanation), "Allowed")
	creation.submitForm("Nothing was changed")
}

func TestRepeatedDeletionFormKeepsALaterDenyRule(t *testing.T) {
	s, name := startAdminSession(t)
	putRule := func() { s.runAsAdmin(t, "deny-rule", "put", name, "deploy", name+"/**", "--ttl", "1h") }
	putRule()
	deletion := s.openForm("deny-rules/delete?name=" + name)
	for range 2 {
		deletion.submitForm("Deny rule deleted")
	}
	putRule()
	deletion.submitForm("Nothing was changed")
	requireText(t, s.runAsAdmin(t, "deny-rule", "list"), name)
}

func TestConditionInTheConsole(t *testing.T) {
	s, name := startAdminSession(t)
	s.runAsAdmin(t, "condition", "put", name, "--expression", "context.mfa")
	grantID := findGrantID(t, s.runAsAdmin(t, "grant", s.subject, "read", name, "--ttl", "1h", "--condition", name))
	explanation := "explain?action=read&resource=" + name + "&subject=" + url.QueryEscape(s.subject)
	requireText(t, s.getPage("conditions?name="+name), "context.mfa")
	requireText(t, s.getPage(explanation), "Refused: context missing", "no such key: mfa")
	requireText(t, s.getPage(explanation+"&context="+url.QueryEscape(`{"mfa": true}`)), "Allowed")
	for _, path := range []string{"", "lookup", "grants?resource=" + name, "grants/" + grantID} {
		requireText(t, s.getPage(path), "only if")
	}
}

func TestEditOfAnEntitlementKeepsItsRequirements(t *testing.T) {
	s, name := startAdminSession(t)
	s.runAsAdmin(t, "entitlement", "create", name, "read", name, "--requester", s.subject, "--approvals", "0",
		"--max-sign-in-age", "10m", "--ticket-pattern", "INC-[0-9]")
	s.openForm("entitlements/edit?entitlement="+name).setValues("description", "edited").submitForm("Entitlement updated")
	s.openForm("request?entitlement="+name).setValues("justification", "x").submitForm("name a ticket", "edited", "Sign in again")
	s.runAsAdmin(t, "entitlement", "update", name, "--max-sign-in-age", "none")
	requireText(t, s.runAs(s.subject, "request", name, "--justification", "INC-1"), "ACTIVE")
}
