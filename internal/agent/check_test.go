package agent_test

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/config"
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
