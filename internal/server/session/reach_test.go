package session

import (
	"slices"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/feed"
	"polaris.example/grantd/internal/state/index"
	"polaris.example/grantd/internal/state/migration"
	"polaris.example/grantd/internal/wire"
)

func TestRuleOnAnotherSpellingEndsTheSessionOfAURL(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.RaiseFormat(migration.LatestFormat)
		f.RunWrite("admin", `grant {subject: "alice" resource: "wiki/**" actions: "read" ttl {seconds: 600}}`)
		f.acknowledgeWrites()
		exact, spelled := newRegistration(1, "alice", "wiki/Payroll/a"), newRegistration(2, "alice", "wiki/Payroll/a")
		checkContext, _ := model.Context{}.WithReach(model.Reach{URLRoot: "wiki"})
		spelled.Check.Context = checkContext.ToProto()
		s := f.openStream("alice")
		s.sendRequest(exact, spelled)
		s.requireReason(2, pb.Reason_ALLOWED)
		f.RunWrite("admin", `put_deny_rule {name: "rule" resource: "wiki/payroll/**" actions: "*" ttl {seconds: 600}}`)
		f.acknowledgeWrites()
		s.sendRequest()
		s.requireReason(1, pb.Reason_ALLOWED)
		s.requireReason(2, pb.Reason_DENIED_BY_RULE)
	})
}

func TestUnrelatedRuleEvaluatesNoSessionOfAURL(t *testing.T) {
	checkContext, _ := model.Context{}.WithReach(model.Reach{URLRoot: "wiki"})
	query := model.Query{Subject: "alice", Action: "GET", Resource: "wiki/Payroll;v=1/a", Context: checkContext}
	keys := listKeys(nil, query, &index.ContinuousAccess{})
	for pattern, expected := range map[string]bool{
		"prod/web/**": false, "wiki/plans/**": false, "wiki/PAYROLL/**": true, "*/payroll/a": true,
	} {
		encoded, err := (&wire.IndexChange{Kind: &wire.IndexChange_AddDenyRule{AddDenyRule: &wire.IndexDenyRule{}}}).MarshalVT()
		testutil.RequireNoError(t, err)
		changes := changeSet{}
		changes.addChange(nil, feed.Change{Resource: model.NewPattern(pattern), Encoded: encoded})
		isEvaluated := slices.ContainsFunc(keys, func(k key) bool { return changes[k] != noImpact })
		testutil.RequireEqual(t, "a rule on "+pattern+" evaluates the session", isEvaluated, expected)
	}
}
