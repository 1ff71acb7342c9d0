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
	s.requirePage("deny-rules", name, "release week")
	s.requirePage(explanation, "Refused: denied by rule", "release week")
	s.requirePage("lookup", "by deny rule "+name)
	s.openForm("deny-rules/delete?name=" + name).submitForm("Deny rule deleted")
	s.requirePage(explanation, "Allowed")
	creation.submitForm("Nothing was changed")
}
