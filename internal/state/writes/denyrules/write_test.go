package denyrules_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/state/writes/denyrules"
)

const ruleFormat = `put_deny_rule {name: "freeze" resource: "docs/*" actions: "read" %s}`

// newFixture gives alice and bob a day of access to "docs/**". Bob is in "on-call" through "sre" for ten minutes.
func newFixture(t *testing.T) *statetest.Fixture {
	f := statetest.NewFixture(t)
	f.IssueGrant("alice", 24*time.Hour)
	f.IssueGrant("bob", 24*time.Hour)
	f.RunWrite("admin", `create_group {group: "on-call"}`)
	f.RunWrite("admin", `create_group {group: "sre"}`)
	f.RunWrite("admin", `add_member {group: "on-call" member_group: "sre" ttl {seconds: 9000}}`)
	f.RunWrite("admin", `add_member {group: "sre" subject: "bob" ttl {seconds: 600}}`)
	return f
}

func TestRuleOverridesGrantsAndDestroysNothing(t *testing.T) {
	f := statetest.NewFixture(t)
	f.IssueChain()
	f.RunWrite("admin", ruleFormat, `ttl {seconds: 60}`)
	f.ExpectStoredCheck("carol", "docs/a", pb.Reason_DENIED_BY_RULE)
	f.ExpectCheck("alice", "docs/a/b", pb.Reason_ALLOWED)
	f.ExpectCheck("mallory", "docs/a", pb.Reason_NO_GRANT)
	f.AdvanceTime(time.Minute - statetest.IntervalWidth/2)
	f.ExpectCheck("carol", "docs/a", pb.Reason_DENIED_BY_RULE)
	f.AdvanceTime(statetest.IntervalWidth)
	f.ExpectStoredCheck("carol", "docs/a", pb.Reason_ALLOWED)
}

func TestScheduledRuleAndExemptionBoundEveryReportedEnd(t *testing.T) {
	f := newFixture(t)
	start := f.Now.Add(time.Minute)
	f.RunWrite(
		"admin",
		ruleFormat,
		fmt.Sprintf(`except_groups: "on-call" ttl {seconds: 3600} not_before {seconds: %d}`, start.ToTime().Unix()),
	)
	for subject, expected := range map[string]model.Time{"alice": start, "bob": f.Now.Add(10 * time.Minute)} {
		testutil.RequireEqual(t, "the end of the allow", f.DecideCheck(subject, "docs/a").ExpiresAt, expected)
		caller := statetest.NewCaller(subject)
		explained, err := f.NewReader().ExplainCheck(
			caller,
			&pb.CheckRequest{Subject: subject, Action: "read", Resource: "docs/a"},
			f.GetInterval(),
		)
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "the candidate's end", model.TimeFromProto(explained.Candidates[0].ExpiresAt), expected)
		testutil.RequireEqual(t, "continues_until", explained.ContinuesUntil, nil)
		listed, err := f.NewReader().ListResources(caller, &pb.ListResourcesRequest{Subject: subject, Action: "read"}, f.GetInterval())
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "the listed end", model.TimeFromProto(listed.Resources[0].ExpiresAt), expected)
	}
	f.AdvanceTime(time.Minute - statetest.IntervalWidth/2)
	f.ExpectCheck("alice", "docs/a", pb.Reason_DENIED_BY_RULE)
}

func TestEveryEndOfAnExemptionDeniesFromItsIndex(t *testing.T) {
	for _, write := range []string{
		`remove_member {group: "sre" subject: "bob"}`, `remove_member {group: "on-call" member_group: "sre"}`,
		`delete_group {group: "sre"}`, `delete_group {group: "on-call"}`, fmt.Sprintf(ruleFormat, `ttl {seconds: 60}`),
	} {
		f := newFixture(t)
		f.RunWrite("admin", ruleFormat, `ttl {seconds: 60} except_groups: "on-call"`)
		f.ExpectCheck("bob", "docs/a", pb.Reason_ALLOWED)
		index := f.RunWrite("admin", "%s", write).Index
		testutil.RequireEqual(t, "ChangedIndex after "+write, f.DecideCheck("bob", "docs/a").ChangedIndex, index)
		f.ExpectStoredCheck("bob", "docs/a", pb.Reason_DENIED_BY_RULE)
	}
}

