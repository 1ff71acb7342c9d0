package proxy

import (
	"context"
	"net/http"
	"net/url"
	"slices"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/server"
	"polaris.example/grantd/internal/server/adapter"
)

const (
	forwardAuthPath = "/v1/forward-auth"
	reportOnlyPath  = adapter.ReportOnlyPath + "/forward-auth"
	// healthSuffix follows either path in a proxy's health check.
	healthSuffix = "/health"
	// healthyStatus answers a successful health check. No proxy takes it for an allow, and no error has it.
	healthyStatus = http.StatusMultipleChoices
	methodHeader  = "X-Forwarded-Method"
	targetHeader  = "X-Forwarded-Uri"
)

var settingNames = []string{resourcePrefixSetting, subjectHeaderSetting, subjectPrefixSetting, contextHeadersSetting}

type forwardAuthHandler struct{ api *server.Server }

func (h forwardAuthHandler) ServeSubrequest(writer http.ResponseWriter, subrequest *http.Request) error {
	request, err := parseSubrequest(subrequest)
	if err != nil {
		return err
	}
	result, err := decideRequest(subrequest.Context(), h.api, request)
	if err != nil {
		return err
	}
	result.setHeaders(writer.Header().Set)
	// Without a body, nginx can reuse the connection.
	writer.Header().Set("Content-Length", "0")
	writer.WriteHeader(result.statusCode)
	return nil
}

// newHealthHandler returns a handler that succeeds if answer returns no error for the subrequest, whatever the verdict.
func newHealthHandler[Answer any](
	api *server.Server, answer func(context.Context, *server.Server, proxiedRequest) (Answer, *apierror.Error),
) func(http.ResponseWriter, *http.Request) error {
	return func(writer http.ResponseWriter, subrequest *http.Request) error {
		request, err := parseSubrequest(subrequest)
		if err == nil {
			_, err = answer(subrequest.Context(), api, request)
		}
		if err != nil {
			return err
		}
		writer.WriteHeader(healthyStatus)
		return nil
	}
}

func (forwardAuthHandler) ParseQuery(subrequest *http.Request) (query model.Query, isValid bool) {
	request, err := parseSubrequest(subrequest)
	if err != nil {
		return model.Query{}, false
	}
	query, refusal, err := mapRequest(request)
	return query, err == nil && refusal == verdict{}
}

func (forwardAuthHandler) DescribeCheck(check *protocol.Check, setHeader func(name, value string)) (statusCode int, err *apierror.Error) {
	result, err := getVerdict(check)
	if err == nil {
		result.setHeaders(setHeader)
	}
	return result.statusCode, err
}

func (v verdict) setHeaders(setHeader func(name, value string)) {
	setHeader("Cache-Control", "no-store")
	setHeader(reasonHeader, v.reason)
	if v.grantID != "" {
		setHeader(grantIDHeader, v.grantID)
	}
}

// parseSubrequest refuses a repeated header or setting. A proxy that appends to
// the client's headers or query, instead of replacing them, produces those.
func parseSubrequest(subrequest *http.Request) (proxiedRequest, *apierror.Error) {
	settings, err := url.ParseQuery(subrequest.URL.RawQuery)
	if err != nil {
		return proxiedRequest{}, apierror.NewInvalid("query", "%s is malformed", model.Quote(subrequest.URL.RawQuery))
	}
	for name, values := range settings {
		if !slices.Contains(settingNames, name) || len(values) > 1 {
			return proxiedRequest{}, apierror.NewInvalid("query", "%s is unknown or repeated; expected %q", model.Quote(name), settingNames)
		}
	}
	if settings.Get(subjectHeaderSetting) == "" {
		return proxiedRequest{}, apierror.NewInvalid(subjectHeaderSetting, "must name the header in which the proxy sends the authenticated user")
	}
	for _, name := range []string{methodHeader, targetHeader} {
		if count := len(subrequest.Header.Values(name)); count != 1 {
			return proxiedRequest{}, apierror.NewInvalid(name, "the header has %d values; expected 1", count)
		}
	}
	checkContext, contextError := mapContext(settings.Get(contextHeadersSetting), subrequest.Header.Values)
	return proxiedRequest{
		checkContext:   checkContext,
		contextError:   contextError,
		resourcePrefix: settings.Get(resourcePrefixSetting),
		subjectPrefix:  settings.Get(subjectPrefixSetting),
		identities:     subrequest.Header.Values(settings.Get(subjectHeaderSetting)),
		method:         subrequest.Header.Get(methodHeader),
		target:         subrequest.Header.Get(targetHeader),
	}, nil
}
