package middleware_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"polaris.example/grantd/client"
	"polaris.example/grantd/client/middleware"
	"polaris.example/grantd/internal/base/testutil"
)

// revocableChecker allows one request, until revokeAccess.
type revocableChecker chan context.CancelCauseFunc

func (revocableChecker) Check(context.Context, client.Query) (client.Decision, error) {
	return client.Decision{Allowed: true}, nil
}

func (c revocableChecker) ContinueSession(ctx context.Context, _ client.Query, _ client.Decision, _ time.Time,
) (context.Context, context.CancelFunc) {
	session, cancel := context.WithCancelCause(ctx)
	c <- cancel
	return session, func() { cancel(nil) }
}

func (c revocableChecker) revokeAccess() {
	(<-c)(fmt.Errorf("%w: %w", client.ErrDenied, &client.Error{Reason: "REVOKED"}))
}

func (c revocableChecker) guardHandler(handler http.HandlerFunc) http.Handler {
	return middleware.NewHTTPMiddleware(c, middleware.NewPathMapping("wiki", func(*http.Request) string { return "alice" }))(handler)
}

func TestAmbiguousPathIsRefusedWhateverItsOtherBytes(t *testing.T) {
	for target, expected := range map[string]int{"/a%2Fb/c|": 403, "/a%2Fb/é": 403, "/a#/b": 403, "/a/b|": 200, "/a%20b/é": 200} {
		recorder, request := httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, target, nil)
		make(revocableChecker, 1).guardHandler(func(http.ResponseWriter, *http.Request) {}).ServeHTTP(recorder, request)
		testutil.RequireEqual(t, "status of "+target, recorder.Code, expected)
	}
}

func TestUnaryResponseAfterARevokeIsWithheld(t *testing.T) {
	checker := make(revocableChecker, 1)
	interceptCall := middleware.NewUnaryInterceptor(checker, func(context.Context, string, any) (client.Query, error) {
		return client.Query{}, nil
	})
	response, err := interceptCall(t.Context(), nil, &grpc.UnaryServerInfo{}, func(context.Context, any) (any, error) {
		checker.revokeAccess()
		return "secret", nil
	})
	if response != nil || client.AsError(err).Reason != "REVOKED" {
		t.Fatalf("got %v and %v, expected REVOKED", response, err)
	}
}

func TestRevokeClosesAHijackedConnectionAfterItsHandlerHasReturned(t *testing.T) {
	checker, connections, hasReturned := make(revocableChecker, 1), make(chan net.Conn, 1), make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		defer close(hasReturned)
		checker.guardHandler(func(writer http.ResponseWriter, _ *http.Request) {
			connection, _, _ := writer.(http.Hijacker).Hijack()
			connections <- connection
		}).ServeHTTP(writer, request)
	}))
	defer server.Close()
	user, err := net.Dial("tcp", server.Listener.Addr().String())
	testutil.RequireNoError(t, err)
	defer user.Close()
	testutil.RequireNoError(t, user.SetDeadline(time.Now().Add(20*time.Second)))
	fmt.Fprint(user, "GET /a HTTP/1.1\r\nHost: a\r\n\r\n")
	<-hasReturned
	hijacked, reader := <-connections, bufio.NewReader(user)
	defer hijacked.Close()
	fmt.Fprintln(hijacked, "open")
	line, _ := reader.ReadString('\n')
	testutil.RequireEqual(t, "the line before the revoke", line, "open\n")
	checker.revokeAccess()
	_, err = reader.ReadByte()
	testutil.RequireEqual(t, "the error after the revoke", err, io.EOF)
}

func TestRevokeBreaksTheResponseOfAnyHandler(t *testing.T) {
	for name, wrapWriter := range map[string]func(http.ResponseWriter) http.ResponseWriter{
		"own deadline":   func(writer http.ResponseWriter) http.ResponseWriter { return writer },
		"without Unwrap": func(writer http.ResponseWriter) http.ResponseWriter { return struct{ http.ResponseWriter }{writer} },
	} {
		checker := make(revocableChecker, 1)
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			checker.guardHandler(func(writer http.ResponseWriter, request *http.Request) {
				checker.revokeAccess()
				<-request.Context().Done()
				time.Sleep(10 * time.Millisecond)
				_ = http.NewResponseController(writer).SetWriteDeadline(time.Time{})
				fmt.Fprint(writer, "secret")
			}).ServeHTTP(wrapWriter(writer), request)
		}))
		if response, err := server.Client().Get(server.URL + "/a"); err == nil {
			_ = response.Body.Close()
			t.Errorf("%s: got status %d, expected a broken response", name, response.StatusCode)
		}
		server.Close()
	}
}

