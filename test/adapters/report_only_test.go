package adapters

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	authpb "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/test/harness"
)

func TestReportOnlyProxiesPassEveryRequestWithoutAGrantID(t *testing.T) {
	f := newSharedFixture(t)
	f.grantAccess("wiki/public/**", http.MethodGet)
	envoy := f.newEnvoyClient(f.credentials)
	for _, test := range []struct{ user, target, reason string }{
		{f.user, "/public/a", "ALLOWED"},
		{f.user, "/private", "NO_GRANT"},
		{f.user, "/public/../a", "INVALID_ARGUMENT"},
		{"", "/public/a", "UNAUTHENTICATED"},
	} {
		attributes := newEnvoyAttributes(test.user, http.MethodGet, test.target)
		attributes.ContextExtensions["mode"] = "report-only"
		harness.WaitUntil(t, func() error { // A replica that cannot decide reports that instead.
			result := sendRequest(t, f.httpClient, http.MethodGet, f.node.HTTPURL, strings.Replace(forwardAuthTarget, "/v1", "/v1/report-only", 1),
				"", "X-User", test.user, "X-Forwarded-Method", http.MethodGet, "X-Forwarded-Uri", test.target)
			testutil.RequireEqual(t, "status", result.statusCode, http.StatusNoContent)
			testutil.RequireEqual(t, "headers of enforcement", result.header.Get("Grantd-Grant-Id")+result.header.Get("Grantd-Reason"), "")
			response, err := envoy.stub.Check(harness.NewContext(t), &authpb.CheckRequest{Attributes: attributes})
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, "removed headers", fmt.Sprint(response.GetOkResponse().GetHeadersToRemove()), "[grantd-grant-id]")
			header := response.GetOkResponse().GetHeaders()[0].GetHeader()
			if header.GetKey() != "grantd-report-only" || header.GetValue() != test.reason || result.header.Get(header.GetKey()) != test.reason {
				return fmt.Errorf("got %v and %v, expected %s", header, result.header, test.reason)
			}
			return nil
		})
	}
}

func TestNoOtherSettingSelectsReportOnly(t *testing.T) {
	f := newSharedFixture(t)
	requireStatus(t, "a query parameter", http.StatusBadRequest, func() httpResult {
		return sendRequest(t, f.httpClient, http.MethodGet, f.node.HTTPURL, forwardAuthTarget+"&mode=report-only", "",
			"X-User", f.user, "X-Forwarded-Method", http.MethodGet, "X-Forwarded-Uri", "/a")
	})
	attributes := newEnvoyAttributes(f.user, http.MethodGet, "/a")
	attributes.ContextExtensions["mode"] = "report"
	requireSubstring(t, f.newEnvoyClient(f.credentials).sendAttributes(attributes).body, `expected "report-only"`)
}
