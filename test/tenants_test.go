//go:build integration

package test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/structpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/test/harness"
)

func issueTenantCredentials(t *testing.T, subject string) devcluster.Credentials {
	t.Helper()
	credentials, err := harness.GetSharedCluster(t).IssueCredentials(subject)
	harness.RequireNoError(t, err)
	return credentials
}

func TestScopedCheckerIsAnsweredOnlyWithinItsScopesOverEveryInterface(t *testing.T) {
	t.Parallel()
	cluster, name, run := harness.GetSharedCluster(t), "n"+client.NewOperationID(), newCommandRunner(t)
	credentials := issueTenantCredentials(t, name)
	run(fmt.Sprintf("grant user:%s read %[1]s/** --ttl 1h", name), 0, "")
	run(fmt.Sprintf("role add %s checker --scope %[1]s/a/** --scope %[1]s/b/**", name), 0, "")
	run("role list --subject "+name, 0, name+"/a/**")
	newCheck := func(path string) *pb.CheckRequest {
		return &pb.CheckRequest{Subject: "user:" + name, Action: "read", Resource: name + path}
	}
	var callers []*harness.Caller
	for _, kind := range []harness.Interface{harness.GRPC, harness.JSON, harness.SDK, harness.CLI} {
		callers = append(callers, harness.NewCaller(t, kind, cluster, "a1", credentials))
	}
	requireRefusal := func(path string) {
		t.Helper()
		for _, caller := range callers {
			if failure := caller.Call(newCheck(path), &pb.CheckResponse{}); failure == nil || failure.Reason != apierror.PermissionDenied {
				t.Errorf("the check of %s has the failure %v, expected %s", path, failure, apierror.PermissionDenied)
			}
			caller.RequireCheck(newCheck("/a/1"), pb.Reason_ALLOWED)
		}
	}
	for _, caller := range callers {
		caller.RequireCheck(newCheck("/b/1"), pb.Reason_ALLOWED)
	}
	requireRefusal("/c/1")
	run(fmt.Sprintf("role remove %s checker --scope %[1]s/b/**", name), 0, "")
	requireRefusal("/b/1")

	run(fmt.Sprintf("role add %s agent --scope %[1]s/**", name), 0, "")
	checker, _ := startLocalChecker(t, newClientAs(t, cluster, credentials), name+"/a/**")
	query := client.Query{Subject: "user:" + name, Action: "read", Resource: name + "/a/1"}
	requireLocalReason(t, checker, query, client.Allowed)
	run(fmt.Sprintf("role add %s checker --scope %[1]s/c/**", name), 0, "")
	run(fmt.Sprintf("role remove %s checker --scope %[1]s/a/**", name), 0, "")
	if decision, err := checker.Check(t.Context(), query); err == nil {
		t.Errorf("the local checker decided %v without its scope", decision)
	}
}

func TestScopedWatchGetsItsOwnChangesAndEndsWithAScope(t *testing.T) {
	t.Parallel()
	cluster, name, run := harness.GetSharedCluster(t), "n"+client.NewOperationID(), newCommandRunner(t)
	run(fmt.Sprintf("role add %s checker --scope %[1]s/a/** --scope %[1]s/b/**", name), 0, "")
	var events string
	hasStarted := false
	for response, err := range newClientAs(t, cluster, issueTenantCredentials(t, name)).Watch(harness.NewContext(t), "") {
		if err != nil {
			if !strings.Contains(err.Error(), "none of its scopes covers") {
				t.Errorf("the watch ended with %v, expected the loss of a scope", err)
			}
			break
		}
		for _, event := range response.GetEvents() {
			if events += event.String(); strings.Contains(event.String(), "user:visible") {
				run(fmt.Sprintf("role remove %s checker --scope %[1]s/b/**", name), 0, "")
			}
		}
		if !hasStarted {
			hasStarted = true
			run(fmt.Sprintf("grant hidden:%s read %[1]s/c --ttl 1h", name), 0, "")
			run("revoke-subject hidden:"+name, 0, "")
			run(fmt.Sprintf("grant user:visible read %s/a/1 --ttl 1h", name), 0, "")
		}
	}
	if strings.Contains(events, "hidden") || !strings.Contains(events, "SUBJECT_REVOKED") || !strings.Contains(events, "user:visible") {
		t.Errorf("the watch got %s, expected the grant in its scope and a revocation without a subject", events)
	}
}

