//go:build integration

package adapters

import (
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

// targetHeader holds the request target that the application received.
const targetHeader = "Received-Target"

// startApplication returns the URL of a server that answers with the grant IDs that it received.
func startApplication(t *testing.T) string {
	application := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(targetHeader, request.RequestURI)
		_, _ = io.WriteString(writer, strings.Join(request.Header.Values("Grantd-Grant-Id"), ","))
	}))
	t.Cleanup(application.Close)
	return application.URL
}

// sendWithPassword also sends the headers that would let the request pass if the proxy forwarded them.
func (f *fixture) sendWithPassword(baseURL, user, password, method, target string, headers ...string) httpResult {
	return sendRequest(f.t, f.httpClient, method, baseURL, target, "body", append(headers,
		"Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user+":"+password)),
		"X-User", f.user, "X-Forwarded-Method", http.MethodGet, "X-Forwarded-Uri", "/public/a", "Grantd-Grant-Id", "forged")...)
}

func TestReverseProxiesEnforceGrants(t *testing.T) {
	for _, proxy := range []reverseProxy{nginx, caddy, traefik} {
		t.Run(proxy.program, func(t *testing.T) {
			f := newSharedFixture(t)
			baseURL := f.startReverseProxy(t, proxy, [2]string{f.node.HTTPURL, f.cluster.Nodes[1].HTTPURL}, startApplication(t))
			f.requireHTTPEnforcement(func(user, method, target string) httpResult {
				result := f.sendWithPassword(baseURL, user, password, method, target)
				if proxy.cleansPaths && target == "/public//a" {
					// The application gets the path that grantd checked, so the ambiguous one has not passed.
					testutil.RequireEqual(t, "the target that the application received", result.header.Get(targetHeader), "/public/a")
					result.statusCode = http.StatusForbidden
				}
				return result
			})

			grantID := f.grantAccess("wiki/**", http.MethodGet, http.MethodPut)
			for _, test := range []struct {
				name, user, password, target string
				headers                      []string
				expected                     int
			}{
				{"another user", "other", password, "/a", nil, http.StatusForbidden},
				{"a wrong password", f.user, "wrong", "/a", nil, http.StatusUnauthorized},
				{"settings in the query", "other", password, "/a?resource_prefix=wiki&subject_header=X-Other&subject_prefix=user:",
					[]string{"X-Other", f.user}, http.StatusForbidden},
			} {
				requireStatus(t, test.name, test.expected, func() httpResult {
					return f.sendWithPassword(baseURL, test.user, test.password, http.MethodGet, test.target, test.headers...)
				})
			}
			result := requireStatus(t, "PUT", http.StatusOK, func() httpResult {
				return f.sendWithPassword(baseURL, f.user, password, http.MethodPut, "/a?b=c")
			})
			testutil.RequireEqual(t, "the forwarded grant ID", result.body, grantID)
			testutil.RequireEqual(t, "the forwarded target", result.header.Get(targetHeader), "/a?b=c")
		})
	}
}

func TestTraefikGivesConditionsOnlyTheAddressOfTheClient(t *testing.T) {
	f, name := newSharedFixture(t), client.NewOperationID()
	admin := f.newSDKClient(f.node, f.cluster.Admin)
	_, err := admin.PutCondition(t.Context(), &pb.PutConditionRequest{Name: name, Expression: `!cidr("127.0.1.0/24").containsIP(context.ip)`})
	harness.RequireNoError(t, err)
	_, err = admin.Grant(t.Context(),
		&pb.GrantRequest{Subject: "user:" + f.user, Resource: "wiki/**", Actions: []string{"*"}, Ttl: durationpb.New(time.Hour), Condition: name})
	harness.RequireNoError(t, err)
	requireSubstring(t, testutil.ReadFile(t, "../../docs/integrations/proxies.md"), "`ip:X-Forwarded-For`")
	for header, statusesBySource := range map[string]map[string]int{
		"X-Forwarded-For": {"127.0.1.5": http.StatusForbidden, "127.0.2.5": http.StatusOK},
		"X-Real-IP":       {"127.0.1.5": http.StatusForbidden, "127.0.2.5": http.StatusForbidden},
	} {
		baseURL := f.startReverseProxy(t, traefik, [2]string{f.node.HTTPURL, f.cluster.Nodes[1].HTTPURL}, startApplication(t),
			"subject_prefix=user:", "subject_prefix=user:&context_headers=ip:"+header)
		for source, expected := range statusesBySource {
			dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(source)}}
			f.httpClient = &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext, DisableKeepAlives: true}}
			requireStatus(t, header+" of "+source, expected, func() httpResult {
				return f.sendWithPassword(baseURL, f.user, password, http.MethodGet, "/a", header, "127.0.3.5")
			})
		}
	}
}

