// Package middleware guards net/http handlers and gRPC services with grantd checks.
//
// The application authenticates its user and maps a request to a query. The
// handler runs only after a decided allow; nothing is cached. Its context is a session
// (see [client.Client.StartSession]), so a long request is canceled when its access ends.
//
//	Outcome                                  HTTP  gRPC
//	The mapping returns ErrUnauthenticated   401   UNAUTHENTICATED
//	A denial, or no valid query              403   PERMISSION_DENIED
//	grantd cannot decide                     503   UNAVAILABLE
//
// The user learns only the reason. To log the cause, wrap the [Checker].
package middleware

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/model/mapping"
)

// ErrUnauthenticated is what a mapping function returns for a request without a valid identity.
var ErrUnauthenticated = errors.New("the request is not authenticated")

// Checker decides queries, and ends a request in progress when its access ends. [*client.Client] and
// the Checker of package localcheck implement it, and so does a wrapper that embeds either.
type Checker interface {
	Check(ctx context.Context, query client.Query) (client.Decision, error)
	ContinueSession(ctx context.Context, query client.Query, decision client.Decision, sentAt time.Time) (context.Context, context.CancelFunc)
}

// SessionChecker is another name for [Checker].
//
// Deprecated: Use Checker.
type SessionChecker = Checker

var _ Checker = (*client.Client)(nil)

type decisionKey struct{}

// GetDecision returns the allow that admitted the request to which ctx belongs.
func GetDecision(ctx context.Context) (decision client.Decision, found bool) {
	decision, found = ctx.Value(decisionKey{}).(client.Decision)
	return decision, found
}

// JoinResource appends each name to the trusted path prefix as exactly one segment.
// Use it for text from a request: a name such as "a/b", ".." or "**" is escaped.
func JoinResource(prefix string, names ...string) string {
	return mapping.JoinResource(prefix, names...)
}

// startSession takes the results of a mapping function. It returns either a
// context that holds the allow and ends with it, or the refusal to send to the user.
// ctx bounds the check, and parent the session.
func startSession(ctx, parent context.Context, checker Checker, query client.Query, mappingError error,
) (context.Context, context.CancelFunc, *client.Error) {
	if refusal := convertMappingError(mappingError); refusal != nil {
		return nil, nil, refusal
	}
	sentAt := time.Now()
	decision, refusal := authorizeQuery(ctx, checker, query)
	if refusal != nil {
		return nil, nil, refusal
	}
	session, cancel := checker.ContinueSession(parent, query, decision, sentAt)
	if refusal := findRefusal(session); refusal != nil {
		cancel()
		return nil, nil, refusal
	}
	return context.WithValue(session, decisionKey{}, decision), cancel, nil
}

func convertMappingError(err error) *client.Error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, ErrUnauthenticated):
		return newRefusal(codes.Unauthenticated, client.ReasonUnauthenticated)
	default:
		return newRefusal(codes.PermissionDenied, client.ReasonInvalidArgument)
	}
}

func authorizeQuery(ctx context.Context, checker Checker, query client.Query) (client.Decision, *client.Error) {
	decision, err := checker.Check(ctx, query)
	switch failure := client.AsError(err); {
	case failure == nil && decision.Allowed:
		return decision, nil
	case failure == nil:
		return decision, newRefusal(codes.PermissionDenied, decision.Reason.String())
	case failure.Code == codes.InvalidArgument:
		return decision, newRefusal(codes.PermissionDenied, failure.Reason)
	default:
		// This includes a refusal of the service's own credentials, which is not the user's fault.
		return decision, newRefusal(codes.Unavailable, failure.Reason)
	}
}

// findRefusal returns nil unless the session has lost its access.
func findRefusal(session context.Context) *client.Error {
	cause := context.Cause(session)
	switch failure, isRefusal := errors.AsType[*client.Error](cause); {
	case !isRefusal:
		return nil
	case errors.Is(cause, client.ErrDenied):
		return newRefusal(codes.PermissionDenied, failure.Reason)
	default:
		return newRefusal(codes.Unavailable, failure.Reason)
	}
}

func newRefusal(code codes.Code, reason string) *client.Error {
	return &client.Error{Code: code, Reason: reason, Message: "grantd: " + reason}
}
