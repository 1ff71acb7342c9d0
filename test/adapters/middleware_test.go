package adapters

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/reflection"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	"polaris.example/grantd/client"
	"polaris.example/grantd/client/middleware"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

// newGuardedHandler returns a client of a handler that answers with the ID of the admitting grant.
func (f *fixture) newGuardedHandler(credentials devcluster.Credentials) sendAsUser {
	guard := middleware.NewHTTPMiddleware(
		f.newSDKClient(f.node, credentials),
		middleware.NewPathMapping("wiki", func(request *http.Request) string {
			if user := request.Header.Get("X-User"); user != "" {
				return "user:" + user
			}
			return ""
		}),
	)
	handler := guard(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		decision, _ := middleware.GetDecision(request.Context())
		_, _ = io.WriteString(writer, decision.GrantID)
	}))
	return func(user, method, target string) httpResult {
		request, recorder := httptest.NewRequest(method, target, nil), httptest.NewRecorder()
		request.Header.Set("X-User", user)
		handler.ServeHTTP(recorder, request)
		return httpResult{statusCode: recorder.Code, body: recorder.Body.String()}
	}
}

func (f *fixture) newSiteClient() *client.Client {
	sdk, err := f.cluster.NewClient(f.node.Site, f.credentials)
	harness.RequireNoError(f.t, err)
	f.t.Cleanup(func() { _ = sdk.Close() })
	return sdk
}

// dialGuardedServer serves health and reflection, which together have unary, server-streaming and bidirectional methods.
func (f *fixture) dialGuardedServer(checker middleware.Checker) (*grpc.ClientConn, *health.Server) {
	mapCall := func(ctx context.Context, fullMethod string, _ any) (client.Query, error) {
		users := metadata.ValueFromIncomingContext(ctx, "user")
		if len(users) != 1 {
			return client.Query{}, middleware.ErrUnauthenticated
		}
		return client.Query{Subject: "user:" + users[0], Action: "call", Resource: "rpc" + fullMethod}, nil
	}
	server := grpc.NewServer(
		grpc.UnaryInterceptor(middleware.NewUnaryInterceptor(checker, mapCall)),
		grpc.StreamInterceptor(middleware.NewStreamInterceptor(checker, mapCall)),
	)
	healthServer := health.NewServer()
	healthpb.RegisterHealthServer(server, healthServer)
	reflection.Register(server)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	harness.RequireNoError(f.t, err)
	go func() { _ = server.Serve(listener) }()
	f.t.Cleanup(server.Stop)
	connection, err := grpc.NewClient(listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	harness.RequireNoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	return connection, healthServer
}

func TestHTTPMiddleware(t *testing.T) {
	f := newSharedFixture(t)
	send := f.newGuardedHandler(f.credentials)
	f.requireHTTPEnforcement(send)

	grantID := f.grantAccess("**", "*")
	testutil.RequireEqual(
		t,
		"grant ID",
		requireStatus(t, "allow", http.StatusOK, func() httpResult { return send(f.user, http.MethodGet, "/a") }).body,
		grantID,
	)
	requireStatus(t, "a method that is no valid action", http.StatusForbidden, func() httpResult { return send(f.user, "*", "/a") })
	result := f.newGuardedHandler(f.issueCredentials("service:no-role"))(f.user, http.MethodGet, "/a")
	testutil.RequireEqual(t, "status for a service that may not check", result.statusCode, http.StatusServiceUnavailable)
}

func getCode[T any](_ T, err error) codes.Code { return status.Code(err) }

// sessionlessChecker never ends a session, whose end would hide a message that is not checked.
type sessionlessChecker struct{ *client.Client }

func (sessionlessChecker) ContinueSession(ctx context.Context, _ client.Query, _ client.Decision, _ time.Time,
) (context.Context, context.CancelFunc) {
	return context.WithCancel(ctx)
}

func TestGRPCInterceptors(t *testing.T) {
	f := newSharedFixture(t)
	connection, healthServer := f.dialGuardedServer(sessionlessChecker{f.newSiteClient()})
	stub, request := healthpb.NewHealthClient(connection), &healthpb.HealthCheckRequest{}
	ctx := metadata.AppendToOutgoingContext(harness.NewContext(t), "user", f.user)
	openWatch := func() healthpb.Health_WatchClient {
		stream, err := stub.Watch(ctx, request)
		harness.RequireNoError(t, err)
		return stream
	}
	testutil.RequireEqual(t, "anonymous call", getCode(stub.Check(harness.NewContext(t), request)), codes.Unauthenticated)
	testutil.RequireEqual(t, "call without a grant", getCode(stub.Check(ctx, request)), codes.PermissionDenied)
	testutil.RequireEqual(t, "stream without a grant", getCode(openWatch().Recv()), codes.PermissionDenied)

	grantID := f.grantAccess("rpc/**", "call")
	testutil.RequireEqual(t, "call with a grant", getCode(stub.Check(ctx, request)), codes.OK)
	watch := openWatch()
	testutil.RequireEqual(t, "stream with a grant", getCode(watch.Recv()), codes.OK)
	exchange, err := reflectionpb.NewServerReflectionClient(connection).ServerReflectionInfo(ctx)
	harness.RequireNoError(t, err)
	harness.RequireNoError(
		t,
		exchange.Send(&reflectionpb.ServerReflectionRequest{MessageRequest: &reflectionpb.ServerReflectionRequest_ListServices{}}),
	)
	testutil.RequireEqual(t, "received message with a grant", getCode(exchange.Recv()), codes.OK)

	f.revokeGrant(grantID)
	testutil.RequireEqual(t, "call after the revocation", getCode(stub.Check(ctx, request)), codes.PermissionDenied)
	// If the handler saw this empty request, it would fail with INVALID_ARGUMENT.
	harness.RequireNoError(t, exchange.Send(&reflectionpb.ServerReflectionRequest{}))
	testutil.RequireEqual(t, "received message after the revocation", getCode(exchange.Recv()), codes.PermissionDenied)
	healthServer.Shutdown()
	testutil.RequireEqual(t, "sent message after the revocation", getCode(watch.Recv()), codes.PermissionDenied)
}

func TestIdleGRPCStreamEndsWithItsGrant(t *testing.T) {
	f := newSharedFixture(t)
	connection, _ := f.dialGuardedServer(f.newSiteClient())
	grantID := f.grantAccess("rpc/**", "call")
	ctx := metadata.AppendToOutgoingContext(harness.NewContext(t), "user", f.user)
	watch, err := healthpb.NewHealthClient(connection).Watch(ctx, &healthpb.HealthCheckRequest{})
	harness.RequireNoError(t, err)
	testutil.RequireEqual(t, "first message", getCode(watch.Recv()), codes.OK)
	exchange, err := reflectionpb.NewServerReflectionClient(connection).ServerReflectionInfo(ctx)
	harness.RequireNoError(t, err)
	request := &reflectionpb.ServerReflectionRequest{MessageRequest: &reflectionpb.ServerReflectionRequest_ListServices{}}
	harness.RequireNoError(t, exchange.Send(request))
	testutil.RequireEqual(t, "first response", getCode(exchange.Recv()), codes.OK)
	f.revokeGrant(grantID)
	testutil.RequireEqual(t, "handler that waits for its context", getCode(watch.Recv()), codes.PermissionDenied)
	testutil.RequireEqual(t, "handler that waits for a message", getCode(exchange.Recv()), codes.PermissionDenied)
}

func TestHTTPResponseBreaksWithItsGrant(t *testing.T) {
	for name, waitForEnd := range map[string]http.HandlerFunc{
		"idle": func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() },
		"ignores its context": func(writer http.ResponseWriter, _ *http.Request) {
			for err := error(nil); err == nil; time.Sleep(time.Millisecond) {
				_, err = writer.Write(make([]byte, 1024))
			}
		},
	} {
		for _, isHTTP2 := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, HTTP2 %t", name, isHTTP2), func(t *testing.T) {
				f := newSharedFixture(t)
				mapRequest := middleware.NewPathMapping("wiki", func(*http.Request) string { return "user:" + f.user })
				guard := middleware.NewHTTPMiddleware(f.newSDKClient(f.node, f.credentials), mapRequest)
				server := httptest.NewUnstartedServer(guard(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					_ = http.NewResponseController(writer).Flush()
					waitForEnd(writer, request)
				})))
				server.EnableHTTP2 = isHTTP2
				server.StartTLS()
				defer server.Close()
				grantID, ctx := f.grantAccess("wiki/**", "GET"), harness.NewContext(t)
				request, err := http.NewRequestWithContext(ctx, http.MethodGet, server.URL+"/log", nil)
				harness.RequireNoError(t, err)
				response, err := server.Client().Do(request)
				harness.RequireNoError(t, err)
				defer response.Body.Close()
				testutil.RequireEqual(t, "status", response.StatusCode, http.StatusOK)
				f.revokeGrant(grantID)
				if _, err := io.Copy(io.Discard, response.Body); err == nil || ctx.Err() != nil {
					t.Fatalf("reading the body returned %v; expected a broken response", err)
				}
			})
		}
	}
}

