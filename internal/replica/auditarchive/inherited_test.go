package auditarchive

import (
	"testing"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

func TestHistoryHasInheritedEventsFromSegmentsThatDoNotNameTheSubject(t *testing.T) {
	f := newFixture(t)
	grant := f.newGrant("", "docs")
	grant.GetGrant().Group, grant.GetGrant().ActionSets, grant.GetGrant().Ttl = "sre", []string{"editor"}, durationpb.New(2*day)
	putActionSet := func(action string) {
		f.applyWrites("admin", &pb.Write{Operation: &pb.Write_PutActionSet{
			PutActionSet: &pb.ActionSetRequest{OperationId: f.newID(), Name: "editor", Actions: []string{action}},
		}})
	}
	putActionSet("list")
	f.applyWrites("admin",
		&pb.Write{Operation: &pb.Write_CreateGroup{CreateGroup: &pb.CreateGroupRequest{OperationId: f.newID(), Group: "sre"}}}, grant)
	f.advanceTime(maxUnsealedAge)
	f.advanceTime(day)
	f.applyWrites("admin", &pb.Write{Operation: &pb.Write_AddMember{
		AddMember: &pb.AddMemberRequest{OperationId: f.newID(), Group: "sre", Subject: "alice", Ttl: durationpb.New(day)},
	}})
	f.advanceTime(maxUnsealedAge)
	putActionSet("write")
	f.advanceTime(maxUnsealedAge)
	f.applyWrites("admin", &pb.Write{Operation: &pb.Write_RemoveMember{
		RemoveMember: &pb.RemoveMemberRequest{OperationId: f.newID(), Group: "sre", Subject: "alice"},
	}})
	putActionSet("delete")
	f.advanceTime(maxUnsealedAge)
	f.advanceTime(3 * day)
	matches, _ := f.a.queryAudit(&pb.QueryAuditRequest{Subject: "alice", IncludeInherited: true})
	testutil.RequireEqual(t, "match count", len(matches), 4)
	testutil.RequireEqual(t, "action of the set", matches[1].Event.Change.Actions[0], "write")
	testutil.RequireEqual(t, "group", matches[3].ThroughGroup, "sre")
}
