//go:build integration

package sdk

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/agent"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/test/harness"
)

// fixture is one language's service with its own agent, which is an admin.
type fixture struct {
	language
	service
	directory   string
	cluster     *devcluster.Cluster
	admin       *client.Client
	agentSocket agent.Address
	sdk         sdkClient
}

func TestPackages(t *testing.T) {
	cluster := harness.GetSharedCluster(t)
	admin, err := cluster.NewClient("a", cluster.Admin)
	harness.RequireNoError(t, err)
	t.Cleanup(func() { _ = admin.Close() })
	for _, l := range languages {
		t.Run(l.name, func(t *testing.T) {
			t.Parallel()
			f := &fixture{language: l, directory: l.installPackage(t), cluster: cluster, admin: admin}
			f.agentSocket = harness.StartAgent(t, cluster, l.name, "c").HTTPSocket
			_, err := admin.AddRole(t.Context(), &pb.RoleRequest{Subject: "agent:" + l.name, Role: "admin"})
			harness.RequireNoError(t, err)
			f.service = l.startService(t, f.directory, string(f.agentSocket))
			f.sdk = f.newClient(string(f.agentSocket))

			t.Run("denials and refusals differ", f.testDenialsAndRefusals)
			t.Run("conditions and deny rules apply", func(t *testing.T) { requirePolicyEnforcement(t, f.sdk, l.name) })
			t.Run("iterators follow pages", f.testPages)
			t.Run("a dropped reply creates one grant", f.testDroppedReply)
			t.Run("an unknown outcome has its IDs", f.testUnknownOutcome)
			t.Run("an ID that may have run is kept", f.testAmbiguousIDIsKept)
			t.Run("a batch is repeated after a temporary error", f.testTemporaryErrorInBatch)
			t.Run("a broken server is unavailable", f.testBrokenServer)
			t.Run("the test server has callers and time", f.testTestServer)
			t.Run("a minted ID is replaceable", f.testMintedIDIsReplaceable)
			t.Run("a response ends with its access", f.testResponseEndsWithItsAccess)
			t.Run("a response crosses a boundary of memberships", f.testResponseCrossesABoundaryOfMemberships)
			if f.name == "java" {
				t.Run("an asynchronous redirect ends with its access", f.testAsynchronousRedirectEndsWithItsAccess)
				t.Run("a WebSocket ends with its access", f.testWebSocketEndsWithItsAccess)
				t.Run("a fragmented message ends with its access", f.testFragmentedMessageEndsWithItsAccess)
				t.Run("a WebSocket that cannot be guarded is refused", f.testUnguardableWebSocketIsRefused)
				t.Run("a buffered asynchronous response ends with its access", f.testBufferedAsynchronousResponseEndsWithItsAccess)
			}
			if f.name != "typescript" {
				t.Run("known issue: a truncated HTTP 1.0 response looks complete", f.testKnownIssueTruncatedHTTP10ResponseLooksComplete)
			}
			t.Run("the middleware protects the service", f.testMiddleware)
		})
	}
}

func newGrantRequest(t *testing.T, resource string) *pb.GrantRequest {
	return &pb.GrantRequest{
		Subject:  t.Name(),
		Actions:  []string{"read"},
		Resource: resource,
		Ttl:      durationpb.New(time.Hour + time.Millisecond),
	}
}

func newCheckRequest(t *testing.T, resource string) *pb.CheckRequest {
	return &pb.CheckRequest{Subject: t.Name(), Action: "read", Resource: resource}
}

func newBatchRequest(t *testing.T, writeCount int) *pb.BatchWriteRequest {
	batch := &pb.BatchWriteRequest{}
	for index := range writeCount {
		resource := fmt.Sprintf("%s/%d", strings.Repeat("é", 500), index)
		batch.Writes = append(batch.Writes, &pb.Write{Operation: &pb.Write_Grant{Grant: newGrantRequest(t, resource)}})
	}
	return batch
}

func (f *fixture) requireGrantCount(t *testing.T, expected int) {
	t.Helper()
	page, err := f.admin.CallMethod(t.Context(), pb.PermissionService_ListGrants_FullMethodName, &pb.ListGrantsRequest{Subject: t.Name()})
	harness.RequireNoError(t, err)
	testutil.RequireEqual(t, "grant count", len(page.(*pb.ListGrantsResponse).GetGrants()), expected)
}

func (f *fixture) testDenialsAndRefusals(t *testing.T) {
	granted, decision := &pb.WriteResult{}, &pb.CheckResponse{}
	f.sdk.requireResult(t, "grant", newGrantRequest(t, "été/😀"), granted)
	f.sdk.requireResult(t, "require_access", newCheckRequest(t, "été/😀"), decision)
	testutil.RequireEqual(t, "expires_at", decision.GetExpiresAt().AsTime(), granted.GetGrant().GetExpiresAt().AsTime())
	f.sdk.requireResult(t, "revoke", &pb.RevokeRequest{GrantId: decision.GetGrantId()}, nil)
	f.sdk.requireResult(t, "check", newCheckRequest(t, "été/😀"), decision)
	testutil.RequireEqual(t, "reason", decision.GetReason(), pb.Reason_REVOKED)
	f.sdk.requireError(t, "require_access", newCheckRequest(t, "été/😀"), "Denied", "REVOKED")
	f.sdk.requireError(t, "require_access", newCheckRequest(t, "a/../b"), "Refused", "INVALID_ARGUMENT")
	f.sdk.requireError(t, "grant", newGrantRequest(t, "a//b"), "Refused", "INVALID_ARGUMENT")
	// The status has random 64-bit IDs, bytes and durations.
	f.sdk.requireResult(t, "get_status", &pb.GetStatusRequest{}, &pb.GetStatusResponse{})
}

