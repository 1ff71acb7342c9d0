package test

import (
	"bufio"
	"bytes"
	"encoding/hex"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/test/harness"
)

// commandLine runs client commands as one subject.
type commandLine struct {
	t     *testing.T
	flags []string
}

func newCommandLine(t *testing.T, cluster *devcluster.Cluster, subject string, groups ...string) commandLine {
	credentials := cluster.Admin
	if subject != "" {
		credentials = requireValue(cluster.IssueCredentials(subject, groups...))(t)
	}
	return commandLine{
		t,
		[]string{"--directory", cluster.Directory, "--cert-file", credentials.CertFile, "--key-file", credentials.KeyFile, "--timeout", "60s"},
	}
}

func (c commandLine) requireOutput(arguments ...string) string {
	c.t.Helper()
	return harness.RequireCommand(c.t, slices.Concat(arguments, c.flags)...)
}

func (c commandLine) requireJSON(response proto.Message, arguments ...string) {
	c.t.Helper()
	harness.RequireNoError(c.t, protojson.Unmarshal([]byte(c.requireOutput(append(arguments, "--json")...)), response))
}

func (c commandLine) requireRequest(arguments ...string) *pb.AccessRequest {
	c.t.Helper()
	result := &pb.WriteResult{}
	c.requireJSON(result, arguments...)
	return result.GetRequest()
}

func (c commandLine) expectExit(exitCode int, fragment string, arguments ...string) {
	c.t.Helper()
	if result := harness.RunCommand(
		c.t,
		slices.Concat(arguments, c.flags)...); result.ExitCode != exitCode ||
		!strings.Contains(result.Stdout+result.Stderr, fragment) {
		c.t.Fatalf("grantd %v: %+v, expected the exit code %d and %q", arguments, result, exitCode, fragment)
	}
}

