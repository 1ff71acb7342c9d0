package client

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
)

func TestEmptyListOfScopesIsRefusedBeforeItIsSent(t *testing.T) {
	c, request := &Client{}, &pb.RoleRequest{Subject: "alice", Role: "auditor", Scopes: []string{}}
	_, err := c.AddRole(t.Context(), request)
	testutil.RequireEqual(t, "reason of AddRole", apierror.From(err).Reason, apierror.InvalidArgument)
	_, err = c.BatchWrite(t.Context(), &pb.BatchWriteRequest{Writes: []*pb.Write{{Operation: &pb.Write_AddRole{AddRole: request}}}})
	testutil.RequireEqual(t, "reason of BatchWrite", apierror.From(err).Reason, apierror.InvalidArgument)
}
