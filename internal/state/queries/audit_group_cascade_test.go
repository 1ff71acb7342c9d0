package queries_test

import (
	"strings"
	"testing"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/state/audit"
	"polaris.example/grantd/internal/state/statetest"
)

// countEvents counts the events of operation in an auditor's search.
func countEvents(f *statetest.Fixture, operation string, request *pb.QueryAuditRequest) int {
	return strings.Count(f.QueryAudit("auditor", request), operation+":")
}

func TestTrailsHaveTheEndOfADelegationToAGroup(t *testing.T) {
	f, _, _ := statetest.NewGroupFixture(t)
	delegation := f.NewDelegation(f.IssueGrant("bob", time.Hour), "")
	delegation.GetDelegate().Group = "engineers"
	f.ExpectWrite("bob", delegation, statetest.Succeeded)
	f.RunWrite("admin", `suspend_subject {subject: "bob" reason: %q}`, privateReason)

	testutil.RequireEqual(t, "the group's", countEvents(f, "suspend_subject", &pb.QueryAuditRequest{Group: "engineers"}), 1)
	testutil.RequireEqual(t, "another group's", countEvents(f, "suspend_subject", &pb.QueryAuditRequest{Group: "sre"}), 0)
	testutil.RequireEqual(t, "the member's own", countEvents(f, "suspend_subject", &pb.QueryAuditRequest{Subject: "alice"}), 0)
	response, err := f.NewReader().QueryAudit(statetest.NewCaller("alice"), &pb.QueryAuditRequest{IncludeInherited: true})
	testutil.RequireNoError(t, err)
	end := response.Matches[0]
	testutil.RequireEqual(t, "the member's newest", end.Operation+" "+end.ThroughGroup, "suspend_subject engineers")
	testutil.RequireEqual(t, "the member reads the reason", disclosesReason(response), false)
}

func TestTrailOfAGroupHasTheEndOfAMembership(t *testing.T) {
	for _, operation := range []string{"suspend_subject", "revoke_subject"} {
		f, _, _ := statetest.NewGroupFixture(t)
		f.RunWrite("admin", `%s {subject: "alice"}`, operation)
		for _, request := range []*pb.QueryAuditRequest{{Group: "sre"}, {Subject: "alice"}, {Subject: "alice", Group: "sre"}} {
			testutil.RequireEqual(t, operation+" in "+request.String(), countEvents(f, operation, request), 1)
		}
		testutil.RequireEqual(t, "the parent group's", countEvents(f, operation, &pb.QueryAuditRequest{Group: "engineers"}), 0)
	}
}

func TestTrailsOfAMemberAndAParentHaveTheDeletionOfAGroup(t *testing.T) {
	f, _, _ := statetest.NewGroupFixture(t)
	f.RunWrite("lead", `add_member {group: "sre" subject: "bob" ttl {seconds: 3600}}`)
	f.RunWrite("lead", `remove_member {group: "sre" subject: "bob"}`)
	f.RunWrite("admin", `delete_group {group: "sre"}`)
	f.RunWrite("admin", `suspend_subject {subject: "alice"}`)
	for _, request := range []*pb.QueryAuditRequest{{Group: "sre"}, {Group: "engineers"}, {Subject: "alice"}} {
		testutil.RequireEqual(t, request.String(), countEvents(f, "delete_group", request), 1)
	}
	testutil.RequireEqual(t, "a former member's", countEvents(f, "delete_group", &pb.QueryAuditRequest{Subject: "bob"}), 0)
	testutil.RequireEqual(t, "a later suspension", countEvents(f, "suspend_subject", &pb.QueryAuditRequest{Group: "sre"}), 0)

	records, err := audit.DecodeSegment(f.SealSegment(&audit.SegmentBuilder{}, f.NewReader(), 1, 1<<30))
	testutil.RequireNoError(t, err)
	var sealedEnds []string
	for _, record := range records {
		for _, end := range record.CascadeEnds {
			sealedEnds = append(sealedEnds, end.Change.Subject+end.Change.MemberGroup+" in "+end.Change.Group)
		}
	}
	testutil.RequireEqual(t, "sealed ends", strings.Join(sealedEnds, ", "), "sre in engineers, alice in sre")
}