func TestRequestApproveUseEndAndAudit(t *testing.T) {
	const alice, resource = "elevation:alice", "elevation/orders"
	cluster := harness.GetSharedCluster(t)
	admin, callers := newCommandLine(t, cluster, ""), harness.NewCallers(t, harness.GRPC, cluster)
	requester, approver := newCommandLine(
		t,
		cluster,
		alice,
		"elevation-engineers",
	), newCommandLine(
		t,
		cluster,
		"elevation:bob",
		"elevation-dba",
	)
	check := &pb.CheckRequest{Subject: alice, Action: "read", Resource: resource}
	expectEverywhere := func(expected pb.Reason) { requireCheckEverywhere(callers, len(callers)-1, check, expected) }
	admin.requireOutput(
		"entitlement",
		"create",
		"orders",
		"read,write",
		"elevation/**",
		"--requester-group",
		"elevation-engineers",
		"--approver-group",
		"elevation-dba",
	)
	admin.requireOutput("entitlement", "create", "emergency", "read", resource, "--requester", alice, "--break-glass")
	requester.expectExit(0, "1 from group elevation-dba", "entitlement", "list", "--requestable")

	var waiterOutput bytes.Buffer
	waiter := exec.CommandContext(
		harness.NewContext(t),
		harness.GetExecutable(t),
		append([]string{"request", "orders", "incident 1", "--wait"}, requester.flags...)...)
	waiter.Stdout = &waiterOutput
	harness.RequireNoError(t, waiter.Start())
	queue := &pb.ListRequestsResponse{}
	harness.WaitUntil(t, func() error {
		if approver.requireJSON(queue, "requests", "list", "--approvable"); len(queue.GetRequests()) != 1 {
			return fmt.Errorf("the approval queue is %v", queue)
		}
		return nil
	})
	requestID := queue.GetRequests()[0].GetRequestId()
	expectEverywhere(pb.Reason_NO_GRANT)
	requester.expectExit(2, "cannot approve its own request", "approve", requestID)
	approver.requireOutput("approve", requestID, "--reason", "looks right")
	if err := waiter.Wait(); err != nil || !strings.Contains(waiterOutput.String(), "ACTIVE") {
		t.Fatalf("request --wait: %v\n%s", err, &waiterOutput)
	}
	expectEverywhere(pb.Reason_ALLOWED)
	requester.requireOutput("release", requestID)
	expectEverywhere(pb.Reason_REVOKED)

	denied := requester.requireRequest("request", "orders", "incident 2").GetRequestId()
	approver.requireOutput("deny", denied, "--reason", "not now")
	requester.expectExit(1, "elevation:bob: not now", "requests", "get", denied, "--wait")

	for _, end := range []func(*pb.AccessRequest){
		func(granted *pb.AccessRequest) { approver.requireOutput("revoke", granted.GetGrantId()) },
		func(*pb.AccessRequest) { admin.requireOutput("entitlement", "revoke", "orders") },
	} {
		granted := approver.requireRequest("approve", requester.requireRequest("request", "orders", "incident 3").GetRequestId())
		expectEverywhere(pb.Reason_ALLOWED)
		end(granted)
		expectEverywhere(pb.Reason_REVOKED)
	}

	expiringRequestID := requester.requireRequest("request", "emergency", "outage 1", "--ttl", "200ms").GetRequestId()
	harness.WaitUntil(t, func() error {
		if output := requester.requireOutput("requests", "get", expiringRequestID); !strings.Contains(output, "EXPIRED") {
			return fmt.Errorf("the request has not expired:\n%s", output)
		}
		return nil
	})
	expectEverywhere(pb.Reason_EXPIRED)
	requester.requireOutput("request", "emergency", "outage 2")
	expectEverywhere(pb.Reason_ALLOWED)
	admin.requireOutput("suspend-subject", alice, "--reason", "left")
	expectEverywhere(pb.Reason_REVOKED)
	requester.expectExit(2, "is suspended", "request", "emergency", "outage 3")
	admin.requireOutput("reinstate-subject", alice)
	expectEverywhere(pb.Reason_REVOKED)

	events := &pb.QueryAuditResponse{}
	admin.requireJSON(events, "audit", "list", "--subject", alice)
	var actual []string
	for _, match := range slices.Backward(events.GetMatches()) {
		actual = append(
			actual,
			strings.Join(strings.Fields(match.GetOperation()+" "+match.GetEvent().GetErrorReason()+" "+match.GetReason()), " "),
		)
	}
	if expected := []string{
		"request_access incident 1",
		"approve_request PERMISSION_DENIED",
		"approve_request looks right",
		"cancel_request",
		"request_access incident 2",
		"deny_request not now",
		"request_access incident 3",
		"approve_request",
		"revoke",
		"request_access incident 3",
		"approve_request",
		"revoke_entitlement",
		"request_access outage 1",
		"request_access outage 2",
		"suspend_subject left",
		"reinstate_subject",
	}; !slices.Equal(actual, expected) {
		t.Errorf("the audit log has %q, expected %q", actual, expected)
	}
	admin.expectExit(0, "GRANT_CREATED (break-glass)", "audit", "list", "--break-glass")
	admin.expectExit(0, "ENTITLEMENT_REVOKED", "audit", "list", "--resource", resource)
	verifyExport(t, cluster, admin)
}

func verifyExport(t *testing.T, cluster *devcluster.Cluster, admin commandLine) {
	export, status := admin.requireOutput("audit", "export", "--node", "a1"), &pb.ExportAuditResponse{}
	if admin.requireOutput("audit", "export", "--node", "c1") != export {
		t.Error("the exports of a1 and c1 differ")
	}
	admin.requireJSON(status, "audit", "status")
	offline := commandLine{
		t,
		[]string{
			"--config",
			deployment.Deployment(cluster.Directory).GetConfigPath("b1"),
			"--last-hash",
			hex.EncodeToString(status.GetLastHash()),
		},
	}
	expectVerdict := func(content string, exitCode int, fragment string) {
		path := filepath.Join(t.TempDir(), "audit.jsonl")
		harness.RequireNoError(t, os.WriteFile(path, []byte(content), 0o600))
		offline.expectExit(exitCode, fragment, "audit", "verify", path)
	}
	expectVerdict(export, 0, "Intact records")
	expectVerdict(strings.Replace(export, "outage 2", "outage 9", 1), 1, "was modified")
	expectVerdict(export[:strings.LastIndex(strings.TrimSpace(export), "\n")], 1, "the last record")
}

