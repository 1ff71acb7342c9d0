package denyrules_test

import (
	"fmt"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/feed"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/state/statetest"
)

func newReachingRequest(t *testing.T, resource string, reach model.Reach) (*pb.CheckRequest, model.Query) {
	checkContext, failure := model.Context{}.WithReach(reach)
	testutil.RequireEqual(t, "the refusal of the context", failure, nil)
	request := &pb.CheckRequest{Subject: "alice", Action: "list", Resource: resource, Context: checkContext.ToProto()}
	return request, model.Query{Subject: "alice", Action: "list", Resource: resource, Context: checkContext}
}

func TestRuleDeniesEveryRequestThatReachesIt(t *testing.T) {
	url, objects := model.Reach{URLRoot: "wiki"}, model.Reach{Actions: []string{"get"}, Resources: []string{"k/*/pods/*"}}
	for _, test := range []struct {
		ruleAction, rulePattern, resource string
		reach                             model.Reach
		isDenied                          bool
	}{
		{"list", "wiki/payroll/**", "wiki/payroll;x/a", url, true},
		{"list", "wiki/payroll/**", "wiki/PayRoll/a", url, true},
		{"list", "wiki/HR/*/Été", "wiki/hr/a/éTÉ", url, true},
		{"*", "wiki/a/b.txt", "wiki/a ./B.txt. ;v=1", url, true},
		{"list", "**", "wiki", url, true},
		{"list", "*/İ/.../**", "wiki/i/;x/a", url, true},
		{"list", "wiki/payroll/**", "wiki/PayRoll/a", model.Reach{}, false},
		{"list", "wiki/payroll/**", "wiki/payrolls/a", url, false},
		{"list", "wiki/payroll", "wiki/Payroll/a", url, false},
		{"list", "Wiki/**", "wiki/a", url, false},
		{"get", "wiki/payroll/**", "wiki/PayRoll/a", url, false},
		{"get", "k/shop/pods/web", "k/all/pods", objects, true},
		{"list", "k/shop/**", "k/all/pods", objects, true},
		{"delete", "k/shop/**", "k/all/pods", objects, false},
		{"*", "k/shop/pods/web/exec", "k/all/pods", objects, false},
		{"*", "k/shop/jobs/**", "k/all/pods", objects, false},
	} {
		f := statetest.NewFixture(t)
		f.RunWrite("admin", `grant {subject: "alice" resource: "**" actions: "*" ttl {seconds: 600}}`)
		f.RunWrite("admin", `put_deny_rule {name: "rule" resource: %q actions: %q ttl {seconds: 600}}`, test.rulePattern, test.ruleAction)
		request, query := newReachingRequest(t, test.resource, test.reach)
		expected, name := pb.Reason_ALLOWED, fmt.Sprintf("%+v", test)
		if test.isDenied {
			expected = pb.Reason_DENIED_BY_RULE
		}
		decision := f.Machine.GetIndex().Decide(query, f.Machine.GetSummary().GetHorizon(), f.GetInterval())
		testutil.RequireEqual(t, "the check of "+name, decision.Reason, expected)
		explained, err := f.NewReader().ExplainCheck(statetest.NewCaller("admin"), request, f.GetInterval())
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "the explained candidate of "+name, explained.Candidates[0].Reason, expected)
		change := &pb.Change{Kind: pb.Change_DENY_RULE_PUT, Resource: test.rulePattern, Actions: []string{test.ruleAction}}
		testutil.RequireEqual(t, "a watch reports the rule of "+name, model.CanEndAllow(change, query), test.isDenied)
	}
}

func TestReachStaysWithinTheScopes(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `add_role {subject: "tenant" role: "checker" scopes: "k/shop/**"}`)
	scope := feed.Scope{model.NewPattern("k/shop/**")}
	for _, test := range []struct {
		reach                         model.Reach
		isOwn, isPermitted, isInScope bool
	}{
		{model.Reach{URLRoot: "k/shop"}, true, true, true},
		{model.Reach{URLRoot: "k"}, true, true, false},
		{model.Reach{Resources: []string{"k/shop/pods/*"}}, false, true, true},
		{model.Reach{Resources: []string{"k/*/pods/*"}}, false, false, false},
	} {
		request, query := newReachingRequest(t, "k/shop/pods", test.reach)
		testutil.RequireEqual(t, fmt.Sprintf("an agent decides %+v", test.reach), scope.ContainsQuery(&query), test.isInScope)
		for subject, isAuthorized := range map[string]bool{"alice": test.isOwn, "tenant": test.isPermitted} {
			expected := apierror.PermissionDenied
			if isAuthorized {
				expected = statetest.Succeeded
			}
			_, err := f.NewReader().ExplainCheck(statetest.NewCaller(subject), request, f.GetInterval())
			statetest.RequireReason(t, apierror.From(err), expected)
		}
	}
}

func TestCheckOfAURLReadsOnlyTheRulesOfItsSpellings(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `grant {subject: "alice" resource: "**" actions: "*" ttl {seconds: 600}}`)
	putRules(f, 500, []string{"list"}, nil, nil)
	_, query := newReachingRequest(t, "docs/Other", model.Reach{URLRoot: "docs"})
	decisions, budget := make([]model.Decision, 1), &index.Budget{}
	f.Machine.GetIndex().DecideWithinBudget([]model.Query{query}, f.Machine.GetSummary().GetHorizon(), f.GetInterval(), decisions, budget)
	if decisions[0].Reason != pb.Reason_ALLOWED || budget.StepCount > 50 {
		t.Errorf("the check answered %s after %d steps, expected ALLOWED within 50", decisions[0].Reason, budget.StepCount)
	}
}

func TestLookupRefusesAReach(t *testing.T) {
	f, admin := statetest.NewFixture(t), statetest.NewCaller("admin")
	check, _ := newReachingRequest(t, "wiki/a", model.Reach{URLRoot: "wiki"})
	_, actionsError := f.NewReader().ListActions(admin,
		&pb.ListActionsRequest{Subject: "alice", Resource: "wiki/a", Context: check.Context}, f.GetInterval())
	_, subjectsError := f.NewReader().ListSubjects(admin,
		&pb.ListSubjectsRequest{Action: "list", Resource: "wiki/a", Context: check.Context}, f.GetInterval())
	for _, err := range []error{actionsError, subjectsError} {
		statetest.RequireReason(t, apierror.From(err), apierror.InvalidArgument, "only to checks")
	}
}
