// Package apierror defines the one error type that crosses the API, and its
// gRPC, JSON and HTTP status forms.
package apierror

import (
	"errors"
	"fmt"
	"maps"
	"net/http"

	"google.golang.org/genproto/googleapis/rpc/code"
	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "polaris.example/grantd/api/grantdv1"
)

// domain is the ErrorInfo domain of every reason in this package.
const domain = "grantd"

// Error is a failed call. Values are shared between goroutines and must not be modified.
type Error struct {
	Code     codes.Code
	Reason   string
	Message  string
	Metadata map[string]string
	// IsRecorded marks a refusal that is the recorded outcome of its operation ID.
	IsRecorded bool
}

// recordedKey carries Error.IsRecorded in the metadata of an ErrorInfo.
const recordedKey = "recorded"

// New returns an error with the status code that belongs to reason.
func New(reason, format string, arguments ...any) *Error {
	statusCode, found := codeByReason[reason]
	if !found {
		statusCode = codes.Unknown
	}
	return &Error{Code: statusCode, Reason: reason, Message: fmt.Sprintf(format, arguments...)}
}

// NewForField returns an error whose message starts with the name of a request field.
func NewForField(reason, field, format string, arguments ...any) *Error {
	result := New(reason, "%s: %s", field, fmt.Sprintf(format, arguments...))
	result.Metadata = map[string]string{"field": field}
	return result
}

// RemovalIndexKey is the metadata, in a refusal of read_index, with the log index of the removal that followed it.
const RemovalIndexKey = "removal_index"

// NewInvalid returns an INVALID_ARGUMENT error for a request field.
func NewInvalid(field, format string, arguments ...any) *Error {
	return NewForField(InvalidArgument, field, format, arguments...)
}

func (e *Error) Error() string { return e.Reason + ": " + e.Message }

// IsRetryable reports whether the replica could not decide, so that another attempt may succeed.
func (e *Error) IsRetryable() bool { return e.Code == codes.Unavailable }

// GRPCStatus lets grpc-go send the error with its reason as ErrorInfo.
func (e *Error) GRPCStatus() *status.Status {
	plain := status.New(e.Code, e.Message)
	info := &errdetails.ErrorInfo{Domain: domain, Reason: e.Reason, Metadata: e.Metadata}
	if e.IsRecorded {
		info.Metadata = map[string]string{recordedKey: "true"}
		maps.Copy(info.Metadata, e.Metadata)
	}
	detailed, err := plain.WithDetails(info)
	if err != nil {
		return plain
	}
	return detailed
}

// GetHTTPStatus returns the HTTP status code of the error.
func (e *Error) GetHTTPStatus() int {
	switch e.Code {
	case codes.InvalidArgument, codes.FailedPrecondition, codes.OutOfRange:
		return http.StatusBadRequest
	case codes.Unauthenticated:
		return http.StatusUnauthorized
	case codes.PermissionDenied:
		return http.StatusForbidden
	case codes.NotFound:
		return http.StatusNotFound
	case codes.AlreadyExists:
		return http.StatusConflict
	case codes.Unavailable, codes.DeadlineExceeded, codes.Canceled:
		return http.StatusServiceUnavailable
	default:
		return http.StatusInternalServerError
	}
}

// ToProto returns the form used in JSON bodies, batches and streams.
func (e *Error) ToProto() *pb.Error {
	return &pb.Error{Code: code.Code_name[int32(e.Code)], Reason: e.Reason, Message: e.Message, Metadata: e.Metadata, Recorded: e.IsRecorded}
}

// FromProto is the inverse of ToProto. It returns nil for nil.
func FromProto(message *pb.Error) *Error {
	if message == nil {
		return nil
	}
	statusCode := codes.Unknown
	if value, found := code.Code_value[message.GetCode()]; found {
		statusCode = codes.Code(value)
	}
	return &Error{
		Code: statusCode, Reason: message.GetReason(), Message: message.GetMessage(), Metadata: message.GetMetadata(),
		IsRecorded: message.GetRecorded(),
	}
}

// From converts a wrapped Error, a gRPC status or any other error. It returns nil for nil.
func From(err error) *Error {
	if err == nil {
		return nil
	}
	if result, found := errors.AsType[*Error](err); found {
		return result
	}
	grpcStatus, found := status.FromError(err)
	if !found {
		return New(Internal, "%v", err)
	}
	result := &Error{Code: grpcStatus.Code(), Message: grpcStatus.Message()}
	result.Reason = code.Code_name[int32(result.Code)]
	if result.Code == codes.Unavailable {
		result.Reason = Unreachable
	}
	for _, detail := range grpcStatus.Details() {
		if info, isInfo := detail.(*errdetails.ErrorInfo); isInfo && info.GetDomain() == domain {
			result.Reason, result.Metadata = info.GetReason(), info.GetMetadata()
			result.IsRecorded = result.Metadata[recordedKey] != ""
			delete(result.Metadata, recordedKey)
		}
	}
	return result
}