func TestRevokeEndsAnHTTP1Connection(t *testing.T) {
	// Without a length, HTTP/1.0 ends a complete body with a normal close. A kept connection would have a canceled context.
	for version, expected := range map[string]error{"1.0": syscall.ECONNRESET, "1.1": nil} {
		checker := make(revocableChecker, 1)
		server := httptest.NewServer(checker.guardHandler(func(writer http.ResponseWriter, _ *http.Request) {
			if version == "1.1" {
				writer.Header().Set("Content-Length", "3")
			}
			fmt.Fprint(writer, "row")
			writer.(http.Flusher).Flush()
			checker.revokeAccess()
		}))
		defer server.Close()
		user, err := net.Dial("tcp", server.Listener.Addr().String())
		testutil.RequireNoError(t, err)
		defer user.Close()
		testutil.RequireNoError(t, user.SetDeadline(time.Now().Add(20*time.Second)))
		fmt.Fprintf(user, "GET /a HTTP/%s\r\nHost: a\r\n\r\n", version)
		if _, err := io.ReadAll(user); !errors.Is(err, expected) {
			t.Errorf("HTTP/%s ended with %v, expected %v", version, err, expected)
		}
	}
}

func TestRevokeResetsABlockedHTTP10Download(t *testing.T) {
	checker := make(revocableChecker, 1)
	server := httptest.NewServer(checker.guardHandler(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write(make([]byte, 64<<20))
	}))
	defer server.Close()
	user, err := net.Dial("tcp", server.Listener.Addr().String())
	testutil.RequireNoError(t, err)
	defer user.Close()
	fmt.Fprint(user, "GET /a HTTP/1.0\r\n\r\n")
	_, err = user.Read(make([]byte, 1))
	testutil.RequireNoError(t, err)
	checker.revokeAccess()
	time.Sleep(100 * time.Millisecond)
	if _, err := io.Copy(io.Discard, user); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the download ended with %v, expected a reset", err)
	}
}

// idleStream has only a context.
type idleStream struct {
	grpc.ServerStream
	t *testing.T
}

func (s idleStream) Context() context.Context { return s.t.Context() }

func TestRevokeFailsAStreamWhoseHandlerReturnsNoError(t *testing.T) {
	checker := make(revocableChecker, 1)
	interceptCall := middleware.NewStreamInterceptor(checker, func(context.Context, string, any) (client.Query, error) {
		return client.Query{}, nil
	})
	err := interceptCall(nil, idleStream{t: t}, &grpc.StreamServerInfo{}, func(_ any, stream grpc.ServerStream) error {
		checker.revokeAccess()
		<-stream.Context().Done()
		return nil
	})
	if err == nil || client.AsError(err).Reason != "REVOKED" {
		t.Fatalf("got %v, expected REVOKED", err)
	}
}

// failingChecker decides no check while isFailing.
type failingChecker struct {
	revocableChecker
	isFailing bool
}

func (c *failingChecker) Check(ctx context.Context, query client.Query) (client.Decision, error) {
	if c.isFailing {
		return client.Decision{}, &client.Error{Code: codes.Unavailable, Reason: client.ReasonNoQuorum}
	}
	return c.revocableChecker.Check(ctx, query)
}

func (idleStream) SendMsg(any) error { return nil }

func TestStreamSendsNothingAfterARefusedMessage(t *testing.T) {
	checker := &failingChecker{revocableChecker: make(revocableChecker, 1)}
	interceptCall := middleware.NewStreamInterceptor(checker, func(context.Context, string, any) (client.Query, error) {
		return client.Query{}, nil
	})
	err := interceptCall(nil, idleStream{t: t}, &grpc.StreamServerInfo{}, func(_ any, stream grpc.ServerStream) error {
		for index := range 3 {
			checker.isFailing = index == 1
			testutil.RequireEqual(t, fmt.Sprint("the success of message ", index), stream.SendMsg(index) == nil, index == 0)
		}
		return nil
	})
	testutil.RequireEqual(t, "the stream has failed", err != nil, true)
}

