package agent_test

import (
	"slices"
	"strings"
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/test/fakereplica"
)

func TestReasonOfALaterVersionIsADenial(t *testing.T) {
	_, connection := connectAgent(t, config.HostClockMayFreeze, fakereplica.ForwardedIndex)
	request := newRequest(fakereplica.NewQuery(fakereplica.UnknownReasonResource))
	request.Consistency = pb.Consistency_CONSISTENCY_QUORUM // The agent forwards such a check.
	response, err := pb.NewPermissionServiceClient(connection).Check(t.Context(), request)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "the reason", response.Reason, pb.Reason_NO_GRANT)
}

func TestBatchWithLongResourcesIsForwarded(t *testing.T) {
	const checkCount = 100
	_, connection := connectAgent(t, config.HostClockMayFreeze, fakereplica.ForwardedIndex)
	request := newRequest(fakereplica.NewQuery(strings.Repeat("a", model.MaxResourceBytes)))
	request.Consistency = pb.Consistency_CONSISTENCY_QUORUM
	batch := &pb.BatchCheckRequest{Checks: slices.Repeat([]*pb.CheckRequest{request}, checkCount)}
	response, err := pb.NewPermissionServiceClient(connection).BatchCheck(t.Context(), batch)
	testutil.RequireNoError(t, err)
	testutil.RequireEqual(t, "result count", len(response.Results), checkCount)
}
