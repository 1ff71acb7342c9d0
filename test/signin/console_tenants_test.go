//go:build integration

package signin

import (
	"time"
)

func testTenant(s *consoleSession) {
	name, other := newUniqueName(), newUniqueName()
	s.runAsAdmin(s.t, "role", "add", s.subject, "issuer", "--scope", name+"/**", "--name-prefix", name+".", "--max-ttl", "1h")
	s.runAsAdmin(s.t, "role", "add", s.subject, "auditor", "--scope", name+"/**", "--name-prefix", name+".")
	s.runAsAdmin(s.t, "role", "add", other, "auditor", "--scope", other+"/**", "--name-prefix", other+".")
	s.runAsAdmin(s.t, "group", "create", other+".dev")
	s.openPage("groups")
	s.clickAndLoad(`a[href*="groups/create"]`)
	s.submitValues("group", name+".dev")
	s.runLines(name, "group add-member NAME.dev user:NAME --ttl 1h", "grant --group NAME.dev read NAME/a --ttl 1h")
	s.openPage("group?group=" + name + ".dev")
	s.requirePage("tenant-group", "user:"+name, "Delete")
	s.openPage("groups")
	requireNoText(s.t, s.getText("main"), other)
	s.openPage("audit")
	s.requirePage("tenant-audit", name+"/a")
	requireNoText(s.t, s.getText("main"), other)

	s.openPage("lookup?resource=" + name + "/a")
	s.requirePage("tenant-lookup", "user:"+name)
	s.submitValues("at", time.Now().UTC().Add(-time.Minute).Format("2006-01-02T15:04"))
	s.requirePage("tenant-past-lookup", "allowed at that time")
	s.waitForCount("#failure", 0)
	requireNoText(s.t, s.getText("main"), "user:"+name)
}
