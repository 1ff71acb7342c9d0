//go:build integration

package adapters

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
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

// The stated bound holds: the next request is refused at once.
func TestKnownIssueProxiedDownloadOutlivesItsRevoke(t *testing.T) {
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
			testutil.ExpectFailure(t, "after the revoke", func() error {
				if content, _ := io.ReadAll(download); string(content) == "before after" {
					return errors.New("the download continued after the revoke")
				}
				return nil
			})
		})
	}
}

func TestKnownIssueKubernetesWatchOutlivesItsRevoke(t *testing.T) {
	const watchPath = "/api/v1/namespaces/shop/configmaps?watch=true"
	f := newSharedFixture(t)
	s, roots := startAPIServer(t, f.user, f.writeKubernetesConfig(f.node, f.cluster.Nodes[1])), x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(testutil.ReadFile(t, filepath.Join(s.directory, "apiserver.crt"))))
	grantID := f.grantAccess(configMapsResource+"/**", "watch")
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
	header := http.Header{"Authorization": {"Bearer " + userToken}}
	events := bufio.NewScanner(openResponse(t, httpClient, "https://"+s.address+watchPath, header))
	f.revokeGrant(grantID)
	s.requireFailure("get --raw "+watchPath, "(Forbidden)", "REVOKED")
	s.requireSuccess(adminToken, "create configmap created-later --namespace shop")
	testutil.ExpectFailure(t, "after the revoke", func() error {
		for events.Scan() {
			if strings.Contains(events.Text(), "created-later") {
				return errors.New("the watch continued after the revoke")
			}
		}
		return nil
	})
}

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
