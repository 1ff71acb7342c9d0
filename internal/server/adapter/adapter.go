// Package adapter holds what the adapters in its subdirectories share.
//
// An adapter translates another system's authorization protocol into checks. It
// keeps no state and no cache, and decides nothing: authentication, roles, limits
// and metrics are those of the native API. Each adapter distinguishes three
// outcomes, of which only the first lets a request pass:
//
//   - a decided allow;
//   - a decided denial, or a request that names no valid check;
//   - "cannot decide", in the form that the protocol neither caches nor admits.
//
// In report-only mode, no outcome changes a request, and none has the form of an allow.
package adapter

import (
	"bytes"
	"context"
	"errors"
	"net/http"

	"github.com/go-json-experiment/json"
	"google.golang.org/grpc/codes"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/server"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/server/codec"
	"polaris.example/grantd/internal/server/httpapi"
)

const (
	byteOrderMark = "\xef\xbb\xbf"
	// decodedValueBytes is the memory of an element of a list in an adapter's request, which can be an empty object.
	decodedValueBytes = 128
)

// DecideChecks decides validated checks for the caller in ctx. After nil, each has a Decision.
func DecideChecks(ctx context.Context, api *server.Server, checks []protocol.Check) *apierror.Error {
	admitted := admission.FindRequest(ctx)
	defer admitted.EndStep()
	batch := &protocol.CheckBatch{Caller: authn.GetCaller(ctx), Checks: checks, IsReportOnly: IsReportOnly(ctx)}
	return api.API.Checks.DecideChecks(ctx, admitted, batch, false)
}

// ReportOnlyPath precedes the paths of the adapters whose answers change no request. They have paths of their own,
// because a proxy that passes on its client's query would let that client add a setting.
const ReportOnlyPath = "/v1/report-only"

type reportOnlyKey struct{}

// WithReportOnly marks the checks of ctx as unenforced in the decision log.
func WithReportOnly(ctx context.Context) context.Context {
	return context.WithValue(ctx, reportOnlyKey{}, true)
}

// IsReportOnly reports whether ctx derives from WithReportOnly.
func IsReportOnly(ctx context.Context) bool { return ctx.Value(reportOnlyKey{}) != nil }

// DecideQuery validates and decides query for the caller in ctx.
func DecideQuery(ctx context.Context, api *server.Server, query model.Query) (protocol.Check, *apierror.Error) {
	if err := model.ValidateQuery(query); err != nil {
		return protocol.Check{}, err
	}
	checks := []protocol.Check{{Query: query}}
	if err := DecideChecks(ctx, api, checks); err != nil {
		return protocol.Check{}, err
	}
	return checks[0], nil
}

// IsInvalidQuery reports whether err says that no grant can ever cover the request.
func IsInvalidQuery(err *apierror.Error) bool { return err != nil && err.Code == codes.InvalidArgument }

// IsSetupError reports whether err is a fault of the caller's settings, credential or role, which report-only mode does not hide.
func IsSetupError(err *apierror.Error) bool {
	return IsInvalidQuery(err) || err != nil && (err.Code == codes.PermissionDenied || err.Code == codes.Unauthenticated)
}

// FormatGrantID returns the ID of the grant that decision names, or "" if it names none.
func FormatGrantID(decision model.Decision) string {
	if decision.GrantID.IsZero() {
		return ""
	}
	return decision.GrantID.String()
}

// DecodeBody reads the body of request and passes it to DecodeJSON.
func DecodeBody(request *http.Request, value any) error {
	return DecodeBodyWith(request, func(body []byte) error { return DecodeJSON(body, value) })
}

// DecodeBodyWith reads the body of request, charges its decoding, and passes it to decode.
func DecodeBodyWith(request *http.Request, decode func(body []byte) error) error {
	body, readError := httpapi.ReadBody(request)
	if readError != nil {
		return readError
	}
	admitted := admission.FindRequest(request.Context())
	if err := admitted.ReserveDerivedMemory(request.Context(), bytes.Count(body, []byte(","))*decodedValueBytes); err != nil {
		return err
	}
	if err := admitted.StartStepForBytes(request.Context(), codec.JSONCostFactor*len(body)); err != nil {
		return err
	}
	defer admitted.EndStep()
	return decode(body)
}

// DecodeJSON decodes body into value, and ignores unknown members.
// Unlike encoding/json, it matches names exactly and refuses duplicate names and
// malformed UTF-8, so that it cannot read other values than the sender's own parser did.
func DecodeJSON(body []byte, value any, options ...json.Options) error {
	err := json.Unmarshal(bytes.TrimPrefix(body, []byte(byteOrderMark)), value, options...)
	if typeError, isWrongType := errors.AsType[*json.SemanticError](err); isWrongType {
		return apierror.NewInvalid("body", "the value at JSON pointer %s has the wrong type", model.Quote(string(typeError.JSONPointer)))
	} else if err != nil {
		return apierror.NewInvalid("body", "malformed JSON: %.200q", err)
	}
	return nil
}