// requirePolicyEnforcement uses name for a condition, a deny rule and a resource.
func requirePolicyEnforcement(t *testing.T, sdk sdkClient, name string) {
	type object = map[string]any
	const expression = `context.mfa && context.device.score >= 3 && "ops" in context.tags && context.device.owner == null`
	sdk.requireResult(t, "put_condition", object{"name": name, "expression": expression}, nil)
	grant := newGrantRequest(t, name)
	grant.Condition = name
	sdk.requireResult(t, "grant", grant, nil)
	check := object{"subject": t.Name(), "action": "read", "resource": name}
	sdk.requireError(t, "require_access", check, "Denied", "CONTEXT_MISSING")
	device := object{"score": 2.5, "owner": nil}
	check["context"] = object{"mfa": true, "device": device, "tags": []string{"ops"}}
	sdk.requireError(t, "require_access", check, "Denied", "CONDITION_FAILED")
	device["score"] = 3
	sdk.requireResult(t, "require_access", check, nil)
	sdk.requireResult(t, "put_deny_rule", object{"name": name, "actions": []string{"read"}, "resource": name, "ttl": "60s"}, nil)
	sdk.requireError(t, "require_access", check, "Denied", "DENIED_BY_RULE")
	sdk.requireResult(t, "delete_deny_rule", object{"name": name}, nil)
	sdk.requireResult(t, "require_access", check, nil)
}

// The messages exceed the buffers of the sockets.
func (f *fixture) testPages(t *testing.T) {
	const grantCount = 500
	f.sdk.requireResult(t, "batch_write", newBatchRequest(t, grantCount), nil)
	var grants []struct{ Resource string }
	f.sdk.requireResult(t, "iterate_grants", &pb.ListGrantsRequest{Subject: t.Name(), PageSize: 70}, &grants)
	resources := map[string]bool{}
	for _, grant := range grants {
		resources[grant.Resource] = true
	}
	testutil.RequireEqual(t, "grant and resource counts", [2]int{len(grants), len(resources)}, [2]int{grantCount, grantCount})
}

func (f *fixture) testTestServer(t *testing.T) {
	server := harness.StartTestServer(t, []string{harness.GetExecutable(t)})
	runScript(t, f.directory, f.unitTestScript, "GRANTD_TEST_URL="+server.HTTPURL)
	sdk := f.newClient(server.HTTPURL)
	requirePolicyEnforcement(t, sdk, f.name)
	// The first step makes the host's time skewed, and the second moves it out of the retry window.
	for _, step := range []string{"600s", "7200s"} {
		sdk.requireResult(t, "advance_time", map[string]string{"duration": step}, nil)
		sdk.requireResult(t, "grant", newGrantRequest(t, step), nil)
		sdk.requireResult(t, "require_access", newCheckRequest(t, step), nil)
		batch := newBatchRequest(t, 2)
		sdk.requireResult(t, "batch_write", batch, nil)
		sdk.requireResult(t, "require_access", newCheckRequest(t, batch.Writes[1].GetGrant().Resource), nil)
	}
	sdk.requireResult(t, "advance_time", map[string]string{"duration": "3601s"}, nil)
	sdk.requireError(t, "require_access", newCheckRequest(t, "7200s"), "Denied", "EXPIRED")
	sdk.Token = "subject=user:alice"
	sdk.requireError(t, "grant", newGrantRequest(t, "a"), "Refused", "PERMISSION_DENIED")
}

// testMiddleware must be the last test of its fixture, because it stops the agent.
func (f *fixture) testMiddleware(t *testing.T) {
	header := http.Header{"X-Subject": {t.Name()}}
	requireStatus := func(name string, header http.Header, expected int) string {
		t.Helper()
		statusCode, body := f.sendRequest(t, http.MethodGet, "/reports/"+url.PathEscape(name), header, nil)
		testutil.RequireEqual(t, "HTTP status", statusCode, expected)
		return string(body)
	}
	grantAccess := func() (grantID string) {
		result, err := f.admin.Grant(t.Context(), newGrantRequest(t, "reports/été"))
		harness.RequireNoError(t, err)
		return result.GetGrant().GetGrantId()
	}
	grantID := grantAccess()
	testutil.RequireEqual(t, "the handler's grant ID", requireStatus("été", header, http.StatusOK), grantID)
	requireStatus("été", http.Header{}, http.StatusUnauthorized)
	requireStatus("hiver", header, http.StatusForbidden)
	requireStatus(strings.Repeat("x", 3000), header, http.StatusForbidden)
	_, err := f.admin.Revoke(t.Context(), &pb.RevokeRequest{GrantId: grantID})
	harness.RequireNoError(t, err)
	requireStatus("été", header, http.StatusForbidden)
	handshake := newHandshakeHeader()
	requireStatus("live", handshake, http.StatusUnauthorized)
	handshake.Set("X-Subject", t.Name())
	requireStatus("live", handshake, http.StatusForbidden)

	// The restart breaks the pooled connection.
	grantAccess()
	harness.RequireNoError(t, f.cluster.Kill(t.Context(), f.name))
	harness.StartAgent(t, f.cluster, f.name, "c")
	requireStatus("été", header, http.StatusOK)
	f.grantStream(t, time.Hour)
	stream := f.openStream(t, "reports")
	harness.RequireNoError(t, f.cluster.Kill(t.Context(), f.name))
	requireStatus("été", header, http.StatusServiceUnavailable)
	requireBrokenStream(t, stream, "without the agent")
}