// recordingChecker denies each query, and keeps the last.
type recordingChecker struct {
	middleware.Checker
	query client.Query
}

func (c *recordingChecker) Check(_ context.Context, query client.Query) (client.Decision, error) {
	c.query = query
	return client.Decision{Reason: client.NoGrant}, nil
}

func TestPathKeepsItsSpellingsBesideTheApplicationsContext(t *testing.T) {
	checker, mapPath := &recordingChecker{}, middleware.NewPathMapping("sites/wiki", func(*http.Request) string { return "alice" })
	handler := middleware.NewHTTPMiddleware(checker, func(request *http.Request) (client.Query, error) {
		query, err := mapPath(request)
		query.Context, _ = client.NewCheckContext(map[string]any{"mfa": true})
		return query, err
	})(http.NotFoundHandler())
	handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), "delete", "/a", nil))
	testutil.RequireEqual(t, "the check of a lowercase method", checker.query, client.Query{})
	handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/Payroll;x/a%20b/", nil))
	reach, _ := checker.query.Context.GetReach()
	testutil.RequireEqual(t, "the root of the URL", reach.URLRoot, "sites/wiki")
	testutil.RequireEqual(t, "the application's key", checker.query.Context.FindValue("mfa"), true)
}

// takeoverChecker answers VALIDITY_UNCERTAIN to the next uncertainCount checks.
type takeoverChecker struct {
	revocableChecker
	uncertainCount int
}

func (c *takeoverChecker) Check(ctx context.Context, query client.Query) (client.Decision, error) {
	if c.uncertainCount > 0 {
		c.uncertainCount--
		return client.Decision{Reason: client.ValidityUncertain}, nil
	}
	return c.revocableChecker.Check(ctx, query)
}

func TestStreamWaitsWhileAnotherGrantTakesOver(t *testing.T) {
	checker := &takeoverChecker{revocableChecker: make(revocableChecker, 1)}
	interceptCall := middleware.NewStreamInterceptor(checker, func(context.Context, string, any) (client.Query, error) {
		return client.Query{}, nil
	})
	testutil.RequireNoError(t, interceptCall(nil, idleStream{t: t}, &grpc.StreamServerInfo{}, func(_ any, stream grpc.ServerStream) error {
		checker.uncertainCount = 3
		return stream.SendMsg(1)
	}))
	testutil.RequireEqual(t, "the checks that remain uncertain", checker.uncertainCount, 0)
}

// boundaryChecker answers DENIED_BY_RULE to the next denialCount checks, whose intervals are 3 s wide and start 1 s apart.
type boundaryChecker struct {
	revocableChecker
	denialCount, checkCount int
}

func (c *boundaryChecker) Check(ctx context.Context, query client.Query) (client.Decision, error) {
	if c.checkCount++; c.denialCount > 0 {
		c.denialCount--
		earliest := time.Unix(int64(c.checkCount), 0)
		return client.Decision{Reason: client.DeniedByRule, Earliest: earliest, Latest: earliest.Add(3 * time.Second)}, nil
	}
	return c.revocableChecker.Check(ctx, query)
}

// The fourth denial is the first whose interval follows that of the first.
func TestStreamWaitsAtTheBoundaryBetweenTwoExemptions(t *testing.T) {
	for denialCount, isSent := range map[int]bool{3: true, 4: false} {
		checker := &boundaryChecker{revocableChecker: make(revocableChecker, 1)}
		interceptCall := middleware.NewStreamInterceptor(checker, func(context.Context, string, any) (client.Query, error) {
			return client.Query{}, nil
		})
		err := interceptCall(nil, idleStream{t: t}, &grpc.StreamServerInfo{}, func(_ any, stream grpc.ServerStream) error {
			checker.denialCount = denialCount
			return stream.SendMsg(1)
		})
		testutil.RequireEqual(t, "the message is sent", err == nil, isSent)
	}
}
