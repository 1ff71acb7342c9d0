//go:build integration

package test

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/devcluster"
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
