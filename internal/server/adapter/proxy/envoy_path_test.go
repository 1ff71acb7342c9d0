package proxy

import (
	"net/http"
	"testing"

	authpb "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"

	"polaris.example/grantd/internal/base/testutil"
)

func TestPathIsRefusedIfEnvoyMayHaveHiddenATraversal(t *testing.T) {
	for path, isRefused := range map[string]bool{
		"/public/!!!!/admin": true, "/public/.!./admin": true, "/public/..!!admin": true, "/public/!/a": true, "/public/..!;a/b": true,
		"/Yahoo!": false, "/a!b/!c": false, "/a?b=!!": false, "/a%21%21": false,
	} {
		data, service := encodeTestRequest(t, func(a *authpb.AttributeContext) { a.Request.Http.Path = path }), &envoyService{}
		_, failure := service.DecodeCheck(data, nil)
		if testutil.RequireEqual(t, "the refusal of "+path, failure != nil, isRefused); isRefused {
			response, err := service.answerCheck(t.Context(), data)
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, "the status of "+path, int(response.GetDeniedResponse().GetStatus().GetCode()), http.StatusForbidden)
		}
	}
}
