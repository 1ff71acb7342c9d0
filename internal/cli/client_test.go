package cli

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/pki"
)

// fakeAPI is the node a1 of a cluster whose other node, b1, is down.
type fakeAPI struct {
	pb.UnimplementedPermissionServiceServer
	pb.UnimplementedAdminServiceServer
	directory string
	transport grpc.ServerOption

	mutex     sync.Mutex
	lastWrite proto.Message
}

// startFakeAPI serves a fakeAPI and points GRANTD_DIRECTORY at it.
func startFakeAPI(t *testing.T) *fakeAPI {
	api := &fakeAPI{directory: t.TempDir()}
	require := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	authority, err := pki.NewAuthority("test")
	require(err)
	require(pki.WriteCertificate(filepath.Join(api.directory, "ca.crt"), authority.Certificate))
	admin, err := authority.IssueClient("user:admin", time.Hour)
	require(err)
	require(admin.Write(filepath.Join(api.directory, "admin.crt"), filepath.Join(api.directory, "admin.key")))
	serverKeys, err := authority.IssueServer()
	require(err)

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require(err)
	api.transport = grpc.Creds(credentials.NewServerTLSFromCert(
		&tls.Certificate{Certificate: [][]byte{serverKeys.Certificate.Raw}, PrivateKey: serverKeys.Key}))
	server := grpc.NewServer(api.transport)
	pb.RegisterPermissionServiceServer(server, api)
	pb.RegisterAdminServiceServer(server, api)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)

	closedListener, err := net.Listen("tcp", "127.0.0.1:0")
	require(err)
	require(closedListener.Close())
	description, err := json.Marshal(config.Description{
		CAFile: "ca.crt",
		Admin:  config.Credentials{CertFile: "admin.crt", KeyFile: "admin.key"},
		Nodes: []config.NodeEndpoints{
			{Name: "b1", Site: "b", GRPCAddress: closedListener.Addr().String()},
			{Name: "a1", Site: "a", GRPCAddress: listener.Addr().String()},
		},
	})
	require(err)
	require(os.WriteFile(filepath.Join(api.directory, config.DescriptionFileName), description, 0o600))
	t.Setenv("GRANTD_DIRECTORY", api.directory)
	return api
}

func (a *fakeAPI) swapLastWrite(request proto.Message) (previous proto.Message) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	previous, a.lastWrite = a.lastWrite, request
	return previous
}

