//go:build integration

package sdk

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

// formatDecision takes times of one day.
func formatDecision(reason, earliest, latest, expiresAt string) string {
	return fmt.Sprintf(`{"allowed": %t, "reason": %q, "expires_at": "2030-01-01T%sZ",
		"interval": {"earliest": "2030-01-01T%sZ", "latest": "2030-01-01T%sZ"}}`, reason == "ALLOWED", reason, expiresAt, earliest, latest)
}

// withScriptedAgent returns a fixture whose service gets decisions in order, and then the last one again.
func (f *fixture) withScriptedAgent(t *testing.T, decisions ...string) (scripted *fixture, checkCount *atomic.Int64) {
	checkCount = &atomic.Int64{}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		decision := decisions[min(int(checkCount.Add(1)), len(decisions))-1]
		if strings.Contains(string(body), `"checks"`) {
			decision = `{"results": [` + decision + `]}`
		}
		writer.Header().Set("Content-Type", "application/json")
		_, _ = io.WriteString(writer, decision)
	}))
	t.Cleanup(server.Close)
	return &fixture{service: f.startService(t, f.directory, server.URL)}, checkCount
}

// The first denial is the answer while the interval contains the boundary between two memberships that a deny rule excepts.
func (f *fixture) testResponseCrossesABoundaryOfMemberships(t *testing.T) {
	scripted, checkCount := f.withScriptedAgent(t,
		formatDecision("ALLOWED", "11:00:00", "11:00:00.040", "12:00:00"),
		formatDecision("DENIED_BY_RULE", "11:59:59.980", "12:00:00.020", "12:00:00"),
		formatDecision("ALLOWED", "12:00:00.230", "12:00:00.270", "13:00:00"),
		formatDecision("DENIED_BY_RULE", "12:00:00.730", "12:00:00.770", "13:00:00"))
	requireBrokenStream(t, scripted.openStream(t, "reports"), "after the second denial")
	testutil.RequireEqual(t, "the count of checks", checkCount.Load(), 4)
}

// withRevokingAgent returns a fixture whose service gets one allow, and then denials.
func (f *fixture) withRevokingAgent(t *testing.T) *fixture {
	scripted, _ := f.withScriptedAgent(t,
		formatDecision("ALLOWED", "11:00:00", "11:00:00.040", "12:00:00"), formatDecision("REVOKED", "11:00:01", "11:00:01.040", "12:00:00"))
	return scripted
}

func (f *fixture) testAsynchronousRedirectEndsWithItsAccess(t *testing.T) {
	statusCode, _ := f.withRevokingAgent(t).sendRequest(t, http.MethodGet, "/async/redirect", http.Header{"X-Subject": {t.Name()}}, nil)
	testutil.RequireEqual(t, "HTTP status", statusCode, http.StatusForbidden)
}

// At /async/buffered, the servlet writes a line before the revoke and one after it, flushes neither, and completes the response.
// At /async/blocking, its first write throws in the container's thread, so nothing in the servlet completes the response.
func (f *fixture) testBufferedAsynchronousResponseEndsWithItsAccess(t *testing.T) {
	for _, path := range []string{"/async/buffered", "/async/blocking"} {
		statusCode, body := f.withRevokingAgent(t).sendRequest(t, http.MethodGet, path, http.Header{"X-Subject": {t.Name()}}, nil)
		testutil.RequireEqual(t, "HTTP status of "+path, statusCode, http.StatusForbidden)
		testutil.RequireEqual(t, "whether the body has the first line", strings.Contains(string(body), "first line"), false)
	}
}
