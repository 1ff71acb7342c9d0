//go:build integration

package test

import (
	"slices"
	"testing"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/test/harness"
)

func TestRetryOfACommandThatReadsFirstPrintsTheOriginalResult(t *testing.T) {
	const name, alice, bob = "retried", "retried:alice", "retried:bob"
	cluster := harness.GetSharedCluster(t)
	admin, requester := newCommandLine(t, cluster, ""), newCommandLine(t, cluster, alice)
	requireSameResult := func(caller commandLine, otherFlag string, arguments ...string) {
		t.Helper()
		arguments = slices.Concat(arguments, []string{"--operation-id", client.NewOperationID()})
		original := caller.requireOutput(arguments...)
		caller.expectExit(2, "OPERATION_ID_REUSED", slices.Concat(arguments, []string{otherFlag})...)
		testutil.RequireEqual(t, "output of the retry", caller.requireOutput(arguments...), original)
	}
	admin.requireOutput("entitlement", "create", name, "read", "retried/1", "--requester", alice, "--requester", bob, "--approvals", "0")
	requireSameResult(admin, "--add-requester=retried:dan", "entitlement", "update", name, "--remove-requester", bob)
	requireSameResult(admin, "--max-ttl=3h", "entitlement", "update", name, "--add-requester", bob, "--add-resource", "read=retried/2")
	requireSameResult(admin, "--remove-requester="+bob, "entitlement", "update", name, "--remove-resource", "retried/1", "--max-ttl", "2h")
	requester.requireRequest("request", name, "incident", "--ttl", "10m")
	requireSameResult(requester, "--justification=other", "requests", "extend", name, "--ttl", "30m")
	requireSameResult(requester, "--ttl=5m", "requests", "repeat", name)
}
