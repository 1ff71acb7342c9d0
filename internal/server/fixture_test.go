package server

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/encoding/protojson"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/pki"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/protocol/clock"
	"polaris.example/grantd/internal/server/service"
	"polaris.example/grantd/internal/state/access"
	"polaris.example/grantd/internal/state/tables"
	"polaris.example/grantd/internal/wire"
)

const testTimeout = 30 * time.Second

const (
	testOperationID = "01890a5d-ac96-774b-bcce-b302099a8057"
	plainCheck      = `{"subject":"user:a","action":"read","resource":"allowed/x"}`
)

var (
	testGrantID = model.NewID(5, 0, [16]byte{})
	errNoQuorum = apierror.New(apierror.NoQuorum, "no majority")
)

// fakeBackend decides a check by the first segment of its resource: "allowed",
// "failing", or "waiting", which is allowed once resumeWaiters is closed. Writes
// with the reason "waiting" wait likewise, and those with the reason "failing" fail.
type fakeBackend struct {
	NoopBackend
	resumeWaiters chan struct{}
	waiterCount   atomic.Int32
	readiness     atomic.Pointer[apierror.Error]
	// confirmationFailure is the result of ConfirmReadiness.
	confirmationFailure atomic.Pointer[apierror.Error]
	lastCaller          atomic.Pointer[wire.Caller]
	lastStamp           atomic.Int64
	floor               atomic.Int64
}

func (b *fakeBackend) TryChecks(batch *protocol.CheckBatch) bool {
	b.lastCaller.Store(batch.Caller)
	isDone := true
	for index := range batch.Checks {
		switch check := &batch.Checks[index]; {
		case check.Decided:
		case strings.HasPrefix(check.Query.Resource, "waiting/"):
			// As at a replica, a waiting check holds a decision that must not be shown yet.
			check.Decision, isDone = model.Decision{Reason: pb.Reason_ALLOWED, GrantID: testGrantID}, false
		default:
			decideCheck(check, 10)
		}
	}
	return isDone
}

func (b *fakeBackend) WaitForChecks(ctx context.Context, batch *protocol.CheckBatch, resume func()) {
	go func() {
		defer resume()
		if b.waitForResume(ctx); ctx.Err() != nil {
			batch.Fail(errNoQuorum)
		}
		for index := range batch.Checks {
			if check := &batch.Checks[index]; !check.Decided {
				decideCheck(check, 11)
			}
		}
	}()
}

func decideCheck(check *protocol.Check, index uint64) {
	check.Decided, check.Index, check.Interval = true, index, model.Interval{Earliest: 1e9, Latest: 2e9}
	switch segment, _, _ := strings.Cut(check.Query.Resource, "/"); segment {
	case "allowed", "waiting":
		check.Decision = model.Decision{Reason: pb.Reason_ALLOWED, GrantID: testGrantID, ExpiresAt: 3e9}
	case "failing":
		check.Err = errNoQuorum
	default:
		check.Decision.Reason = pb.Reason_NO_GRANT
	}
}

func (b *fakeBackend) waitForResume(ctx context.Context) {
	b.waiterCount.Add(1)
	select {
	case <-b.resumeWaiters:
	case <-ctx.Done():
	}
}

func (b *fakeBackend) Write(ctx context.Context, _ *wire.Caller, writes []*pb.Write) ([]*pb.WriteResult, error) {
	if writes[0].GetGrant().GetReason() == "waiting" {
		b.waitForResume(ctx)
	}
	results := make([]*pb.WriteResult, len(writes))
	for index, write := range writes {
		results[index] = &pb.WriteResult{Index: uint64(100 + index)}
		if write.GetGrant().GetReason() == "failing" {
			results[index] = &pb.WriteResult{Error: apierror.New(apierror.OperationIDReused, "reused").ToProto()}
		}
	}
	return results, nil
}

func (b *fakeBackend) ObserveCaller(_ *clock.CallerTimebase, stamp int64) clock.Stamp {
	b.lastStamp.Store(stamp)
	return clock.Stamp{}
}

func (b *fakeBackend) ConfirmReadiness(context.Context) *apierror.Error {
	return b.confirmationFailure.Load()
}

func (b *fakeBackend) GetReadiness() *apierror.Error { return b.readiness.Load() }

func (b *fakeBackend) GetSummary() *tables.Summary {
	return &tables.Summary{Access: &access.Policy{}, Floor: model.Time(b.floor.Load())}
}

// fixture is a Server on loopback listeners.
type fixture struct {
	t                    testing.TB
	backend              *fakeBackend
	server               *Server
	options              Options
	authority            *pki.Authority
	grpcAddress, httpURL string
	// stopServer returns once Serve has returned.
	stopServer func()
	panics     panicLog
}

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// startFixture calls each of configure before the server accepts connections.
func startFixture(t testing.TB, configure ...func(*Server)) *fixture {
	f := newFixture(t)
	return f.startServer(f.backend, configure...)
}

