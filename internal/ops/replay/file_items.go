package replay

import (
	"context"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/state/migration"
)

// repeatMarkers stores and releases the markers of apply, which cannot run in a format without owners.
// The first earlierEventCount of the cluster's markerEvents precede this run.
func repeatMarkers(ctx context.Context, r *replay, earlierEventCount int) error {
	if !hasFormat(r.status, migration.Format5) {
		return nil
	}
	writes, err := r.lost.fileItems.ListWrites(ctx, r.cluster, func() ([]*pb.AuditEvent, error) {
		err := r.readNewRecords(ctx)
		return omitRepeatedRemovals(r, earlierEventCount), err
	})
	if err != nil {
		return err
	}
	count := len(writes)
	writes = slices.DeleteFunc(writes, func(write *pb.Write) bool { return r.own.executedWrites[newWriteKey(write)] })
	r.report.SkippedCount += count - len(writes)
	for _, batch := range splitIntoBatches(writes) {
		if err := r.sendBatch(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

// omitRepeatedRemovals returns the cluster's markerEvents without the removals of this run. An admin's removal can equal
// that of an earlier run, so those stay, unless they name the scopes of a lost removal.
func omitRepeatedRemovals(r *replay, earlierEventCount int) (events []*pb.AuditEvent) {
	isRepetition := map[writeKey]bool{}
	for _, write := range r.lost.revocations {
		if write.GetRemoveRole() != nil || write.GetRevokeEntitlement() != nil {
			isRepetition[newWriteKey(write)] = true
		}
	}
	for index, event := range r.own.markerEvents {
		mayBeByHand := index < earlierEventCount && len(event.Write.GetRemoveRole().GetScopes()) == 0
		if mayBeByHand || !isRepetition[newWriteKey(event.Write)] {
			events = append(events, event)
		}
	}
	return events
}
