package middleware_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/client/middleware"
	"polaris.example/grantd/internal/base/testutil"
)

// delayedChecker answers by the subject, and only after a handler has run.
type delayedChecker struct {
	middleware.Checker
	handlerRuns chan struct{}
}

func (c delayedChecker) Check(_ context.Context, query client.Query) (client.Decision, error) {
	<-c.handlerRuns
	if query.Subject == "NO_QUORUM" {
		return client.Decision{}, &client.Error{Code: codes.Unavailable, Reason: query.Subject}
	}
	return client.Decision{Allowed: query.Subject == "ALLOWED", Reason: pb.Reason(pb.Reason_value[query.Subject])}, nil
}

type contextStream struct {
	grpc.ServerStream
	ctx context.Context
}

func (s contextStream) Context() context.Context { return s.ctx }

func TestReportOnlyRunsEveryHandlerBeforeItsCheckAndOffersNoAllow(t *testing.T) {
	for _, reason := range []string{"ALLOWED", "NO_GRANT", "NO_QUORUM", "UNAUTHENTICATED"} {
		checker, reports := delayedChecker{handlerRuns: make(chan struct{}, 3)}, make(chan middleware.Report, 3)
		sendReport := func(_ context.Context, report middleware.Report) { reports <- report }
		mapCall := func(context.Context, string, any) (client.Query, error) {
			if reason == "UNAUTHENTICATED" {
				return client.Query{}, middleware.ErrUnauthenticated
			}
			return client.Query{Subject: reason}, nil
		}
		runCount := 0
		runHandler := func(ctx context.Context) {
			_, isFound := middleware.GetDecision(ctx)
			testutil.RequireEqual(t, "the handler has an allow", isFound, false)
			runCount++
			checker.handlerRuns <- struct{}{}
		}
		mapRequest := func(request *http.Request) (client.Query, error) { return mapCall(request.Context(), "", nil) }
		middleware.NewReportOnlyHTTPMiddleware(checker, mapRequest, sendReport)(
			http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { runHandler(request.Context()) }),
		).ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil))
		_, err := middleware.NewReportOnlyUnaryInterceptor(checker, mapCall, sendReport)(t.Context(), nil, &grpc.UnaryServerInfo{},
			func(ctx context.Context, _ any) (any, error) { runHandler(ctx); return nil, nil })
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, middleware.NewReportOnlyStreamInterceptor(checker, mapCall, sendReport)(nil, contextStream{ctx: t.Context()},
			&grpc.StreamServerInfo{}, func(_ any, stream grpc.ServerStream) error { runHandler(stream.Context()); return nil }))
		testutil.RequireEqual(t, "run count", runCount, 3)
		for range runCount {
			report := <-reports
			testutil.RequireEqual(t, "reason", report.Reason, reason)
			testutil.RequireEqual(t, "WouldAllow of "+reason, report.WouldAllow, reason == "ALLOWED")
		}
	}
}
