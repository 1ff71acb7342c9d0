package auditarchive

import (
	"testing"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

func TestHistoryHasAGroupsGrantFromASegmentThatDoesNotNameTheSubject(t *testing.T) {
	f := newFixture(t)
	grant := f.newGrant("", "docs")
	grant.GetGrant().Group = "sre"
	f.applyWrites("admin",
		&pb.Write{Operation: &pb.Write_CreateGroup{CreateGroup: &pb.CreateGroupRequest{OperationId: f.newID(), Group: "sre"}}}, grant)
	f.advanceTime(maxUnsealedAge)
	f.advanceTime(day)
	f.applyWrites("admin", &pb.Write{Operation: &pb.Write_AddMember{
		AddMember: &pb.AddMemberRequest{OperationId: f.newID(), Group: "sre", Subject: "alice", Ttl: durationpb.New(day)},
	}})
	matches, _ := f.a.queryAudit(&pb.QueryAuditRequest{Subject: "alice", IncludeInherited: true})
	testutil.RequireEqual(t, "match count", len(matches), 2)
	testutil.RequireEqual(t, "group", matches[1].ThroughGroup, "sre")
}
