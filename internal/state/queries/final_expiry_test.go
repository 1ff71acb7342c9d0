package queries_test

import (
	"fmt"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/statetest"
)

// expectQueriesToWait runs each query that depends on the time for the access of alice to resource.
func expectQueriesToWait(f *statetest.Fixture, resource string, expected bool) {
	f.Helper()
	caller := statetest.NewCaller("auditor")
	for name, runQuery := range map[string]func(*queries.Reader, model.Interval) *apierror.Error{
		"Explain": func(r *queries.Reader, interval model.Interval) *apierror.Error {
			return statetest.GetError(r.ExplainCheck(caller, &pb.CheckRequest{Subject: "alice", Action: "read", Resource: resource}, interval))
		},
		"ListSubjects": func(r *queries.Reader, interval model.Interval) *apierror.Error {
			return statetest.GetError(r.ListSubjects(caller, &pb.ListSubjectsRequest{Action: "read", Resource: resource}, interval))
		},
		"ListResources": func(r *queries.Reader, interval model.Interval) *apierror.Error {
			request := &pb.ListResourcesRequest{Subject: "alice", Action: "read", Within: resource}
			return statetest.GetError(r.ListResources(caller, request, interval))
		},
		"ListActions": func(r *queries.Reader, interval model.Interval) *apierror.Error {
			return statetest.GetError(r.ListActions(caller, &pb.ListActionsRequest{Subject: "alice", Resource: resource}, interval))
		},
	} {
		reader := f.NewReader()
		testutil.RequireEqual(f, "error of "+name, runQuery(reader, f.GetInterval()), nil)
		testutil.RequireEqual(f, name+" of "+resource+" waits", reader.AwaitsFinalExpiry(), expected)
	}
}

func TestQueriesWaitOnlyForAnExpiryThatARenewalCanExtend(t *testing.T) {
	f, _, _ := statetest.NewGroupFixture(t)
	for resource, seconds := range map[string]int{"ended": 60, "ending": 3600, "lasting": 7200} {
		f.RunWrite("admin", `grant {subject: "alice" resource: %q actions: "read" ttl {seconds: %d}}`, resource, seconds)
	}
	f.AdvanceTime(time.Hour - time.Minute)
	// Writes stall while the grant on "ending" and the membership that leads to "docs/a" expire.
	f.Now = f.Now.Add(2 * time.Minute)
	for resource, expected := range map[string]bool{"ended": false, "ending": true, "docs/a": true, "lasting": false, "absent": false} {
		expectQueriesToWait(f, resource, expected)
	}
	f.AdvanceTime(0)
	expectQueriesToWait(f, "ending", false)
	expectQueriesToWait(f, "docs/a", false)
}

func TestQueriesWaitForARenewableMembershipOfAGrantThatStartsInTheStall(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `create_group {group: "sre"}`)
	f.RunWrite("admin", `add_member {group: "sre" subject: "alice" ttl {seconds: 60}}`)
	start := f.Now.Add(30 * time.Second).ToProto().Seconds
	for range 5 { // The scan of several grants is cached.
		f.RunWrite("admin", `grant {group: "sre" resource: "shared" actions: "read" not_before {seconds: %d} ttl {seconds: 3600}}`, start)
		f.RunWrite("admin", `grant {subject: "alice" resource: "own" actions: "read" not_before {seconds: %d} ttl {seconds: 3600}}`, start)
	}
	f.ExpectCheck("alice", "shared", pb.Reason_NOT_YET_VALID)
	f.Now = f.Now.Add(2 * time.Minute)
	expectQueriesToWait(f, "shared", true)
	expectQueriesToWait(f, "own", false)
}

