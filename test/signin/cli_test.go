//go:build integration || race

package signin

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/ops/login"
	"polaris.example/grantd/internal/replica/hostclock"
	"polaris.example/grantd/test/harness"
	"polaris.example/grantd/test/oidcprovider"
)

func TestSignInWithoutABrowser(t *testing.T) {
	f := newFixture(t)
	// No replica's wall clock may decide whether a token is valid.
	for node, offset := range map[string]time.Duration{"a1": 48 * time.Hour, "c1": -48 * time.Hour} {
		harness.RequireNoError(t, f.cluster.SetHostClockFault(t.Context(), node, hostclock.Fault{Offset: offset, Rate: 1}))
	}
	t.Run("settings", f.testPublishedSettings)
	t.Run("workflow", f.testCommandWorkflow)
	t.Run("console", f.testConsoleGuards)
	t.Run("slow refresh", f.testCheckBesideASlowRefresh)
	t.Run("token expiry", f.testTokenExpiry)
}

func (f *fixture) testPublishedSettings(t *testing.T) {
	tlsConfig, err := client.NewTLSConfig(f.cluster.CAFile, "", "")
	harness.RequireNoError(t, err)
	settings, err := login.FetchSettings(t.Context(), tlsConfig, []string{f.cluster.Nodes[0].HTTPURL})
	if err != nil || settings.PublicClientSecret != publicClientSecret {
		t.Errorf("got %+v and error %v, expected the public client's secret %q", settings, err, publicClientSecret)
	}
}

func (f *fixture) testCommandWorkflow(t *testing.T) {
	requester, approver := f.newTerminal(t), f.newTerminal(t)
	requireText(t, requester.signIn(oidcprovider.UnverifiedUser, 2), "has not verified the e-mail address")
	requireText(t, requester.signIn("alice", 0), "Signed in as "+alice+" (groups: engineers)")
	approver.signIn("bob", 0)
	requester.runCommand(2, nil, "grant", alice, "read", "**", "--ttl", "1h")

	requestID := findMatch(t, `"request_id":"(\w+)"`, requester.runCommand(0, nil, "request", "orders-database", "incident 4711", "--json"))
	requireText(t, requester.runCommand(2, nil, "approve", requestID), "PERMISSION_DENIED")
	f.requireReasonAtEachSite(t, "NO_GRANT")
	grantID := findMatch(t, `"grant_id":"(\w+)"`, approver.runCommand(0, nil, "approve", requestID, "--json"))
	f.requireReasonAtEachSite(t, "ALLOWED")
	requester.runCommand(0, nil, "check", alice, "read", "prod/db/orders/1", "--node", "a1")
	requester.runCommand(0, nil, "revoke", grantID)
	f.requireReasonAtEachSite(t, "REVOKED")

	requestID = findMatch(
		t,
		`"request_id":"(\w+)"`,
		requester.runCommand(0, nil, "request", "orders-database", "one query", "--ttl", "1s", "--json"),
	)
	approver.runCommand(0, nil, "approve", requestID)
	f.waitUntilExpired(t)
	requireText(
		t,
		f.runAsAdmin(t, "audit", "list", "--subject", alice, "--json"),
		"incident 4711",
		"one query",
		bob,
		"GRANT_CREATED",
		"GRANT_REVOKED",
		"PERMISSION_DENIED",
	)

	f.runAsAdmin(t, "suspend-subject", alice)
	requireText(t, requester.runCommand(2, nil, "whoami"), "suspended")
	f.runAsAdmin(t, "reinstate-subject", alice)
	header := http.Header{"Authorization": {"Bearer " + strings.TrimSpace(requester.runCommand(0, nil, "token"))}}
	otherMachine := f.newTerminal(t)
	otherMachine.signIn("alice", 0)
	requireText(t, requester.runCommand(0, nil, "logout"), "Signed out.")
	f.requireRevokedAtEachNode(t, "/v1/who-am-i", url.Values{}, header)
	otherMachine.runCommand(0, nil, "whoami")
	requireText(t, requester.runCommand(2, nil, "token"), "not signed in")
}

// requireRevokedAtEachNode repeats a request only while the node cannot decide.
func (f *fixture) requireRevokedAtEachNode(t *testing.T, path string, form url.Values, header http.Header) {
	for _, node := range f.cluster.Nodes {
		harness.WaitUntil(t, func() error {
			answer := f.newHTTPUser(t).sendRequest(node.HTTPURL+path, form, header)
			if strings.HasPrefix(answer, "status 503") {
				return fmt.Errorf("node %s answers %s", node.Name, answer)
			}
			requireText(t, answer, "status 401", "is revoked")
			return nil
		})
	}
}

