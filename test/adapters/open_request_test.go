//go:build integration

package adapters

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/test/harness"
)

// openResponse returns the body of a request that must be allowed. It stays open until the test ends.
func openResponse(t *testing.T, httpClient *http.Client, target string, header http.Header) (body io.Reader) {
	ctx, cancel := context.WithTimeout(t.Context(), harness.Timeout)
	t.Cleanup(cancel)
	harness.WaitUntil(t, func() error {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, target, nil)
		harness.RequireNoError(t, err)
		request.Header = header
		response, err := httpClient.Do(request)
		harness.RequireNoError(t, err)
		t.Cleanup(func() { _ = response.Body.Close() })
		if body = response.Body; response.StatusCode != http.StatusOK {
			return fmt.Errorf("got %s, expected status 200", response.Status)
		}
		return nil
	})
	return body
}

// A proxy asks once for each request, and grantd carries none of its traffic. The manual states this limit.
func TestProxyAppliesARevokeToTheNextRequestButNotToAnOpenOne(t *testing.T) {
	for _, proxy := range []reverseProxy{nginx, caddy, traefik} {
		t.Run(proxy.program, func(t *testing.T) {
			f, revoked := newSharedFixture(t), make(chan struct{})
			application := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				writer.Header().Set("X-Accel-Buffering", "no")
				_, _ = io.WriteString(writer, "before ")
				_ = http.NewResponseController(writer).Flush()
				select {
				case <-revoked:
					_, _ = io.WriteString(writer, "after")
				case <-request.Context().Done():
				}
			}))
			t.Cleanup(application.Close)
			grantID := f.grantAccess("wiki/**", http.MethodGet)
			baseURL := f.startReverseProxy(t, proxy, [2]string{f.node.HTTPURL, f.cluster.Nodes[1].HTTPURL}, application.URL)
			download := openResponse(t, f.httpClient, strings.Replace(baseURL, "//", "//"+f.user+":"+password+"@", 1)+"/a", http.Header{})
			f.revokeGrant(grantID)
			requireStatus(t, "the next request", http.StatusForbidden, func() httpResult { return sendRequestLine(t, baseURL, f.user, "GET /a") })
			close(revoked)
			content, err := io.ReadAll(download)
			harness.RequireNoError(t, err)
			testutil.RequireEqual(t, "the open download", string(content), "before after")
		})
	}
}

// Kubernetes has the same limit as a proxy.
func TestKubernetesAppliesARevokeToTheNextWatchButNotToAnOpenOne(t *testing.T) {
	const watchPath = "/api/v1/namespaces/shop/configmaps?watch=true"
	f := newSharedFixture(t)
	s, roots := startAPIServer(t, f.user, f.writeKubernetesConfig(f.node, f.cluster.Nodes[1])), x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(testutil.ReadFile(t, s.CAFile)))
	grantID := f.grantAccess(configMapsResource+"/**", "watch")
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
	header := http.Header{"Authorization": {"Bearer " + userToken}}
	events := bufio.NewScanner(openResponse(t, httpClient, s.URL+watchPath, header))
	f.revokeGrant(grantID)
	s.requireFailure("get --raw "+watchPath, "(Forbidden)", "REVOKED")
	s.requireSuccess(adminToken, "create configmap created-later --namespace shop")
	for !strings.Contains(events.Text(), "created-later") {
		testutil.RequireEqual(t, "the open watch has another event", events.Scan(), true)
	}
}
