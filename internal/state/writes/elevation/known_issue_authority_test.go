package elevation_test

import (
	"bytes"
	"fmt"
	"math"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/statetest"
	"polaris.example/grantd/internal/storage/memorykv"
	"polaris.example/grantd/internal/wire"
)

// expectWrongDecision marks a known issue in which the check of subject and resource answers wrongReason.
func expectWrongDecision(f *statetest.Fixture, subject, resource string, wrongReason pb.Reason) {
	f.Helper()
	testutil.ExpectFailure(f, "answers "+wrongReason.String(), func() error {
		reason := f.DecideCheck(subject, resource).Reason
		if (reason == pb.Reason_ALLOWED) == (wrongReason == pb.Reason_ALLOWED) {
			return fmt.Errorf("the check of %q on %q answers %s", subject, resource, reason)
		}
		return nil
	})
}

// newThreeVoterFixture has the voters that applyAsEachVoter names.
func newThreeVoterFixture(t *testing.T) *statetest.Fixture {
	f, firstEntry := statetest.NewFixture(t), statetest.NewFirstEntry()
	firstEntry.ColdStart.Nodes = []*pb.Node{
		statetest.NewNode("a1", true, 1), statetest.NewNode("b1", true, 2), statetest.NewNode("c1", true, 3),
	}
	f.Store = statetest.OpenStore(t, memorykv.NewVolume())
	f.ReopenMachine(state.Options{})
	f.ApplyEntry(firstEntry)
	return f
}

func applyAsEachVoter(f *statetest.Fixture, newWrite func(node string) *pb.Write) {
	f.Helper()
	for _, node := range []string{"a1", "b1", "c1"} {
		caller := &wire.Caller{Subject: "node:" + node, IsNode: true, NotAfterUnixNanos: math.MaxInt64}
		f.ExpectWriteBy(caller, newWrite(node), statetest.Succeeded)
	}
}

// removeAuthorityOfLeads has every voter report a CA file with the authority of newLead, and then one without it.
func removeAuthorityOfLeads(f *statetest.Fixture) {
	f.Helper()
	lead, otherKey := newLead(f, "author", "a1"), bytes.Repeat([]byte{1}, 32)
	for _, keys := range [][][]byte{{otherKey, lead.IssuerKeyFingerprints[0]}, {otherKey}} {
		applyAsEachVoter(f, func(node string) *pb.Write {
			write := f.ParseWrite(`report_node_keys {node: %q server_key: "%032[1]s" expected_generation: %d}`,
				node, f.Machine.GetSummary().Trust.GetGeneration())
			write.GetReportNodeKeys().AuthorityKeys = keys
			return write
		})
	}
	testutil.RequireEqual(f, "the certificate is refused", f.Machine.GetSummary().Access.AuthenticateByFloor(lead, f.Now) != nil, true)
}

// An entitlement keeps granting after the authority of its author's certificate is removed from every CA file.
func TestKnownIssueEntitlementOutlivesARemovedAuthority(t *testing.T) {
	f := newThreeVoterFixture(t)
	createAsLead(f, "a1", "")
	removeAuthorityOfLeads(f)
	f.ApplyWrites("bob", f.ParseWrite(authoredRequest))
	expectWrongDecision(f, "bob", "db/a", pb.Reason_ALLOWED)
}

// An approval still counts after the authority of its approver's certificate is removed from every CA file.
func TestKnownIssueApprovalOutlivesARemovedAuthority(t *testing.T) {
	f := newThreeVoterFixture(t)
	request := f.RequestAccess(2)
	f.ExpectWriteBy(newLead(f, "dana", "a1"), f.NewApproval(request), statetest.Succeeded)
	removeAuthorityOfLeads(f)
	f.ApplyWrites("bob", f.NewApproval(request))
	expectWrongDecision(f, "alice", "docs/a", pb.Reason_ALLOWED)
}

// An entitlement keeps granting after its author's authority may no longer assert the group that has the issuer role.
func TestKnownIssueEntitlementOutlivesTheGroupScopeOfAnAuthority(t *testing.T) {
	f := newThreeVoterFixture(t)
	createAsLead(f, "a1", "")
	lead := newLead(f, "author", "a1")
	applyAsEachVoter(f, func(node string) *pb.Write {
		write := f.ParseWrite(`record_authority_scopes {node: %q}`, node)
		write.GetRecordAuthorityScopes().Scopes = []*pb.AuthorityScope{
			{KeyFingerprint: lead.IssuerKeyFingerprints[0], SubjectPatterns: []string{"author"}},
		}
		return write
	})
	f.ExpectWriteBy(lead, f.ParseWrite(authoredRequest), apierror.Recovering)
	f.ApplyWrites("bob", f.ParseWrite(authoredRequest))
	expectWrongDecision(f, "bob", "db/a", pb.Reason_ALLOWED)
}

// After the token of an entitlement's author is revoked, an approver who is no issuer still grants under the entitlement.
func TestKnownIssueEntitlementOutlivesTheRevokedTokenOfItsAuthor(t *testing.T) {
	f := statetest.NewFixture(t)
	f.RunWrite("admin", issuerBinding, `group: "leads"`)
	expiresAt := f.Now.Add(time.Hour)
	author := &wire.Caller{
		Subject: "author", Groups: []string{"leads"}, NotAfterUnixNanos: int64(expiresAt), TokenId: model.NewTokenID(expiresAt, []byte("author")),
	}
	f.ExpectWriteBy(author, f.ParseWrite(authoredCreation, approvalByLeads), statetest.Succeeded)
	request := f.RunWrite("bob", authoredRequest).Request
	f.ExpectWriteBy(author, f.ParseWrite(`revoke_token {token_id: %q}`, author.TokenId), statetest.Succeeded)
	f.ApplyWrites("dave", f.NewApproval(request))
	expectWrongDecision(f, "bob", "db/a", pb.Reason_ALLOWED)
}

// Running access under an entitlement continues after the entitlement's author is suspended.
func TestKnownIssueRequestedAccessOutlivesTheSuspensionOfTheAuthor(t *testing.T) {
	f := statetest.NewFixture(t)
	createAsLead(f, "a1", "")
	f.RunWrite("bob", authoredRequest)
	f.RunWrite("admin", `suspend_subject {subject: "author"}`)
	expectWrongDecision(f, "bob", "db/a", pb.Reason_ALLOWED)
}

// A delegation continues after an update removes its subject from the entitlement's delegates.
func TestKnownIssueDelegationOutlivesTheRemovalOfItsDelegate(t *testing.T) {
	f, request := newDelegatedFixture(t)
	f.RunWrite("admin", `update_entitlement {entitlement {entitlement_id: %q name: "bots" requesters {stored_groups: "engineers"}
		resource: "db" action_sets: "reader" max_ttl {seconds: 10800} delegates: "bot:2"}}`, request.EntitlementId)
	expectWrongDecision(f, "bot:1", "db", pb.Reason_ALLOWED)
}
