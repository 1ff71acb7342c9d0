//go:build integration

package signin

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/network"
	"github.com/chromedp/chromedp"

	"polaris.example/grantd/internal/base/loopback"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/integration/console"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/test/harness"
)

// TestConsoleDeployment shares one cluster and one browser. Nodes a1 and a2 are behind nginx, and b1 trusts a second provider.
func TestConsoleDeployment(t *testing.T) {
	harness.RunInParallel(t)
	harness.RequireAvailableDisk(t)
	f := &fixture{cluster: harness.StartCluster(t, devcluster.Options{RoundTrips: harness.ShortRoundTrips})}
	proxyURL := startNginx(t, f.cluster)
	settings := f.startProvider(t, proxyURL+console.CallbackPath)
	settings.ConsoleURL = proxyURL
	second := startGlewlwyd(t, f.cluster.Nodes[2].HTTPURL+console.CallbackPath)
	f.restartWithSignIn(t, map[string]*config.OIDC{"a1": settings, "a2": settings, "b1": second.newSettings()})
	f.runAsAdmin(t, "entitlement", "create", "logs", "read", "logs/**", "--approvals", "0",
		"--requester-group", "engineers", "--requester-group", "oidc:engineers")

	t.Run("second provider", func(t *testing.T) {
		second.testConsoleSignIn(t, f.newHTTPUser(t), f.cluster.Nodes[2].HTTPURL+console.Path)
	})
	s := startConsoleSession(t, f.cluster, false)
	s.fixture = f
	s.runAtEachWidth("session expiry behind a proxy", func(s *consoleSession) { testSessionExpiry(s, proxyURL+console.Path) })
	s.runAtEachWidth("session expiry in administration", func(s *consoleSession) { testAdministrationExpiry(s, proxyURL+console.Path) })
	s.runAtEachWidth("partition behind a proxy", func(s *consoleSession) { testPartitionBehindProxy(s, proxyURL+console.Path) })
	s.runAtEachWidth("one-way partition", testOneWayPartition)
	s.runAtEachWidth("partition", testPartition)
	harness.RequireNoError(t, f.cluster.SetWitnessFault(t.Context(), "b2", witness.Fault{Offset: 2 * time.Hour}))
	s.runAtEachWidth("wrong witness", func(s *consoleSession) {
		s.openPage("cluster")
		s.requirePage("wrong-witness", "b2 clock_wrong", "chronyc tracking", "tolerates 1 more failure")
		s.openURL(s.getDevURL(3, "cluster"))
		s.requirePage("own-wrong-witness", "This node refuses checks", "b2 clock_wrong")
		s.waitForCount(".finding", 1)
	})
	harness.RequireNoError(t, f.cluster.SetWitnessFault(t.Context(), "c1", witness.Fault{Offset: -time.Hour}))
	s.runAtEachWidth("two wrong witnesses", func(s *consoleSession) {
		s.openPage("cluster")
		s.requirePage("two-wrong-witnesses", "b2 clock_wrong", "c1 clock_wrong", "One more failure can stop the cluster")
	})
	harness.RequireNoError(t, f.cluster.Kill(t.Context(), "c1"))
	s.runAtEachWidth("dead node", func(s *consoleSession) {
		s.openPage("cluster")
		s.requirePage("dead-node", "c1 node_down", "journalctl", "One more failure can stop the cluster", "Serving, with 2 problems")
	})
}

func testOneWayPartition(s *consoleSession) {
	harness.RequireNoError(s.t, s.cluster.Partition(s.t.Context(), []string{"a1", "a2"}, []string{"b1", "b2", "c1"}, true))
	s.openPage("cluster")
	s.requirePage("one-way", "This node has no quorum", "a1 in_minority", "heard, but no replies")
	harness.RequireNoError(s.t, s.cluster.Heal(s.t.Context()))
	harness.RequireNoError(s.t, s.cluster.WaitUntilReady(harness.NewContext(s.t)))
}

func testPartition(s *consoleSession) {
	name := newUniqueName()
	s.runAsAdmin(s.t, "entitlement", "create", name, "read", "db/**", "--requester", s.subject, "--break-glass")
	s.openPage("request?entitlement=" + name)
	harness.RequireNoError(s.t, s.cluster.Partition(s.t.Context(), []string{"a1", "a2"}, []string{"b1", "b2", "c1"}, false))
	s.submitValues("resource", "db/orders", "justification", "typed before the outage")
	s.requirePage("request-outage", "cannot answer now")
	s.requireValue("justification", "typed before the outage")
	form := evaluateScript[string](s.browser, `new URLSearchParams(new FormData(document.querySelector(".fields"))).toString()`)

	s.openPage("cluster")
	s.requirePage("minority", "This node has no quorum", "a1 in_minority", "state unknown")
	s.waitForCount(".nodes .denied", 0)
	s.openURL(s.getDevURL(2, "cluster"))
	s.requirePage("majority", "a1, a2 node_down", "healthy beyond a partition")

	harness.RequireNoError(s.t, s.cluster.Heal(s.t.Context()))
	harness.RequireNoError(s.t, s.cluster.WaitUntilReady(harness.NewContext(s.t)))
	s.openPage("request?" + form)
	s.submitUntilAccepted()
	s.waitForText("#grants", "db/orders", "typed before the outage")
	s.requireRequestStates([]string{s.subject}, "ACTIVE")
}

