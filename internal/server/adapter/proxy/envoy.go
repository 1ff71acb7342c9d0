package proxy

import (
	"context"
	"errors"
	"net/http"
	"strings"

	corepb "github.com/envoyproxy/go-control-plane/envoy/config/core/v3"
	authpb "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"
	typepb "github.com/envoyproxy/go-control-plane/envoy/type/v3"
	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/server"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/grpcapi"
)

// envoyService answers every call with a successful RPC. A failed RPC, a timeout
// or an error_response would admit the request under failure_mode_allow.
type envoyService struct{ api *server.Server }

var (
	_ grpcapi.ErrorEncoder = (*envoyService)(nil)
	_ grpcapi.CheckCodec   = (*envoyService)(nil)

	errNoCheck = apierror.NewInvalid("body", "names no valid check")
)

// registerEnvoyService replaces the generated handler. gRPC itself fails a call whose
// message it cannot decode, and a proxied client could cause that with text that is
// not UTF-8. The message is therefore received as bytes.
func registerEnvoyService(api *server.Server) {
	service, description := &envoyService{api}, authpb.Authorization_ServiceDesc
	description.HandlerType = (*grpcapi.ErrorEncoder)(nil)
	description.Methods = []grpc.MethodDesc{{
		MethodName: "Check",
		Handler: func(_ any, ctx context.Context, receive func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			var message grpcapi.RawMessage
			if err := receive(&message); err != nil {
				return nil, err
			}
			if err := admission.FindRequest(ctx).StartStepForBytes(ctx, len(message)); err != nil {
				return nil, err
			}
			return service.answerCheck(ctx, message)
		},
	}}
	api.GRPC.RegisterService(&description, service)
}

// answerCheck ends the caller's step once it has decoded the request.
func (s *envoyService) answerCheck(ctx context.Context, encodedRequest []byte) (*authpb.CheckResponse, error) {
	request, parseError := parseUnambiguousRequest(encodedRequest)
	if admitted := admission.FindRequest(ctx); admitted != nil {
		admitted.EndStep()
	}
	if errors.Is(parseError, errAmbiguousPath) && request.mode == reportOnlyMode {
		return newReportResponse(apierror.InvalidArgument), nil
	}
	if parseError != nil {
		return newDenialResponse(
			verdict{statusCode: http.StatusForbidden, reason: apierror.InvalidArgument},
			codes.InvalidArgument, parseError.Error(),
		), nil
	}
	if request.mode != "" {
		return s.answerReport(ctx, request)
	}
	result, err := decideRequest(ctx, s.api, request)
	if err != nil {
		return nil, err
	}
	return newResponse(result), nil
}

// DecodeCheck leaves a request that names no valid check, or that is report-only, to answerCheck.
func (*envoyService) DecodeCheck(data []byte, checks []protocol.Check) ([]protocol.Check, *apierror.Error) {
	request, parseError := parseUnambiguousRequest(data)
	if parseError != nil || request.mode != "" {
		return checks, errNoCheck
	}
	query, refusal, err := mapRequest(request)
	if err != nil || refusal != (verdict{}) {
		return checks, errNoCheck
	}
	return append(checks, protocol.Check{Query: query}), nil
}

func (s *envoyService) AppendCheck(buffer []byte, check *protocol.Check) []byte {
	var response proto.Message
	if result, err := getVerdict(check); err != nil {
		response = s.EncodeError(err).(proto.Message)
	} else {
		response = newResponse(result)
	}
	buffer, _ = proto.MarshalOptions{}.MarshalAppend(buffer, response) // Only invalid UTF-8 could make it fail.
	return buffer
}

func newResponse(result verdict) *authpb.CheckResponse {
	if result.statusCode == http.StatusOK {
		return newAllowResponse(result)
	}
	return newDenialResponse(result, codes.PermissionDenied, result.reason)
}

// EncodeError turns a failure into an explicit denial, whether it arose in answerCheck
// or before it. None is the proxied client's fault, so the status is always 503.
func (*envoyService) EncodeError(err *apierror.Error) any {
	return newDenialResponse(
		verdict{statusCode: http.StatusServiceUnavailable, reason: err.Reason},
		codes.Unavailable, err.Error(),
	)
}

func newAllowResponse(result verdict) *authpb.CheckResponse {
	return &authpb.CheckResponse{
		Status:       &statuspb.Status{Message: result.reason},
		HttpResponse: &authpb.CheckResponse_OkResponse{OkResponse: &authpb.OkHttpResponse{Headers: newHeaders(grantIDHeader, result.grantID)}},
	}
}

func newDenialResponse(result verdict, code codes.Code, message string) *authpb.CheckResponse {
	return &authpb.CheckResponse{
		Status: &statuspb.Status{Code: int32(code), Message: strings.ToValidUTF8(message, "?")},
		HttpResponse: &authpb.CheckResponse_DeniedResponse{DeniedResponse: &authpb.DeniedHttpResponse{
			Status:  &typepb.HttpStatus{Code: typepb.StatusCode(result.statusCode)},
			Headers: newHeaders(reasonHeader, result.reason),
		}},
	}
}

// newHeaders returns one header, which replaces any that the client sent under that name.
func newHeaders(name, value string) []*corepb.HeaderValueOption {
	return []*corepb.HeaderValueOption{{
		Header:       &corepb.HeaderValue{Key: strings.ToLower(name), Value: value},
		AppendAction: corepb.HeaderValueOption_OVERWRITE_IF_EXISTS_OR_ADD,
	}}
}
