//go:build integration

package signin

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/test/harness"
)

// TestConsolePages shares one cluster and one browser between its subtests.
func TestConsolePages(t *testing.T) {
	harness.RunInParallel(t)
	s := startConsoleSession(t, harness.GetSharedCluster(t), false)
	s.runAtEachWidth("grant search", testGrantSearch)
	s.runAtEachWidth("pagination", testPagination)
	s.runAtEachWidth("suspension", testSuspension)
	s.runAtEachWidth("people", testPeople)
	s.runAtEachWidth("explanation", testExplanation)
	s.runAtEachWidth("audit", testAuditTrail)
	s.runAtEachWidth("groups", testGroupManagement)
	s.runAtEachWidth("bundle", testBundleLifecycle)
	s.runAtEachWidth("request failures", testRequestFailures)
	s.runAtEachWidth("approvals", testApprovalQueue)
	s.runAtEachWidth("offboarding", testOffboarding)
	s.runAtEachWidth("team lead", testTeamLead)
	s.runAtEachWidth("member and delegate", testMemberAndDelegate)
	s.runAtEachWidth("second approver", testSecondApprover)
}

// runAtEachWidth runs test in the browser of s, each time as a new subject without a role.
func (s *consoleSession) runAtEachWidth(name string, test func(*consoleSession)) {
	for device, width := range map[string]int64{"desktop": 1280, "phone": 390} {
		s.t.Run(name+"/"+device, func(t *testing.T) {
			session := &consoleSession{browser: &browser{t: t, ctx: s.ctx}, fixture: s.fixture, subject: "user:" + newUniqueName()}
			session.runSteps(chromedp.EmulateViewport(width, 844))
			session.signInToDevConsole()
			test(session)
		})
	}
}

func (s *consoleSession) openPage(relativePath string) {
	s.t.Helper()
	s.openURL(s.getDevURL(0, relativePath))
}

// requirePage waits for fragments, and requires that nothing scrolls sideways and that any error is on screen.
func (s *consoleSession) requirePage(screenshotName string, fragments ...string) {
	s.t.Helper()
	s.waitForText("main", fragments...)
	s.saveScreenshot(screenshotName + "-" + path.Base(s.t.Name()))
	s.waitUntilTrue(`[...document.querySelectorAll("html, nav a, .card")].every((element) => element.scrollWidth <= element.clientWidth)`)
	s.waitUntilTrue(`[...document.querySelectorAll("#failure, .notice")].map((element) => element.getBoundingClientRect())
		.every((box) => box.top >= 0 && box.bottom <= innerHeight + 1)`)
}

// submitValues types each value after the name of its input, and submits the page's form.
func (s *consoleSession) submitValues(namesAndValues ...string) {
	s.t.Helper()
	s.setValues(namesAndValues...)
	s.clickAndLoad("main form button")
}

func (s *consoleSession) setValues(namesAndValues ...string) {
	s.t.Helper()
	for pair := range slices.Chunk(namesAndValues, 2) {
		evaluateScript[string](s.browser, fmt.Sprintf(`document.getElementsByName(%q)[0].value = %q`, pair[0], pair[1]))
	}
}

func (s *consoleSession) requireValue(name, expected string) {
	s.t.Helper()
	s.waitUntilTrue(fmt.Sprintf(`document.getElementsByName(%q)[0].value === %q`, name, expected))
}

func (s *consoleSession) waitForCount(selector string, expected int) {
	s.t.Helper()
	s.waitUntilTrue(fmt.Sprintf(`document.querySelectorAll(%q).length === %d`, selector, expected))
}

func testGrantSearch(s *consoleSession) {
	name := newUniqueName()
	s.runAsAdmin(s.t, "role", "add", s.subject, "auditor")
	childID := s.delegateGrant(s.t, s.subject, s.createGrant(name+"/**"), "svc:"+strings.Repeat("x", 500), name+"/orders", "0")
	s.runAsAdmin(s.t, "group", "create", name)
	s.runAsAdmin(s.t, "group", "add-member", name, "user:member", "--ttl", "1h")
	s.runAsAdmin(s.t, "grant", "--group", name, "deploy", name+"/*", "--ttl", "1h")
	s.runAsAdmin(s.t, "grant", "user:two  spaces", "read", name+"/orders", "--ttl", "1h")

	s.openPage("grants")
	s.submitValues("resource", name+"/orders")
	s.requirePage("grants", "1–4 of 4", `"user:two \x20spaces"`)
	s.submitValues("action", "deploy")
	s.waitForText("#live", "1–3 of 3")
	s.runAsAdmin(s.t, "revoke", childID)
	s.waitForText("#live", "1–2 of 2")
	s.clickAndLoad(`.tabs a[href*="lookup"]`)
	s.requirePage("lookup", s.subject, "user:member", "1–2 of 2")

	// An auditor may read the group's grant, but not revoke it.
	s.clickAndLoad(`tr:last-child a[href*="/grants/"]`)
	s.requirePage("tree", "Delegation tree", name+"/*")
	s.waitForCount("main .danger", 0)
}

