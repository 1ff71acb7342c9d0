package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"google.golang.org/grpc/metadata"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/agent"
	"polaris.example/grantd/internal/base/loopback"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/apiclient"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/server/httpapi"
	"polaris.example/grantd/internal/server/rpc"
	"polaris.example/grantd/test/harness"
)

// requireResponse returns the first response other than a 503, which must contain expected.
func requireResponse(t *testing.T, caller *harness.JSONClient, method, path, body, expected string) (response []byte) {
	t.Helper()
	harness.WaitUntil(t, func() (err error) {
		var statusCode int
		if statusCode, response, err = caller.Send(t.Context(), method, path, body); statusCode == http.StatusServiceUnavailable {
			return errors.New(string(response))
		}
		return err
	})
	if !strings.Contains(string(response), expected) {
		t.Fatalf("%s %s %s returned %s, expected it to contain %q", method, path, body, response, expected)
	}
	return response
}

func TestAgentAnswersEveryMethodAsAReplicaDoes(t *testing.T) {
	cluster := harness.GetSharedCluster(t)
	proxied := harness.StartAgent(t, cluster, "methods", "c").JSON
	direct := harness.NewJSONClient(t, cluster, "c1", issueCredentials(t, cluster, "agent:methods"))
	for _, service := range rpc.Services {
		for _, method := range service.Methods {
			getReason := func(caller *harness.JSONClient) string {
				body := "{}"
				if writekind.FindByMethod(method.MethodName) != nil {
					body = fmt.Sprintf(`{"operation_id":%q}`, client.NewOperationID())
				}
				var response struct{ Reason string }
				harness.RequireNoError(
					t,
					json.Unmarshal(requireResponse(t, caller, "POST", httpapi.GetMethodPath(method.MethodName), body, ""), &response),
				)
				return response.Reason
			}
			testutil.RequireEqual(t, method.MethodName, getReason(proxied), getReason(direct))
		}
	}
}

func TestAgentForwardsWritesChecksAndStreams(t *testing.T) {
	cluster, ctx := harness.GetSharedCluster(t), harness.NewContext(t)
	started, check := harness.StartAgent(t, cluster, "writer", "a"), harness.NewCheckRequest(t)
	permissions, grant := pb.NewPermissionServiceClient(started.GRPC), harness.NewGrantRequest(check)
	_, err := permissions.Grant(ctx, grant)
	expectFailure(t, apierror.From(err), apierror.PermissionDenied)
	harness.RequireCommand(t, "role", "add", "agent:writer", "admin", "--directory", cluster.Directory)
	defer harness.RequireCommand(t, "role", "remove", "agent:writer", "admin", "--directory", cluster.Directory)

	watch, err := pb.NewAuditServiceClient(started.GRPC).Watch(ctx, &pb.WatchRequest{})
	harness.RequireNoError(t, err)
	page, err := watch.Recv()
	harness.RequireNoError(t, err)

	grant.OperationId = client.NewOperationID()
	created, err := permissions.Grant(ctx, grant)
	harness.RequireNoError(t, err)
	grantID, repeated := created.GetGrant().GetGrantId(), &pb.WriteResult{}
	harness.RequireNoError(t, started.JSON.CallMethod(ctx, pb.PermissionService_Grant_FullMethodName, grant, repeated))
	testutil.RequireEqual(t, "the grant of the retry", repeated.GetGrant().GetGrantId(), grantID)
	for !strings.Contains(page.String(), grantID) {
		page, err = watch.Recv()
		harness.RequireNoError(t, err)
	}

	checks := []*pb.CheckRequest{check, harness.NewCheckRequest(t)}
	for _, send := range []apiclient.Transport{started.JSON.CallMethod, apiclient.NewGRPCTransport(started.GRPC)} {
		batch := &pb.BatchCheckResponse{}
		harness.WaitUntil(t, func() error {
			return send(ctx, pb.PermissionService_BatchCheck_FullMethodName, &pb.BatchCheckRequest{Checks: checks}, batch)
		})
		if allow := batch.GetResults()[0]; !allow.GetAllowed() || allow.GetGrantId() != grantID || allow.GetIndex() < created.GetIndex() ||
			!allow.GetExpiresAt().AsTime().Equal(created.GetGrant().GetExpiresAt().AsTime()) || batch.GetResults()[1].GetAllowed() {
			t.Errorf("got {%v}, expected an allow by {%v} and a denial", batch, created)
		}
	}
	requireResponse(t, started.JSON, "GET", "/metrics", "", `grantd_agent_forwarded_checks_total{reason="no_scope"}`)

	path := filepath.Join(t.TempDir(), "backup")
	backup, err := pb.NewBackupServiceClient(started.GRPC).CreateBackup(ctx, &pb.CreateBackupRequest{})
	var content []byte
	for err == nil {
		var chunk *pb.CreateBackupResponse
		chunk, err = backup.Recv()
		content = append(content, chunk.GetData()...)
	}
	testutil.RequireEqual(t, "the end of the backup", err, io.EOF)
	harness.RequireNoError(t, os.WriteFile(path, content, 0o600))
	harness.RequireCommand(t, "backup", "verify", path)
}

