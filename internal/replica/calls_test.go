package replica

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
)

func TestCallWhoseRevocationsHaveRunGetsNoDefiniteError(t *testing.T) {
	writes := []*pb.Write{{Operation: &pb.Write_Grant{}}, {Operation: &pb.Write_Revoke{}}}
	_, err := replaceRefusals(writes, []*pb.WriteResult{{}, {Index: 7}}, writes[:1], func() ([]*pb.WriteResult, error) {
		return nil, protocol.ErrStopping
	})
	testutil.RequireEqual(t, "the reason", apierror.From(err).Reason, apierror.OutcomeUnknown)
}
