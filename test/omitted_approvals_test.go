package test

import (
	"testing"

	"google.golang.org/grpc/metadata"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/test/harness"
)

func TestEntitlementWithoutApprovalsNeedsAConfirmationThroughAnAgent(t *testing.T) {
	t.Parallel()
	cluster, ctx := harness.GetSharedCluster(t), harness.NewContext(t)
	started := harness.StartAgent(t, cluster, "entitlement-author", "a")
	harness.RequireCommand(t, "role", "add", "agent:entitlement-author", "admin", "--directory", cluster.Directory)
	defer harness.RequireCommand(t, "role", "remove", "agent:entitlement-author", "admin", "--directory", cluster.Directory)
	newRequest := func(grantsAtOnce bool) *pb.CreateEntitlementRequest {
		return &pb.CreateEntitlementRequest{GrantsAtOnce: grantsAtOnce, Entitlement: &pb.Entitlement{
			Name: "at-once-" + client.NewOperationID(), Resource: "at-once", Actions: []string{"read"},
			Requesters: &pb.Principals{Subjects: []string{"user:at-once"}},
		}}
	}
	service := pb.NewElevationServiceClient(started.GRPC)
	_, err := service.CreateEntitlement(ctx, newRequest(false))
	expectFailure(t, apierror.From(err), apierror.InvalidArgument)
	_, err = service.CreateEntitlement(ctx, newRequest(true))
	harness.RequireNoError(t, err)
	_, err = service.CreateEntitlement(metadata.AppendToOutgoingContext(ctx, model.GrantsAtOnceHeader, "true"), newRequest(false))
	harness.RequireNoError(t, err)

	batch, err := pb.NewPermissionServiceClient(started.GRPC).BatchWrite(ctx, &pb.BatchWriteRequest{Writes: []*pb.Write{
		{Operation: &pb.Write_CreateEntitlement{CreateEntitlement: newRequest(true)}},
		{Operation: &pb.Write_CreateEntitlement{CreateEntitlement: newRequest(false)}},
	}})
	harness.RequireNoError(t, err)
	if failure := batch.Results[0].Error; failure != nil {
		t.Errorf("the write with grants_at_once failed with %v, expected success", failure)
	}
	expectFailure(t, apierror.FromProto(batch.Results[1].Error), apierror.InvalidArgument)
}
