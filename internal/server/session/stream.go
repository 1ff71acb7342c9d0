package session

import (
	"context"
	"errors"
	"io"

	"google.golang.org/grpc/status"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/panics"
	"polaris.example/grantd/internal/model"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/check"
)

// exchange is a request that is not confirmed yet.
type exchange struct {
	request *pb.SessionStreamRequest
	// err is set instead of request if receiving has failed.
	err error
	// proof is nil once it is done. The confirmation then follows when the stream's workQueue.takenCount reaches endCount.
	proof    *proof
	endCount int
}

// stream is one call of SessionStream. Except for queue, it belongs to the goroutine of serveRequests.
type stream struct {
	follower    *follower
	admission   *admission.Request
	credentials Credentials
	transport   Transport
	queue       workQueue
	registry

	// current is nil between a confirmation and the next request.
	current *exchange
	// interval is that of the latest proof.
	interval model.Interval
}

func newStream(source *follower, request *admission.Request, credentials Credentials, transport Transport) *stream {
	return &stream{
		follower: source, admission: request, credentials: credentials, transport: transport,
		queue:    workQueue{ready: make(chan struct{}, 1)},
		registry: registry{sessions: map[uint64]*session{}, truncated: map[*session]model.Time{}},
	}
}

func (s *stream) serveRequests(ctx context.Context) (err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(s.follower.ctx, func() { cancel(context.Cause(s.follower.ctx)) })()
	exchanges := make(chan *exchange)
	go func() {
		defer panics.ContainPanic(s.follower.hub.Logger, func() { cancel(check.ErrPanicked) })
		receiveRequests(ctx, s.transport, exchanges)
	}()
	for err == nil {
		err = s.handleNextEvent(ctx, exchanges)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func receiveRequests(ctx context.Context, transport Transport, exchanges chan<- *exchange) {
	for isOpen := true; isOpen; {
		request, err := transport.Recv()
		select {
		case exchanges <- &exchange{request: request, err: err}:
			isOpen = err == nil
		case <-ctx.Done():
			return
		}
	}
}

// handleNextEvent waits until the stream can make progress.
func (s *stream) handleNextEvent(ctx context.Context, exchanges <-chan *exchange) error {
	var proved <-chan struct{}
	if s.current != nil {
		if exchanges = nil; s.current.proof != nil {
			proved = s.current.proof.done
		}
	}
	select {
	case received := <-exchanges:
		return s.startExchange(received)
	case <-proved:
		refusals, failure := s.applyRequest(ctx)
		if failure != nil {
			return failure
		}
		return s.sendNextSlice(ctx, refusals)
	case <-s.queue.ready:
		return s.sendNextSlice(ctx, nil)
	case <-ctx.Done():
		if failure, isFailure := errors.AsType[*apierror.Error](context.Cause(ctx)); isFailure {
			return failure
		}
		return status.FromContextError(ctx.Err()).Err()
	}
}

func (s *stream) startExchange(received *exchange) error {
	switch count := len(received.request.GetRegistrations()); {
	case received.err != nil:
		return received.err
	case count > model.MaxSessionRegistrationCount:
		return apierror.NewForField(apierror.LimitExceeded, "registrations",
			"%d exceed the limit of %d in one request", count, model.MaxSessionRegistrationCount)
	default:
		s.current, received.proof = received, s.follower.prover.requestProof()
	}
	return nil
}

// applyRequest changes the registered sessions, and returns an update for each registration that is refused. It runs
// after the proof, because an older state could lack the grant that allows a session, or the caller's role.
func (s *stream) applyRequest(ctx context.Context) (refusals []*pb.SessionUpdate, failure *apierror.Error) {
	current, index := s.current, &s.follower.dependents
	if current.proof.failure != nil {
		return nil, current.proof.failure
	}
	s.interval, current.proof = current.proof.interval, nil
	rights, failure := s.authorizeCaller(ctx, s.follower.latest.Load().Summary.Access)
	if failure != nil {
		return nil, failure
	}
	added, refusals, failure := s.changeSessions(ctx, current.request, rights)
	index.queueSessions(&s.queue, s.listDueSessions(s.interval.Earliest), mayExtend)
	current.endCount = index.queueSessions(&s.queue, added, mayShorten)
	return refusals, failure
}
