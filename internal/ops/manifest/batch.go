package manifest

import (
	"context"
	"slices"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/state/entity"
	"polaris.example/grantd/internal/state/writes/accesscontrol"
)

// This file adds to a batch the preconditions and the markers of its writes.

// assignPreconditions gives the precondition of each change to its first write, because either write of a replacement can come first.
func assignPreconditions(steps []step) {
	isAssigned := map[*Change]bool{}
	for _, current := range steps {
		for index, planned := range current.writes {
			if change := planned.change; change.precondition != nil && !isAssigned[change] {
				current.writes[index].precondition, isAssigned[change] = change.precondition, true
			}
		}
	}
}

// newBatchRequest also returns the index in request of the write of each element of batch.
func newBatchRequest(batch []plannedWrite, isAtomic bool) (request *pb.BatchWriteRequest, writeIndexes []int) {
	request = &pb.BatchWriteRequest{Atomic: isAtomic}
	for _, planned := range batch {
		write := planned.write
		if planned.precondition != nil && isAtomic {
			request.Preconditions = append(request.Preconditions, planned.precondition)
		} else if planned.precondition != nil {
			// This cannot fail, because the write is one that an atomic batch accepts.
			write, _ = writekind.NewAtomicWrite(
				&pb.BatchWriteRequest{Atomic: true, Writes: []*pb.Write{write}, Preconditions: []*pb.Precondition{planned.precondition}})
		}
		isRelease := planned.marker.GetSetOwner().GetOwner() == ""
		if planned.marker != nil && isRelease {
			request.Writes = append(request.Writes, planned.marker)
		}
		writeIndexes, request.Writes = append(writeIndexes, len(request.Writes)), append(request.Writes, write)
		if !isRelease {
			request.Writes = append(request.Writes, planned.marker)
		}
	}
	return request, writeIndexes
}

// revertMarkers undoes the markers of the writes that response, which can be nil, has refused.
func revertMarkers(ctx context.Context, writer Writer, batch []plannedWrite, writeIndexes []int, response *pb.BatchWriteResponse) error {
	request, results := &pb.BatchWriteRequest{}, response.GetResults()
	for index, planned := range batch {
		marker, position := planned.marker.GetSetOwner(), writeIndexes[index]
		if marker == nil || position >= len(results) {
			continue
		}
		markerPosition := position + 1
		if marker.Owner == "" {
			markerPosition = position - 1
		}
		reason := results[position].GetError().GetReason()
		if reason != "" && reason != client.ReasonOutcomeUnknown && results[markerPosition].GetError() == nil {
			reversal := newMarkerWrite(marker.Items, marker.Owner, marker.PreviousOwner)
			reversal.Fence, request.Writes = planned.marker.Fence, append(request.Writes, reversal)
		}
	}
	if len(request.Writes) == 0 {
		return nil
	}
	return sendMarkerWrites(ctx, writer, request)
}

// storeEndedMarkers replaces the write of keys in phaseRelease, which a failed run may not have reached.
func storeEndedMarkers(ctx context.Context, writer Writer, keys []string) error {
	for chunk := range slices.Chunk(keys, accesscontrol.MaxOwnedItemCount) {
		request := &pb.BatchWriteRequest{Writes: []*pb.Write{newMarkerWrite(chunk, "", entity.EndedMarker)}}
		if err := sendMarkerWrites(ctx, writer, request); err != nil {
			return err
		}
	}
	return nil
}

// sendMarkerWrites returns the first failure.
func sendMarkerWrites(ctx context.Context, writer Writer, request *pb.BatchWriteRequest) error {
	response, err := writer.BatchWrite(ctx, request)
	for _, result := range response.GetResults() {
		if failure := apierror.FromProto(result.GetError()); failure != nil {
			return failure
		}
	}
	return err
}
