//go:build integration

package adapters

import (
	"encoding/base64"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"polaris.example/grantd/internal/devcluster"
	"polaris.example/grantd/internal/testutil"
	"polaris.example/grantd/test/harness"
)

// nginxMainConfiguration runs nginx as one process that writes only below its prefix.
const nginxMainConfiguration = `daemon off; master_process off; pid nginx.pid; error_log stderr;
events {}
http {
  access_log off;
  client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
  include site.conf;
}`

// startNginx runs the shipped configuration with f.node as the primary replica, and returns its base URL.
func (f *fixture) startNginx(t *testing.T, backup devcluster.Node, applicationURL string) string {
	directory, address := t.TempDir(), findFreeAddress(t)
	writeFile(t, directory, "site.conf", strings.NewReplacer(
		"127.0.0.1:8080", address,
		"grantd-1.example:7401", strings.TrimPrefix(f.node.HTTPURL, "https://"),
		"grantd-2.example:7401", strings.TrimPrefix(backup.HTTPURL, "https://"),
		"http://wiki.example:8000", applicationURL,
		"/etc/nginx/grantd/users", writeFile(t, directory, "users", f.user+":{PLAIN}password\nother:{PLAIN}password\n"),
		"/etc/nginx/grantd/ca.crt", f.cluster.CAFile,
		"/etc/nginx/grantd/checker.crt", f.credentials.CertFile,
		"/etc/nginx/grantd/checker.key", f.credentials.KeyFile,
	).Replace(testutil.ReadFile(t, "../../deploy/nginx-forward-auth.conf")))
	harness.StartProgram(t, "nginx", directory, "-p", directory, "-e", "stderr", "-c", writeFile(t, directory, "nginx.conf", nginxMainConfiguration))
	harness.WaitUntil(t, func() error {
		connection, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		return connection.Close()
	})
	return "http://" + address
}

func TestNginx(t *testing.T) {
	f := newFixture(t, harness.StartCluster(t, devcluster.Options{RoundTrips: harness.ShortRoundTrips}))
	application := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, strings.Join(request.Header.Values("Grantd-Grant-Id"), ","))
	}))
	defer application.Close()
	backup := f.cluster.Nodes[1]
	baseURL := f.startNginx(t, backup, application.URL)
	sendWithPassword := func(user, password, method, target string) httpResult {
		// Each request also carries the headers that would let it pass if nginx forwarded them.
		return sendRequest(t, application.Client(), method, baseURL, target, "body",
			"Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user+":"+password)),
			"X-User", f.user, "X-Forwarded-Method", http.MethodGet, "X-Forwarded-Uri", "/public/a", "Grantd-Grant-Id", "forged")
	}
	f.requireHTTPEnforcement(func(user, method, target string) httpResult {
		return sendWithPassword(user, "password", method, target)
	})

	grantID := f.grantAccess("wiki/**", http.MethodGet, http.MethodPut)
	testutil.RequireEqual(t, "another user", sendWithPassword("other", "password", http.MethodGet, "/a").statusCode, http.StatusForbidden)
	testutil.RequireEqual(t, "a wrong password", sendWithPassword(f.user, "wrong", http.MethodGet, "/a").statusCode, http.StatusUnauthorized)
	testutil.RequireEqual(t, "the forwarded grant ID", sendWithPassword(f.user, "password", http.MethodPut, "/a").body, grantID)

	for index, node := range []devcluster.Node{f.node, backup} {
		harness.RequireNoError(t, f.cluster.KillWitness(harness.NewContext(t), node.Name))
		f.waitUntilUndecided(node)
		expected := []int{http.StatusOK, http.StatusInternalServerError}[index]
		testutil.RequireEqual(t, "status once "+node.Name+" cannot decide", sendWithPassword(f.user, "password", http.MethodGet, "/a").statusCode, expected)
	}
}
