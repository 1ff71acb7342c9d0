//go:build integration

package adapters

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

// A proxy passes 401 and 403 to its client as a verdict, and tries no other replica.
func TestRefusalOfTheProxyIsNoVerdict(t *testing.T) {
	f := newSharedFixture(t)
	f.grantAccess("wiki/**", http.MethodGet)
	for reason, credentials := range map[string]devcluster.Credentials{
		"UNAUTHENTICATED": {}, "PERMISSION_DENIED": f.issueCredentials("service:no-role"),
	} {
		f.httpClient = f.newHTTPClient(credentials)
		harness.WaitUntil(t, func() error {
			result := f.sendForwardAuth(f.user, http.MethodGet, "/a")
			testutil.RequireEqual(t, "the status for "+reason, result.statusCode, http.StatusServiceUnavailable)
			if !strings.Contains(result.body, reason) {
				return fmt.Errorf("the body is %s, expected the reason %s", result.body, reason)
			}
			return nil
		})
	}
}

func TestTraefikStopsUsingAReplicaThatCompletesNoHandshake(t *testing.T) {
	f := newSharedFixture(t)
	f.grantAccess("wiki/**", http.MethodGet)
	// As for a paused process, only the kernel accepts connections.
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	harness.RequireNoError(t, err)
	defer silent.Close()
	baseURL := f.startReverseProxy(t, traefik, [2]string{"https://" + silent.Addr().String(), f.node.HTTPURL}, startApplication(t))
	// Traefik's own timeout for a handshake is 10 s.
	httpClient := &http.Client{Timeout: 3 * time.Second}
	harness.WaitUntil(t, func() error {
		response, err := httpClient.Get(strings.Replace(baseURL, "//", "//"+f.user+":"+password+"@", 1) + "/a")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("got %s, expected status 200", response.Status)
		}
		return nil
	})
}

func TestTraefikAnswersNoOtherProcessOnItsInternalEntryPoint(t *testing.T) {
	f := newSharedFixture(t)
	f.grantAccess("wiki/**", http.MethodGet)
	port := strings.TrimPrefix(findFreeAddress(t), "127.0.0.1")
	baseURL := f.startReverseProxy(t, traefik, [2]string{f.node.HTTPURL, f.cluster.Nodes[1].HTTPURL}, startApplication(t), ":8081", port)
	requireStatus(t, "a user with a grant", http.StatusOK, func() httpResult { return sendRequestLine(t, baseURL, f.user, "GET /a") })
	emptyPassword := base64.StdEncoding.EncodeToString([]byte("traefik:"))
	emptySecret := base64.StdEncoding.EncodeToString(fmt.Appendf(nil, "traefik:%x", sha256.Sum256(nil)))
	for _, authorization := range []string{"", "Basic " + emptyPassword, "Basic " + emptySecret} {
		result := sendRequest(t, f.httpClient, http.MethodGet, "http://127.0.0.1"+port, forwardAuthTarget, "",
			"Authorization", authorization, "X-User", f.user, "X-Forwarded-Method", http.MethodGet, "X-Forwarded-Uri", "/a")
		testutil.RequireEqual(t, "the status without the secret", result.statusCode, http.StatusNotFound)
	}
}

// A generated secret would change at each reload, and fail the requests in progress.
func TestTraefikRefusesItsConfigurationWithoutASecret(t *testing.T) {
	for _, secret := range []string{"", "short"} {
		directory := t.TempDir()
		site := strings.NewReplacer(
			"127.0.0.1:8080", findFreeAddress(t), "127.0.0.1:8081", findFreeAddress(t), "grantd-1.example:7401", findFreeAddress(t),
		).Replace(testutil.ReadFile(t, "../../deploy/"+traefik.shippedFile))
		arguments := traefik.prepareArguments(t, directory, site)
		t.Setenv("GRANTD_TRAEFIK_SECRET", secret)
		program := harness.StartProgram(t, traefik.program, directory, arguments...)
		harness.WaitUntil(t, func() error {
			if output := program.GetOutput(t); !strings.Contains(output, "GRANTD_TRAEFIK_SECRET must have") {
				return fmt.Errorf("the log does not name the variable: %s", output)
			}
			return nil
		})
	}
}

func TestProxiesLeaveAReadyReplicaThatRefusesTheirCertificate(t *testing.T) {
	f := newSharedFixture(t)
	f.grantAccess("wiki/**", http.MethodGet)
	// This relay presents no certificate, so the replica answers its probes and refuses its checks.
	target, err := url.Parse(f.node.HTTPURL)
	harness.RequireNoError(t, err)
	relay := httputil.NewSingleHostReverseProxy(target)
	relay.Transport = f.newHTTPClient(devcluster.Credentials{}).Transport
	prefix := filepath.Join(f.cluster.Directory, "nodes", f.node.Name, "server")
	certificate, err := tls.LoadX509KeyPair(prefix+".crt", prefix+".key")
	harness.RequireNoError(t, err)
	refusing := httptest.NewUnstartedServer(relay)
	refusing.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
	refusing.StartTLS()
	t.Cleanup(refusing.Close)
	for _, proxy := range []reverseProxy{nginx, caddy, traefik} {
		baseURL := f.startReverseProxy(t, proxy, [2]string{refusing.URL, f.cluster.Nodes[1].HTTPURL}, startApplication(t))
		requireStatus(t, proxy.program, http.StatusOK, func() httpResult { return sendRequestLine(t, baseURL, f.user, "GET /a") })
	}
}
