package forwarder

import (
	"testing"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/wire"
)

// The two forwarders are one process before and after its machine resumes from a memory image.
func TestImageTakesNoResultOfAForgottenCall(t *testing.T) {
	startRevoke := func(operationID string) *testCall {
		call := &testCall{Forwarder: New(incarnation)}
		write := &pb.Write{Operation: &pb.Write_Revoke{Revoke: &pb.RevokeRequest{OperationId: operationID}}}
		call.AddWrites(0, &wire.Caller{}, []*pb.Write{write}, func([]*pb.WriteResult, *apierror.Error) { call.outcome = "acknowledged" })
		call.SendWrites(0, 1, call.sendEnvelope)
		return call
	}
	original, image := startRevoke("first"), startRevoke("second")
	result := state.Result{
		Index:             1,
		OriginIncarnation: incarnation,
		RequestID:         original.proposals[0].RequestId,
		Writes:            []*pb.WriteResult{applied},
	}
	for _, call := range []*testCall{original, image} {
		call.RecordResults(0, []state.Result{result})
		call.AcknowledgeWrites(1)
	}
	if original.outcome == "" || image.outcome != "" {
		t.Errorf("the outcomes are %q and %q, expected that only the applied revoke is acknowledged", original.outcome, image.outcome)
	}
}
