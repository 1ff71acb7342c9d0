package history

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/writekind"
)

// newRequesterRemovalScenario elevates alice through "sre", and then leaves "dba" as the only requester.
// The membership in "dba" ends dbaMargin after the elevation.
func newRequesterRemovalScenario(t *testing.T, dbaMargin Time, groupsOfAlice ...string) (*scenario, *pb.Grant) {
	s := newScenario()
	addWrite := func(format string, arguments ...any) *Write {
		write := &pb.Write{}
		testutil.RequireNoError(t, prototext.Unmarshal(fmt.Appendf(nil, format, arguments...), write))
		_, operationID := writekind.GetRequest(write)
		*operationID = s.newOperationID()
		return s.addWrite(write)
	}
	memberships := map[string]*pb.Membership{}
	for _, group := range groupsOfAlice {
		added := addWrite(`add_member {group: %q subject: "alice" ttl {seconds: 600}}`, group)
		added.Result.Membership = &pb.Membership{
			MembershipId: group, Group: group, Subject: "alice", NotBefore: added.Result.TimeFloor, ExpiresAt: toTimestamp(added.Start + 600*second),
		}
		memberships[group] = added.Result.Membership
	}
	const definition = `{reason: "graph" entitlement {entitlement_id: "e" resource: "` + GraphPrefix + `a" actions: "read"
		max_ttl {seconds: 60} requesters {stored_groups: %q}}}`
	created := addWrite("create_entitlement "+definition, "sre")
	created.Result.Entitlement = created.Request.GetCreateEntitlement().Entitlement
	requested := addWrite(`request_access {entitlement: "e" justification: "graph"}`)
	granted := s.setIssued(requested, "alice", GraphPrefix+"a", "", requested.Start+60*second, 0)
	requested.Caller, granted.MembershipIds = "alice", []string{"sre"}
	requested.Result.Request = &pb.AccessRequest{
		RequestId: "r", EntitlementId: "e", Requester: "alice", StoredGroup: "sre", GrantId: granted.GrantId,
		Resource: granted.Resource, Actions: granted.Actions, Ttl: created.Result.Entitlement.MaxTtl,
	}
	if membership := memberships["dba"]; membership != nil {
		membership.ExpiresAt = toTimestamp(toTime(granted.ExpiresAt) + dbaMargin)
	}
	addWrite("update_entitlement "+definition, "dba")
	return s, granted
}

func TestUpdateEndsOnlyTheElevationsOfFormerRequesters(t *testing.T) {
	for expected, groups := range map[pb.Reason][]string{pb.Reason_REVOKED: {"sre"}, pb.Reason_ALLOWED: {"sre", "dba"}} {
		for _, reason := range []pb.Reason{pb.Reason_ALLOWED, pb.Reason_REVOKED} {
			s, granted := newRequesterRemovalScenario(t, second, groups...)
			s.addAnswer(granted, reason)
			if err := s.newHistory(Options{}).Verify().Err(); (err == nil) != (reason == expected) {
				t.Errorf("groups %q, answer %s: error = %v, expected success only for %s", groups, reason, err, expected)
			}
		}
	}
}

func TestUpdateEndsAnElevationThatOutlastsTheRemainingMembership(t *testing.T) {
	for margin, expected := range map[Time]pb.Reason{-30 * second: pb.Reason_REVOKED, -1: pb.Reason_REVOKED, 0: pb.Reason_ALLOWED} {
		for _, reason := range []pb.Reason{pb.Reason_ALLOWED, pb.Reason_REVOKED} {
			s, granted := newRequesterRemovalScenario(t, margin, "sre", "dba")
			s.addAnswer(granted, reason)
			if err := s.newHistory(Options{}).Verify().Err(); (err == nil) != (reason == expected) {
				t.Errorf("margin %d, answer %s: error = %v, expected success only for %s", margin, reason, err, expected)
			}
		}
	}
}

func TestKeptElevationEndsWithTheRemainingMembership(t *testing.T) {
	for expected, removed := range map[pb.Reason]string{pb.Reason_REVOKED: "alice", pb.Reason_ALLOWED: "bob"} {
		for _, reason := range []pb.Reason{pb.Reason_ALLOWED, pb.Reason_REVOKED} {
			s, granted := newRequesterRemovalScenario(t, second, "sre", "dba")
			removal := &pb.RemoveMemberRequest{OperationId: s.newOperationID(), Group: "dba", Subject: removed}
			s.addWrite(&pb.Write{Operation: &pb.Write_RemoveMember{RemoveMember: removal}})
			s.addAnswer(granted, reason)
			if err := s.newHistory(Options{}).Verify().Err(); (err == nil) != (reason == expected) {
				t.Errorf("removal of %s, answer %s: error = %v, expected success only for %s", removed, reason, err, expected)
			}
		}
	}
}
