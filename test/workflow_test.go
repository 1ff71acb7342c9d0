//go:build integration

package test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/test/harness"
)

// startConfiguredCluster returns a cluster whose nodes have been restarted after update.
func startConfiguredCluster(t *testing.T, update func(*config.Config)) *devcluster.Cluster {
	cluster := harness.StartCluster(t, devcluster.Options{RoundTrips: harness.ShortRoundTrips})
	for _, node := range cluster.ListNodeNames() {
		harness.RequireNoError(t, config.UpdateFile(deployment.Deployment(cluster.Directory).GetConfigPath(node), func(c *config.Config) error {
			update(c)
			return nil
		}))
		harness.RequireNoError(t, cluster.Kill(harness.NewContext(t), node))
		harness.RequireNoError(t, cluster.Start(harness.NewContext(t), node))
	}
	harness.RequireNoError(t, cluster.WaitUntilReady(harness.NewContext(t)))
	return cluster
}

// writeSecretFile saves text as a Windows editor would.
func writeSecretFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "secret")
	harness.RequireNoError(t, os.WriteFile(path, []byte("\ufeff"+text+"\r\n"), 0o600))
	return path
}

func TestBundleSurvivesAnUpdateAndAnExtensionButNotLeavingTheGroup(t *testing.T) {
	const alice, name = "bundle:alice", "bundle-prod"
	cluster := harness.GetSharedCluster(t)
	admin, requester, unauthorizedCaller := newCommandLine(
		t,
		cluster,
		"",
	), newCommandLine(
		t,
		cluster,
		alice,
	), newCommandLine(
		t,
		cluster,
		"bundle:carol",
	)
	callers := harness.NewCallers(t, harness.GRPC, cluster)
	expectEverywhere := func(expected pb.Reason) {
		for action, resource := range map[string]string{"login": "bundle/ssh/web1", "write": "bundle/db"} {
			requireCheckEverywhere(callers, len(callers)-1, &pb.CheckRequest{Subject: alice, Action: action, Resource: resource}, expected)
		}
	}
	admin.requireOutput("group", "create", name)
	join := []string{"group", "add-member", name, alice, "--ttl", "1h"}
	admin.requireOutput(join...)
	admin.requireOutput("entitlement", "create", name, "login", "bundle/ssh/**", "--add-resource", "read, write=bundle/db",
		"--requester-stored-group", name, "--approver", "bundle:bob")
	unauthorizedCaller.expectExit(2, "not one of its requesters", "request", name, "curious")
	first := requester.requireRequest("request", name, "incident 1")
	newCommandLine(t, cluster, "bundle:bob").expectExit(0, "read,write on bundle/db", "approve", first.RequestId)
	expectEverywhere(pb.Reason_ALLOWED)

	requester.expectExit(2, "role", "entitlement", "update", name, "--max-ttl", "8h")
	admin.expectExit(2, "bundle:bob", "entitlement", "update", name, "--remove-approver", "bundle:bbo")
	admin.expectExit(2, "ACTIONS=RESOURCE", "entitlement", "update", name, "--add-resource", "bundle/new")
	extension := requester.requireRequest("requests", "extend", name)
	admin.requireOutput("entitlement", "update", name, "--add-approver", "bundle:carol", "--add-resource", "read=bundle/new")
	testutil.RequireEqual(
		t,
		"extended request",
		unauthorizedCaller.requireRequest("approve", extension.RequestId).ExtendedRequestId,
		first.RequestId,
	)
	requester.expectExit(0, "EXTENDED", "requests", "get", first.RequestId)
	expectEverywhere(pb.Reason_ALLOWED)
	callers[0].RequireCheck(&pb.CheckRequest{Subject: alice, Action: "read", Resource: "bundle/new"}, pb.Reason_NO_GRANT)

	admin.requireOutput("group", "remove-member", name, alice)
	expectEverywhere(pb.Reason_REVOKED)
	requester.expectExit(2, "not one of its requesters", "requests", "repeat", name)
	admin.requireOutput(join...)
	expectEverywhere(pb.Reason_REVOKED)
	unauthorizedCaller.expectExit(2, "no request of the caller", "requests", "repeat", first.RequestId)
	caller := harness.NewCaller(t, harness.JSON, cluster, "b1", issueCredentials(t, cluster, alice))
	for _, repeated := range []*pb.AccessRequest{
		caller.RequireWrite(&pb.RequestAccessRequest{EarlierRequestId: first.RequestId}).GetRequest(),
		requester.requireRequest("requests", "repeat", name),
	} {
		summary := fmt.Sprintln(repeated.State, repeated.Justification, len(repeated.AdditionalResources))
		testutil.RequireEqual(t, "repeated request", summary, "PENDING incident 1 1\n")
	}
	// Only the audit log is searched by an entitlement's ID. The last write leads back to the first.
	requester.expectExit(2, "now covers more", "requests", "repeat", first.EntitlementId)
	part := requester.requireRequest("requests", "repeat", first.EntitlementId, "--resource", "bundle/db")
	testutil.RequireEqual(t, "justification", part.Justification, "incident 1")
	admin.requireOutput(
		"entitlement",
		"update",
		name,
		"--approvals",
		"0",
		"--remove-approver",
		"bundle:bob",
		"--remove-approver",
		"bundle:carol",
	)
	admin.expectExit(0, "read on bundle/new", "entitlement", "update", name, "--remove-resource", "bundle/ssh/**")
}

