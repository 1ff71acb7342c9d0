package queries_test

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/statetest"
)

func TestExplainHasASessionExpiryBetweenTwoExemptionsWithoutAGap(t *testing.T) {
	for gap, isContinuous := range map[time.Duration]bool{0: true, time.Nanosecond: false} {
		f := statetest.NewFixture(t)
		f.IssueGrant("dan", time.Hour)
		boundary := f.Now.Add(time.Minute)
		f.RunWrite("admin", `create_group {group: "early"}`)
		f.RunWrite("admin", `create_group {group: "late"}`)
		f.RunWrite("admin", `add_member {group: "early" subject: "dan" expires_at {%v}}`, boundary.ToProto())
		f.RunWrite("admin", `add_member {group: "late" subject: "dan" not_before {%v} ttl {seconds: 600}}`, boundary.Add(gap).ToProto())
		f.RunWrite("admin", `put_deny_rule {name: "freeze" resource: "docs/**" actions: "read"
			except_groups: "early" except_groups: "late" ttl {seconds: 3600}}`)
		f.Now = boundary.Add(-statetest.IntervalWidth / 2)
		response, err := queries.ExplainCheckAtBoundaries(f.NewReader(), statetest.NewCaller("dan"),
			&pb.CheckRequest{Subject: "dan", Action: "read", Resource: "docs/a"}, f.GetInterval())
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "reason", response.Decision.Reason, pb.Reason_DENIED_BY_RULE)
		testutil.RequireEqual(t, "has session_expires_at", response.SessionExpiresAt != nil, isContinuous)
	}
}