func TestWatchOverHTTPSEndsWithItsCredential(t *testing.T) {
	const gateway = "watch:gateway"
	cluster, ctx := harness.GetSharedCluster(t), harness.NewContext(t)
	admin, credentials := connectClient(t, cluster, cluster.Admin), issueCredentials(t, cluster, gateway)
	transport := &http.Transport{
		TLSClientConfig: requireValue(client.NewTLSConfig(cluster.CAFile, credentials.CertFile, credentials.KeyFile))(t),
	}
	defer transport.CloseIdleConnections()
	startWatch := func(expectedStatus int) *bufio.Scanner {
		request := requireValue(http.NewRequestWithContext(ctx, http.MethodPost, cluster.Nodes[4].HTTPURL+"/v1/watch", nil))(t)
		response := requireValue(transport.RoundTrip(request))(t) //nolint:bodyclose // The cleanup closes it.
		t.Cleanup(func() { _ = response.Body.Close() })
		if response.StatusCode != expectedStatus {
			t.Fatalf("status %d, expected %d", response.StatusCode, expectedStatus)
		}
		return bufio.NewScanner(response.Body)
	}
	startWatch(http.StatusForbidden)
	requireValue(admin.AddRole(ctx, &pb.RoleRequest{Subject: gateway, Role: "checker"}))(t)
	lines := startWatch(http.StatusOK)
	requireValue(admin.SuspendSubject(ctx, &pb.SuspensionRequest{Subject: gateway}))(t)
	requireValue(admin.RevokeSubject(ctx, &pb.RevokeSubjectRequest{Subject: "watch:hidden"}))(t)
	response := &pb.WatchResponse{}
	for lines.Scan() {
		if harness.RequireNoError(t, protojson.Unmarshal(lines.Bytes(), response)); strings.Contains(lines.Text(), "watch:hidden") {
			t.Errorf("a suspended watcher received %v", response)
		}
	}
	expectFailure(t, apierror.FromProto(response.GetError()), apierror.Unauthenticated)
}

func TestOnlyPlainGRPCMustConfirmThatARequestOmitsItsActions(t *testing.T) {
	const name, subject = "omitted-actions", "omitted:alice"
	cluster, ctx := harness.GetSharedCluster(t), harness.NewContext(t)
	newCommandLine(t, cluster, "").requireOutput("entitlement", "create", name, "read,drop", name, "--requester", subject, "--approvals", "0")
	credentials := requireValue(cluster.IssueCredentials(subject))(t)
	newRequest := func(asksForAll bool) *pb.RequestAccessRequest {
		return &pb.RequestAccessRequest{OperationId: client.NewOperationID(), Entitlement: name, Justification: "test", AllActions: asksForAll}
	}
	newCommandLine(t, cluster, subject).requireRequest("request", name, "test")
	elevation := pb.NewElevationServiceClient(harness.DialGRPC(t, cluster, "a1", credentials))
	if _, err := elevation.RequestAccess(ctx, newRequest(false)); err == nil || !strings.Contains(err.Error(), "all_actions") {
		t.Fatalf("an empty list over gRPC returned the error %v, expected one that names all_actions", err)
	}
	request, retried := newRequest(true), &pb.WriteResult{}
	granted := requireValue(elevation.RequestAccess(ctx, request))(t).GetGrant()
	request.AllActions = false
	jsonClient := harness.NewJSONClient(t, cluster, "a1", credentials)
	harness.RequireNoError(t, jsonClient.CallMethod(ctx, "RequestAccess", newRequest(false), &pb.WriteResult{}))
	harness.RequireNoError(t, jsonClient.CallMethod(ctx, "RequestAccess", request, retried))
	if len(granted.GetActions()) != 2 || !proto.Equal(retried.GetGrant(), granted) {
		t.Errorf("all_actions granted {%v}, and its retry in JSON {%v}; expected one grant with both actions", granted, retried.GetGrant())
	}
}
