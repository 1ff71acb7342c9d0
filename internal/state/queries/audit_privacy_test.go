package queries_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/state/statetest"
)

const privateReason = "dismissed after an investigation"

func disclosesReason(response fmt.Stringer) bool {
	return strings.Contains(response.String(), privateReason)
}

func TestCascadeHidesTheWriteAboutAnotherSubject(t *testing.T) {
	for _, operation := range []string{"suspend_subject", "revoke_subject", "revoke"} {
		f := statetest.NewFixture(t)
		alice, bob, _ := f.IssueChain()
		cursor := queries.GetEndCursor(f.Machine.GetSummary())
		target := `subject: "alice"`
		if operation == "revoke" {
			target = fmt.Sprintf("grant_id: %q", alice.GrantId)
		}
		f.RunWrite("admin", "%s {%s reason: %q}", operation, target, privateReason)

		for caller, mayRead := range map[string]bool{"bob": false, "auditor": true} {
			response, err := f.NewReader().QueryAudit(statetest.NewCaller(caller), &pb.QueryAuditRequest{Subject: "bob"})
			testutil.RequireNoError(t, err)
			end := response.Matches[0]
			testutil.RequireEqual(t, "end", fmt.Sprint(end.Operation, end.ByCascade, end.Event.Change.GrantId),
				fmt.Sprint(operation, true, bob.GrantId))
			testutil.RequireEqual(t, caller+" reads the reason of "+operation, disclosesReason(response), mayRead)
		}
		testutil.RequireEqual(t, "explain has the reason of "+operation, disclosesReason(explainCheck(f, "bob", "bob")), false)
		changes, failure := f.ReadChanges(&cursor)
		statetest.RequireReason(t, failure, statetest.Succeeded)
		testutil.RequireEqual(t, "the watch has the reason of "+operation, disclosesReason(changes[0]), false)
	}
}

func TestCascadeShowsTheCallersOwnWrite(t *testing.T) {
	f := statetest.NewFixture(t)
	_, bob, _ := f.IssueChain()
	f.DelegateGrant(bob, "alice")
	f.RunWrite("alice", "revoke {grant_id: %q reason: %q}", bob.GrantId, privateReason)
	response, err := f.NewReader().QueryAudit(statetest.NewCaller("alice"), &pb.QueryAuditRequest{})
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "by cascade", response.Matches[0].ByCascade, true)
	testutil.RequireEqual(t, "reason", response.Matches[0].Reason, privateReason)
}

func TestOnlyAuditorsReadTheReasonOfASuspensionInARequest(t *testing.T) {
	f := statetest.NewFixture(t)
	request := f.RequestAccess(1)
	f.RunWrite("admin", `suspend_subject {subject: "alice" reason: %q}`, privateReason)
	f.ExpectWrite("admin", f.NewReinstatement("alice"), statetest.Succeeded)

	cancellation := f.NewCancellation(request)
	for range 2 {
		testutil.RequireEqual(t, "a cancellation's result has the reason",
			disclosesReason(f.ExpectWrite("alice", cancellation, statetest.Succeeded)), false)
	}
	testutil.RequireEqual(t, "the requester's list has the reason", disclosesReason(f.ListRequests("alice", 0)[0]), false)
	for caller, mayRead := range map[string]bool{"alice": false, "bob": false, "auditor": true} {
		response, err := f.NewReader().GetRequest(statetest.NewCaller(caller), &pb.GetRequestRequest{RequestId: request.RequestId})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "closed by", response.Request.Closure.Subject, "admin")
		testutil.RequireEqual(t, caller+" reads the reason", disclosesReason(response), mayRead)
	}
}

func TestOnlyAuditorsReadTheReasonOfARevokeOrOfAMemberRemoval(t *testing.T) {
	for _, isMembership := range []bool{false, true} {
		f, _, _ := statetest.NewGroupFixture(t)
		f.RunWrite("admin", `add_role {subject: "tenant" role: "auditor" scopes: "docs/**"}`)
		if isMembership {
			f.RunWrite("admin", `remove_member {group: "sre" subject: "alice" reason: %q}`, privateReason)
		} else {
			f.RunWrite("admin", `revoke {grant_id: %q reason: %q}`, f.IssueGrant("alice", time.Hour).GrantId, privateReason)
		}
		for caller, mayRead := range map[string]bool{"alice": false, "checker": false, "auditor": true, "tenant": !isMembership} {
			testutil.RequireEqual(t, "the explanation for "+caller+" has the reason", disclosesReason(explainCheck(f, caller, "alice")), mayRead)
		}
		response, err := f.NewReader().QueryAudit(statetest.NewCaller("alice"), &pb.QueryAuditRequest{})
		testutil.RequireNoError(t, err)
		testutil.RequireEqual(t, "the subject's search has the reason", disclosesReason(response), false)
	}
}
