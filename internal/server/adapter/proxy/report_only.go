package proxy

import (
	"context"
	"net/http"
	"strings"

	authpb "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"
	statuspb "google.golang.org/genproto/googleapis/rpc/status"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server"
	"polaris.example/grantd/internal/server/adapter"
)

const (
	// modeSetting exists only for Envoy, whose context extensions no client can write.
	modeSetting, reportOnlyMode = "mode", "report-only"
	// reportHeader has the reason that enforcement would have given.
	reportHeader = "Grantd-Report-Only"
)

// reportRequest returns the reason of any verdict, or of a failure to decide. An error is a fault of the proxy's settings or role.
func reportRequest(ctx context.Context, api *server.Server, request proxiedRequest) (reason string, _ *apierror.Error) {
	result, err := decideRequest(adapter.WithReportOnly(ctx), api, request)
	switch {
	case err == nil:
		return result.reason, nil
	case adapter.IsSetupError(err):
		return "", err
	default:
		return err.Reason, nil
	}
}

func (h forwardAuthHandler) serveReport(writer http.ResponseWriter, subrequest *http.Request) error {
	request, err := parseSubrequest(subrequest)
	if err != nil {
		return err
	}
	reason, err := reportRequest(subrequest.Context(), h.api, request)
	if err != nil {
		return err
	}
	writer.Header().Set("Cache-Control", "no-store")
	writer.Header().Set(reportHeader, reason)
	writer.WriteHeader(http.StatusNoContent)
	return nil
}

func (s *envoyService) answerReport(ctx context.Context, request proxiedRequest) (*authpb.CheckResponse, error) {
	if request.mode != reportOnlyMode {
		return nil, apierror.NewInvalid(modeSetting, "is %s, expected %q or no such setting", model.Quote(request.mode), reportOnlyMode)
	}
	reason, err := reportRequest(ctx, s.api, request)
	if err != nil {
		return nil, err
	}
	return newReportResponse(reason), nil
}

func newReportResponse(reason string) *authpb.CheckResponse {
	// The service must not take a grant ID from the client for grantd's.
	passed := &authpb.OkHttpResponse{Headers: newHeaders(reportHeader, reason), HeadersToRemove: []string{strings.ToLower(grantIDHeader)}}
	return &authpb.CheckResponse{
		Status:       &statuspb.Status{Message: "report-only, not enforced: " + reason},
		HttpResponse: &authpb.CheckResponse_OkResponse{OkResponse: passed},
	}
}
