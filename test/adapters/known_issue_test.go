//go:build integration

package adapters

import (
	"fmt"
	"net/http"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/test/harness"
)

func TestKnownIssuePausedAgentFailsItsCallers(t *testing.T) {
	f, proxy := newSharedFixture(t), nginx
	proxy.shippedFile = "nginx-agent.conf"
	socket := string(harness.StartAgent(t, f.cluster, "paused", "c").HTTPSocket)
	baseURL := f.startReverseProxy(t, proxy, [2]string{}, startApplication(t), "/run/grantd-agent/http.sock", socket)
	f.grantAccess("wiki/**", http.MethodGet)
	sendAllowedRequest := func() httpResult { return sendRequestLine(t, baseURL, f.user, "GET /a") }
	requireStatus(t, "before the pause", http.StatusOK, sendAllowedRequest)
	harness.RequireNoError(t, f.cluster.Pause(t.Context(), "paused"))
	defer func() { harness.RequireNoError(t, f.cluster.Resume(t.Context(), "paused")) }()
	testutil.ExpectFailure(t, "got status 500", func() error {
		if statusCode := sendAllowedRequest().statusCode; statusCode != http.StatusOK {
			return fmt.Errorf("got status %d although every replica is healthy", statusCode)
		}
		return nil
	})
}