func (f *fixture) testConsoleGuards(t *testing.T) {
	user, consoleURL := f.newHTTPUser(t), f.cluster.Nodes[0].HTTPURL+"/console/"
	requireText(t, user.sendRequest(f.cluster.Nodes[0].HTTPURL, nil, nil), "status 401", "Sign in with", "default-src 'none'")
	requireText(t, user.sendRequest(consoleURL+"sign-in/callback?state=&code=x", nil, nil), "status 401", "did not start the sign-in")

	// The dev sign-in needs its key, and means nothing to the API's listener, which receives its cookies too.
	devURL, err := f.cluster.GetConsoleURL("a1")
	harness.RequireNoError(t, err)
	devConsoleURL, asAdmin := "http://"+f.cluster.Nodes[0].ConsoleAddress+"/console/", url.Values{"subject": {"user:admin"}}
	requireText(t, user.sendRequest(devURL+"x", nil, nil), "status 401")
	requireText(t, user.sendRequest(devConsoleURL+"sign-in", asAdmin, nil), "status 401")
	user.sendRequest(devURL, nil, nil)
	requireText(t, user.sendRequest(devConsoleURL+"sign-in", asAdmin, nil), "status 200", "user:admin")
	requireText(t, user.sendRequest(consoleURL+"sign-in", asAdmin, nil), "status 405")
	requireText(t, user.sendRequest(consoleURL, nil, nil), "status 401")

	response, err := f.provider.CompleteBrowserFlow(user.httpClient, consoleURL+"sign-in?next=//other.invalid/", "bob")
	harness.RequireNoError(t, err)
	response.Body.Close()
	requireText(t, response.Status+response.Request.URL.String(), "200 OK"+consoleURL)
	requireText(
		t,
		strings.Join(response.Request.Response.Header.Values("Set-Cookie"), "\n"),
		"__Host-grantd-session-0=",
		"HttpOnly; Secure; SameSite=Lax",
	)

	page := user.sendRequest(consoleURL+"request?entitlement=orders-database", nil, nil)
	form := url.Values{
		"entitlement":   {"orders-database"},
		"justification": {"<b>text</b>"},
		"operation_id":  {findMatch(t, `name="operation_id" value="(.+?)"`, page)},
	}
	requireText(t, user.sendRequest(consoleURL+"request", form, nil), "status 403", "another session")
	form.Set("csrf_token", findMatch(t, `name="csrf_token" value="(\w+)"`, page))
	requireText(t, user.sendRequest(consoleURL+"request", form, http.Header{"Sec-Fetch-Site": {"same-site"}}), "status 403")
	// A second submission, here to another replica, is a retry.
	user.sendRequest(consoleURL+"request", form, nil)
	page = user.sendRequest(f.cluster.Nodes[4].HTTPURL+"/console/request", form, nil)
	if count := strings.Count(page, "&lt;b&gt;text&lt;/b&gt;"); count != 1 {
		t.Fatalf("the page shows the request %d times:\n%s", count, page)
	}
	requestID := findMatch(t, `/requests/(\w+)/cancel`, page)
	onlyToken := url.Values{"csrf_token": form["csrf_token"]}
	requireText(t, user.sendRequest(consoleURL+"requests/"+requestID+"/approve", onlyToken, nil), "status 403", "PERMISSION_DENIED")
	for _, path := range []string{"grants?subject=" + alice, "audit?subject=" + alice, "explain?action=read&resource=a&subject=" + alice} {
		requireText(t, user.sendRequest(consoleURL+path, nil, nil), "status 403", "PERMISSION_DENIED")
	}
	form.Set("operation_id", client.NewOperationIDAt(time.Now().Add(-10*time.Minute)))
	form.Set("ttl", "2h")
	requireText(t, user.sendRequest(consoleURL+"request", form, nil), `value="2h"`, "Duration: 2h is more")
	// A new sign-in revokes the token that it replaces, which the sign-out no longer has.
	renewal, err := f.provider.CompleteBrowserFlow(user.httpClient, consoleURL+"sign-in?reauthenticate", "bob")
	harness.RequireNoError(t, err)
	renewal.Body.Close()
	requireText(t, renewal.Status, "200 OK")
	requireText(t, user.sendRequest(consoleURL+"sign-out", url.Values{}, nil), "status 401")
	for _, request := range []*http.Request{response.Request, renewal.Request} {
		f.requireRevokedAtEachNode(t, "/console/", nil, http.Header{"Cookie": request.Header.Values("Cookie")})
	}
}

func (f *fixture) testTokenExpiry(t *testing.T) {
	f.provider.TokenLifetime.Store(int64(4 * time.Second))
	person, user := f.newTerminal(t), f.newHTTPUser(t)
	person.signIn("alice", 0)
	header := http.Header{"Authorization": {"Bearer " + strings.TrimSpace(person.runCommand(0, nil, "token"))}}
	for _, node := range f.cluster.Nodes {
		harness.WaitUntil(t, func() error {
			if answer := user.sendRequest(node.HTTPURL+"/v1/who-am-i", url.Values{}, header); !strings.Contains(answer, "expired at") {
				return fmt.Errorf("node %s answers %s", node.Name, answer)
			}
			return nil
		})
	}
	f.provider.TokenLifetime.Store(int64(time.Hour))
	f.provider.IsDown.Store(true)
	requireText(t, person.runCommand(2, nil, "whoami"), `run "grantd login"`)
	f.provider.IsDown.Store(false)
	requireText(t, person.runCommand(0, nil, "whoami", "--node", "a1"), alice)
}

// The grant ends while the command waits to save its refreshed tokens, so its exit code must not allow.
func (f *fixture) testCheckBesideASlowRefresh(t *testing.T) {
	user := f.newTerminal(t)
	user.signIn("bob", 0)
	paths, err := filepath.Glob(filepath.Join(user.configDirectory, "grantd", "login-*.json"))
	harness.RequireNoError(t, err)
	content, err := os.ReadFile(paths[0])
	harness.RequireNoError(t, err)
	content = regexp.MustCompile(`"refresh_at": *"[^"]+"`).ReplaceAll(content, []byte(`"refresh_at": "2000-01-01T00:00:00Z"`))
	harness.RequireNoError(t, os.WriteFile(paths[0], content, 0o600))
	f.provider.TokenDelay.Store(int64(6 * time.Second))
	defer f.provider.TokenDelay.Store(0)
	f.runAsAdmin(t, "role", "add", bob, "checker")
	f.runAsAdmin(t, "grant", bob, "read", "refresh", "--ttl", "5s")
	requireText(t, user.runCommand(1, nil, "check", bob, "read", "refresh"), "EXPIRED")
}
