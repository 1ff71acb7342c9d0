package agent_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"path"
	"path/filepath"
	"testing"
	"time"

	authpb "github.com/envoyproxy/go-control-plane/envoy/service/auth/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/agent"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/dev/apiclient"
	"polaris.example/grantd/internal/ops/daemon"
	"polaris.example/grantd/test/fakereplica"
)

// transport calls a method of the PermissionService. Over gRPC, method can also be a whole path.
type transport func(ctx context.Context, method string, request, response proto.Message) error

// connectAgent runs a scoped agent in this process, and returns its clients once a valid grant gets readyIndex.
func connectAgent(t *testing.T, hostClock string, readyIndex uint64) (*apiclient.JSONClient, *grpc.ClientConn) {
	directory := fakereplica.CreateSocketDirectory(t)
	options := daemon.AgentOptions{
		Client: fakereplica.StartReplica(t), LogOutput: io.Discard,
		Scope: []string{fakereplica.Scope}, WitnessSocket: fakereplica.StartWitness(t.Context(), t), HostClock: hostClock,
		HTTPListen: agent.Address(filepath.Join(directory, "http.sock")),
		GRPCListen: agent.Address(filepath.Join(directory, "grpc.sock")),
	}
	exited := make(chan error, 1)
	go func() { exited <- daemon.RunAgent(t.Context(), options) }()
	t.Cleanup(func() { testutil.RequireNoError(t, <-exited) })

	httpClient := &http.Client{Transport: agent.NewTransport(options.HTTPListen)}
	t.Cleanup(httpClient.CloseIdleConnections)
	jsonClient := &apiclient.JSONClient{BaseURL: "http://localhost", HTTPClient: httpClient}
	testutil.WaitUntil(t, fakereplica.Timeout, "the agent answers", func() bool {
		response := &pb.CheckResponse{}
		err := jsonClient.CallMethod(t.Context(), "Check", newRequest(fakereplica.NewQuery("reports/valid")), response)
		return err == nil && response.Index == readyIndex
	})
	connection, err := grpc.NewClient("passthrough:agent", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return options.GRPCListen.Dial(ctx) }))
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return jsonClient, connection
}

// startAgent is connectAgent with the transports by name.
func startAgent(t *testing.T, hostClock string, readyIndex uint64) map[string]transport {
	jsonClient, connection := connectAgent(t, hostClock, readyIndex)
	return map[string]transport{
		"JSON": jsonClient.CallMethod,
		"gRPC": func(ctx context.Context, method string, request, response proto.Message) error {
			if !path.IsAbs(method) {
				method = fmt.Sprintf("/%s/%s", pb.PermissionService_ServiceDesc.ServiceName, method)
			}
			return connection.Invoke(ctx, method, request, response)
		},
	}
}

func newRequest(query client.Query) *pb.CheckRequest {
	request := &pb.CheckRequest{Subject: query.Subject, Action: query.Action, Resource: query.Resource}
	if query.Quorum {
		request.Consistency = pb.Consistency_CONSISTENCY_QUORUM
	}
	return request
}

func requireAnswer(t *testing.T, name string, response *pb.CheckResponse, reason pb.Reason, index uint64) {
	t.Helper()
	testutil.RequireEqual(t, name+": index", response.Index, index)
	testutil.RequireEqual(t, name+": reason", response.Reason, reason)
	testutil.RequireEqual(t, name+": allowed", response.Allowed, reason == pb.Reason_ALLOWED)
	if response.Allowed {
		testutil.RequireEqual(t, name+": grant ID", response.GrantId, fakereplica.GrantID.String())
		testutil.RequireEqual(t, name+": expiry", response.ExpiresAt.AsTime().UnixNano(), fakereplica.GrantExpiry.UnixNano())
	}
}

func TestAgentAnswersOnlyWhatItCanProve(t *testing.T) {
	for name, callMethod := range startAgent(t, config.HostClockContinuous, fakereplica.LocalIndex) {
		t.Run(name, func(t *testing.T) {
			cases := fakereplica.ListCases()
			for _, test := range cases {
				response := &pb.CheckResponse{}
				testutil.RequireNoError(t, callMethod(t.Context(), "Check", newRequest(test.Query), response))
				requireAnswer(t, test.Name, response, test.Reason, test.Index)
			}
			batch, response := &pb.BatchCheckRequest{}, &pb.BatchCheckResponse{}
			for index := range 100 {
				batch.Checks = append(batch.Checks, newRequest(cases[index%len(cases)].Query))
			}
			testutil.RequireNoError(t, callMethod(t.Context(), "BatchCheck", batch, response))
			testutil.RequireEqual(t, "result count", len(response.Results), len(batch.Checks))
			for index, result := range response.Results {
				test := cases[index%len(cases)]
				requireAnswer(t, test.Name+" in a batch", result, test.Reason, test.Index)
			}
		})
	}
}

func TestBatchReturnsNoAllowThatExpiredDuringTheCall(t *testing.T) {
	for _, name := range []string{"JSON", "gRPC"} {
		callMethod := startAgent(t, config.HostClockContinuous, fakereplica.LocalIndex)[name]
		batch, response := &pb.BatchCheckRequest{}, &pb.BatchCheckResponse{}
		for _, resource := range []string{fakereplica.ExpiringResource, fakereplica.SlowResource} {
			batch.Checks = append(batch.Checks, newRequest(fakereplica.NewQuery(resource)))
		}
		testutil.RequireNoError(t, callMethod(t.Context(), "BatchCheck", batch, response))
		requireAnswer(t, name+": expiring grant", response.Results[0], pb.Reason_EXPIRED, fakereplica.ForwardedIndex)
		requireAnswer(t, name+": slow check", response.Results[1], pb.Reason_ALLOWED, fakereplica.ForwardedIndex)
	}
}

// After its timeout, Envoy admits the request if it has failure_mode_allow.
func TestForwardedCheckEndsBeforeEnvoysTimeout(t *testing.T) {
	callMethod := startAgent(t, config.HostClockMayFreeze, fakereplica.ForwardedIndex)["gRPC"]
	directory, name := path.Split(fakereplica.UnansweredResource)
	request := &authpb.CheckRequest{Attributes: &authpb.AttributeContext{
		Source: &authpb.AttributeContext_Peer{
			Principal: "user:a",
		},
		ContextExtensions: map[string]string{"resource_prefix": path.Clean(directory)},
		Request:           &authpb.AttributeContext_Request{Http: &authpb.AttributeContext_HttpRequest{Method: "GET", Path: "/" + name}},
	}}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	response := &authpb.CheckResponse{}
	testutil.RequireNoError(t, callMethod(ctx, authpb.Authorization_Check_FullMethodName, request, response))
	testutil.RequireEqual(t, "status", int(response.GetDeniedResponse().GetStatus().GetCode()), http.StatusServiceUnavailable)
}

func TestAgentWhoseClockMayFreezeForwardsEveryCheck(t *testing.T) {
	callMethod := startAgent(t, config.HostClockMayFreeze, fakereplica.ForwardedIndex)["JSON"]
	// The slow check leaves an agent time to load its scope.
	for _, resource := range []string{fakereplica.SlowResource, "reports/valid"} {
		response := &pb.CheckResponse{}
		testutil.RequireNoError(t, callMethod(t.Context(), "Check", newRequest(fakereplica.NewQuery(resource)), response))
		testutil.RequireEqual(t, "index of "+resource, response.Index, fakereplica.ForwardedIndex)
	}
}
