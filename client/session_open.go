package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
)

// sessionStreamOpenTimeout bounds one search for a replica, after which its error becomes known to the sessions.
const sessionStreamOpenTimeout = 1500 * time.Millisecond

type sessionStream = replicaStream[pb.SessionStreamResponse]

// streamResult is an open session stream, or why there is none.
type streamResult struct {
	stream *sessionStream
	err    *Error
	// isRefused is true if there is no stream, and isStreamRefusal holds for the error of any replica.
	isRefused bool
	// refusal is that error as the replica sent it. Only openSessionStream sets it.
	refusal *Error
}

func (r streamResult) closeStream() {
	if r.stream != nil {
		r.stream.cancel()
	}
}

func (r streamResult) getMaxRetryDelay() time.Duration {
	if r.isRefused {
		return maxRefusedStreamDelay
	}
	return maxRetryDelay
}

// isStreamRefusal reports whether a replica that ends a session stream with err may still decide checks.
func isStreamRefusal(err *Error) bool {
	return !err.IsRetryable() || err.Reason == ReasonOverloaded || err.Reason == ReasonResourcesLow
}

// openSessionStream returns a stream without sessions that ends with ctx. Its replica has confirmed an empty request,
// so the sessions are registered only at a replica that can prove its state current. avoided, unless nil, is asked last.
func (c *Client) openSessionStream(ctx context.Context, avoided *replica) streamResult {
	// A session has a second to fail over, which leaves no time for a handshake.
	c.router.requireStandbys()
	c.router.requireCallConnections()
	var hasAvoided atomic.Bool
	var refusal atomic.Pointer[Error]
	var refusers sync.Map
	ctx, cancel := context.WithCancel(ctx)
	stream, err := openStream[pb.SessionStreamResponse](ctx, c, streamOpening{
		call: call{hedging: revocationHedging, isRepeated: true}, timeout: sessionStreamOpenTimeout,
		startCall: func(ctx context.Context, target *replica, connection grpc.ClientConnInterface) (grpc.ClientStream, error) {
			if target == avoided && !hasAvoided.Swap(true) {
				return nil, errStreamUnconfirmed
			}
			target.stream.Load().probeReplica() // An idle client would notice a silent replica only at its next heartbeat.
			stream, err := pb.NewSessionServiceClient(connection).SessionStream(ctx)
			if err == nil {
				_ = stream.Send(&pb.SessionStreamRequest{}) // Receiving returns the error of a failed stream.
			}
			return stream, err
		},
		convertError: func(target *replica, err *Error) *Error {
			if isStreamRefusal(err) {
				refusal.Store(err)
				// A second refusal means that all replicas have been asked, so the sessions must start to poll.
				if _, isSecond := refusers.Swap(target, nil); isSecond {
					cancel()
				}
			}
			if err.Code == codes.Unimplemented {
				return newError(ReasonUnreachable, "%s has no SessionStream method; expected version 0.5.0 or later", target.address)
			}
			return err
		},
	})
	if err != nil {
		cancel()
		return streamResult{err: err, isRefused: refusal.Load() != nil, refusal: refusal.Load()}
	}
	stream.cancel = cancel
	return streamResult{stream: stream}
}

// receiveSessionResponses calls handle for each response, until it or the stream fails.
func receiveSessionResponses(stream *sessionStream, handle func(*pb.SessionStreamResponse) error) (err error) {
	for err == nil {
		response := &pb.SessionStreamResponse{}
		if err = stream.stream.RecvMsg(response); err == nil {
			err = handle(response)
		}
	}
	return err
}

// ForwardSessionStream passes one call of SessionService.SessionStream to the nearest replica that can serve it. It is for
// gateways: other programs use [Client.StartSession]. It does not fail over, because the gateway's caller
// registers its sessions again. receive can still be running when it returns, and must return once ctx has ended.
func (c *Client) ForwardSessionStream(
	ctx context.Context, receive func() (*pb.SessionStreamRequest, error), send func(*pb.SessionStreamResponse) error,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	opened := c.openSessionStream(ctx, nil)
	if opened.err != nil {
		return cmp.Or(opened.refusal, opened.err) // Only a refusal tells the caller to use checks instead.
	}
	go func() {
		request, err := receive()
		for err == nil && opened.stream.stream.SendMsg(request) == nil {
			request, err = receive()
		}
		if errors.Is(err, io.EOF) {
			_ = opened.stream.stream.CloseSend()
		} else if err != nil {
			cancel(err)
		}
	}()
	err := receiveSessionResponses(opened.stream, send)
	if refusal, isRefusal := errors.AsType[*apierror.Error](context.Cause(ctx)); isRefusal {
		return AsError(refusal)
	} else if errors.Is(err, io.EOF) {
		return nil
	}
	return opened.stream.replica.convertError(err)
}
