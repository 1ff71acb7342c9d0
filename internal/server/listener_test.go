package server

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/metrics"
	"polaris.example/grantd/internal/server/service"
	"polaris.example/grantd/internal/wire"
)

func TestLargeAnonymousHealthRequestIsNotReceived(t *testing.T) {
	f := startFixture(t)
	health := healthpb.NewHealthClient(f.newClientWithChain().connection)
	// A server that has received the request answers NotFound.
	_, err := health.Check(t.Context(), &healthpb.HealthCheckRequest{Service: strings.Repeat("x", 1<<20)})
	requireReason(t, err, apierror.LimitExceeded)

	// The limit applies to open calls, not to the lifetime of a connection.
	prober := f.newClientWithChain()
	for range 200 {
		request := &healthpb.HealthCheckRequest{Service: strings.Repeat("x", 1<<10)}
		_, err := healthpb.NewHealthClient(prober.connection).Check(t.Context(), request)
		if code := status.Code(err).String(); code != "NotFound" {
			t.Fatalf("status code = %s, expected NotFound", code)
		}
	}
	_, err = prober.Check(t.Context(), newCheckRequest(strings.Repeat("x", 1<<20)))
	requireReason(t, err, apierror.Unauthenticated)
}

func TestAnonymousConnectionHasFewOpenCalls(t *testing.T) {
	const callCount = 40
	release := make(chan struct{})
	f := startFixture(t, func(s *Server) {
		s.HTTP.HandlePages("/pages/", http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_ = http.NewResponseController(writer).Flush()
			<-release
		}))
	})
	defer close(release)
	for client, expected := range map[*testClient]int{f.newClientWithChain(): 16, f.newClient("service:a"): callCount} {
		httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: client.tlsConfig.Clone(), ForceAttemptHTTP2: true}}
		watchCount, pageCount := 0, 0
		for range callCount {
			stream := requireValue(healthpb.NewHealthClient(client.connection).Watch(t.Context(), &healthpb.HealthCheckRequest{}))
			if _, err := stream.Recv(); err == nil {
				watchCount++
			}
			if response, err := httpClient.Get(f.httpURL + "/pages/a"); err == nil {
				t.Cleanup(func() { _ = response.Body.Close() })
				pageCount++
			}
		}
		if watchCount != expected || pageCount != expected {
			t.Errorf("%d gRPC calls and %d HTTP requests are open, expected %d of each", watchCount, pageCount, expected)
		}
	}
}

func TestLargeFirstCallsSurviveSlowTokenVerification(t *testing.T) {
	f := startFixture(t, func(s *Server) {
		s.authenticator.VerifyToken = func(context.Context, string) (*wire.Caller, *apierror.Error) {
			time.Sleep(100 * time.Millisecond)
			return &wire.Caller{Subject: "user:token", NotAfterUnixNanos: math.MaxInt64}, nil
		}
	})
	request := &pb.BatchCheckRequest{}
	for range 1000 {
		request.Checks = append(request.Checks, newCheckRequest("allowed/"+strings.Repeat("x", 100)))
	}
	client, ctx := f.newClientWithChain(), metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer valid")
	var calls sync.WaitGroup
	for range 20 {
		calls.Go(func() {
			if _, err := client.BatchCheck(ctx, request); err != nil {
				t.Error(err)
			}
		})
	}
	calls.Wait()
}