func TestPastLookupsThroughTheCommandLine(t *testing.T) {
	t.Parallel()
	cluster, name, run := harness.GetSharedCluster(t), "n"+client.NewOperationID(), newCommandRunner(t)
	check := &pb.CheckRequest{Subject: "user:" + name, Action: "read", Resource: name + "/a"}
	admin := harness.NewCaller(t, harness.SDK, cluster, "a1", cluster.Admin)
	admin.RequireGrant(check)
	at := admin.RequireCheck(check, pb.Reason_ALLOWED).Interval.Latest.AsTime().Format(time.RFC3339Nano)
	run(fmt.Sprintf("list-subjects read %s/a --at %s", name, at), 0, check.Subject)
	run("revoke-subject "+check.Subject, 0, "")
	run(fmt.Sprintf("list-subjects read %s/a --at %s", name, at), 0, check.Subject)
	run(fmt.Sprintf("list-resources %s --all-grants --at %s", check.Subject, at), 0, check.Resource)
	run("list-subjects read @/a --at 2200-01-01T00:00:00Z", 2, "is after the cluster's time")
	request := &pb.ListResourcesRequest{Subject: name, Action: "read", At: timestamppb.New(time.Unix(1, 0))}
	_, err := newClientAs(t, cluster, issueTenantCredentials(t, name)).ListResources(harness.NewContext(t), request)
	if err == nil || !strings.Contains(err.Error(), `needs the role "auditor"`) {
		t.Errorf("the past lookup of a caller without a role has the error %v, expected a refusal", err)
	}
}

func TestDecisionsNameThePersonBehindADelegateAndTheTraceID(t *testing.T) {
	harness.RunInParallel(t)
	cluster := harness.StartCluster(t, devcluster.Options{RoundTrips: harness.ShortRoundTrips})
	path := filepath.Join(t.TempDir(), "decisions.jsonl")
	harness.RequireNoError(t, config.UpdateFile(deployment.Deployment(cluster.Directory).GetConfigPath("c1"), func(c *config.Config) error {
		c.DecisionLogFile = path
		return nil
	}))
	harness.RequireNoError(t, cluster.Stop(harness.NewContext(t), "c1"))
	harness.RequireNoError(t, cluster.Start(harness.NewContext(t), "c1"))
	run := func(command string) string {
		return harness.RequireCommand(t, append(strings.Fields(command), "--directory", cluster.Directory)...)
	}
	run("entitlement create db read db/** --requester user:alice --approvals 0 --delegate bot:*")
	credentials, err := cluster.IssueCredentials("user:alice")
	harness.RequireNoError(t, err)
	person := harness.NewCaller(t, harness.SDK, cluster, "a1", credentials)
	approved := person.RequireWrite(&pb.RequestAccessRequest{Entitlement: "db", Justification: "test", AllActions: true}).Grant
	person.RequireWrite(&pb.DelegateRequest{ParentGrantId: approved.GrantId, Subject: "bot:1", Resource: "db/a", Actions: []string{"read"}})

	for _, kind := range []harness.Interface{harness.GRPC, harness.JSON, harness.SDK} {
		traceID := fmt.Sprint("trace-", kind)
		checkContext, err := structpb.NewStruct(map[string]any{"trace_id": traceID})
		harness.RequireNoError(t, err)
		check := &pb.CheckRequest{Subject: "bot:1", Action: "read", Resource: "db/a", Context: checkContext}
		harness.NewCaller(t, kind, cluster, "c1", cluster.Admin).RequireCheck(check, pb.Reason_ALLOWED)
		harness.WaitUntil(t, func() error {
			output := run(fmt.Sprintf("audit decisions %s --subject user:alice --trace-id %s --json", path, traceID))
			if !strings.Contains(output, `"on_behalf_of":"user:alice"`) {
				return fmt.Errorf("the decisions with the trace ID %s are %s, expected one on behalf of alice", traceID, output)
			}
			return nil
		})
	}
	if output := run("audit decisions " + path + " --subject user:bob"); strings.Contains(output, "bot:1") {
		t.Errorf("the decisions of bob are %s, expected none", output)
	}
}
