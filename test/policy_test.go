package test

import (
	"fmt"
	"testing"

	"polaris.example/grantd/client"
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