func TestIdleAnonymousConnectionsAreEvictedForCallers(t *testing.T) {
	t.Parallel()
	const connectionLimit, idleCount = 16, 20
	f := startFixture(t, func(s *Server) { s.connectionLimit = connectionLimit })
	established := f.newClient("service:a")
	stream := openStream(t, established)
	stream.sendChecks(1, "allowed/x")
	stream.requireResults("1 ALLOWED")

	var closedCount atomic.Int32
	for _, address := range []string{f.grpcAddress, strings.TrimPrefix(f.httpURL, "https://")} {
		for range idleCount {
			socket := requireValue(net.Dial("tcp", address))
			defer socket.Close()
			go func() {
				config := f.newClientWithChain().tlsConfig.Clone()
				config.NextProtos = []string{"h2"}
				connection := tls.Client(socket, config)
				// The preface and an empty SETTINGS frame end the server's handshake timeout.
				_, _ = connection.Write([]byte("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00"))
				if _, err := io.Copy(io.Discard, connection); !errors.Is(err, net.ErrClosed) {
					closedCount.Add(1)
				}
			}()
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout/2)
	defer cancel()
	client := f.newClient("service:b")
	if _, err := client.Check(ctx, newCheckRequest("allowed/x")); err != nil {
		t.Fatalf("check behind %d idle connections: %v", idleCount, err)
	}
	if statusCode, body := client.postJSON("/v1/check", plainCheck); statusCode != http.StatusOK {
		t.Errorf("JSON check: %d %s", statusCode, body)
	}
	testutil.WaitUntil(t, testTimeout, "at most half of each port's connections are anonymous", func() bool {
		return closedCount.Load() >= 2*(idleCount-connectionLimit/2)
	})
	stream.sendChecks(2, "allowed/x")
	stream.requireResults("2 ALLOWED")
}

func TestConnectionIsClosedWhenItsCertificateExpires(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	expiring, valid := f.newClient("service:a"), f.newClientWithChain(requireValue(f.authority.IssueClient("service:b", 48*time.Hour)))
	validStream := openStream(t, valid)
	validStream.sendChecks(1, "allowed/x")
	validStream.requireResults("1 ALLOWED")
	requireValue(expiring.Check(t.Context(), newCheckRequest("allowed/x")))
	directStream, directConnection := openDirectStream(t, expiring, "")
	directStream.sendChecks(1, "allowed/x")
	directStream.requireResults("1 ALLOWED")
	httpConnection := requireValue(tls.Dial("tcp", strings.TrimPrefix(f.httpURL, "https://"), expiring.tlsConfig))
	defer httpConnection.Close()
	requireValue(httpConnection.Write([]byte("GET /v1/status HTTP/1.1\r\nHost: grantd\r\n\r\n")))

	f.backend.floor.Store(time.Now().Add(24 * time.Hour).UnixNano())
	deadline := time.Now().Add(testTimeout / 2)
	ctx, cancel := context.WithDeadline(t.Context(), deadline)
	defer cancel()
	if !expiring.connection.WaitForStateChange(ctx, connectivity.Ready) {
		t.Error("the gRPC connection is still open")
	}
	for name, connection := range map[string]*tls.Conn{"direct": directConnection, "HTTP": httpConnection} {
		testutil.RequireNoError(t, connection.SetReadDeadline(deadline))
		if _, err := io.Copy(io.Discard, connection); errors.Is(err, context.DeadlineExceeded) || time.Now().After(deadline) {
			t.Errorf("the %s connection is still open", name)
		}
	}
	validStream.sendChecks(2, "allowed/x")
	validStream.requireResults("2 ALLOWED")
}

func TestUnixSocketsAreServedWithoutTLS(t *testing.T) {
	fake, directory := &fakeBackend{}, t.TempDir()
	backend := service.NewBackend(service.Options{Replica: fake, Metrics: metrics.NewRegistry()})
	server := requireValue(New(backend, Options{
		Logger: slog.New(slog.DiscardHandler),
		IdentifySocket: func(net.Conn) (*wire.Caller, *apierror.Error) {
			return &wire.Caller{Subject: "local", NotAfterUnixNanos: math.MaxInt64}, nil
		},
	}))
	grpcSockets, httpSockets := requireValue(net.Listen("unix", directory+"/g")), requireValue(net.Listen("unix", directory+"/h"))
	go func() { _ = server.Serve(t.Context(), grpcSockets, httpSockets) }()
	connection := requireValue(grpc.NewClient("unix:"+directory+"/g", grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer connection.Close()
	requireValue(pb.NewPermissionServiceClient(connection).Check(t.Context(), newCheckRequest("allowed/x")))
	client := &testClient{t: t, httpURL: "http://localhost", httpClient: &http.Client{Transport: &http.Transport{
		DialContext: func(context.Context, string, string) (net.Conn, error) { return net.Dial("unix", directory+"/h") },
	}}}
	statusCode, body := client.postJSON("/v1/check", plainCheck)
	if subject := fake.lastCaller.Load().GetSubject(); statusCode != http.StatusOK || subject != "local" {
		t.Errorf("status %d and body %s for the caller %q, expected 200 for local", statusCode, body, subject)
	}
}
