// Package proxy authorizes the HTTP requests that pass through a reverse proxy,
// over Envoy's ext_authz protocol or a forward-auth subrequest.
//
// Both protocols use one mapping. Its settings come from the proxy's
// configuration, in a part of the call that the proxied client cannot write.
// In particular the Host header never selects the resource.
package proxy

import (
	"cmp"
	"context"
	"net/http"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/mapping"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/server"
	"polaris.example/grantd/internal/server/adapter"
)

// The settings: query parameters for forward-auth, and context extensions for Envoy.
const (
	resourcePrefixSetting = "resource_prefix"
	subjectHeaderSetting  = "subject_header"
	subjectPrefixSetting  = "subject_prefix"
	contextHeadersSetting = "context_headers"
)

// The headers that describe a verdict.
const (
	reasonHeader  = "Grantd-Reason"
	grantIDHeader = "Grantd-Grant-Id"
)

// proxiedRequest is a client's request and the settings of its route.
type proxiedRequest struct {
	resourcePrefix, subjectPrefix string
	// identities should hold exactly one value, which the proxy has authenticated.
	identities     []string
	method, target string
	// rawTarget has the original bytes of a target that Envoy may have changed, or is empty if Envoy did not send them.
	rawTarget    string
	checkContext model.Context
	// contextError is a fault of the setting context_headers.
	contextError *apierror.Error
	// mode is the value of modeSetting.
	mode string
}

// verdict is the answer for a proxied request. Only http.StatusOK lets it pass.
type verdict struct {
	statusCode      int
	reason, grantID string
}

// Register adds the forward-auth routes and the ext_authz service to api.
func Register(api *server.Server) {
	api.HTTP.HandleSubrequests(forwardAuthPath, forwardAuthHandler{api})
	api.HTTP.HandleHTTP(http.MethodGet, forwardAuthPath+healthSuffix, newHealthHandler(api, decideRequest))
	api.HTTP.HandleHTTP(http.MethodGet, reportOnlyPath, forwardAuthHandler{api}.serveReport)
	api.HTTP.HandleHTTP(http.MethodGet, reportOnlyPath+healthSuffix, newHealthHandler(api, reportRequest))
	registerEnvoyService(api)
}

// decideRequest returns a verdict for whatever the proxied client can cause, and an
// error if the proxy is misconfigured or the replica cannot decide.
func decideRequest(ctx context.Context, api *server.Server, request proxiedRequest) (verdict, *apierror.Error) {
	query, refusal, err := mapRequest(request)
	if err != nil || refusal != (verdict{}) {
		return refusal, err
	}
	checks := []protocol.Check{{Query: query}}
	checks[0].Err = adapter.DecideChecks(ctx, api, checks)
	return getVerdict(&checks[0])
}

// mapRequest returns exactly one of a valid query, the verdict for a request that names none, and an error in the settings.
func mapRequest(request proxiedRequest) (query model.Query, refusal verdict, err *apierror.Error) {
	if err := cmp.Or(model.ValidateResourcePath(resourcePrefixSetting, request.resourcePrefix), request.contextError); err != nil {
		return model.Query{}, verdict{}, err
	}
	if len(request.identities) != 1 || request.identities[0] == "" {
		return model.Query{}, verdict{statusCode: http.StatusUnauthorized, reason: apierror.Unauthenticated}, nil
	}
	query = model.Query{Subject: request.subjectPrefix + request.identities[0], Action: request.method}
	query.Resource, err = mapping.MapRequestTarget(request.resourcePrefix, request.target)
	if err == nil {
		err = cmp.Or(mapping.ValidateMethod(request.method), model.ValidateQuery(query))
	}
	if err == nil {
		query.Context, err = request.checkContext.WithReach(model.Reach{URLRoot: request.resourcePrefix})
	}
	if err != nil {
		refusal, err = getVerdict(&protocol.Check{Err: err})
		return model.Query{}, refusal, err
	}
	return query, verdict{}, nil
}

func getVerdict(check *protocol.Check) (verdict, *apierror.Error) {
	switch {
	case adapter.IsInvalidQuery(check.Err):
		// nginx passes on only 401 and 403; it would turn 400 into 500.
		return verdict{statusCode: http.StatusForbidden, reason: check.Err.Reason}, nil
	case check.Err != nil:
		return verdict{}, check.Err
	case check.Decision.Reason == pb.Reason_ALLOWED:
		return verdict{statusCode: http.StatusOK, reason: check.Decision.Reason.String(), grantID: adapter.FormatGrantID(check.Decision)}, nil
	default:
		return verdict{statusCode: http.StatusForbidden, reason: check.Decision.Reason.String()}, nil
	}
}
