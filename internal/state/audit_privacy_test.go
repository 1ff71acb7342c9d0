package state

import (
	"fmt"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
)

const privateReason = "dismissed after an investigation"

func disclosesReason(response fmt.Stringer) bool {
	return strings.Contains(response.String(), privateReason)
}

func TestCascadeHidesTheWriteAboutAnotherSubject(t *testing.T) {
	for _, operation := range []string{"suspend_subject", "revoke_subject", "revoke"} {
		f := newFixture(t)
		alice, bob, _ := f.issueChain()
		cursor := f.machine.GetSummary().GetEndCursor()
		target := `subject: "alice"`
		if operation == "revoke" {
			target = fmt.Sprintf("grant_id: %q", alice.GrantId)
		}
		f.runWrite("admin", "%s {%s reason: %q}", operation, target, privateReason)

		for caller, mayRead := range map[string]bool{"bob": false, "auditor": true} {
			response, err := f.newReader().QueryAudit(newCaller(caller), &pb.QueryAuditRequest{Subject: "bob"})
			requireNoError(t, err)
			end := response.Matches[0]
			requireEqual(t, "end", fmt.Sprint(end.Operation, end.ByCascade, end.Event.Change.GrantId), fmt.Sprint(operation, true, bob.GrantId))
			requireEqual(t, caller+" reads the reason of "+operation, disclosesReason(response), mayRead)
		}
		requireEqual(t, "explain has the reason of "+operation, disclosesReason(f.explainCheck("bob", "bob")), false)
		changes, failure := f.readChanges(&cursor)
		requireReason(t, failure, succeeded)
		requireEqual(t, "the watch has the reason of "+operation, disclosesReason(changes[0]), false)
	}
}

func TestCascadeShowsTheCallersOwnWrite(t *testing.T) {
	f := newFixture(t)
	_, bob, _ := f.issueChain()
	f.delegateGrant(bob, "alice")
	f.runWrite("alice", "revoke {grant_id: %q reason: %q}", bob.GrantId, privateReason)
	response, err := f.newReader().QueryAudit(newCaller("alice"), &pb.QueryAuditRequest{})
	requireNoError(t, err)
	requireEqual(t, "by cascade", response.Matches[0].ByCascade, true)
	requireEqual(t, "reason", response.Matches[0].Reason, privateReason)
}

func TestOnlyAuditorsReadTheReasonOfASuspensionInARequest(t *testing.T) {
	f := newFixture(t)
	request := f.requestAccess(1)
	f.runWrite("admin", `suspend_subject {subject: "alice" reason: %q}`, privateReason)
	f.expectWrite("admin", f.newReinstatement("alice"), succeeded)

	cancellation := f.newCancellation(request)
	for range 2 {
		requireEqual(t, "a cancellation's result has the reason", disclosesReason(f.expectWrite("alice", cancellation, succeeded)), false)
	}
	requireEqual(t, "the requester's list has the reason", disclosesReason(f.listRequests("alice", 0)[0]), false)
	for caller, mayRead := range map[string]bool{"alice": false, "bob": false, "auditor": true} {
		response, err := f.newReader().GetRequest(newCaller(caller), &pb.GetRequestRequest{RequestId: request.RequestId})
		requireNoError(t, err)
		requireEqual(t, "closed by", response.Request.Closure.Subject, "admin")
		requireEqual(t, caller+" reads the reason", disclosesReason(response), mayRead)
	}
}
