package client

import (
	"context"
	"iter"
	"sync"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
)

// watchSilenceTimeout exceeds the time after which a replica reports that it cannot read.
const watchSilenceTimeout = 4 * time.Second

// maxConnectionWatchCount leaves some of a connection's 1,024 streams to other calls.
const maxConnectionWatchCount = 768

// Watch iterates over released changes and expiries after cursor, or from the
// present if cursor is empty. A response arrives at once, and then at least once
// per second while a replica is healthy. After a failure the watch continues on
// another replica, without a gap or a duplicate.
//
// The iteration ends with an error: ctx has ended, the caller is refused, no
// replica has answered for Config.CallTimeout, or the reason is
// [ReasonCursorExpired] or [ReasonHistoryChanged]. After those two, start a watch
// without a cursor and check all open access again.
func (c *Client) Watch(ctx context.Context, cursor string) iter.Seq2[*pb.WatchResponse, error] {
	return c.WatchCheck(ctx, cursor, nil)
}

// WatchCheck is [Client.Watch] for only the changes that can end an allow of check before its
// expiry, or for all if check is nil. [Client.StartSession] is simpler to use.
func (c *Client) WatchCheck(ctx context.Context, cursor string, check *pb.CheckRequest) iter.Seq2[*pb.WatchResponse, error] {
	return func(yield func(*pb.WatchResponse, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		for isActive := true; isActive; {
			w, err := c.openWatch(ctx, &pb.WatchRequest{Cursor: cursor, Check: check})
			for err == nil && isActive {
				cursor = w.response.GetCursor()
				if isActive = yield(w.response, nil); isActive {
					err = w.receiveResponse(watchSilenceTimeout)
				}
			}
			if w != nil {
				w.cancel()
			}
			// An open watch ends with the token that it has presented. The next one presents the present token.
			if isActive && (w == nil || ctx.Err() != nil || !isFailoverError(err) && err.Reason != ReasonUnauthenticated) {
				yield(nil, wrapContextError(ctx, err))
				return
			}
		}
	}
}

// replicaWatch is a watch on one replica, with its latest response.
type replicaWatch struct {
	replica  *replica
	stream   pb.AuditService_WatchClient
	cancel   context.CancelFunc
	response *pb.WatchResponse
}

// openWatch returns a watch that has received its first response and ends with ctx.
func (c *Client) openWatch(ctx context.Context, request *pb.WatchRequest) (*replicaWatch, *Error) {
	callContext, cancelCall := context.WithTimeout(ctx, c.config.CallTimeout)
	defer cancelCall()
	// Two attempts can succeed at once.
	var opened sync.Map
	sendAttempt := func(attemptContext context.Context, target *replica) (outcome callOutcome[replicaWatch]) {
		watchContext, cancel := context.WithCancel(ctx)
		defer context.AfterFunc(attemptContext, cancel)()
		// The watch must resume on the next connection before the certificate of this one expires.
		connection := target.connection.Load()
		unregister := context.AfterFunc(connection.superseded, cancel)
		context.AfterFunc(watchContext, func() {
			unregister()
			connection.watchCount.Add(-1)
		})
		if connection.watchCount.Add(1) > maxConnectionWatchCount {
			cancel()
			outcome.err = newError(ReasonResourcesLow, "%s: the client has its limit of %d watches there", target.address, maxConnectionWatchCount)
			return outcome
		}
		stream, err := pb.NewAuditServiceClient(connection).Watch(watchContext, request)
		w := &replicaWatch{replica: target, stream: stream, cancel: cancel}
		if err != nil {
			outcome.err = target.convertError(err)
		} else if outcome.err = w.receiveResponse(watchSilenceTimeout); outcome.err == nil {
			opened.Store(w, nil)
			return callOutcome[replicaWatch]{response: w}
		}
		cancel()
		return outcome
	}
	outcome := runAttempts(callContext, c, call{hedging: callHedging, isRepeated: true}, sendAttempt)
	for w := range opened.Range {
		if w != outcome.response {
			w.(*replicaWatch).cancel()
		}
	}
	return outcome.response, outcome.err
}

func (w *replicaWatch) receiveResponse(timeout time.Duration) *Error {
	silence := time.AfterFunc(timeout, w.cancel)
	response, err := w.stream.Recv()
	if !silence.Stop() {
		err = newError(ReasonUnreachable, "no watch response for %s", timeout)
	}
	if w.response = response; err != nil {
		return w.replica.convertError(err)
	}
	return nil
}
