//go:build integration

package test

import (
	"fmt"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/test/harness"
)

func TestDenyRulesThroughTheCommandLine(t *testing.T) {
	t.Parallel()
	run := newCommandRunner(t)
	run("group create on-call@", 0, "")
	run("grant user:@ * @/** --ttl 1h", 0, "")
	run("deny-rule put freeze@ deploy @/prod/**", 2, "every deny rule expires")
	run("deny-rule put freeze@ deploy @/prod/** --ttl 1h --except-group typo@", 2, "there is no group")
	run("deny-rule put freeze@ deploy @/prod/** --ttl 1h --except-group on-call@ --reason release", 0, "freeze@")
	run("check user:@ deploy @/prod/web", 1, "DENIED_BY_RULE")
	run("check user:@ deploy @/staging/web", 0, "ALLOWED")
	run("explain user:@ deploy @/prod/web", 0, "Deny rule freeze@: it overrides every grant")
	run("list-resources user:@ deploy", 0, "@/** (except deploy on @/prod/**)")
	run("list-actions user:@ @/prod/web", 0, "* (except deploy)")
	run("deny-rule get freeze@", 0, "release")
	run("deny-rule list", 0, "on-call@")
	run("group add-member on-call@ user:@ --ttl 1h", 0, "")
	run("check user:@ deploy @/prod/web", 0, "ALLOWED")
	run("group remove-member on-call@ user:@", 0, "")
	run("check user:@ deploy @/prod/web", 1, "DENIED_BY_RULE")
	run("deny-rule delete freeze@", 0, "")
	run("deny-rule get freeze@", 2, "there is no deny rule")
	run("check user:@ deploy @/prod/web", 0, "ALLOWED")
	run("audit list --resource @/prod/web", 0, "DENY_RULE_DELETED")
}

func TestLocalAnswersFollowDenyRules(t *testing.T) {
	t.Parallel()
	cluster, name, run := harness.GetSharedCluster(t), "n"+client.NewOperationID(), newCommandRunner(t)
	query := client.Query{Subject: name, Action: "read", Resource: name + "/a"}
	putRule := fmt.Sprintf("deny-rule put %s read %[1]s/* --ttl 1h", name)
	run(fmt.Sprintf("grant %s read %[1]s/a --ttl 1h", name), 0, "")
	run(putRule, 0, "")
	checker, _ := startLocalChecker(t, newClientAs(t, cluster, cluster.Admin), name+"/a")
	requireLocalReason(t, checker, query, client.DeniedByRule)
	run("deny-rule delete "+name, 0, "")
	requireLocalReason(t, checker, query, client.Allowed)
	run(putRule, 0, "")
	requireLocalReason(t, checker, query, client.DeniedByRule)
}

func TestConditionsThroughTheCommandLine(t *testing.T) {
	t.Parallel()
	run := newCommandRunner(t)
	run("condition put mfa@ --expression context.mfa==", 2, "line 1, column 14")
	run("condition put mfa@ --expression context.mfa==true", 0, "")
	run("grant user:@ read @/a --ttl 1h --condition typo@", 2, "there is no condition")
	run("grant user:@ read @/a --ttl 1h --condition mfa@", 0, "mfa@")
	run(`check user:@ read @/a --context {"mfa":true}`, 0, "ALLOWED")
	run(`check user:@ read @/a --context {"mfa":true} --quorum`, 0, "ALLOWED")
	run(`check user:@ read @/a --context {"mfa":false}`, 1, "CONDITION_FAILED")
	run(`check user:@ read @/a --context mfa`, 2, "is not a JSON object")
	run("check user:@ read @/a", 1, "CONTEXT_MISSING")
	run("explain user:@ read @/a", 0, "no such key: mfa")
	run("list-subjects read @/a", 0, "need more context")
	run("list-subjects read @/a --all-grants", 0, "@/a (if mfa@)")
	run(`list-resources user:@ read --within @/a --context {"mfa":true}`, 0, "@/a (if mfa@)")
	run("condition get mfa@", 0, "context.mfa==true")
	run("condition list", 0, "mfa@")
	run("condition delete mfa@", 0, "allow nothing")
	run(`check user:@ read @/a --context {"mfa":true}`, 1, "CONDITION_FAILED")
}

func TestContextReachesConditionsThroughEveryInterface(t *testing.T) {
	t.Parallel()
	cluster, name := harness.GetSharedCluster(t), "n"+client.NewOperationID()
	run := newCommandRunner(t)
	run("condition put "+name+" --expression context.device.managed", 0, "")
	run(fmt.Sprintf("grant %s read %[1]s --ttl 1h --condition %[1]s", name), 0, "")
	checker, _ := startLocalChecker(t, newClientAs(t, cluster, cluster.Admin), name)
	for isManaged, expected := range map[bool]client.Reason{true: client.Allowed, false: client.ConditionFailed} {
		checkContext, err := client.NewCheckContext(map[string]any{"device": map[string]bool{"managed": isManaged}})
		harness.RequireNoError(t, err)
		requireLocalReason(t, checker, client.Query{Subject: name, Action: "read", Resource: name, Context: checkContext}, expected)
		for _, kind := range harness.Interfaces {
			harness.NewCallers(t, kind, cluster)[0].RequireCheck(
				&pb.CheckRequest{Subject: name, Action: "read", Resource: name, Context: checkContext.ToProto()}, expected)
		}
	}
}

func TestAtomicBatchAppliesAllWritesOrNone(t *testing.T) {
	t.Parallel()
	for _, kind := range harness.Interfaces {
		caller, check := harness.NewCallers(t, kind, harness.GetSharedCluster(t))[0], harness.NewCheckRequest(t)
		old := caller.RequireGrant(check)
		for _, test := range []struct {
			condition, errorReason string
			expected               pb.Reason
		}{{"typo", apierror.NotFound, pb.Reason_ALLOWED}, {"", "", pb.Reason_REVOKED}} {
			moved, response := harness.NewGrantRequest(check), &pb.BatchWriteResponse{}
			moved.Resource, moved.Condition = "moved", test.condition
			if failure := caller.Call(&pb.BatchWriteRequest{Atomic: true, Writes: []*pb.Write{
				{Operation: &pb.Write_Revoke{Revoke: &pb.RevokeRequest{OperationId: client.NewOperationID(), GrantId: old.GrantId}}},
				{Operation: &pb.Write_Grant{Grant: moved}},
			}}, response); failure != nil || len(response.Results) != 2 || response.Results[0].GetError().GetReason() != test.errorReason {
				t.Fatalf("%s: the batch returned {%v}, %v; expected the error reason %q", kind, response, failure, test.errorReason)
			}
			caller.RequireCheck(check, test.expected)
		}
	}
}

// The estimated cost exceeds one slice, so the check leaves the event loop and the check process.
func TestCostlyConditionIsDecided(t *testing.T) {
	t.Parallel()
	run := newCommandRunner(t)
	run("condition put c@ --expression context.a.exists(x,(x)in(context.b))", 0, "")
	run("grant user:@ read @ --ttl 1h --condition c@", 0, "")
	check := `check user:@ read @ --context {"a":[` + strings.Repeat("1,", 127) + `3],"b":[` + strings.Repeat("2,", 127)
	run(check+"3]}", 0, "ALLOWED")
	run(check+"4]}", 1, "CONDITION_FAILED")
	run(check+"4,3]}", 2, "at most 128 elements")
}
