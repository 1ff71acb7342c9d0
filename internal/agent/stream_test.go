package agent_test

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/test/fakereplica"
)

func TestWaitingCheckDelaysNoOtherOfItsMessage(t *testing.T) {
	_, connection := connectAgent(t, config.HostClockMayFreeze, fakereplica.ForwardedIndex)
	stream, err := pb.NewPermissionServiceClient(connection).CheckStream(t.Context())
	testutil.RequireNoError(t, err)
	request := &pb.CheckStreamRequest{FirstId: 1}
	for _, resource := range []string{fakereplica.UnansweredResource, fakereplica.AllowedResource, "other"} {
		request.Checks = append(request.Checks, newRequest(fakereplica.NewQuery(resource)))
	}
	testutil.RequireNoError(t, stream.Send(request))
	testutil.RequireNoError(t, stream.CloseSend())
	var results []*pb.CheckStreamResult
	for len(results) < len(request.Checks) {
		response, err := stream.Recv()
		testutil.RequireNoError(t, err)
		results = append(results, response.Results...)
	}
	testutil.RequireEqual(t, "the ID of the last result", results[2].Id, 1)
	for _, result := range results[:2] {
		testutil.RequireEqual(t, "the reason", result.Reason, map[uint64]pb.Reason{2: pb.Reason_ALLOWED, 3: pb.Reason_NO_GRANT}[result.Id])
	}
}