// CheckStream allows alice, cannot decide for carol, and denies anyone else.
func (*fakeAPI) CheckStream(stream pb.PermissionService_CheckStreamServer) error {
	for {
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		response := &pb.CheckStreamResponse{Index: 7}
		for i, check := range request.GetChecks() {
			result := &pb.CheckStreamResult{Id: request.GetFirstId() + uint64(i), Reason: pb.Reason_NO_GRANT}
			switch check.GetSubject() {
			case "alice":
				result.Reason, result.GrantId, result.ExpiresAtUnixNanos = pb.Reason_ALLOWED, "g_1", int64(time.Hour)
			case "carol":
				result.Error = apierror.New(apierror.NoQuorum, "no quorum").ToProto()
			}
			response.Results = append(response.Results, result)
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

func (a *fakeAPI) Grant(_ context.Context, request *pb.GrantRequest) (*pb.WriteResult, error) {
	a.swapLastWrite(request)
	return &pb.WriteResult{Grant: &pb.Grant{GrantId: "g_1", Subject: request.GetSubject(), Reason: request.GetReason()}, Index: 7}, nil
}

func (a *fakeAPI) Delegate(_ context.Context, request *pb.DelegateRequest) (*pb.WriteResult, error) {
	a.swapLastWrite(request)
	return &pb.WriteResult{Index: 7}, nil
}

func (a *fakeAPI) Revoke(_ context.Context, request *pb.RevokeRequest) (*pb.WriteResult, error) {
	a.swapLastWrite(request)
	return nil, apierror.New(apierror.OutcomeUnknown, "timed out")
}

// BatchWrite accepts grants and the announcement of an import, and refuses any other write.
func (a *fakeAPI) BatchWrite(_ context.Context, request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
	a.swapLastWrite(request)
	response := &pb.BatchWriteResponse{}
	for _, write := range request.GetWrites() {
		result := &pb.WriteResult{Index: 7}
		if write.GetGrant() == nil && write.GetRecordImport() == nil {
			result = &pb.WriteResult{Error: apierror.New(apierror.GrantNotFound, "no such grant").ToProto()}
		}
		response.Results = append(response.Results, result)
	}
	return response, nil
}

// ListGrants has three pages, of which the second is empty.
func (*fakeAPI) ListGrants(_ context.Context, request *pb.ListGrantsRequest) (*pb.ListGrantsResponse, error) {
	return map[string]*pb.ListGrantsResponse{
		"":  {Grants: []*pb.Grant{{GrantId: "g_1"}}, NextPageToken: "2"},
		"2": {NextPageToken: "3"},
		"3": {Grants: []*pb.Grant{{GrantId: "g_2"}}},
	}[request.GetPageToken()], nil
}

func (*fakeAPI) GetStatus(context.Context, *pb.GetStatusRequest) (*pb.GetStatusResponse, error) {
	return &pb.GetStatusResponse{Node: "a1", Site: "a", Phase: "cold-start", WaitingFor: "b1"}, nil
}

// requireCommand runs a command line and returns its standard output and error together.
func requireCommand(t *testing.T, stdin string, arguments []string, expectedCode int, expectedTexts ...string) string {
	t.Helper()
	var output strings.Builder
	if code := Run(arguments, strings.NewReader(stdin), &output, &output); code != expectedCode {
		t.Errorf("%q: got exit code %d, expected %d; output:\n%s", arguments, code, expectedCode, &output)
	}
	for _, text := range expectedTexts {
		if !strings.Contains(output.String(), text) {
			t.Errorf("%q: the output does not contain %q:\n%s", arguments, text, &output)
		}
	}
	return output.String()
}

func TestClientCommandExitCodes(t *testing.T) {
	startFakeAPI(t)
	for _, test := range []struct {
		commandLine  string
		expectedCode int
		expectedText string
	}{
		{"check alice read a", 0, "ALLOWED"},
		{"check --resource a --subject alice read --json", 0, `"allowed":true,"reason":"ALLOWED","grant_id":"g_1"`},
		{"check bob read a --json", 1, `"allowed":false,"reason":"NO_GRANT"`},
		{"check carol read a --json", 2, `"code":"UNAVAILABLE","reason":"NO_QUORUM"`},
		{"check alice read a --node b1", 2, "UNREACHABLE"},
		{"check alice read", 2, "resource is missing"},
		{"check alice read a b", 2, `unexpected argument "b"`},
		{"check alice read a --bogus", 2, "unknown flag"},
		{"check -h read a", 2, "Usage"},
		{"check --help", 0, "GRANTD_DIRECTORY"},
		{"check alice read a --node z9", 2, "not one of a1, b1"},
		{"check alice read a --site z", 2, "not one of a, b"},
		{"check alice read a --cert-file alice.crt", 2, "both --cert-file and --key-file"},
		{"check alice read a --directory missing", 2, config.DescriptionFileName},
		{"grant alice read a", 2, "--ttl"},
		{"grant alice read a --ttl 15", 2, "such as 90s"},
		{"grant alice read a --expires-at 2030-01-02", 2, "a zone"},
		{"grant --subject alice --actions read,write --resource a --ttl 1m", 0, "Operation ID"},
		{"role", 2, "subcommand"},
		{"role ad", 2, "unknown command"},
		{"status", 0, "a1: waiting for: b1\nb1: UNREACHABLE"},
		{"status --json", 0, `"node":"a1"`},
		{"status --node b1", 2, "UNREACHABLE"},
		{"list", 0, "g_2"},
		{"__complete role add alice c", 0, "checker"},
		{"__complete check --node a", 0, "a1\nb1"},
	} {
		requireCommand(t, "", strings.Fields(test.commandLine), test.expectedCode, test.expectedText)
	}
}

func TestWriteCommandsBuildRequests(t *testing.T) {
	api := startFakeAPI(t)
	start := timestamppb.New(time.Date(2030, 1, 2, 15, 4, 5, 0, time.UTC))
	for commandLine, expected := range map[string]proto.Message{
		"grant alice read,write a/** --ttl 1d12h --not-before 2030-01-02t10:04:05-05:00 --delegation-depth 2 --reason " +
			"r --operation-id id": &pb.GrantRequest{
			OperationId: "id", Subject: "alice", Actions: []string{"read", "write"}, Resource: "a/**",
			Ttl: durationpb.New(36 * time.Hour), NotBefore: start, DelegationDepth: 2, Reason: "r",
		},
		"delegate g_1 bob a/b --action read --action write --expires-at 2030-01-02T15:04:05Z --operation-id id": &pb.DelegateRequest{
			OperationId: "id", ParentGrantId: "g_1", Subject: "bob", Actions: []string{"read", "write"}, Resource: "a/b", ExpiresAt: start,
		},
	} {
		requireCommand(t, "", strings.Fields(commandLine), 0)
		if request := api.swapLastWrite(nil); !proto.Equal(request, expected) {
			t.Errorf("%s: sent %v, expected %v", commandLine, request, expected)
		}
	}
}

func TestActionWithSurroundingSpaceIsRefused(t *testing.T) {
	startFakeAPI(t)
	for _, arguments := range [][]string{
		{"grant", "alice", "read, write", "a", "--ttl", "1m"},
		{"entitlement", "create", "e", "read, write", "a"},
		{"request", "e", "incident", "--action", "read, write"},
	} {
		requireCommand(t, "", arguments, 2, `" write" starts or ends with a space`)
	}
}

func TestDevCommandsUseTheDirectoryOfClientCommands(t *testing.T) {
	t.Setenv("GRANTD_DIRECTORY", filepath.Join(t.TempDir(), "from-variable"))
	requireCommand(t, "", []string{"dev", "fault", "heal"}, 2, "from-variable holds no dev cluster")
	requireCommand(t, "", []string{"dev", "fault", "heal", "--directory", "from-flag"}, 2, "from-flag holds no dev cluster")
}

func TestUnknownOutcomeNamesTheOperationID(t *testing.T) {
	api := startFakeAPI(t)
	output := requireCommand(t, "", strings.Fields("revoke g_1 --timeout 1s"), 2, "OUTCOME_UNKNOWN")
	if id := api.swapLastWrite(nil).(*pb.RevokeRequest).GetOperationId(); !strings.Contains(output, "--operation-id "+id) {
		t.Errorf("the output does not name operation ID %s:\n%s", id, output)
	}
}

func TestTablesEscapeUserText(t *testing.T) {
	startFakeAPI(t)
	requireCommand(t, "", []string{"grant", "zoë", "read", "a", "--ttl", "1m", "--reason", "\x1b[2J\u009b\u202e\n\t"}, 0,
		"zoë", `\x1b[2J\u009b\u202e\n\t`)
}

func TestListJSONJoinsAllPages(t *testing.T) {
	startFakeAPI(t)
	var listing struct {
		Grants []struct {
			GrantID string `json:"grant_id"`
		}
	}
	output := requireCommand(t, "", []string{"list", "--json"}, 0)
	if err := json.Unmarshal([]byte(output), &listing); err != nil || len(listing.Grants) != 2 || listing.Grants[1].GrantID != "g_2" {
		t.Errorf("got %s (error %v), expected grants g_1 and g_2", output, err)
	}
}

func TestBatchCommand(t *testing.T) {
	testutil.SkipInQuickSuite(t)
	api := startFakeAPI(t)
	const grantLine = `{"grant": {"subject": "alice", "ttl": "900s"}}` + "\r\n"
	requireCommand(t, grantLine+`{"grant": {"subjct": "bob"}}`, []string{"batch"}, 2, "line 2", "subjct")
	requireCommand(t, "{}", []string{"batch"}, 2, "line 1: expected an operation")
	if request := api.swapLastWrite(nil); request != nil {
		t.Errorf("input with a syntax error sent %v", request)
	}
	requireCommand(t, "\ufeff"+grantLine+"\r\n"+`{"revoke": {"grant_id": "g_9"}}`, []string{"batch", "-"}, 1, "\n3 ", "GRANT_NOT_FOUND")

	path := filepath.Join(api.directory, "writes.jsonl")
	if err := os.WriteFile(path, []byte(strings.Repeat(grantLine, batchCallWriteCount+1)), 0o600); err != nil {
		t.Fatal(err)
	}
	requireCommand(t, "", []string{"batch", path}, 0, "\n"+strconv.Itoa(batchCallWriteCount+1)+" ")
	requireCommand(t, "", []string{"batch", path, "--node", "b1", "--timeout", "50ms"}, 1, "UNREACHABLE", "NOT_SENT")
}
