package sublease

import (
	"slices"

	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/state"
	"polaris.example/grantd/internal/state/feed"
	"polaris.example/grantd/internal/wire"
)

// SnapshotRequest is one agent's part in WriteSnapshots.
type SnapshotRequest struct {
	subscription *Subscription
	send         func(*wire.FeedUpdate) error

	update     *wire.FeedUpdate
	updateSize int
	// One of cursor and err is set by WriteSnapshots.
	cursor feed.Cursor
	err    error
}

// NewSnapshotRequest returns a request whose updates go to send. It reads only the constant fields of s.
func (s *Subscription) NewSnapshotRequest(send func(*wire.FeedUpdate) error) *SnapshotRequest {
	return &SnapshotRequest{subscription: s, send: send}
}

// FinishSnapshot continues the stream after the snapshot that was written for request, or returns its error.
func (s *Subscription) FinishSnapshot(request *SnapshotRequest) error {
	s.cursor, s.aheadOfferCount = request.cursor, 0
	return request.err
}

// WriteSnapshots sends each request its scope of the applied state. Grants are stored by ID,
// so any scope takes a scan of all of them, and requests share that scan. It calls pace between slices of the work.
func WriteSnapshots(machine *state.Machine, requests []*SnapshotRequest, pace func()) {
	err := writeSnapshots(machine, requests, pace)
	for _, request := range requests {
		if request.err == nil {
			request.err = err
		}
	}
}

func writeSnapshots(machine *state.Machine, requests []*SnapshotRequest, pace func()) error {
	reader, err := machine.NewReader()
	if err != nil {
		return err
	}
	defer reader.Close()
	summary := reader.GetSummary()
	for _, request := range requests {
		request.update = &wire.FeedUpdate{StartsSnapshot: true, ClusterFormat: uint32(summary.GetClusterFormat())}
		if failure := request.subscription.Authorize(summary); failure != nil {
			request.err = failure
		}
	}
	shouldContinue := func() bool {
		pace()
		return slices.ContainsFunc(requests, func(request *SnapshotRequest) bool { return request.err == nil })
	}
	if err := reader.RecordCheckIndex(feed.NewRecorder(newSnapshotSink(requests)), shouldContinue); err != nil {
		return err
	}
	for _, request := range requests {
		request.cursor = summary.GetCursor()
		request.update.Cursor = request.cursor.ToProto()
		request.sendUpdate()
	}
	return nil
}

func (r *SnapshotRequest) addChange(encoded []byte) {
	r.update.Changes = append(r.update.Changes, encoded)
	r.updateSize += len(encoded)
	if r.updateSize >= targetUpdateSize {
		r.sendUpdate()
	}
}

func (r *SnapshotRequest) sendUpdate() {
	if r.err == nil {
		r.err = r.send(r.update)
	}
	r.update, r.updateSize = &wire.FeedUpdate{ClusterFormat: r.update.ClusterFormat}, 0
}

// scopeGroup is the requests with one scope, as the agents of one service have.
type scopeGroup struct {
	scope    feed.Scope
	requests []*SnapshotRequest
}

// snapshotSink is the feed.Sink that distributes the changes of one scan.
type snapshotSink []scopeGroup

func newSnapshotSink(requests []*SnapshotRequest) (sink snapshotSink) {
	for _, request := range requests {
		position := slices.IndexFunc(sink, func(group scopeGroup) bool { return slices.Equal(group.scope, request.subscription.scope) })
		if position < 0 {
			position, sink = len(sink), append(sink, scopeGroup{scope: request.subscription.scope})
		}
		sink[position].requests = append(sink[position].requests, request)
	}
	return sink
}

func (s snapshotSink) NeedsChange(resource model.Pattern) bool {
	return slices.ContainsFunc(s, func(group scopeGroup) bool { return group.scope.NeedsChange(resource) })
}

func (s snapshotSink) AddChange(change feed.Change) {
	for _, group := range s {
		if group.scope.NeedsChange(change.Resource) {
			for _, request := range group.requests {
				request.addChange(change.Encoded)
			}
		}
	}
}
