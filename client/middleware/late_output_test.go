package middleware_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"polaris.example/grantd/client"
	"polaris.example/grantd/client/middleware"
	"polaris.example/grantd/internal/base/testutil"
)

func TestResponseHeaderAfterARevokeIsIgnored(t *testing.T) {
	checker, recorder := make(revocableChecker, 1), httptest.NewRecorder()
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/a", nil)
	request.Proto, request.ProtoMinor = "HTTP/1.0", 0
	checker.guardHandler(func(writer http.ResponseWriter, request *http.Request) {
		checker.revokeAccess()
		<-request.Context().Done()
		writer.Header().Set("Location", "/signed")
		writer.WriteHeader(http.StatusSeeOther)
	}).ServeHTTP(recorder, request)
	if recorder.Code == http.StatusSeeOther {
		t.Errorf("a header with status %d was written after the revoke", recorder.Code)
	}
}

// revokingWriter offers no deadline, and the access ends during its write.
type revokingWriter struct {
	http.ResponseWriter
	checker revocableChecker
}

func (w revokingWriter) Write(data []byte) (int, error) {
	w.checker.revokeAccess()
	return len(data), nil
}

func TestWriteThatNoDeadlineInterruptsFailsAfterARevoke(t *testing.T) {
	checker := make(revocableChecker, 1)
	var err error
	checker.guardHandler(func(writer http.ResponseWriter, _ *http.Request) { _, err = writer.Write([]byte("secret")) }).
		ServeHTTP(revokingWriter{httptest.NewRecorder(), checker}, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/a", nil))
	if failure := client.AsError(err); failure == nil || failure.Reason != "REVOKED" {
		t.Errorf("the write returned %v, expected the reason REVOKED", err)
	}
}

// blockedStream revokes the access during a send, and completes that send once unblocked is closed.
type blockedStream struct {
	idleStream
	checker   revocableChecker
	unblocked chan struct{}
}

func (s blockedStream) SendMsg(message any) error {
	s.checker.revokeAccess()
	<-s.unblocked
	if text := message.(*wrapperspb.StringValue).GetValue(); text != "secret" {
		s.t.Errorf("the pending send has the text %q, which the handler has set after SendMsg returned", text)
	}
	return nil
}

func TestRevokeInterruptsABlockedSend(t *testing.T) {
	var hasReturned bool
	synctest.Test(t, func(t *testing.T) {
		stream := blockedStream{idleStream{t: t}, make(revocableChecker, 1), make(chan struct{})}
		interceptCall := middleware.NewStreamInterceptor(stream.checker, func(context.Context, string, any) (client.Query, error) {
			return client.Query{}, nil
		})
		results := make(chan error, 1)
		go func() {
			results <- interceptCall(nil, stream, &grpc.StreamServerInfo{}, func(_ any, checked grpc.ServerStream) error {
				message := wrapperspb.String("secret")
				err := checked.SendMsg(message)
				message.Value = "reused"
				return err
			})
		}()
		synctest.Wait()
		hasReturned = len(results) > 0
		close(stream.unblocked)
		testutil.RequireEqual(t, "the stream's reason", client.AsError(<-results).Reason, "REVOKED")
	})
	if !hasReturned {
		t.Error("SendMsg still blocks after the revoke")
	}
}

// metadataRecorder is the transport of a call, and counts the headers and trailers that it gets.
type metadataRecorder struct {
	grpc.ServerTransportStream
	count int
}

func (r *metadataRecorder) SetHeader(metadata.MD) error { r.count++; return nil }

func (r *metadataRecorder) SendHeader(metadata.MD) error { r.count++; return nil }

func (r *metadataRecorder) SetTrailer(metadata.MD) error { r.count++; return nil }

type recordedStream struct {
	grpc.ServerStream
	ctx context.Context
}

func (s recordedStream) Context() context.Context { return s.ctx }

func (s recordedStream) SetHeader(header metadata.MD) error { return grpc.SetHeader(s.ctx, header) }

func (s recordedStream) SendHeader(header metadata.MD) error { return grpc.SendHeader(s.ctx, header) }

func (s recordedStream) SetTrailer(trailer metadata.MD) { _ = grpc.SetTrailer(s.ctx, trailer) }

func TestMetadataAfterARevokeIsIgnored(t *testing.T) {
	checker, recorder, secret := make(revocableChecker, 1), &metadataRecorder{}, metadata.Pairs("location", "/signed")
	ctx := grpc.NewContextWithServerTransportStream(t.Context(), recorder)
	mapCall := func(context.Context, string, any) (client.Query, error) { return client.Query{}, nil }
	setAroundRevoke := func(streams ...grpc.ServerStream) {
		recorder.count = 0
		for _, isRevoked := range []bool{false, true} {
			if isRevoked {
				checker.revokeAccess()
			}
			for _, stream := range streams {
				testutil.RequireEqual(t, "whether SetHeader fails", stream.SetHeader(secret) != nil, isRevoked)
				testutil.RequireEqual(t, "whether SendHeader fails", stream.SendHeader(secret) != nil, isRevoked)
				stream.SetTrailer(secret)
			}
			testutil.RequireEqual(t, "the number of headers and trailers", recorder.count, 3*len(streams))
		}
	}
	_, err := middleware.NewUnaryInterceptor(checker, mapCall)(ctx, nil, &grpc.UnaryServerInfo{},
		func(ctx context.Context, _ any) (any, error) {
			testutil.RequireEqual[any](t, "the transport before the revoke", grpc.ServerTransportStreamFromContext(ctx), recorder)
			setAroundRevoke(recordedStream{ctx: ctx})
			return "response", nil
		})
	testutil.RequireEqual(t, "the unary call's reason", client.AsError(err).Reason, "REVOKED")
	err = middleware.NewStreamInterceptor(checker, mapCall)(nil, recordedStream{ctx: ctx}, &grpc.StreamServerInfo{},
		func(_ any, stream grpc.ServerStream) error {
			setAroundRevoke(stream, recordedStream{ctx: stream.Context()})
			return nil
		})
	testutil.RequireEqual(t, "the stream's reason", client.AsError(err).Reason, "REVOKED")
}

func TestPanicInASendReachesTheHandler(t *testing.T) {
	interceptCall := middleware.NewStreamInterceptor(make(revocableChecker, 1), func(context.Context, string, any) (client.Query, error) {
		return client.Query{}, nil
	})
	defer func() {
		if recover() == nil {
			t.Error("the handler's goroutine has not panicked")
		}
	}()
	// The stream below recordedStream is nil.
	_ = interceptCall(nil, recordedStream{ctx: t.Context()}, &grpc.StreamServerInfo{},
		func(_ any, stream grpc.ServerStream) error { return stream.SendMsg(wrapperspb.String("")) })
}

// stalledSession is a session after a stall of the process: its access has expired, and it ends at the next call of Err.
type stalledSession struct {
	context.Context
	revocableChecker
	hasExpired atomic.Bool
}

func (s *stalledSession) ContinueSession(ctx context.Context, query client.Query, decision client.Decision, sentAt time.Time,
) (_ context.Context, cancel context.CancelFunc) {
	s.Context, cancel = s.revocableChecker.ContinueSession(ctx, query, decision, sentAt)
	return s, cancel
}

func (s *stalledSession) Err() error {
	if s.hasExpired.Swap(false) {
		s.revokeAccess()
	}
	return s.Context.Err()
}

func TestRequestContextHasEndedAtItsFirstUseAfterAStall(t *testing.T) {
	session := &stalledSession{revocableChecker: make(revocableChecker, 1)}
	guardHandler := middleware.NewHTTPMiddleware(session, func(*http.Request) (client.Query, error) { return client.Query{}, nil })
	var errorBefore, causeAfter error
	guardHandler(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		errorBefore = request.Context().Err()
		session.hasExpired.Store(true)
		causeAfter = context.Cause(request.Context())
	})).ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/a", nil))
	testutil.RequireNoError(t, errorBefore)
	testutil.RequireEqual(t, "whether the cause matches ErrDenied", errors.Is(causeAfter, client.ErrDenied), true)
}
