//go:build integration

package signin

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/test/harness"
)

const markup = `<img src=x onerror="document.title=1"> & "quotes"`

// signInToConsole opens path on a node, and expects to return to it after the sign-in.
func (f *fixture) signInToConsole(t *testing.T, user string, nodeIndex int, path string) *browser {
	b := startBrowser(t, f.cluster)
	b.openURL(f.cluster.Nodes[nodeIndex].HTTPURL + path)
	b.clickAndLoad("#sign-in")
	b.enterPassword(user)
	b.waitForText("#subject", "oidc:"+user+"@example.com")
	return b
}

func (b *browser) requestAccess(entitlement, ttl, justification string) {
	b.t.Helper()
	b.clickAndLoad(`nav a[href$="/request"]`)
	b.saveScreenshot("entitlements")
	b.clickAndLoad(fmt.Sprintf(`.tile[href$="=%s"]`, entitlement))
	b.typeText("ttl", ttl)
	b.typeText("justification", justification)
	b.saveScreenshot("request")
	b.clickAndLoad(".fields button")
}

func TestRequestApproveRevokeAndExpireInChromium(t *testing.T) {
	f := newFixture(t)
	requester, approver := f.signInToConsole(t, "alice", 0, "/"), f.signInToConsole(t, "bob", 4, "/console/approvals")

	requester.requestAccess("orders-database", "10m", markup)
	requester.waitForText("#requests", "pending", markup)
	f.requireReasonAtEachSite(t, "NO_GRANT")

	// Neither page is reloaded: the request, and then the grant, arrive by live update.
	approver.waitForText(".review", alice, markup, "10m")
	approver.runSteps(chromedp.SendKeys(chromedp.CSS("input[name=reason]"), "Enter must not decide\r"))
	approver.clickAndLoad(".review .primary")
	approver.waitForText(".notice", "approved")
	f.requireReasonAtEachSite(t, "ALLOWED")
	requester.waitForText("#grants", "prod/db/orders/**")
	remaining := findMatch(t, `^(\d+:\d\d)$`, requester.getText("#grants time"))
	harness.WaitUntil(t, func() error {
		if requester.getText("#grants time") == remaining {
			return fmt.Errorf("the countdown stands at %s", remaining)
		}
		return nil
	})

	requester.clickAndLoad("#grants .danger")
	requester.clickAndLoad("#confirmation .danger")
	requester.waitForText("#requests", "released by "+alice)
	f.requireReasonAtEachSite(t, "REVOKED")
	requester.clickAndLoad(`nav a[href$="/explain"]`)
	requester.typeText("action", "read")
	requester.typeText("resource", "prod/db/orders/1")
	requester.clickAndLoad(".filters button")
	requester.waitForText("#verdict", "Refused: revoked")

	requester.requestAccess("orders-database", "15m", "no ticket")
	approver.waitForText(".review", "no ticket")
	approver.clickAndLoad(".review .danger")
	requester.waitForText("#requests", "denied")

	requester.requestAccess("orders-database", "2s", "one query")
	approver.waitForText(".review", "one query")
	approver.clickAndLoad(".review .primary")
	f.waitUntilExpired(t)
	requester.waitForText("#requests", "expired")
	requester.waitForText("#grants", "no access")

	requester.clickAndLoad(`nav a[href$="/audit"]`)
	requester.waitForText("#events", markup, bob, "request created", "grant created", "grant revoked", "request denied", "one query")
	if count, err := runAction(
		requester,
		chromedp.Evaluate[int](`document.querySelectorAll("main img").length + document.cookie.length`),
	); err != nil ||
		count != 0 {
		t.Errorf("the page has an injected element or a readable cookie: %d, %v", count, err)
	}
	requester.clickAndLoad(".account button")
	requester.waitForText("#sign-in", "Sign in")

	t.Run("login by browser", func(t *testing.T) {
		requireText(t, f.newTerminal(t).runCommand(0, func(line string) {
			requester.openURL(findMatch(t, `Sign in at (\S+)`, line))
			requester.enterPassword("alice")
			requester.waitForText("body", "Close this tab")
		}, "login", "--no-browser"), "Signed in as "+alice)
	})
	t.Run("login by device flow", func(t *testing.T) {
		person := f.newTerminal(t)
		person.runCommand(0, func(line string) {
			approver.openURL(findMatch(t, `Open (\S+)`, line))
			approver.typeText("user_code", findMatch(t, `code (\S+)`, line))
			approver.clickAndLoad("button[type=submit]")
			approver.enterPassword("bob")
			approver.clickAndLoad("button.green")
		}, "login", "--device")
		requireText(t, person.runCommand(0, nil, "whoami"), bob, "sre")
	})
}

