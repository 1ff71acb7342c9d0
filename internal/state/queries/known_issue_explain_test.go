package queries_test

import (
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/statetest"
)

// While writes stall, an explanation answers EXPIRED without waiting, but shows its only candidate as VALIDITY_UNCERTAIN.
func TestKnownIssueFinalExplanationOfAnExpiryHasAnUncertainCandidate(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `put_condition {name: "never" expression: "false"}`)
	f.RunWrite("admin", `grant {subject: "alice" resource: "docs/a" actions: "read" condition: "never" ttl {seconds: 60}}`)
	f.Now = f.Now.Add(2 * time.Minute)
	reader, request := f.NewReader(), &pb.CheckRequest{Subject: "alice", Action: "read", Resource: "docs/a"}
	response, err := reader.ExplainCheck(statetest.NewCaller("auditor"), request, f.GetInterval())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "reason of the decision", response.Decision.Reason, pb.Reason_EXPIRED)
	isUncertain := !reader.AwaitsFinalExpiry() && response.Candidates[0].Reason == pb.Reason_VALIDITY_UNCERTAIN
	expectKnownMismatch(t, "the final explanation has an uncertain candidate", isUncertain, false, true)
}
