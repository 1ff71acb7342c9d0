//go:build integration

package signin

import (
	"fmt"

	"github.com/chromedp/chromedp"
)

// team is the group NAME-sre, which is in NAME-eng, which is in NAME-staff. Only the upper two have grants.
type team struct{ name, delegableGrantID string }

func (s *consoleSession) createTeam(lead string, members ...string) team {
	name := newUniqueName()
	s.runAsAdmin(s.t, "group", "create", name+"-sre", "--admin", lead, "--description", "Site reliability")
	for _, nesting := range [][2]string{{"-sre", "-eng"}, {"-eng", "-staff"}} {
		s.runAsAdmin(s.t, "group", "create", name+nesting[1])
		s.runAsAdmin(s.t, "group", "add-member", name+nesting[1], "--member-group", name+nesting[0], "--ttl", "90d")
	}
	for _, member := range members {
		s.runAsSubject(s.t, lead, "group", "add-member", name+"-sre", member, "--ttl", "30d")
	}
	s.runAsAdmin(s.t, "grant", "--group", name+"-staff", "read", name+"/wiki/**", "--ttl", "60d")
	return team{name, findGrantID(s.t,
		s.runAsAdmin(s.t, "grant", "--group", name+"-eng", "deploy", name+"/app/**", "--ttl", "60d", "--delegation-depth", "1"))}
}

func testOffboarding(s *consoleSession) {
	leaver := s.subject + "-leaver"
	s.runAsAdmin(s.t, "role", "add", s.subject, "admin")
	group := s.createTeam(leaver, leaver, "user:recruit", "user:removed")
	name := group.name
	s.runAsAdmin(s.t, "group", "remove-member", name+"-sre", "user:removed")
	s.runAsAdmin(s.t, "group", "add-member", name+"-staff", leaver, "--ttl", "1d")
	s.runAsAdmin(s.t, "grant", leaver, "deploy", name+"/app/**", "--ttl", "1h")
	s.delegateGrant(s.t, leaver, group.delegableGrantID, "job:nightly", name+"/app/web", "0")
	s.runAsAdmin(s.t, "entitlement", "create", name+"-db", "read", "db", "--requester", "user:x", "--approver-stored-group", name+"-eng")
	s.runAsAdmin(s.t, "entitlement", "create", name+"-ssh", "login", "ssh", "--requester", leaver, "--approver", "user:x")
	s.runAsSubject(s.t, leaver, "request", name+"-ssh", "one last fix")

	s.openPage("subject?subject=" + leaver)
	s.requirePage("offboarding")
	s.waitForText("#access", name+"/wiki/**", "its own grant", "also through")
	s.waitForText("#nestings", name+"-staff")
	s.waitForText("#requests", "one last fix")
	s.waitForText("#authority", name+"-sre", name+"-db", name+"-ssh")
	s.waitForText("#issued", "job:nightly", "user:recruit")
	requireNoText(s.t, s.getText("#issued"), "user:removed")
	s.clickAndLoad(`#summary a[href*="lookup"]`)
	s.requirePage("effective-access", "1–3 of 3")
	s.submitValues("subject", "", "resource", name+"/app/web")
	s.waitForText("#live", "1–4 of 4", "job:nightly")

	s.openPage("audit?subject=" + leaver)
	s.requirePage("inherited-audit", "inherited through "+name+"-staff", "that it had at the time")
	s.openPage("audit?direct=on&subject=" + leaver)
	s.waitForText("main", "through a group are omitted")
	requireNoText(s.t, s.getText("#events"), "/wiki/")
}

func testTeamLead(s *consoleSession) {
	name := s.createTeam(s.subject, "oidc:Dana.Scully@example.com", "oidc:fox@example.com").name
	s.openPage("groups")
	s.requirePage("lead-groups", "1 group that you administer")
	s.clickAndLoad("td a")
	s.requirePage("lead-group", "1–2 of 2")
	s.waitForText("#nestings", name+"-eng", name+"-staff")
	s.waitForText("#grants", name+"/wiki/**", name+"/app/**")
	s.submitValues("search", "scully")
	s.waitForText("#members", "Dana.Scully", "1–1 of 1")
	for _, link := range evaluateScript[[]string](s.browser, `[...document.querySelectorAll("main a")].map((link) => link.href)`) {
		requireNoText(s.t, s.fetchText(link), "PERMISSION_DENIED")
	}
}

func testMemberAndDelegate(s *consoleSession) {
	colleague := s.subject + "-colleague"
	group := s.createTeam("user:lead", s.subject, colleague)
	s.delegateGrant(s.t, s.subject, group.delegableGrantID, "job:mine", group.name+"/app/web", "0")
	s.delegateGrant(s.t, colleague, group.delegableGrantID, "job:theirs", group.name+"/app/web", "0")
	s.openPage("")
	s.clickAndLoad("#memberships td a")
	s.requirePage("member-group", group.name+"/wiki/**")
	requireNoText(s.t, s.getText("main"), colleague)
	s.clickAndLoad(fmt.Sprintf(`a[href$=%q]`, group.delegableGrantID))
	s.requirePage("member-tree", "job:mine", "only what you have delegated")
	requireNoText(s.t, s.getText("main"), "job:theirs")

	other := s.createTeam("user:lead", colleague)
	s.delegateGrant(s.t, colleague, other.delegableGrantID, s.subject, other.name+"/app/web", "0")
	s.runAsAdmin(s.t, "group", "remove-member", other.name+"-sre", colleague, "--reason", "misconduct")
	s.openPage("explain?action=deploy&subject=" + s.subject + "&resource=" + other.name + "/app/web")
	s.requirePage("delegate-refusal", "delegated by "+colleague)
	findMatch(s.t, `(revoked at [\d-]+ \d\d:\d\d:\d\d UTC)`, s.getText("#verdict"))
	requireNoText(s.t, s.getText("main"), "misconduct", other.name+"-sre", "at index")
	requireText(s.t, s.fetchText(s.getDevURL(0, "group?group="+other.name+"-sre")), "PERMISSION_DENIED")
}

func testSecondApprover(s *consoleSession) {
	requesters, name := s.createRequests(6), newUniqueName()
	s.runAsAdmin(s.t, "entitlement", "create", name, "read", "db", "--requester", name,
		"--approver", s.subject, "--approver", "user:first", "--approvals", "2")
	s.runAsSubject(s.t, name, "request", name, "incident")
	s.openPage("approvals")
	const lastComment = ".review:last-of-type input[name=reason]"
	s.runSteps(chromedp.SendKeys(chromedp.CSS(lastComment), "typed first"))
	s.runAsSubject(s.t, "user:first", "approve", s.listRequests(s.t, name)[0].GetRequestId(), "--reason", "only the replica")
	s.waitForText(".review:last-of-type", "Approved by user:first", "only the replica")

	const button = ".review:nth-of-type(3) .primary"
	scrollTop := evaluateScript[float64](s.browser,
		fmt.Sprintf(`document.querySelector(%q).scrollIntoView({block: "center"}), scrollY`, button))
	s.clickAndLoad(button)
	s.waitUntilTrue(fmt.Sprintf("scrollY > 0 && Math.abs(scrollY - %f) < 2", scrollTop))
	s.requireRequestStates(requesters[1:4], "PENDING ACTIVE PENDING")
	s.requirePage("second-approver", "only the replica")
	s.clickAndLoad(".review:last-of-type .primary")
	requireText(s.t, s.listRequests(s.t, name)[0].GetApprovals()[1].GetReason(), "typed first")
}