func TestAllowDependsOnTheDeletionOfARuleAfterARestart(t *testing.T) {
	f := newFixture(t)
	f.RunWrite("admin", ruleFormat, `ttl {seconds: 60}`)
	index := f.RunWrite("admin", `delete_deny_rule {name: "freeze"}`).Index
	testutil.RequireEqual(t, "ChangedIndex", f.DecideCheck("alice", "docs/a").ChangedIndex, index)
	f.ReopenMachine(state.Options{})
	testutil.RequireEqual(t, "ChangedIndex after the restart", f.DecideCheck("alice", "docs/a").ChangedIndex, index)
}

func TestRuleGainsTheActionsOfItsSetAndLosesNone(t *testing.T) {
	f := newFixture(t)
	f.RunWrite("admin", `put_action_set {name: "changes" actions: "write"}`)
	f.ExpectRefusal("admin", apierror.FailedPrecondition, `put_deny_rule {name: "x" resource: "**" actions: "changes" ttl {seconds: 60}}`)
	f.RunWrite("admin", `put_deny_rule {name: "x" resource: "**" action_sets: "changes" ttl {seconds: 60}}`)
	f.ExpectCheck("alice", "docs/a", pb.Reason_ALLOWED)
	cursor := queries.GetEndCursor(f.Machine.GetSummary())
	f.RunWrite("admin", `put_action_set {name: "changes" actions: ["read", "write"]}`)
	f.ExpectCheck("alice", "docs/a", pb.Reason_DENIED_BY_RULE)
	changes, _ := f.ReadChanges(&cursor)
	testutil.RequireEqual(
		t,
		"CanEndAllow",
		model.CanEndAllow(changes[0], model.Query{Subject: "alice", Action: "read", Resource: "docs/a"}),
		true,
	)
	f.RunWrite("admin", `delete_action_set {name: "changes"}`)
	f.ExpectStoredCheck("alice", "docs/a", pb.Reason_DENIED_BY_RULE)
}

func TestOnlyANewRuleWithAnAbsoluteEndRunsWithoutAClock(t *testing.T) {
	f := newFixture(t)
	f.ClockFailure = apierror.ClockEvidenceMissing
	end := fmt.Sprintf(`expires_at {seconds: %d}`, f.Now.ToTime().Unix()+60)
	f.ExpectRefusal("admin", f.ClockFailure, ruleFormat, `ttl {seconds: 60}`)
	f.RunWrite("admin", ruleFormat, end)
	f.ExpectRefusal("admin", f.ClockFailure, ruleFormat, end+` except_groups: "on-call"`)
	f.ExpectRefusal("admin", apierror.FailedPrecondition, ruleFormat, end+` except_groups: "on-call" create_only: true`)
	f.ExpectRefusal("admin", f.ClockFailure, `delete_deny_rule {name: "freeze"}`)
	f.ExpectCheck("bob", "docs/a", pb.Reason_DENIED_BY_RULE)
}

func TestLookupsOmitWhatARuleDenies(t *testing.T) {
	f, auditor := newFixture(t), statetest.NewCaller("auditor")
	f.RunWrite("admin", ruleFormat, `ttl {seconds: 60} except_groups: "on-call"`)
	for request, expected := range map[*pb.ListSubjectsRequest]string{
		{Action: "read"}: "bob[]", {Action: "write"}: "alice[]bob[]",
		{Action: "read", AllGrants: true}: "bob[read write]", {AllGrants: true}: "alice[write]bob[read write]",
	} {
		request.Resource = "docs/a"
		response, err := f.NewReader().ListSubjects(auditor, request, f.GetInterval())
		testutil.RequireNoError(t, err)
		var actual strings.Builder
		for _, found := range response.Subjects {
			fmt.Fprint(&actual, found.Subject, found.Actions)
		}
		testutil.RequireEqual(t, request.String(), actual.String(), expected)
	}
	response, err := f.NewReader().ListActions(auditor, &pb.ListActionsRequest{Subject: "alice", Resource: "docs/a"}, f.GetInterval())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "actions", fmt.Sprint(response.Actions), "[write]")
}

func TestShapesAreLimitedAndExpiredRulesAreDeleted(t *testing.T) {
	const format = `put_deny_rule {name: "r%d" resource: "a%s" actions: "*" ttl {seconds: 60}}`
	f := newFixture(t)
	for depth := range denyrules.MaxShapeCount {
		f.RunWrite("admin", format, depth, strings.Repeat("/a", depth))
	}
	f.ExpectRefusal("admin", apierror.LimitExceeded, format, 100, "/**")
	f.AdvanceTime(time.Minute)
	f.RunWrite("admin", format, 100, "/**")
	f.ReopenMachine(state.Options{})
	testutil.RequireEqual(t, "stored rules", len(f.Machine.GetSummary().ListDenyRules()), 1)
}
