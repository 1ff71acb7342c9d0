//go:build integration

package test

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/model/trust"
	"polaris.example/grantd/test/harness"
)

func TestHeartbeatSaysWhetherTheReplicaNeedsTheCallersClock(t *testing.T) {
	options := harness.NewCallerClockOptions(t)
	options.RoundTrips = harness.ShortRoundTrips
	for mayFreeze, cluster := range map[bool]*devcluster.Cluster{
		false: harness.GetSharedCluster(t),
		true:  harness.StartCluster(t, options),
	} {
		stream, err := pb.NewPermissionServiceClient(harness.DialGRPC(t, cluster, "c1", cluster.Admin)).CheckStream(harness.NewContext(t))
		harness.RequireNoError(t, err)
		harness.RequireNoError(t, stream.Send(&pb.CheckStreamRequest{CallerNanos: 1}))
		response, err := stream.Recv()
		harness.RequireNoError(t, err)
		testutil.RequireEqual(t, "needs_caller_clock", response.GetNeedsCallerClock(), mayFreeze)
	}
}

func TestHeartbeatHasTheDigestOfTheStatus(t *testing.T) {
	cluster := harness.GetSharedCluster(t)
	connection := harness.DialGRPC(t, cluster, "c1", cluster.Admin)
	stream, err := pb.NewPermissionServiceClient(connection).CheckStream(harness.NewContext(t))
	harness.RequireNoError(t, err)
	harness.RequireNoError(t, stream.Send(&pb.CheckStreamRequest{}))
	response, err := stream.Recv()
	harness.RequireNoError(t, err)
	status, err := pb.NewAdminServiceClient(connection).GetStatus(harness.NewContext(t), &pb.GetStatusRequest{})
	harness.RequireNoError(t, err)
	var nodes []*pb.Node
	for _, nodeStatus := range status.GetNodes() {
		nodes = append(nodes, nodeStatus.GetNode())
	}
	expected := trust.ComputeDiscoveryDigest(nodes, status.GetTrustRecord().GetRetirements())
	testutil.RequireEqual(t, "discovery_digest", string(response.GetDiscoveryDigest()), string(expected[:]))
}
