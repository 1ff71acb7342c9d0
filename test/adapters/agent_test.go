//go:build integration

package adapters

import (
	"net/http"
	"testing"

	"polaris.example/grantd/test/harness"
)

func TestNginxEnforcesGrantsThroughAnAgent(t *testing.T) {
	f, proxy := newSharedFixture(t), nginx
	proxy.shippedFile = "nginx-agent.conf"
	started := harness.StartAgent(t, f.cluster, "nginx", "c")
	baseURL := f.startReverseProxy(t, proxy, [2]string{}, startApplication(t), "/run/grantd-agent/http.sock", string(started.HTTPSocket))
	f.requireHTTPEnforcement(func(user, method, target string) httpResult {
		return f.sendWithPassword(baseURL, user, password, method, target)
	})

	f.grantAccess("wiki/**", http.MethodGet)
	send := func() httpResult { return f.sendWithPassword(baseURL, f.user, password, http.MethodGet, "/a") }
	requireStatus(t, "with the agent", http.StatusOK, send)
	harness.RequireNoError(t, f.cluster.Kill(t.Context(), "nginx"))
	requireStatus(t, "without the agent", http.StatusInternalServerError, send)
}
