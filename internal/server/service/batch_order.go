package service

import (
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
)

// markPrematureRevocations adds an error to the original outcome of each revocation that has missed an earlier write of its batch.
func markPrematureRevocations(writes []*pb.Write, results []*pb.WriteResult) {
	for position, missed := range writekind.FindPrematureRevocations(writes, results) {
		_, missedID := writekind.GetRequest(writes[missed])
		failure := apierror.New(apierror.FailedPrecondition,
			"an earlier attempt ran this write at index %d, so it did not end operation %s, which precedes it in the batch "+
				"but ran at index %d; send this write again with a new operation_id", results[position].Index, *missedID, results[missed].Index)
		failure.IsRecorded = true
		results[position] = proto.CloneOf(results[position])
		results[position].Error = failure.ToProto()
	}
}