func TestAgentOnLoopbackHasOnlyItsOwnAuthority(t *testing.T) {
	cluster, directory := harness.GetSharedCluster(t), t.TempDir()
	port, reservation, err := loopback.ReservePorts(1)
	harness.RequireNoError(t, err)
	defer reservation.Close()
	address, credentials := fmt.Sprint("127.0.0.1:", port), issueCredentials(t, cluster, "service:loopback")
	arguments := []string{"agent", "--directory", cluster.Directory, "--http-listen", address, "--grpc-listen", "grpc.sock"}
	commands := commandLine{t, nil}
	commands.expectExit(2, "a credential of its own", arguments...)
	commands.expectExit(1, "AGENT_UNREACHABLE", "doctor", "--agent", address)
	process := harness.StartProcess(t, directory,
		append(arguments, "--cert-file", credentials.CertFile, "--key-file", credentials.KeyFile, "--decision-log-file", "decisions")...)

	caller, check := harness.NewAgentJSONClient(t, agent.Address(address)), `{"subject":"user:other","action":"read","resource":"a"}`
	requireResponse(t, caller, "POST", "/v1/check", check, apierror.PermissionDenied)
	commands.expectExit(1, "AGENT_ROLE_MISSING", "doctor", "--agent", address)
	harness.RequireCommand(t, "role", "add", "service:loopback", "checker", "--directory", cluster.Directory)
	requireResponse(t, caller, "POST", "/v1/check", check, "NO_GRANT")
	commands.expectExit(0, "No problem found", "doctor", "--agent", address)

	// After DNS rebinding, a page's origin equals the request's host.
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://localhost/v1/check", strings.NewReader(check))
	harness.RequireNoError(t, err)
	request.Header.Set("Origin", "http://localhost")
	response, err := caller.HTTPClient.Do(request)
	harness.RequireNoError(t, err)
	defer response.Body.Close()
	testutil.RequireEqual(t, "the status of a browser's request", response.StatusCode, http.StatusForbidden)

	socket, err := os.Stat(filepath.Join(directory, "grpc.sock"))
	harness.RequireNoError(t, err)
	testutil.RequireEqual(t, "the socket's mode", socket.Mode().Perm(), 0o600)
	testutil.RequireEqual(t, "the exit code", process.Stop(t, syscall.SIGTERM), 0)
	if log := testutil.ReadFile(t, filepath.Join(directory, "decisions")); !strings.Contains(log, fmt.Sprintf(`"uid:%d"`, os.Geteuid())) {
		t.Errorf("the decision log is %q, expected a check of this user", log)
	}
}

func TestAgentPassesOnWhetherActionsWereOmittedOnPurpose(t *testing.T) {
	const name = "agent-actions"
	cluster, ctx := harness.GetSharedCluster(t), harness.NewContext(t)
	started := harness.StartAgent(t, cluster, "requester", "a")
	harness.RequireCommand(t, "entitlement", "create", name, "read", name, "--requester", "agent:requester", "--approvals", "0",
		"--directory", cluster.Directory)
	request, elevation := &pb.RequestAccessRequest{Entitlement: name, Justification: "test"}, pb.NewElevationServiceClient(started.GRPC)
	_, err := elevation.RequestAccess(ctx, request)
	expectFailure(t, apierror.From(err), apierror.InvalidArgument)
	batch, err := pb.NewPermissionServiceClient(started.GRPC).BatchWrite(ctx,
		&pb.BatchWriteRequest{Writes: []*pb.Write{{Operation: &pb.Write_RequestAccess{RequestAccess: request}}}})
	harness.RequireNoError(t, err)
	expectFailure(t, apierror.FromProto(batch.Results[0].Error), apierror.InvalidArgument)

	harness.RequireNoError(t, started.JSON.CallMethod(ctx, "RequestAccess", request, &pb.WriteResult{}))
	_, err = elevation.RequestAccess(metadata.AppendToOutgoingContext(ctx, model.RefusesEmptyActionsHeader, "true"), request)
	harness.RequireNoError(t, err)
	request.AllActions = true
	_, err = elevation.RequestAccess(ctx, request)
	harness.RequireNoError(t, err)
}
