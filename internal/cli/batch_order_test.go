package cli

import (
	"context"
	"fmt"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
)

type revokedIDs []string

func (ids *revokedIDs) Revoke(_ context.Context, request *pb.RevokeRequest) (*pb.WriteResult, error) {
	*ids = append(*ids, request.GrantId)
	return &pb.WriteResult{}, nil
}

func TestBatchRevokesOnlyAGrantThatRanAfterALaterLinesRemoval(t *testing.T) {
	grant := &pb.Write{Operation: &pb.Write_Grant{Grant: &pb.GrantRequest{Subject: "alice"}}}
	removal := &pb.Write{Operation: &pb.Write_RevokeSubject{RevokeSubject: &pb.RevokeSubjectRequest{OperationId: "r", Subject: "alice"}}}
	results := []*pb.WriteResult{
		{Index: 5, Grant: &pb.Grant{GrantId: "in order"}},
		{Index: 9, Grant: &pb.Grant{GrantId: "late"}},
		{Index: 5},
		{Index: 9, Grant: &pb.Grant{GrantId: "after the removal"}},
	}
	var revoked revokedIDs
	revokeOvertakenGrants(t.Context(), &revoked, []*pb.Write{grant, grant, removal, grant}, results)
	testutil.RequireEqual(t, "revoked grants", fmt.Sprint(revoked), "[late]")
	for index, result := range results {
		testutil.RequireEqual(t, fmt.Sprint("result ", index, " has an error"), result.Error != nil, index == 1)
	}
}