// An entitlement's ID selects the audit log, as does a request that ended over an hour ago.
func TestRepetitionFromTheAuditLogIgnoresAWiderEntitlement(t *testing.T) {
	cluster := harness.StartCluster(t, devcluster.Options{RoundTrips: harness.ShortRoundTrips})
	admin, requester := newCommandLine(t, cluster, ""), newCommandLine(t, cluster, "repetition:alice")
	admin.requireOutput("entitlement", "create", "repetition", "read", "repetition/db", "--requester", "repetition:alice", "--approvals", "0")
	describeAccess := func(r *pb.AccessRequest) string {
		return fmt.Sprintln(r.Resource, r.Actions, r.Ttl.AsDuration(), len(r.AdditionalResources))
	}
	for _, update := range [][]string{
		{"--action", "read,drop", "--resource", "repetition/**", "--add-resource", "read=repetition-logs", "--max-ttl", "4h"},
		{"--max-ttl", "8h"},
	} {
		earlier := requester.requireRequest("request", "repetition", "incident")
		admin.requireOutput(append([]string{"entitlement", "update", "repetition"}, update...)...)
		repeated := requester.requireRequest("requests", "repeat", earlier.EntitlementId)
		testutil.RequireEqual(t, "repeated access", describeAccess(repeated), describeAccess(earlier))
	}
}

func TestRepeatedPartOfABundleKeepsItsActions(t *testing.T) {
	cluster := harness.GetSharedCluster(t)
	admin := newCommandLine(t, cluster, "")
	for _, isAudited := range []bool{false, true} {
		name := fmt.Sprintf("part-%x", rand.Uint64())
		requester := newCommandLine(t, cluster, "user:"+name)
		admin.requireOutput("entitlement", "create", name, "read", "part/db/**", "--add-resource", "list=part/logs",
			"--requester", "user:"+name, "--approvals", "0")
		earlier := requester.requireRequest("request", name, "incident")
		reference := earlier.RequestId
		if isAudited {
			reference = earlier.EntitlementId
		}
		admin.requireOutput("entitlement", "update", name, "--action", "read,drop", "--add-resource", "drop=part/new")
		requester.expectExit(2, "pass --action", "requests", "repeat", reference, "--resource", "part/new")
		repeated := requester.requireRequest("requests", "repeat", reference, "--resource", "part/db/orders")
		testutil.RequireEqual(t, "repeated actions", fmt.Sprint(repeated.Actions), "[read]")
	}
}