func testPagination(s *consoleSession) {
	const childCount = 205 // More than a tree shows.
	parentID, batch := s.createGrant("jobs/**"), &pb.BatchWriteRequest{}
	for index := range childCount {
		batch.Writes = append(batch.Writes, &pb.Write{Operation: &pb.Write_Delegate{Delegate: &pb.DelegateRequest{
			OperationId: client.NewOperationID(), ParentGrantId: parentID, Subject: fmt.Sprintf("job:%03d", index+1),
			Resource: "jobs/one", Actions: []string{"deploy"}, Ttl: durationpb.New(time.Hour),
		}}})
	}
	credentials, err := s.cluster.IssueCredentials(s.subject)
	harness.RequireNoError(s.t, err)
	_, err = pb.NewPermissionServiceClient(harness.DialGRPC(s.t, s.cluster, "a1", credentials)).BatchWrite(harness.NewContext(s.t), batch)
	harness.RequireNoError(s.t, err)

	s.openPage("grants/" + parentID)
	s.clickAndLoad(`a[href*="parent="]`)
	s.submitValues()
	s.waitForText("#live", "1–50 of 205")
	s.clickAndLoad("#next-page")
	s.clickAndLoad("#next-page")
	s.clickAndLoad("#previous-page")
	s.requirePage("pagination", "51–100 of 205", "job:051", "job:100", "Children of")
	s.openPage("audit")
	s.clickAndLoad("#next-page")
	s.clickAndLoad("#previous-page")
	s.waitForText("#events", "1–50 of 206", "job:205")
}

func testSuspension(s *consoleSession) {
	leaked := s.subject + "-leaked"
	s.runAsAdmin(s.t, "role", "add", s.subject, "admin")
	s.openPage("subject")
	s.submitValues("subject", leaked)
	for _, action := range []string{"revoke", "suspend"} {
		s.runAsAdmin(s.t, "grant", leaked, "deploy", "app", "--ttl", "1h")
		s.clickAndLoad(fmt.Sprintf(`a[href*="subject/%s"]`, action))
		s.requirePage("subject-"+action, leaked, "1 grant and 0 memberships")
		s.requireCheckReason(leaked, "app", "ALLOWED")
		s.submitValues("reason", "key in a public repository")
		s.waitForText(".notice", "1 grant")
		s.requireCheckReason(leaked, "app", "REVOKED")
	}
	s.requirePage("subject", "Reinstate", "Delegation quota")
	s.openPage("explain?action=deploy&resource=other&subject=" + leaked)
	s.waitForText("#verdict", "the subject is suspended")
	s.clickAndLoad("#verdict .grantee")
	s.clickAndLoad(`a[href*="reinstate"]`)
	s.submitValues()
	s.runAsAdmin(s.t, "grant", leaked, "deploy", "app", "--ttl", "1h")
}

func testExplanation(s *consoleSession) {
	name, grantee := newUniqueName(), s.subject+"-pipeline"
	s.runAsAdmin(s.t, "role", "add", s.subject, "auditor")
	parentID := s.createGrant(name + "/**")
	s.delegateGrant(s.t, s.subject, parentID, grantee, name+"/orders/**", "0")
	explanationPath := "explain?action=deploy&resource=" + name + "/orders/1&subject=" + grantee
	for correct, typo := range map[string]string{"deploy": "Deploy", "orders": "ordres", "pipeline": "pipline"} {
		s.openPage(strings.Replace(explanationPath, correct, typo, 1))
		s.requirePage("typo", "Did you mean")
		s.clickAndLoad(".suggestion")
		s.waitForText("#verdict", "Allowed")
	}
	s.openPage("grants/" + parentID + "/revoke")
	s.requirePage("revocation", "Revoke 2 grants")
	s.submitValues("reason", "release is over")
	s.openPage(explanationPath)
	s.requirePage("revoked-parent", "delegated from a grant of "+s.subject, "revoked by "+s.subject, "release is over")
}

func testAuditTrail(s *consoleSession) {
	name, grantID := newUniqueName(), s.createGrant("app")
	s.runAsAdmin(s.t, "role", "add", s.subject, "auditor")
	s.runAsAdmin(s.t, "role", "add", "--group", name, "checker")
	s.runAsAdmin(s.t, "certificate", "revoke", "ab"+name[1:], "--reason", "=1+1")
	s.openPage("audit?security=on")
	s.requirePage("audit-security", "role checker", "group "+name, "serial number ab"+name[1:])
	download := s.fetchText(evaluateScript[string](s.browser, `document.getElementById("download").href`))
	requireText(s.t, download, "time,index,caller,", ",revoke_certificate,", ",'=1+1\n")
	s.openPage("audit?subject=" + s.subject)
	s.requirePage("audit", "grant "+grantID, "expiry 2", "duration 8h", "1–2 of 2")
}

func testGroupManagement(s *consoleSession) {
	name, member := newUniqueName(), s.subject+"-member"
	s.openPage("groups")
	s.waitForCount("header .button", 0)
	s.openPage("groups/create")
	s.submitValues("group", name, "description", "The engineers on call")
	s.requirePage("group-refused", "admin")
	s.runAsAdmin(s.t, "role", "add", s.subject, "admin")
	s.submitValues()
	s.openPage("action-sets")
	s.clickAndLoad("header .primary")
	s.submitValues("name", name, "actions", "deploy\nrollback\n")
	s.requirePage("action-sets", name, "rollback")
	s.runAsAdmin(s.t, "grant", "--group", name, "--action-set", name, "app", "--ttl", "1h")

	s.openPage("groups?search=" + name)
	s.requirePage("groups", "1 group")
	s.clickAndLoad("td a")
	s.clickAndLoad(`a[href*="add-member"]`)
	s.submitValues("subject", member, "ttl", "30d")
	s.clickAndLoad(`a[href*="add-admin"]`)
	s.submitValues("credential_group", "leads")
	s.requirePage("group", member, "leads")
	s.requireCheckReason(member, "app", "ALLOWED")
	for _, action := range []string{"remove-member", "remove-admin", "group/delete"} {
		selector := fmt.Sprintf(`a[href*=%q]`, action)
		s.clickAndLoad(selector)
		s.submitValues()
		s.waitForCount(".notice:not(.warning)", 1)
		s.waitForCount(selector, 0)
		s.requireCheckReason(member, "app", "REVOKED")
	}
}
