package replay

import (
	"context"
	"fmt"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/state/statetest"
)

func (c stateCluster) ListDenyRules(_ context.Context, request *pb.ListDenyRulesRequest) (*pb.ListDenyRulesResponse, error) {
	return c.NewReader().ListDenyRules(statetest.RecoveryCaller, request)
}

func TestReplayKeepsTheActionsThatARuleHadThroughASet(t *testing.T) {
	const putRule = `put_deny_rule {name: "freeze" resource: "**" action_sets: "changes" ttl {seconds: 900000}}`
	for _, isRuleLost := range []bool{false, true} {
		lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
			if f.RunWrite("admin", `put_action_set {name: "changes" actions: "write"}`); !isRuleLost {
				f.RunWrite("admin", putRule)
			}
		})
		if lost.RunWrite("admin", `put_action_set {name: "changes" actions: ["deploy", "write"]}`); isRuleLost {
			lost.RunWrite("admin", putRule)
		}
		acceptDataLoss(own)
		testutil.RequireNoError(t, replayHistory(lost, own))
		testutil.RequireEqual(t, "the denied actions", fmt.Sprint(own.Machine.GetSummary().FindDenyRule("freeze").GetActions()), "[deploy write]")
	}
}

func TestReplayFailsUntilItHasPutARuleThatNamesALostGroup(t *testing.T) {
	const createGroup = `create_group {group: "on-call"}`
	lost, own := newForkedHistories(t, migration.LatestFormat, grantToAlice)
	runAdminWrites(
		lost,
		createGroup,
		`put_deny_rule {name: "freeze" resource: "**" actions: "read" except_groups: "on-call" ttl {seconds: 9000}}`,
	)
	acceptDataLoss(own)
	for range 2 {
		testutil.RequireEqual(t, "the replay fails", replayHistory(lost, own) != nil, true)
	}
	own.ExpectWriteBy(statetest.RecoveryCaller, own.ParseWrite(createGroup), statetest.Succeeded)
	testutil.RequireNoError(t, replayHistory(lost, own))
	own.AcceptGrantsAsRecovery()
	own.ExpectCheck("alice", "docs/a", pb.Reason_DENIED_BY_RULE)
}