func testSessionExpiry(s *consoleSession, consoleURL string) {
	justification := strings.Repeat("é&", 300)
	s.openURL(consoleURL + "request?entitlement=logs")
	s.clickAndLoad("#sign-in")
	s.enterPassword("alice")
	s.setValues("resource", "logs/checkout", "justification", justification)
	s.expireSession(consoleURL)
	s.submitValues()
	s.requirePage("session-expired", "the form was not sent")
	s.clickAndLoad("#sign-in")
	s.enterPassword("alice")
	s.requireValue("justification", justification)
	s.submitValues()
	s.waitForText("#grants", "logs/checkout")
	requireText(s.t, evaluateScript[string](s.browser, "location.href"), consoleURL)

	s.expireSession(consoleURL)
	s.waitForText("#stale:not([hidden])", "Your session has ended")
}

// expireSession replaces the browser's token with a real one of 3 s, and waits for its end. The steps before it may take any time.
func (s *consoleSession) expireSession(consoleURL string) {
	s.setCookies(consoleURL, s.createExpiredSession(consoleURL))
}

func (s *consoleSession) setCookies(consoleURL string, cookies []*http.Cookie) {
	for _, cookie := range cookies {
		_, err := chromedp.Call(s.ctx, network.SetCookie,
			network.SetCookieParams{Name: cookie.Name, Value: cookie.Value, URL: consoleURL, Path: "/", Secure: new(true), HTTPOnly: new(true)})
		harness.RequireNoError(s.t, err)
	}
}

func (s *consoleSession) createExpiredSession(consoleURL string) []*http.Cookie {
	user := s.newHTTPUser(s.t)
	defer s.provider.TokenLifetime.Store(s.provider.TokenLifetime.Swap(int64(3 * time.Second)))
	var origin *url.URL
	harness.WaitUntil(s.t, func() error {
		response, err := s.provider.CompleteBrowserFlow(user.httpClient, consoleURL+"sign-in", "alice")
		harness.RequireNoError(s.t, err)
		defer response.Body.Close()
		if origin = response.Request.URL; response.StatusCode != http.StatusOK {
			return fmt.Errorf("the sign-in ended with status %s", response.Status)
		}
		return nil
	})
	cookies := user.httpClient.Jar.Cookies(origin)
	harness.WaitUntil(s.t, func() error {
		if !strings.Contains(user.sendRequest(consoleURL, nil, nil), "status 401") {
			return errors.New("the session has not expired")
		}
		return nil
	})
	return cookies
}

const nginxConfiguration = `daemon off; master_process off; pid nginx.pid; error_log stderr; events {}
http {
  access_log off;
  client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
  upstream grantd { server %s max_fails=0; server %s max_fails=0; }
  server {
    listen %s ssl;
    ssl_protocols TLSv1.3;
    ssl_certificate %s;
    ssl_certificate_key %s;
    %s
  }
}`

// startNginx returns the origin of a proxy that alternates between the first two nodes. It uses the server certificate of a1.
func startNginx(t *testing.T, cluster *devcluster.Cluster) string {
	settings, err := config.Load(deployment.Deployment(cluster.Directory).GetConfigPath("a1"))
	harness.RequireNoError(t, err)
	directory, address := t.TempDir(), reserveAddress(t)
	harness.RequireNoError(t, os.WriteFile(filepath.Join(directory, "nginx.conf"), fmt.Appendf(nil, nginxConfiguration,
		strings.TrimPrefix(cluster.Nodes[0].HTTPURL, "https://"), strings.TrimPrefix(cluster.Nodes[1].HTTPURL, "https://"),
		address, settings.ServerCertFile, settings.ServerKeyFile, readConsoleSnippet(t, cluster.CAFile)), 0o600))
	harness.StartProgram(t, "nginx", directory, "-p", directory, "-c", "nginx.conf", "-e", "stderr")
	waitUntilListening(t, address)
	return "https://" + address
}

// readConsoleSnippet returns the documented configuration, which must verify the nodes.
func readConsoleSnippet(t *testing.T, caFile string) string {
	_, snippet, _ := strings.Cut(testutil.ReadFile(t, "../../docs/console.md"), "```nginx\n")
	snippet, _, _ = strings.Cut(snippet, "```")
	requireText(t, snippet, "proxy_ssl_verify on;")
	return strings.ReplaceAll(snippet, "/etc/nginx/grantd/ca.crt", caFile)
}

func reserveAddress(t *testing.T) string {
	port, reservation, err := loopback.ReservePorts(1)
	harness.RequireNoError(t, err)
	t.Cleanup(func() { _ = reservation.Close() })
	return fmt.Sprintf("127.0.0.1:%d", port)
}

func waitUntilListening(t *testing.T, address string) {
	harness.WaitUntil(t, func() error {
		connection, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		return connection.Close()
	})
}
