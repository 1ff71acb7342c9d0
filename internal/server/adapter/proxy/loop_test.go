package proxy

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"path"
	"testing"

	authpb "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/server"
	"polaris.example/grantd/internal/wire"
)

// Each case follows one that leaves its connection on an event loop.
var loopCases = []struct {
	user, target string
	statusCode   int
}{
	{"alice", "/allowed", http.StatusOK},
	{"alice", "/allowed", http.StatusOK},
	{"alice", "/denied", http.StatusForbidden},
	{"alice", "/waiting", http.StatusServiceUnavailable},
	{"alice", "/a/../allowed", http.StatusForbidden},
	{"", "/allowed", http.StatusUnauthorized},
	{"alice", "/allowed", http.StatusOK},
}

// pathBackend decides by the last segment of the resource. A check of "waiting" fails after its wait.
type pathBackend struct{ server.NoopBackend }

func (b pathBackend) TryChecks(batch *protocol.CheckBatch) bool {
	switch check := &batch.Checks[0]; path.Base(check.Query.Resource) {
	case "waiting":
		return check.Decided
	case "allowed":
		check.Decided, check.Decision = true, model.Decision{Reason: pb.Reason_ALLOWED, GrantID: model.NewID(5, 0, [16]byte{})}
	}
	return b.NoopBackend.TryChecks(batch)
}

func (pathBackend) WaitForChecks(_ context.Context, batch *protocol.CheckBatch, resume func()) {
	batch.Fail(apierror.New(apierror.NoQuorum, "no majority"))
	resume()
}

func startServer(t *testing.T) (grpcAddress, httpAddress string) {
	api, err := server.NewForReplica(pathBackend{}, server.Options{
		Logger: slog.New(slog.DiscardHandler),
		IdentifySocket: func(net.Conn) (*wire.Caller, *apierror.Error) {
			return &wire.Caller{Subject: "service:proxy", NotAfterUnixNanos: math.MaxInt64}, nil
		},
	})
	testutil.RequireNoError(t, err)
	Register(api)
	var listeners [2]net.Listener
	for index := range listeners {
		listeners[index], err = net.Listen("tcp", "127.0.0.1:0")
		testutil.RequireNoError(t, err)
	}
	exited := make(chan error)
	go func() { exited <- api.Serve(t.Context(), listeners[0], listeners[1]) }()
	t.Cleanup(func() { testutil.RequireNoError(t, <-exited) })
	return listeners[0].Addr().String(), listeners[1].Addr().String()
}

func TestLoopAnswersSubrequestsLikeNetHTTP(t *testing.T) {
	_, address := startServer(t)
	url := "http://" + address + forwardAuthPath + "?resource_prefix=wiki&subject_prefix=user:&subject_header=X-User"
	transports := [...]*http.Transport{{}, {DisableKeepAlives: true}}
	for _, test := range loopCases {
		var responses [len(transports)]string
		for index, transport := range transports {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
			testutil.RequireNoError(t, err)
			request.Header = http.Header{methodHeader: {"GET"}, targetHeader: {test.target}, "X-User": {test.user}, "X-Request-Id": {"1"}}
			response, err := transport.RoundTrip(request)
			testutil.RequireNoError(t, err)
			body, err := io.ReadAll(response.Body)
			testutil.RequireNoError(t, err)
			testutil.RequireNoError(t, response.Body.Close())
			testutil.RequireEqual(t, "status of "+test.target, response.StatusCode, test.statusCode)
			response.Header.Del("Date")
			responses[index] = fmt.Sprint(response.Header, string(body))
		}
		testutil.RequireEqual(t, "response for "+test.target, responses[0], responses[1])
	}
}

func TestLoopAnswersEnvoyLikeGRPCGo(t *testing.T) {
	address, _ := startServer(t)
	var connections [2]*grpc.ClientConn
	for index := range connections {
		connection, err := grpc.NewClient(address, grpc.WithNoProxy(), grpc.WithTransportCredentials(insecure.NewCredentials()))
		testutil.RequireNoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		connections[index] = connection
	}
	if connections[1].Invoke(t.Context(), "/hand/over", &authpb.CheckRequest{}, &authpb.CheckResponse{}) == nil {
		t.Fatal("an unknown method succeeded")
	}
	for _, test := range loopCases {
		request := &authpb.CheckRequest{}
		testutil.RequireNoError(t, proto.Unmarshal(encodeTestRequest(t, func(a *authpb.AttributeContext) {
			a.Request.Http.Path, a.Request.Http.Headers["x-user"] = test.target, test.user
		}), request))
		var responses [len(connections)]authpb.CheckResponse
		for index, connection := range connections {
			testutil.RequireNoError(t, connection.Invoke(t.Context(), authpb.Authorization_Check_FullMethodName, request, &responses[index]))
		}
		testutil.RequireEqual(t, "allow of "+test.target, responses[0].GetOkResponse() != nil, test.statusCode == http.StatusOK)
		testutil.RequireEqual(t, "response for "+test.target, responses[0].String(), responses[1].String())
	}
}
