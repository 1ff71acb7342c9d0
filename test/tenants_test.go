//go:build integration

package test

import (
	"fmt"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/model/apierror"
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
