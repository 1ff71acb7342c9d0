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