func newFixture(t testing.TB) *fixture {
	directory := t.TempDir()
	f := &fixture{t: t, backend: &fakeBackend{resumeWaiters: make(chan struct{})}, authority: requireValue(pki.NewAuthority("test"))}
	f.options = Options{
		Logger: slog.New(slog.NewTextHandler(&f.panics, nil)), CAFile: filepath.Join(directory, "ca.pem"),
		CertFile: filepath.Join(directory, "server.pem"), KeyFile: filepath.Join(directory, "server.key"),
	}
	f.writeTLSFiles(f.authority)
	return f
}

func (f *fixture) startServer(replica service.Replica, configure ...func(*Server)) *fixture {
	t := f.t
	f.server = requireValue(NewForReplica(replica, f.options))
	for _, change := range configure {
		change(f.server)
	}
	grpcListener, httpListener := requireValue(net.Listen("tcp", "127.0.0.1:0")), requireValue(net.Listen("tcp", "127.0.0.1:0"))
	f.grpcAddress, f.httpURL = grpcListener.Addr().String(), "https://"+httpListener.Addr().String()
	ctx, cancel := context.WithCancel(context.Background())
	serveErrors := make(chan error)
	go func() { serveErrors <- f.server.Serve(ctx, grpcListener, httpListener) }()
	f.stopServer = sync.OnceFunc(func() {
		cancel()
		if err := <-serveErrors; err != nil {
			t.Errorf("Serve: %v", err)
		}
		for _, line := range f.panics.takeLines() {
			t.Error(line)
		}
	})
	t.Cleanup(f.stopServer)
	return f
}

func (f *fixture) writeTLSFiles(authority *pki.Authority) {
	for _, path := range []string{f.options.CAFile, f.options.CertFile, f.options.KeyFile} {
		_ = os.Remove(path) // The pki package does not overwrite files.
	}
	if err := pki.WriteCertificate(f.options.CAFile, authority.Certificate); err != nil {
		f.t.Fatal(err)
	}
	if err := requireValue(authority.IssueServer()).Write(f.options.CertFile, f.options.KeyFile); err != nil {
		f.t.Fatal(err)
	}
}

// testClient reaches a fixture over both transports with one identity.
type testClient struct {
	pb.PermissionServiceClient
	t          testing.TB
	connection *grpc.ClientConn
	httpClient *http.Client
	httpURL    string
	tlsConfig  *tls.Config
}

func (f *fixture) newClient(subject string) *testClient {
	return f.newClientWithChain(requireValue(f.authority.IssueClient(subject, time.Hour)))
}

// newClientWithChain presents chain, leaf first. Without one, the client is anonymous.
func (f *fixture) newClientWithChain(chain ...pki.KeyPair) *testClient {
	config := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: pki.ServerName, ClientSessionCache: tls.NewLRUClientSessionCache(1)}
	config.RootCAs.AddCert(f.authority.Certificate)
	if len(chain) > 0 {
		certificate := tls.Certificate{PrivateKey: chain[0].Key}
		for _, pair := range chain {
			certificate.Certificate = append(certificate.Certificate, pair.Certificate.Raw)
		}
		config.Certificates = []tls.Certificate{certificate}
	}
	connection := requireValue(grpc.NewClient(f.grpcAddress, grpc.WithNoProxy(), grpc.WithTransportCredentials(credentials.NewTLS(config))))
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: config, MaxIdleConnsPerHost: 256}}
	f.t.Cleanup(func() {
		_ = connection.Close()
		httpClient.CloseIdleConnections()
	})
	return &testClient{pb.NewPermissionServiceClient(connection), f.t, connection, httpClient, f.httpURL, config}
}

// sendHTTP returns the status code and the body. headers alternate names and values.
func (c *testClient) sendHTTP(method, path string, body io.Reader, headers ...string) (int, string) {
	c.t.Helper()
	request := requireValue(http.NewRequest(method, c.httpURL+path, body))
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		c.t.Fatal(err)
	}
	defer response.Body.Close()
	return response.StatusCode, string(requireValue(io.ReadAll(response.Body)))
}

func (c *testClient) postJSON(path, body string, headers ...string) (int, string) {
	c.t.Helper()
	return c.sendHTTP(http.MethodPost, path, strings.NewReader(body), headers...)
}

func parseErrorBody(t *testing.T, body string) *pb.Error {
	t.Helper()
	result := &pb.Error{}
	if err := protojson.Unmarshal([]byte(body), result); err != nil {
		t.Fatalf("body %q is not an error: %v", body, err)
	}
	return result
}

func requireReason(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || apierror.From(err).Reason != expected {
		t.Fatalf("error = %v, expected reason %s", err, expected)
	}
}

func newCheckRequest(resource string) *pb.CheckRequest {
	return &pb.CheckRequest{Subject: "user:a", Action: "read", Resource: resource}
}

// startFixtureWithMemory gives each caller a quarter of memoryBytes.
func startFixtureWithMemory(t testing.TB, memoryBytes int) *fixture {
	f := newFixture(t)
	f.options.MemoryBytes = memoryBytes
	return f.startServer(f.backend)
}

func (f *fixture) waitForUsedBytes(minBytes, maxBytes int) {
	testutil.WaitUntil(f.t, testTimeout, fmt.Sprintf("requests hold %d to %d bytes", minBytes, maxBytes), func() bool {
		usedBytes := f.server.API.Admission.GetUsedBytes()
		return minBytes <= usedBytes && usedBytes <= maxBytes
	})
}
