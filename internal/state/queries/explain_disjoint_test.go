package queries_test

import (
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/statetest"
)

func TestExplanationOfAGrantThatEndsBeforeItsMembershipStarts(t *testing.T) {
	f, _, _ := statetest.NewGroupFixture(t)
	f.RunWrite("admin", `grant {group: "sre" resource: "db" actions: "read" ttl {seconds: 600}}`)
	f.RunWrite("admin", `add_member {group: "sre" subject: "bob" not_before {seconds: %d} ttl {seconds: 7200}}`,
		f.Now.Add(time.Hour).ToTime().Unix())
	response, err := f.NewReader().ExplainCheck(statetest.NewCaller("bob"),
		&pb.CheckRequest{Subject: "bob", Action: "read", Resource: "db"}, f.GetInterval())
	testutil.RequireNoError(t, err)
	if explanation := response.Candidates[0].Explanation; !strings.Contains(explanation, "never valid together") {
		t.Fatalf("the explanation is %q, expected one that says that the periods do not overlap", explanation)
	}
}