func TestLookupWaitsForARenewableGrantWhoseRestrictionEndsInTheStall(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `put_condition {name: "later" expression: "now.isAfter(%d)"}`, f.Now.Add(30*time.Second).ToProto().Seconds)
	f.RunWrite("admin", `put_deny_rule {name: "freeze" resource: "frozen" actions: "read" ttl {seconds: 30}}`)
	f.RunWrite("admin", `grant {subject: "alice" resource: "conditional" actions: "read" condition: "later" ttl {seconds: 60}}`)
	f.RunWrite("admin", `grant {subject: "alice" resource: "frozen" actions: "read" ttl {seconds: 60}}`)
	f.Now = f.Now.Add(2 * time.Minute)
	for _, resource := range []string{"conditional", "frozen"} {
		reader, request := f.NewReader(), &pb.ListSubjectsRequest{Action: "read", Resource: resource}
		_, err := reader.ListSubjects(statetest.NewCaller("auditor"), request, f.GetInterval())
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "the lookup of "+resource+" waits", reader.AwaitsFinalExpiry(), true)
	}
}

func TestExplanationOfAnAllowCallsNoRenewableGrantExpired(t *testing.T) {
	f := statetest.NewFixture(t)
	f.IssueGrant("alice", time.Hour)
	f.IssueGrant("alice", time.Minute)
	f.Now = f.Now.Add(2 * time.Minute)
	reader, request := f.NewReader(), &pb.CheckRequest{Subject: "alice", Action: "read", Resource: "docs/a"}
	response, err := reader.ExplainCheck(statetest.NewCaller("alice"), request, f.GetInterval())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "the explanation waits", reader.AwaitsFinalExpiry(), false)
	testutil.RequireEqual(t, "reason of the shorter grant", response.Candidates[1].Reason, pb.Reason_VALIDITY_UNCERTAIN)
}

func TestFinalExplanationOfAnExpiryHasNoUncertainCandidate(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", `put_condition {name: "never" expression: "false"}`)
	f.RunWrite("admin", `grant {subject: "alice" resource: "docs/a" actions: "read" condition: "never" ttl {seconds: 60}}`)
	f.Now = f.Now.Add(2 * time.Minute)
	reader, request := f.NewReader(), &pb.CheckRequest{Subject: "alice", Action: "read", Resource: "docs/a"}
	response, err := reader.ExplainCheck(statetest.NewCaller("auditor"), request, f.GetInterval())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "reason of the decision", response.Decision.Reason, pb.Reason_EXPIRED)
	isUncertain := !reader.AwaitsFinalExpiry() && response.Candidates[0].Reason == pb.Reason_VALIDITY_UNCERTAIN
	testutil.RequireEqual(t, "the final explanation has an uncertain candidate", isUncertain, false)
}

func TestKnownIssueAllowingExplanationHasAnUncertainCandidateThatHasExpired(t *testing.T) {
	f := statetest.NewFixture(t)
	for _, seconds := range []int{60, 3600} {
		f.RunWrite("admin", `grant {subject: "alice" resource: "docs/a" actions: "read" ttl {seconds: %d}}`, seconds)
	}
	f.Now = f.Now.Add(2 * time.Minute)
	reader, request := f.NewReader(), &pb.CheckRequest{Subject: "alice", Action: "read", Resource: "docs/a"}
	response, err := reader.ExplainCheck(statetest.NewCaller("auditor"), request, f.GetInterval())
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "reason of the decision", response.Decision.Reason, pb.Reason_ALLOWED)
	testutil.ExpectFailure(t, "VALIDITY_UNCERTAIN", func() error {
		if reason := response.Candidates[1].Reason; reason != pb.Reason_EXPIRED && !reader.AwaitsFinalExpiry() {
			return fmt.Errorf("the expired candidate is %s, expected EXPIRED", reason)
		}
		return nil
	})
}

func TestListWaitsForAFloorThatHasJumped(t *testing.T) {
	f := statetest.NewFixture(t)
	f.IssueGrant("alice", time.Second)
	floorBeforeJump := f.Machine.GetSummary().Floor
	f.AdvanceTime(20 * time.Minute)
	f.IssueGrant("bob", time.Hour)
	f.AdvanceTime(time.Second)
	for releasedFloor, expected := range map[model.Time]bool{floorBeforeJump: true, f.Machine.GetSummary().Floor: false} {
		reader := f.NewReader()
		reader.SetReleasedFloor(releasedFloor)
		page, err := reader.ListGrants(statetest.NewCaller("auditor"), &pb.ListGrantsRequest{Subject: "alice"})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "the list depends on the last entry", page.Index == f.Machine.GetSummary().Index, expected)
	}
}
