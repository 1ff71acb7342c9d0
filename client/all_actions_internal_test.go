package client

import (
	"testing"

	"google.golang.org/grpc/metadata"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model"
)

func TestHeaderReplacesAllActionsUnlessItWouldConfirmAnotherRequest(t *testing.T) {
	for _, otherActions := range [][]string{{"read"}, nil} {
		original := &pb.RequestAccessRequest{AllActions: true}
		writes := []*pb.Write{
			{Operation: &pb.Write_RequestAccess{RequestAccess: original}},
			{Operation: &pb.Write_RequestAccess{RequestAccess: &pb.RequestAccessRequest{Actions: otherActions}}},
		}
		headers, _ := metadata.FromOutgoingContext(moveAllActionsToHeader(t.Context(), writes))
		testutil.RequireEqual(t, "the header is sent", len(headers[model.RefusesEmptyActionsHeader]) > 0, otherActions != nil)
		testutil.RequireEqual(t, "all_actions is sent", writes[0].GetRequestAccess().AllActions, otherActions == nil)
		testutil.RequireEqual(t, "the caller's all_actions", original.AllActions, true)
	}
}
