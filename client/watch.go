package client

import (
	"context"
	"iter"
	"time"

	"google.golang.org/grpc"

	pb "polaris.example/grantd/api/grantdv1"
)

// watchSilenceTimeout exceeds the time after which a replica reports that it cannot read.
const watchSilenceTimeout = 4 * time.Second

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

// openWatch returns a watch that has received its first response and ends with ctx.
func (c *Client) openWatch(ctx context.Context, request *pb.WatchRequest) (*replicaStream[pb.WatchResponse], *Error) {
	return openStream[pb.WatchResponse](ctx, c, streamOpening{
		call: call{hedging: callHedging, isRepeated: true}, timeout: c.config.CallTimeout,
		startCall: func(ctx context.Context, _ *replica, connection grpc.ClientConnInterface) (grpc.ClientStream, error) {
			return pb.NewAuditServiceClient(connection).Watch(ctx, request)
		},
	})
}