func (b *browser) switchPersona(subject string) {
	b.t.Helper()
	b.clickAndLoad(".account button")
	b.clickAndLoad(fmt.Sprintf(`.persona[value=%q]`, subject))
	b.waitForText("#subject", subject)
}

func TestDevConsoleInChromium(t *testing.T) {
	f := &fixture{cluster: harness.StartCluster(t, devcluster.Options{RoundTrips: devcluster.DefaultRoundTrips})}
	b := startBrowser(t, f.cluster)
	b.openURL(findMatch(t, `Console: (\S+)`, f.runAsAdmin(t, "dev", "up", "--detach")))
	b.saveScreenshot("sign-in")
	b.clickAndLoad(`.persona[value="user:alice"]`)

	b.requestAccess("production-logs", "1h", "Trace the checkout timeouts of INC-4711")
	b.waitForText(".notice", "granted")
	b.requestAccess("orders-database", "10m", "Repair the orders that INC-4711 left unpaid")
	b.switchPersona("user:bob")
	b.clickAndLoad(`nav a[href$="/approvals"]`)
	b.typeText("reason", "Agreed on the incident call")
	b.saveScreenshot("approvals")
	b.clickAndLoad(".review .primary")
	b.switchPersona("user:alice")
	b.requestAccess("orders-database", "15m", "Rebuild the index on orders.customer_id")

	rootID := findMatch(
		t,
		`"grant_id":"(\w+)"`,
		f.runAsAdmin(
			t,
			"grant",
			"user:alice",
			"deploy,rollback",
			"staging/**",
			"--ttl",
			"8h",
			"--delegation-depth",
			"2",
			"--reason",
			"Release manager of the day",
			"--json",
		),
	)
	childID := f.delegateGrant(t, "user:alice", rootID, "svc:pipeline", "staging/checkout/**", "1")
	f.delegateGrant(t, "svc:pipeline", childID, "job:canary", "staging/checkout/canary", "0")
	f.delegateGrant(t, "user:alice", rootID, "user:carol", "staging/search/**", "0")
	b.clickAndLoad(`nav a[href="/console/"]`)
	b.saveScreenshot("console")
	b.clickAndLoad(fmt.Sprintf(`#grants a[href$=%q]`, rootID))
	b.waitForText(".tree ul ul", "job:canary")
	b.saveScreenshot("tree")
	b.clickAndLoad(fmt.Sprintf(`.danger[href*=%q]`, childID))
	b.clickAndLoad("#confirmation .danger")
	if text := b.getText(".tree"); strings.Count(text, "revoked") != 2 {
		t.Errorf("expected two revoked grants in:\n%s", text)
	}

	b.switchPersona("user:admin")
	consoleURL := "http://" + f.cluster.Nodes[0].ConsoleAddress + "/console/"
	for path, expected := range map[string]string{
		"grants?ended=on": "job:canary", "audit": "create entitlement",
		"explain?subject=job:canary&action=deploy&resource=staging/checkout/canary": "job:canary ← svc:pipeline ← user:alice",
	} {
		b.openURL(consoleURL + path)
		b.waitForText("main", expected)
		b.saveScreenshot(strings.Split(path, "?")[0])
	}

	b.openURL(consoleURL + "cluster")
	b.waitForText("#live", "Ready", "5 of 5", "leader", "held")
	b.saveScreenshot("console-cluster")
	harness.RequireNoError(t, f.cluster.SetWitnessFault(t.Context(), "b2", witness.Fault{Offset: 150 * time.Millisecond}))
	// The node publishes its witness's interval after a small step, and rejects the witness after a large one.
	b.runSteps(chromedp.WaitReady(chromedp.CSS(".interval.disjoint")))
	b.saveScreenshot("cluster-wrong-clock")
	harness.RequireNoError(t, f.cluster.SetWitnessFault(t.Context(), "b2", witness.Fault{Offset: time.Hour}))
	b.waitForText("#live", "no evidence")
	// The page needs no quorum.
	for _, node := range []string{"b1", "b2", "c1"} {
		harness.RequireNoError(t, f.cluster.Kill(t.Context(), node))
	}
	b.waitForText("#live", "Refusing", "2 of 5", "or they are down")
	b.saveScreenshot("cluster-outage")
}

// delegateGrant returns the new grant's ID.
func (f *fixture) delegateGrant(t *testing.T, delegator, parentID, subject, resource, depth string) string {
	credentials, err := f.cluster.IssueCredentials(delegator)
	harness.RequireNoError(t, err)
	return findMatch(
		t,
		`"grant_id":"(\w+)"`,
		harness.RequireCommand(t, "delegate", parentID, subject, "deploy", resource, "--ttl", depth+"h30m", "--delegation-depth", depth,
			"--json", "--directory", f.cluster.Directory, "--cert-file", credentials.CertFile, "--key-file", credentials.KeyFile),
	)
}
