package agent

import (
	"context"
	"path"

	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/authn"
)

// reserveResults charges the caller for the most that a replica can add to the writes in request. The charge must be finished.
func (b *backend) reserveResults(ctx context.Context, fullMethodName string, request proto.Message) (admission.Request, *apierror.Error) {
	var writes []*pb.Write
	if batch, isBatch := request.(*pb.BatchWriteRequest); isBatch {
		writes = batch.Writes
	} else if kind := writekind.FindByMethod(path.Base(fullMethodName)); kind != nil {
		writes = append(writes, kind.WrapRequest(request))
	}
	byteCount := min(writekind.EstimateBatchSize(writes).AddedBytes, writekind.MaxBatchBytes)
	if byteCount == 0 {
		return admission.Request{}, nil
	}
	class := admission.Write
	if writekind.AreRevocations(writes) {
		class = admission.Urgent
	}
	charge, refusal := b.admission.StartRequest(authn.GetCaller(ctx).GetSubject(), class)
	switch {
	case refusal != nil:
	case byteCount > admission.MaxSmallBytes:
		// A first large reservation can exceed its share, which must not be the share of the caller's small writes.
		refusal = charge.ReserveDerivedMemory(ctx, byteCount)
	default:
		refusal = charge.ReserveMemory(ctx, byteCount, true)
	}
	return charge, refusal
}
