package client

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
)

// Error is a failed call. Values are shared and must not be modified.
type Error struct {
	// Code is the gRPC status code.
	Code codes.Code
	// Reason is the machine-readable cause, such as [ReasonNoQuorum].
	Reason string
	// Message describes the cause. Its text can change between releases.
	Message string
	// Metadata has details that depend on Reason, such as "field" or "operation_id".
	Metadata map[string]string
	// IsRecorded is true if the refusal is the recorded outcome of the write's operation ID, so that a corrected write needs a new ID.
	IsRecorded bool
}

// AsError returns the [*Error] that err is or wraps, and nil for nil. It converts any other error.
func AsError(err error) *Error { return (*Error)(apierror.From(err)) }

func (e *Error) Error() string { return e.Unwrap().Error() }

// Unwrap returns the same error in the type that the server's packages use.
func (e *Error) Unwrap() error { return (*apierror.Error)(e) }

// IsRetryable reports whether the cluster could not decide, so that another attempt may succeed.
func (e *Error) IsRetryable() bool { return (*apierror.Error)(e).IsRetryable() }

// GRPCStatus returns the status, with Reason and Metadata as ErrorInfo, so that a gRPC handler can return e.
func (e *Error) GRPCStatus() *status.Status { return (*apierror.Error)(e).GRPCStatus() }

// GetHTTPStatus returns the HTTP status code that the JSON API uses for e.
func (e *Error) GetHTTPStatus() int { return (*apierror.Error)(e).GetHTTPStatus() }

// ToProto returns the form used in JSON bodies, batches and streams.
func (e *Error) ToProto() *pb.Error { return (*apierror.Error)(e).ToProto() }

func newError(reason, format string, arguments ...any) *Error {
	return (*Error)(apierror.New(reason, format, arguments...))
}

func newInvalidError(field, format string, arguments ...any) *Error {
	return (*Error)(apierror.NewInvalid(field, format, arguments...))
}

func convertProtoError(message *pb.Error) *Error { return (*Error)(apierror.FromProto(message)) }

// Values of Error.Reason with which the cluster could not decide. The call is
// safe to repeat; a write must keep its operation ID.
const (
	ReasonClockEvidenceMissing = apierror.ClockEvidenceMissing
	ReasonClockEvidenceStale   = apierror.ClockEvidenceStale
	ReasonClockEvidenceInvalid = apierror.ClockEvidenceInvalid
	ReasonClockWrongBoot       = apierror.ClockWrongBoot
	ReasonClockRolledBack      = apierror.ClockRolledBack
	ReasonClockDisagreement    = apierror.ClockDisagreement
	ReasonClockUncertain       = apierror.ClockUncertain
	ReasonNoQuorum             = apierror.NoQuorum
	ReasonRecovering           = apierror.Recovering
	ReasonLagging              = apierror.Lagging
	ReasonResourcesLow         = apierror.ResourcesLow
	ReasonOverloaded           = apierror.Overloaded
	ReasonOutcomeUnknown       = apierror.OutcomeUnknown
	ReasonShuttingDown         = apierror.ShuttingDown
	ReasonUnreachable          = apierror.Unreachable
	ReasonDecisionPending      = apierror.DecisionPending

	ReasonIdentityProviderUnavailable = apierror.IdentityProviderUnavailable
)

// Values of Error.Reason with which a request is refused.
const (
	ReasonInvalidArgument    = apierror.InvalidArgument
	ReasonLimitExceeded      = apierror.LimitExceeded
	ReasonOperationIDInvalid = apierror.OperationIDInvalid
	ReasonOperationIDSkewed  = apierror.OperationIDSkewed
	ReasonOperationIDReused  = apierror.OperationIDReused
	ReasonRetryWindowClosed  = apierror.RetryWindowClosed
	ReasonUnauthenticated    = apierror.Unauthenticated
	ReasonPermissionDenied   = apierror.PermissionDenied
	ReasonNotFound           = apierror.NotFound
	ReasonGrantNotFound      = apierror.GrantNotFound
	ReasonDelegationWidens   = apierror.DelegationWidens
	ReasonParentInactive     = apierror.ParentInactive
	ReasonFailedPrecondition = apierror.FailedPrecondition
	ReasonAlreadyImported    = apierror.AlreadyImported
	ReasonQuotaExceeded      = apierror.QuotaExceeded
	ReasonSubjectRevoked     = apierror.SubjectRevoked
	ReasonCursorExpired      = apierror.CursorExpired
	ReasonHistoryChanged     = apierror.HistoryChanged
	ReasonInternal           = apierror.Internal
)

// ReasonClosed is the Error.Reason of a call on a closed client.
const ReasonClosed = "CLIENT_CLOSED"

var errClosed = &Error{Code: codes.Canceled, Reason: ReasonClosed, Message: "the client is closed"}

// isFailoverError reports whether another replica might answer differently.
func isFailoverError(err *Error) bool { return err.IsRetryable() || err.Code == codes.Internal }

// convertTransportError converts the error of a gRPC call to address.
func convertTransportError(address string, err error) *Error {
	result := AsError(err)
	// A call is cancelled by the transport when its connection closes.
	// No replica sends the code Unknown, which gRPC gives to a proxy's HTTP status 500.
	if result.Reason == apierror.Unreachable || result.Code == codes.Unknown || result.Code == codes.Canceled ||
		result.Code == codes.DeadlineExceeded {
		return newError(apierror.Unreachable, "%s: %s", address, result.Message)
	}
	return result
}

// selectError returns the more informative of two attempts' errors: a replica's
// own reason says more than a failure to reach one. previous can be nil.
func selectError(previous, latest *Error) *Error {
	if previous != nil && (latest.Reason == apierror.Unreachable || latest.Reason == apierror.OutcomeUnknown) {
		return previous
	}
	return latest
}

// getContextError is ctx.Err, except that a replica can enforce the deadline before the context's own timer has fired.
func getContextError(ctx context.Context) error {
	if deadline, hasDeadline := ctx.Deadline(); ctx.Err() == nil && hasDeadline && !time.Now().Before(deadline) {
		return context.DeadlineExceeded
	}
	return ctx.Err()
}

// wrapContextError returns err, which also matches ctx.Err() if ctx has ended.
func wrapContextError(ctx context.Context, err *Error) error {
	if cause := getContextError(ctx); cause != nil {
		return fmt.Errorf("%w (%w)", err, cause)
	}
	return err
}
