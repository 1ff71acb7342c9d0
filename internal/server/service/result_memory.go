package service

import (
	"context"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/state/queries"
	"polaris.example/grantd/internal/wire"
)

const (
	// minWaitingBytes is the size from which a batch waits for memory, because receiving it again would cost more.
	minWaitingBytes = 1 << 20
	// A call whose results can add less than minMeasuredBytes is charged for the largest, which spares it a read.
	minMeasuredBytes   = 64 * writekind.MaxGrantBytes
	measurementTimeout = 2 * time.Second
)

var errResultsUnmeasured = apierror.New(apierror.Overloaded,
	"the replica cannot read how large the results of the batch would be; retry it, or send smaller batches")

// reserveWriteMemory charges request for writes and their results, and refuses a batch that no replica could hold.
func (s *service) reserveWriteMemory(
	ctx context.Context,
	request *admission.Request,
	caller *wire.Caller,
	writes []*pb.Write,
) *apierror.Error {
	size := writekind.EstimateBatchSize(writes)
	isMeasured := size.AddedBytes < minMeasuredBytes || measureAddedBytes(ctx, s, caller, writes, &size.AddedBytes)
	byteCount := size.GetMemoryBytes()
	switch {
	case isMeasured && byteCount > writekind.MaxBatchBytes:
		return apierror.NewForField(apierror.LimitExceeded, "writes",
			"with their results they can take %d bytes, and the limit is %d bytes; none was applied, so send smaller batches",
			byteCount, writekind.MaxBatchBytes)
	// A retry returns its outcome also without a clock, so a full batch of renewals must pass unmeasured.
	case byteCount > 2*writekind.MaxBatchBytes:
		return errResultsUnmeasured
	default:
		canWait := byteCount > minWaitingBytes || size.AddedBytes > admission.MaxSmallBytes
		return request.ReserveMemory(ctx, min(byteCount, writekind.MaxBatchBytes), canWait)
	}
}

// measureAddedBytes reports whether it has replaced addedBytes by a measurement.
func measureAddedBytes(ctx context.Context, s *service, caller *wire.Caller, writes []*pb.Write, addedBytes *int) bool {
	ctx, cancel := context.WithTimeout(ctx, measurementTimeout)
	defer cancel()
	var measuredBytes int
	if s.readStateForSubject(ctx, caller.GetSubject(), caller, func(reader *queries.Reader, _ model.Interval) (err error) {
		measuredBytes, err = reader.MeasureAddedBytes(caller, &pb.BatchWriteRequest{Writes: writes})
		return err
	}) != nil {
		return false
	}
	*addedBytes = measuredBytes
	return true
}
