package proxy

import (
	"net/http"
	"strconv"
	"strings"
	"testing"

	corepb "github.com/envoyproxy/go-control-plane/envoy/config/core/v3"
	authpb "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"

	"polaris.example/grantd/internal/base/testutil"
)

func TestPathIsRefusedIfEnvoyMayHaveHiddenAnInvalidByte(t *testing.T) {
	for path, isRefused := range map[string]bool{
		"/public/!!!!/admin": true, "/public/.!./admin": true, "/public/..!!admin": true, "/public/!/a": true, "/public/..!;a/b": true,
		"/a!b": true, "/Yahoo!": true, "/a!b/!c": true, "/a/b": false, "/a?b=!!": false, "/a%21%21": false,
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

func TestRawPathHeaderDistinguishesInvalidBytesFromExclamationMarks(t *testing.T) {
	for path, isRefused := range map[string]bool{"/a\xffb": true, "/a!\xff": true, "/a!b": false, "/a!!/!": false, "/a!?b=\xff": false} {
		data, service := encodeTestRequest(t, func(a *authpb.AttributeContext) {
			headers := []*corepb.HeaderValue{{Key: ":path", RawValue: []byte(path)}, {Key: "x-user", RawValue: []byte("alice")}}
			a.Request.Http.Path = strings.ToValidUTF8(path, replacedByte)
			a.Request.Http.Headers, a.Request.Http.HeaderMap = nil, &corepb.HeaderMap{Headers: headers}
		}), &envoyService{}
		_, failure := service.DecodeCheck(data, nil)
		if testutil.RequireEqual(t, "the refusal of "+strconv.Quote(path), failure != nil, isRefused); isRefused {
			response, err := service.answerCheck(t.Context(), data)
			testutil.RequireNoError(t, err)
			testutil.RequireEqual(t, "the status", int(response.GetDeniedResponse().GetStatus().GetCode()), http.StatusForbidden)
		}
	}
}

func TestAmbiguousPathPassesInReportOnlyMode(t *testing.T) {
	data := encodeTestRequest(t, func(a *authpb.AttributeContext) {
		a.Request.Http.Path, a.ContextExtensions[modeSetting] = "/Yahoo!", reportOnlyMode
	})
	response, err := new(envoyService).answerCheck(t.Context(), data)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "the request passes", response.GetOkResponse() != nil, true)
	testutil.RequireEqual(t, "the report", response.GetStatus().GetMessage(), "report-only, not enforced: INVALID_ARGUMENT")
}
