package session

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state/migration"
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