func TestProxiesServeWithAScopedCheckerAndAGrantToEveryone(t *testing.T) {
	f := newSharedFixture(t)
	prefix, admin := "wiki-"+f.user, f.newSDKClient(f.node, f.cluster.Admin)
	f.credentials = f.issueCredentials("service:" + prefix)
	_, err := admin.AddRole(t.Context(), &pb.RoleRequest{Subject: "service:" + prefix, Role: "checker", Scopes: []string{prefix + "/**"}})
	harness.RequireNoError(t, err)
	_, err = admin.Grant(t.Context(),
		&pb.GrantRequest{Group: "*", Resource: prefix + "/**", Actions: []string{"*"}, Ttl: durationpb.New(time.Hour)})
	harness.RequireNoError(t, err)
	for _, proxy := range []reverseProxy{nginx, caddy, traefik} {
		baseURL := f.startReverseProxy(t, proxy, [2]string{f.node.HTTPURL, f.cluster.Nodes[1].HTTPURL}, startApplication(t),
			"resource_prefix=wiki", "resource_prefix="+prefix)
		// Caddy's first request can precede its first health check.
		for range 5 {
			requireStatus(t, proxy.program, http.StatusOK, func() httpResult { return sendRequestLine(t, baseURL, f.user, "GET /a") })
			time.Sleep(100 * time.Millisecond)
		}
	}
}

// TestUnsafeProxySettingsAdmitForgedHeaders is the control of TestReverseProxiesEnforceGrants:
// without the settings that the shipped files explain, the same headers get a request through.
func TestUnsafeProxySettingsAdmitForgedHeaders(t *testing.T) {
	f := newSharedFixture(t)
	f.grantAccess("wiki/public/**", http.MethodGet)
	replicaURLs, applicationURL := [2]string{f.node.HTTPURL, f.cluster.Nodes[1].HTTPURL}, startApplication(t)
	traefikURL := f.startReverseProxy(t, traefik, replicaURLs, applicationURL, "trustForwardHeader: false", "trustForwardHeader: true")
	requireStatus(t, "a forged method and path", http.StatusOK, func() httpResult {
		return f.sendWithPassword(traefikURL, f.user, password, http.MethodDelete, "/private/a")
	})
	caddyURL := f.startReverseProxy(t, caddy, replicaURLs, applicationURL, "header_up -*", "", "header_up X-User {http.auth.user.id}", "")
	requireStatus(t, "a forged user", http.StatusOK, func() httpResult {
		return f.sendWithPassword(caddyURL, "other", password, http.MethodGet, "/public/a")
	})
}

func TestReverseProxiesFailOverAndRecover(t *testing.T) {
	f := newFixture(t, harness.StartCluster(t, devcluster.Options{RoundTrips: harness.ShortRoundTrips}))
	f.grantAccess("wiki/**", http.MethodGet)
	primary, backup, applicationURL := f.node, f.cluster.Nodes[1], startApplication(t)
	proxies, baseURLs := []reverseProxy{nginx, traefik, caddy}, map[string]string{}
	for _, proxy := range proxies {
		baseURLs[proxy.program] = f.startReverseProxy(t, proxy, [2]string{primary.HTTPURL, backup.HTTPURL}, applicationURL)
	}
	reportOnlyURLs := map[string]string{}
	for _, proxy := range proxies {
		reportOnlyURLs[proxy.program] = f.startReverseProxy(t, proxy, [2]string{primary.HTTPURL, backup.HTTPURL}, applicationURL,
			"/v1/forward-auth", "/v1/report-only/forward-auth")
	}
	requireAnswers := func(description string, isDecided bool) {
		t.Helper()
		for _, proxy := range proxies {
			expected := proxy.undecidedStatus
			if isDecided {
				expected = http.StatusOK
			}
			send := func() httpResult {
				return f.sendWithPassword(baseURLs[proxy.program], f.user, password, http.MethodGet, "/a")
			}
			if description := proxy.program + " " + description; proxy.program == caddy.program {
				requireStatus(t, description, expected, send) // Caddy answers 503 until its next health check.
			} else {
				testutil.RequireEqual(t, description, send().statusCode, expected)
			}
		}
	}

	harness.RequireNoError(t, f.cluster.KillWitness(harness.NewContext(t), primary.Name))
	f.waitUntilUndecided(primary)
	requireAnswers("while the primary cannot decide", true)
	harness.RequireNoError(t, f.cluster.Pause(harness.NewContext(t), primary.Name))
	requireAnswers("while the primary is silent", true)
	harness.RequireNoError(t, f.cluster.Kill(harness.NewContext(t), primary.Name))
	requireAnswers("while the primary is down", true)
	harness.RequireNoError(t, f.cluster.KillWitness(harness.NewContext(t), backup.Name))
	f.waitUntilUndecided(backup)
	requireAnswers("while no replica can decide", false)
	for program, baseURL := range reportOnlyURLs {
		requireStatus(t, program+" in report-only mode", http.StatusOK, func() httpResult {
			return f.sendWithPassword(baseURL, f.user, password, http.MethodGet, "/a")
		})
	}
	review := sendRequest(t, f.httpClient, http.MethodPost, backup.HTTPURL, "/v1/report-only/kubernetes/prod", f.formatReview(getPodSpec),
		"Content-Type", "application/json")
	testutil.RequireEqual(t, "the status of a report-only review", review.statusCode, http.StatusOK)
	requireSubstring(t, review.body, `"allowed":false`)

	// A proxy that suspends a replica after a failure refuses the first request after the recovery.
	harness.RequireNoError(t, f.cluster.Start(harness.NewContext(t), backup.Name))
	harness.WaitUntil(t, func() error {
		if result := sendRequest(t, f.httpClient, http.MethodGet, backup.HTTPURL, "/readyz", ""); result.statusCode != http.StatusOK {
			return fmt.Errorf("%s is not ready: %+v", backup.Name, result)
		}
		return nil
	})
	requireAnswers("once the backup has recovered", true)
}
