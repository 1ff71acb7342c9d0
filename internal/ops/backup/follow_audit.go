package backup

import (
	"context"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model"
)

// auditGapRetryDelay is the time between two requests for records that no reachable voter had.
const auditGapRetryDelay = 10 * time.Minute

func (f *follower) copyAuditSegments(ctx context.Context) error {
	f.mutex.Lock()
	awaitsBucketSegment := f.current == nil && f.adopted != nil
	f.mutex.Unlock()
	if awaitsBucketSegment {
		return nil
	}
	for {
		// The segments of a cluster that does not continue the directory would displace the copied ones.
		if err := f.copyLog(ctx); err != nil {
			return err
		}
		response, err := f.cluster.ReadAuditSegment(ctx, &pb.ReadAuditSegmentRequest{AfterSequence: f.audit.GetLastSequence()})
		if err != nil {
			return err
		}
		if f.uploader != nil {
			err = f.audit.DeleteUploadedSegments(keptAuditSegmentCount, f.uploader.hasAuditSegment)
		} else if len(response.Segment) == 0 {
			err = f.audit.DeleteExpiredSegments(model.TimeFromProto(response.ExpiredBefore))
		}
		if err != nil {
			return err
		} else if len(response.Segment) == 0 {
			return f.fillAuditGaps(ctx)
		}
		if err := f.audit.AppendSegment(response.Segment); err != nil {
			return err
		}
	}
}

// fillAuditGaps fetches the records before the last segment that the copy lacks: those that no reachable voter had, or that were damaged.
func (f *follower) fillAuditGaps(ctx context.Context) error {
	retryTimes := map[uint64]time.Time{}
	for hasAdded := true; hasAdded; {
		hasAdded = false
		for _, first := range f.audit.ListGapStarts() {
			if retryTimes[first] = f.auditRetryTimes[first]; time.Now().Before(retryTimes[first]) {
				continue
			}
			isShortened, err := f.fillAuditGap(ctx, first)
			if err != nil {
				return err
			}
			if hasAdded = hasAdded || isShortened; !isShortened {
				retryTimes[first] = time.Now().Add(auditGapRetryDelay)
			}
		}
		f.auditRetryTimes, retryTimes = retryTimes, map[uint64]time.Time{}
	}
	return nil
}

// fillAuditGap takes the records from the voters, or else from the bucket.
func (f *follower) fillAuditGap(ctx context.Context, firstSequence uint64) (isShortened bool, err error) {
	response, err := f.cluster.ReadAuditSegment(ctx, &pb.ReadAuditSegmentRequest{AfterSequence: firstSequence - 1})
	if err == nil && len(response.Segment) > 0 {
		isShortened, err = f.audit.FillGap(firstSequence, response.Segment)
	}
	// Only uploadLog proves that the prefix is this directory's.
	if err != nil || isShortened || f.uploader == nil || f.uploader.closedNumber.Load() == 0 {
		return isShortened, err
	}
	encoded, err := f.uploader.bucket.ReadFile(getAuditObjectName(firstSequence))
	if err != nil {
		return false, ignoreUnavailable(err)
	}
	return f.audit.FillGap(firstSequence, encoded)
}
