package middleware

import (
	"context"
	"log/slog"
	"net/http"

	"google.golang.org/grpc"

	"polaris.example/grantd/client"
)

// Report says what enforcement would have done with a request that ran regardless.
type Report struct {
	Query client.Query
	// WouldAllow is false for a denial, for a request without a valid query, and if grantd cannot decide.
	WouldAllow bool
	// Reason is "ALLOWED", or what the refusal would have told the user.
	Reason string
}

// Reporter receives one Report for each request, on another goroutine and possibly after the response.
// ctx has the values of the request's context, such as the answer of the system that still decides.
type Reporter func(ctx context.Context, report Report)

// reportingChecker checks in the background, so that a slow or absent cluster delays no request.
type reportingChecker struct {
	checker Checker
	report  Reporter
}

func newReportingChecker(checker Checker, report Reporter) reportingChecker {
	slog.Warn("grantd middleware is in report-only mode: it refuses no request")
	if report == nil {
		report = func(ctx context.Context, r Report) {
			slog.InfoContext(ctx, "grantd report-only, not enforced", "would_allow", r.WouldAllow, "reason", r.Reason,
				"subject", r.Query.Subject, "action", r.Query.Action, "resource", r.Query.Resource)
		}
	}
	return reportingChecker{checker, report}
}

// startReport takes the results of a mapping function.
func (c reportingChecker) startReport(ctx context.Context, query client.Query, mappingError error) {
	ctx = context.WithoutCancel(ctx)
	go func() {
		var decision client.Decision
		refusal := convertMappingError(mappingError)
		if refusal == nil {
			decision, refusal = authorizeQuery(ctx, c.checker, query)
		}
		if refusal != nil {
			c.report(ctx, Report{Query: query, Reason: refusal.Reason})
		} else {
			c.report(ctx, Report{Query: query, WouldAllow: true, Reason: decision.Reason.String()})
		}
	}()
}

// NewReportOnlyHTTPMiddleware returns a middleware that protects nothing: it runs its handler for every request, and tells report
// what [NewHTTPMiddleware] would have done. [GetDecision] finds no allow. A nil report logs with [slog].
func NewReportOnlyHTTPMiddleware(checker Checker, mapRequest HTTPMapping, report Reporter) func(http.Handler) http.Handler {
	c := newReportingChecker(checker, report)
	return func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			query, err := mapHTTPRequest(mapRequest, request)
			c.startReport(request.Context(), query, err)
			next.ServeHTTP(writer, request)
		})
	}
}

// NewReportOnlyUnaryInterceptor is [NewReportOnlyHTTPMiddleware] for unary calls. It protects nothing.
func NewReportOnlyUnaryInterceptor(checker Checker, mapCall GRPCMapping, report Reporter) grpc.UnaryServerInterceptor {
	c := newReportingChecker(checker, report)
	return func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		query, err := mapCall(ctx, info.FullMethod, request)
		c.startReport(ctx, query, err)
		return handler(ctx, request)
	}
}

// NewReportOnlyStreamInterceptor is [NewReportOnlyHTTPMiddleware] for the opening of streams. It protects nothing.
func NewReportOnlyStreamInterceptor(checker Checker, mapCall GRPCMapping, report Reporter) grpc.StreamServerInterceptor {
	c := newReportingChecker(checker, report)
	return func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		query, err := mapCall(stream.Context(), info.FullMethod, nil)
		c.startReport(stream.Context(), query, err)
		return handler(service, stream)
	}
}
