//go:build integration

package adapters

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/test/harness"
)

// kube-scheduler asks the API server about each request for its metrics, and by default caches an allow for 10 s.
func TestDocumentedFlagStopsTheCacheOfAKubernetesComponent(t *testing.T) {
	f := newSharedFixture(t)
	s := startAPIServer(t, f.user, f.writeKubernetesConfig(f.node))
	manual := testutil.ReadFile(t, "../../docs/integrations/kubernetes.md")
	flags := regexp.MustCompile(`--authorization-webhook-cache-\w+-ttl=\w+`).FindAllString(manual, -1)
	directory, address := t.TempDir(), findFreeAddress(t)
	harness.StartProgram(t, "kube-scheduler", directory, append(flags, "--leader-elect=false", "--cert-dir", directory,
		"--kubeconfig", s.Kubeconfig, "--authentication-kubeconfig", s.Kubeconfig, "--authorization-kubeconfig", s.Kubeconfig,
		"--bind-address", "127.0.0.1", "--secure-port", strings.TrimPrefix(address, "127.0.0.1:"))...)
	roots := x509.NewCertPool()
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}}
	harness.WaitUntil(t, func() error {
		certificates, err := os.ReadFile(filepath.Join(directory, "kube-scheduler.crt"))
		if err != nil || !roots.AppendCertsFromPEM(certificates) {
			return fmt.Errorf("kube-scheduler has no certificate: %w", err)
		}
		response, err := httpClient.Get("https://" + address + "/healthz")
		if err != nil {
			return err
		}
		return response.Body.Close()
	})
	readMetrics := func() httpResult {
		return sendRequest(t, httpClient, http.MethodGet, "https://"+address, "/metrics", "", "Authorization", "Bearer "+userToken)
	}
	grantID := f.grantAccess("kubernetes/prod/paths/metrics", "get")
	requireStatus(t, "with the grant", http.StatusOK, readMetrics)
	f.revokeGrant(grantID)
	if result := readMetrics(); result.statusCode == http.StatusOK {
		t.Error("kube-scheduler has served its metrics after the revoke")
	}
}
