package replay

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state"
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

func (c stateCluster) ListActionSets(_ context.Context, request *pb.ListActionSetsRequest) (*pb.ListActionSetsResponse, error) {
	return c.NewReader().ListActionSets(statetest.RecoveryCaller, request)
}

func TestReplayKeepsTheActionsThatARuleHadThroughADeletedSet(t *testing.T) {
	lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
		runAdminWrites(f, `put_action_set {name: "changes" actions: "write"}`, `put_action_set {name: "removals" actions: "drop"}`,
			`put_deny_rule {name: "freeze" resource: "**" action_sets: ["changes", "removals"] ttl {seconds: 900000}}`)
	})
	runAdminWrites(lost, `put_action_set {name: "changes" actions: ["deploy", "write"]}`, `delete_action_set {name: "changes"}`)
	acceptDataLoss(own)
	testutil.RequireNoError(t, replayHistory(lost, own))
	rule := own.Machine.GetSummary().FindDenyRule("freeze")
	testutil.RequireEqual(t, "the denied actions", fmt.Sprint(rule.GetActions()), "[deploy drop write]")
	testutil.RequireEqual(t, "the rule's action sets", fmt.Sprint(rule.GetActionSets()), "[removals]")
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

func (c stateCluster) ListConditions(_ context.Context, request *pb.ListConditionsRequest) (*pb.ListConditionsResponse, error) {
	return c.NewReader().ListConditions(statetest.RecoveryCaller, request)
}

func TestReplayNeverWidensACondition(t *testing.T) {
	const putCondition = `put_condition {name: "mfa" %s}`
	for _, test := range []struct{ restored, lost, expected string }{
		{`expression: "context.mfa"`, `expression: "true"`, "(context.mfa) && (true) []"},
		{`expression: "context.a // first"`, `expression: "context.b || context.c"`, "(context.a // first\n) && (context.b || context.c) []"},
		{`expression: "context.mfa"`, `expression: "context.mfa" required_groups: "sre"`, "context.mfa [sre]"},
		{`required_groups: "sre"`, `expression: "context.mfa"`, "context.mfa [sre]"},
		{`expression: "context.mfa"`, `required_groups: "sre"`, "context.mfa [sre]"},
	} {
		lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
			f.RunWrite("admin", `create_group {group: "sre"}`)
			f.RunWrite("admin", putCondition, test.restored)
		})
		lost.RunWrite("admin", putCondition, test.lost)
		acceptDataLoss(own)
		requireCondition := func(expected string) {
			t.Helper()
			testutil.RequireNoError(t, replayHistory(lost, own))
			condition := own.Machine.GetSummary().ListConditions()[0]
			testutil.RequireEqual(t, "the condition", fmt.Sprint(condition.Expression, " ", condition.RequiredGroups), expected)
		}
		requireCondition(test.expected)
		requireCondition(test.expected)
		// Another run keeps the operator's choice.
		own.ExpectWriteBy(statetest.RecoveryCaller, own.ParseWrite(putCondition, `expression: "context.chosen"`), statetest.Succeeded)
		requireCondition("context.chosen []")
	}
}

func TestReplayDoesNotPutADeletedConditionAgain(t *testing.T) {
	lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
		runAdminWrites(f, `put_condition {name: "vendor" expression: "true"}`,
			`grant {subject: "alice" resource: "docs/**" actions: "read" condition: "vendor" ttl {seconds: 9000}}`,
			`delete_condition {name: "vendor"}`)
	})
	lost.RunWrite("admin", `put_condition {name: "vendor" expression: "true"}`)
	acceptDataLoss(own)
	testutil.RequireNoError(t, replayHistory(lost, own))
	own.AcceptGrantsAsRecovery()
	own.ExpectCheck("alice", "docs/a", pb.Reason_CONDITION_FAILED)
}

func TestReplayKeepsTheLatestVersionOfARuleInAnyOrderOfExports(t *testing.T) {
	const putRule = `put_deny_rule {name: "freeze" resource: %q actions: "read" ttl {seconds: 900000}}`
	for _, order := range [][]int{{0, 1}, {1, 0}, {1, 0, 1}, {0, 1, 0}} {
		original, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
			grantToAlice(f)
			f.IssueGrant("bob", time.Hour)
		})
		original.RunWrite("admin", putRule, "docs/b")
		intermediate, _ := newForkedHistories(t, migration.LatestFormat, grantToAlice)
		recoverHistory(original, intermediate)
		intermediate.RunWrite("admin", putRule, "docs/**")
		acceptDataLoss(own)
		for _, index := range order {
			if err := replayHistory([]*statetest.Fixture{original, intermediate}[index], own); !errors.Is(err, ErrOtherExportNeeded) {
				testutil.RequireNoError(t, err)
			}
		}
		own.AcceptGrantsAsRecovery()
		own.ExpectCheck("alice", "docs/a", pb.Reason_DENIED_BY_RULE)
	}
}

func TestReplayPutsARuleWithNamesThatOnlyEarlierReleasesAccept(t *testing.T) {
	const putRule = `put_deny_rule {name: "freeze" resource: "docs/**" actions: ["deploy,delete", "read", "write "] ttl {seconds: 900000}}`
	lost, own := newForkedHistories(t, migration.Format5, grantToAlice)
	lost.ExpectWrite("admin", lost.ParseWrite(putRule), statetest.Succeeded)
	recoverHistory(lost, own)
	own.ExpectCheck("alice", "docs/a", pb.Reason_DENIED_BY_RULE)
	statetest.RequireReason(t, state.ValidateFirstAttempt(own.Machine.GetSummary(), own.ParseWrite(putRule)), apierror.InvalidArgument)
}

