package test

import (
	"testing"

	"google.golang.org/grpc/metadata"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/test/harness"
)

func TestRoleWithoutScopesNeedsAConfirmationOverGRPC(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.GetSharedCluster(t), harness.NewContext(t)
	started := harness.StartAgent(t, cluster, "role-granter", "a")
	harness.RequireCommand(t, "role", "add", "agent:role-granter", "admin", "--directory", cluster.Directory)
	request, service := &pb.RoleRequest{Subject: "user:omitted-scopes", Role: "auditor"}, pb.NewAdminServiceClient(started.GRPC)
	_, err := service.AddRole(ctx, request)
	expectFailure(t, apierror.From(err), apierror.InvalidArgument)
	batch, err := pb.NewPermissionServiceClient(started.GRPC).BatchWrite(ctx,
		&pb.BatchWriteRequest{Writes: []*pb.Write{{Operation: &pb.Write_AddRole{AddRole: request}}}})
	harness.RequireNoError(t, err)
	expectFailure(t, apierror.FromProto(batch.Results[0].Error), apierror.InvalidArgument)

	harness.RequireNoError(t, started.JSON.CallMethod(ctx, "AddRole", request, &pb.WriteResult{}))
	_, err = service.AddRole(metadata.AppendToOutgoingContext(ctx, model.UnscopedRolesHeader, "true"), request)
	harness.RequireNoError(t, err)
	harness.RequireCommand(t, "role", "add", "user:omitted-scopes", "checker", "--directory", cluster.Directory)
	harness.RequireCommand(t, "role", "remove", "agent:role-granter", "admin", "--directory", cluster.Directory)
}