// net/http cancels a request's context when the client closes its sending side, but still delivers the response.
func TestHalfClosedHTTPResponseBreaksWithItsGrant(t *testing.T) {
	f := newSharedFixture(t)
	mapRequest := middleware.NewPathMapping("wiki", func(*http.Request) string { return "user:" + f.user })
	guard := middleware.NewHTTPMiddleware(f.newSiteClient(), mapRequest)
	server := httptest.NewServer(guard(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_ = http.NewResponseController(writer).Flush()
		<-request.Context().Done()
		for err := error(nil); err == nil; time.Sleep(time.Millisecond) {
			_, err = writer.Write(make([]byte, 1024))
		}
	})))
	defer server.Close()
	grantID := f.grantAccess("wiki/**", "GET")
	connection, err := net.Dial("tcp", server.Listener.Addr().String())
	harness.RequireNoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, "GET /log HTTP/1.1\r\nHost: wiki\r\n\r\n")
	harness.RequireNoError(t, errors.Join(err, connection.SetDeadline(time.Now().Add(harness.Timeout))))
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	harness.RequireNoError(t, err)
	defer response.Body.Close()
	testutil.RequireEqual(t, "status", response.StatusCode, http.StatusOK)
	harness.RequireNoError(t, connection.(*net.TCPConn).CloseWrite())
	_, err = io.CopyN(io.Discard, response.Body, 1024)
	harness.RequireNoError(t, err)
	f.revokeGrant(grantID)
	if byteCount, err := io.Copy(io.Discard, response.Body); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("reading the body returned %v after %d bytes; expected a broken response", err, byteCount)
	}
}