// validatingCluster returns the refusal of a single invalid write as its result, as a node does.
type validatingCluster struct{ stateCluster }

func (c validatingCluster) BatchWrite(ctx context.Context, request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
	_, operationID := writekind.GetRequest(request.Writes[0])
	*operationID = c.NewID()
	if failure := state.ValidateWrite(request.Writes[0]); failure != nil {
		return &pb.BatchWriteResponse{Results: []*pb.WriteResult{{Error: failure.ToProto()}}}, nil
	}
	return c.stateCluster.BatchWrite(ctx, request)
}

// replayLongCondition replays the loss of lostPut, which shares no operand with the restored version, so that their conjunction
// exceeds the limit of an expression.
func replayLongCondition(t *testing.T) (lost, own *statetest.Fixture, lostPut *pb.Write, err error) {
	const putCondition = `put_condition {name: "offices" expression: "context.office == '%s'"}`
	lost, own = newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
		f.RunWrite("admin", putCondition, strings.Repeat("a", 1100))
	})
	lost.RunWrite("admin", putCondition, strings.Repeat("b", 1100))
	acceptDataLoss(own)
	_, err = RepeatRevocations(t.Context(), validatingCluster{stateCluster{own}}, exportHistory(lost))
	return lost, own, own.ParseWrite(putCondition, strings.Repeat("b", 1100)), err
}

func TestReplaySaysHowToContinueIfAConjunctionIsRefused(t *testing.T) {
	lost, own, lostPut, err := replayLongCondition(t)
	requireErrorText(t, err, "before accept-grants\n"+lostPut.GetPutCondition().Expression)
	own.ExpectWriteBy(statetest.RecoveryCaller, lostPut, statetest.Succeeded)
	testutil.RequireNoError(t, replayHistory(lost, own))
}

func TestReplayConjoinsTheVersionsOfALongCondition(t *testing.T) {
	const putCondition = `put_condition {name: "offices" expression: %q}`
	formatNetworks := func(first, last int) string {
		var tests []string
		for number := first; number <= last; number++ {
			tests = append(tests, fmt.Sprintf(`cidr("10.%d.0.0/16").containsIP(context.ip)`, number))
		}
		return strings.Join(tests, " || ")
	}
	for _, test := range []struct{ lost, expected string }{
		{formatNetworks(1, 25), formatNetworks(1, 25)},
		{formatNetworks(1, 27), formatNetworks(1, 26)},
		{formatNetworks(2, 27), formatNetworks(2, 26) + " || " + formatNetworks(1, 1) + " && " + formatNetworks(27, 27)},
	} {
		lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
			f.RunWrite("admin", putCondition, formatNetworks(1, 26))
		})
		lost.RunWrite("admin", putCondition, test.lost)
		acceptDataLoss(own)
		requireExpression := func(expected string) {
			t.Helper()
			testutil.RequireNoError(t, replayHistory(lost, own))
			expression, _, _ := strings.Cut(own.Machine.GetSummary().ListConditions()[0].Expression, " //")
			testutil.RequireEqual(t, "the expression", expression, expected)
		}
		requireExpression(test.expected)
		// Another run keeps the operator's choice.
		own.ExpectWriteBy(statetest.RecoveryCaller, own.ParseWrite(putCondition, "context.chosen"), statetest.Succeeded)
		requireExpression("context.chosen")
	}
}

func TestKnownIssueReplayOfARewrittenLongConditionNeedsAnOperator(t *testing.T) {
	testutil.ExpectFailure(t, "cannot require both", func() error {
		_, _, _, err := replayLongCondition(t)
		return err
	})
}

func TestReplayDeletesAConditionWhoseRestoredVersionRequiresADeletedGroup(t *testing.T) {
	const deleteGroup = `delete_group {group: "old"}`
	for _, isDeletionLost := range []bool{false, true} {
		lost, own := newForkedHistories(t, migration.LatestFormat, func(f *statetest.Fixture) {
			runAdminWrites(f, `create_group {group: "old"}`, `create_group {group: "new"}`, `put_condition {name: "trained" required_groups: "old"}`)
			if !isDeletionLost {
				runAdminWrites(f, deleteGroup)
			}
		})
		if isDeletionLost {
			runAdminWrites(lost, deleteGroup)
		}
		const repair = `put_condition {name: "trained" required_groups: "new"}`
		runAdminWrites(lost, repair)
		acceptDataLoss(own)
		for range 2 {
			testutil.RequireNoError(t, replayHistory(lost, own))
			testutil.RequireEqual(t, "the count of conditions", len(own.Machine.GetSummary().ListConditions()), 0)
		}
		own.ExpectWriteBy(statetest.RecoveryCaller, own.ParseWrite(repair), statetest.Succeeded)
		testutil.RequireNoError(t, replayHistory(lost, own))
		testutil.RequireEqual(t, "the count of conditions after the operator's put", len(own.Machine.GetSummary().ListConditions()), 1)
	}
}
