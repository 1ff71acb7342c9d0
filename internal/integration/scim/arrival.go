package scim

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"sync"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
)

const (
	samplePeriod = 25 * time.Millisecond
	// minStall is below the shortest lease, for which a write waits before it is acknowledged without this replica.
	minStall = 200 * time.Millisecond
	// backlogPeriod bounds the time after a stall until the requests that arrived during it have been read.
	backlogPeriod = time.Second
)

// errUnknownOrder is no 503, after which a proxy would send the outdated request to the next node.
var errUnknownOrder = newError(http.StatusConflict, "",
	"the request would undo a deactivation, a removal or a replacement that may have followed it; repeat it if it is still current")

// indexRange contains the cluster's log index at the arrival of a request.
type indexRange struct{ minIndex, maxIndex uint64 }

// getArrivalRange must be the first API call of a request.
func (c apiClient) getArrivalRange(ctx context.Context) (indexRange, error) {
	minIndex := c.getArrivalIndex()
	page, err := c.groups.ListDirectoryEntries(ctx, &pb.ListDirectoryEntriesRequest{Kind: pb.DirectoryEntry_USER, PageSize: 1})
	return indexRange{max(minIndex, 1), page.GetIndex()}, err
}

// isOvertaken reports whether a write was refused because a removal has followed its read_index.
func isOvertaken(err error) bool { return isRefusalOf(err, apierror.FailedPrecondition, "read_index") }

// checkLaterRemoval takes a refusal for which isOvertaken is true. It returns nil if the removal has certainly followed the arrival.
func (r indexRange) checkLaterRemoval(refusal error) error {
	failure, _ := errors.AsType[*apierror.Error](refusal)
	if index, err := strconv.ParseUint(failure.Metadata[apierror.RemovalIndexKey], 10, 64); err != nil || index <= r.maxIndex {
		return errUnknownOrder
	}
	return nil
}

// ArrivalTracker implements Options.GetArrivalIndex. While the process is stalled, requests wait unread in their sockets.
type ArrivalTracker struct {
	getAppliedIndex func() uint64
	getTime         func() time.Time

	mutex                 sync.Mutex
	sampledAt, backlogEnd time.Time
	// backlogIndex is the last sample before the stall whose backlog lasts until backlogEnd.
	sampledIndex, backlogIndex uint64
}

// StartArrivalTracker samples getAppliedIndex, which must not wait, until ctx ends.
func StartArrivalTracker(ctx context.Context, getAppliedIndex func() uint64) *ArrivalTracker {
	t := &ArrivalTracker{getAppliedIndex: getAppliedIndex, getTime: time.Now, sampledIndex: getAppliedIndex(), sampledAt: time.Now()}
	go func() {
		for ; ctx.Err() == nil; time.Sleep(samplePeriod) {
			t.GetArrivalIndex()
		}
	}()
	return t
}

// GetArrivalIndex returns an index that the replica had applied when a request that is read now arrived.
func (t *ArrivalTracker) GetArrivalIndex() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// In this order, a stall between the two reads is noticed.
	index, now := t.getAppliedIndex(), t.getTime()
	if now.Sub(t.sampledAt) >= minStall {
		if t.sampledAt.After(t.backlogEnd) {
			t.backlogIndex = t.sampledIndex
		}
		t.backlogEnd = now.Add(backlogPeriod)
	}
	t.sampledAt, t.sampledIndex = now, index
	if now.Before(t.backlogEnd) {
		return t.backlogIndex
	}
	return index
}
