package client

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
)

// maxConnectionWatchCount limits the watches and session streams of a connection, which leaves some of its 1,024 streams to other calls.
const maxConnectionWatchCount = 768

// replicaStream is a streaming call on one replica, with its latest response.
type replicaStream[Response any] struct {
	replica  *replica
	stream   grpc.ClientStream
	cancel   context.CancelFunc
	response *Response
}

// streamOpening says how to open a replicaStream.
type streamOpening struct {
	call call
	// timeout bounds all attempts together.
	timeout time.Duration
	// startCall starts the call on the connection to target, and sends its first request.
	startCall func(ctx context.Context, target *replica, connection grpc.ClientConnInterface) (grpc.ClientStream, error)
	// convertError, if set, replaces the error of each attempt.
	convertError func(target *replica, err *Error) *Error
}

// openStream returns a stream that has received its first response and ends with ctx.
func openStream[Response any](ctx context.Context, c *Client, opening streamOpening) (*replicaStream[Response], *Error) {
	callContext, cancelCall := context.WithTimeout(ctx, opening.timeout)
	defer cancelCall()
	// Two attempts can succeed at once.
	var opened sync.Map
	sendAttempt := func(attemptContext context.Context, target *replica) (outcome callOutcome[replicaStream[Response]]) {
		streamContext, cancel := context.WithCancel(ctx)
		defer context.AfterFunc(attemptContext, cancel)()
		s := &replicaStream[Response]{replica: target, cancel: cancel}
		if outcome.err = s.startCall(streamContext, opening); outcome.err == nil {
			opened.Store(s, nil)
			return callOutcome[replicaStream[Response]]{response: s}
		}
		if cancel(); opening.convertError != nil {
			outcome.err = opening.convertError(target, outcome.err)
		}
		return outcome
	}
	outcome := runAttempts(callContext, c, opening.call, sendAttempt)
	for s := range opened.Range {
		if s != outcome.response {
			s.(*replicaStream[Response]).cancel()
		}
	}
	return outcome.response, outcome.err
}

// startCall returns after the first response. ctx must end with s.cancel.
func (s *replicaStream[Response]) startCall(ctx context.Context, opening streamOpening) *Error {
	// The stream must resume on the next connection before the certificate of this one expires.
	connection := s.replica.connection.Load()
	unregister := context.AfterFunc(connection.superseded, s.cancel)
	context.AfterFunc(ctx, func() {
		unregister()
		connection.watchCount.Add(-1)
	})
	if connection.watchCount.Add(1) > maxConnectionWatchCount {
		return newError(ReasonResourcesLow, "%s: the client has its limit of %d watches and session streams there",
			s.replica.address, maxConnectionWatchCount)
	}
	defer time.AfterFunc(s.replica.getProbeTimeout(), func() { sendSignal(s.replica.routeFailures) }).Stop()
	var err error
	if s.stream, err = opening.startCall(ctx, s.replica, connection); err != nil {
		return s.replica.convertError(err)
	}
	failure := s.receiveResponse(watchSilenceTimeout)
	s.replica.reportRouteFailure(failure)
	return failure
}

func (s *replicaStream[Response]) receiveResponse(timeout time.Duration) *Error {
	silence := time.AfterFunc(timeout, s.cancel)
	s.response = new(Response)
	err := s.stream.RecvMsg(s.response)
	if !silence.Stop() {
		err = newError(ReasonUnreachable, "the stream had no response for %s", timeout)
	}
	if err != nil {
		return s.replica.convertError(err)
	}
	return nil
}
