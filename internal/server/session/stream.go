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

// maxHeldResponseCount is the number of unreleased responses at which a stream stops evaluating and reading.
const maxHeldResponseCount = 256

// heldResponse may be shown to the caller once requiredIndex is released. With err, it ends the stream.
type heldResponse struct {
	requiredIndex uint64
	response      *pb.SessionStreamResponse
	err           error
}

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
	// held are sent in order. isEnding is true if the last one ends the stream.
	held     []heldResponse
	isEnding bool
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
		// The stream keeps no version while it blocks, because a version keeps all later ones in memory.
		releasedIndex, replaced := s.follower.getReleasedIndex()
		if err = s.sendReleasedResponses(releasedIndex); err == nil {
			err = s.handleNextEvent(ctx, exchanges, replaced)
		}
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

// handleNextEvent waits until the stream can make progress. replaced is closed when more responses may be released.
func (s *stream) handleNextEvent(ctx context.Context, exchanges <-chan *exchange, replaced <-chan struct{}) error {
	var proved <-chan struct{}
	ready := s.queue.ready
	if len(s.held) == 0 {
		replaced = nil
	}
	switch {
	case s.isEnding || len(s.held) >= maxHeldResponseCount:
		exchanges, ready = nil, nil
	case s.current != nil && s.current.proof != nil:
		exchanges, proved = nil, s.current.proof.done
	case s.current != nil:
		exchanges = nil
	}
	select {
	case received := <-exchanges:
		return s.startExchange(received)
	case <-proved:
		return s.applyRequest(ctx)
	case <-ready:
		return s.evaluateSlice(ctx)
	case <-replaced:
		return nil
	case <-ctx.Done():
		if failure, isFailure := errors.AsType[*apierror.Error](context.Cause(ctx)); isFailure {
			return failure
		}
		return status.FromContextError(ctx.Err()).Err()
	}
}

func (s *stream) startExchange(received *exchange) error {
	switch count := len(received.request.GetRegistrations()); {
	case errors.Is(received.err, io.EOF) && len(s.held) > 0:
		s.holdResponse(heldResponse{err: io.EOF})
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

// applyRequest changes the registered sessions. It runs after the proof, because
// an older state could lack the grant that allows a session, or the caller's role.
func (s *stream) applyRequest(ctx context.Context) error {
	current, index := s.current, &s.follower.dependents
	if current.proof.failure != nil {
		return current.proof.failure
	}
	s.interval, current.proof = current.proof.interval, nil
	latest := s.follower.latest.Load()
	rights, isAuthorized := s.authorizeCaller(ctx, latest)
	if !isAuthorized {
		return nil
	}
	added, refusals, failure := s.changeSessions(ctx, current.request, rights)
	if failure != nil {
		return failure
	}
	if len(current.request.GetRegistrations()) > 0 {
		// An answer to a registration shows the caller's role.
		s.holdResponse(heldResponse{requiredIndex: latest.Summary.AccessChangedIndex, response: &pb.SessionStreamResponse{Updates: refusals}})
	}
	index.queueSessions(&s.queue, s.listDueSessions(s.interval.Earliest), mayExtend)
	current.endCount = index.queueSessions(&s.queue, added, mayShorten)
	return s.evaluateSlice(ctx)
}

func (s *stream) holdResponse(held heldResponse) {
	s.held, s.isEnding = append(s.held, held), held.err != nil
}

func (s *stream) sendReleasedResponses(releasedIndex uint64) error {
	for len(s.held) > 0 && s.held[0].requiredIndex <= releasedIndex {
		first := s.held[0]
		if s.held[0], s.held = (heldResponse{}), s.held[1:]; first.err != nil {
			return first.err
		}
		if len(first.response.GetUpdates()) == 0 && first.response.GetConfirmation() == nil {
			continue
		}
		if err := s.transport.Send(first.response); err != nil {
			return err
		}
	}
	return nil
}
