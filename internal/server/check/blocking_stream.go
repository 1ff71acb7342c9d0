package check

import (
	"context"
	"errors"
	"io"
	"sync"

	"polaris.example/grantd/internal/base/panics"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/server/eventloop"
)

// Transport carries the messages of a check stream that no event loop can drive.
type Transport interface {
	// ReceiveMessage returns a message that is valid until the next call, or io.EOF
	// if the client has sent its last one and awaits the remaining results.
	// It passes the size to reserveMemory before it reads the message.
	ReceiveMessage(reserveMemory func(byteCount int) *apierror.Error) ([]byte, error)
	// SendMessage blocks while the client does not read. ReceiveMessage reports a failure.
	SendMessage(message []byte)
}

// blockingStream drives a Stream from goroutines. Whoever holds its mutex is the owner's thread.
type blockingStream struct {
	ctx       context.Context
	transport Transport
	mutex     sync.Mutex
	// taskEnded is signaled after each posted function.
	taskEnded sync.Cond
	stream    *Stream
	// steps is the request in which a message of several slices gets its processor time.
	steps admission.Request
}

// ServeStream answers the messages of transport until the client or an error ends the stream.
func (p *Pipeline) ServeStream(ctx context.Context, transport Transport, credentials authn.Credentials) (err *apierror.Error) {
	defer panics.ContainPanic(p.Logger, func() { err = ErrPanicked })
	session, err := p.StartSession(ctx, credentials)
	defer session.Finish()
	if err != nil {
		return err
	}
	reserveMemory := func(byteCount int) *apierror.Error { return session.ReserveMemory(ctx, byteCount, true) }
	s := &blockingStream{ctx: ctx, transport: transport}
	s.taskEnded.L, s.stream = &s.mutex, p.NewStream(s)
	defer s.waitForPendingChecks()

	for p.GetShutdownError() == nil {
		message, err := transport.ReceiveMessage(reserveMemory)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return apierror.From(err)
		}
		if err := s.answerMessage(credentials, message); err != nil {
			return err
		}
		session.ReleaseMemory()
	}
	return p.GetShutdownError()
}

// StartSession identifies and admits the caller of a new stream. The result must be finished, also after an error.
func (p *Pipeline) StartSession(ctx context.Context, credentials authn.Credentials) (admission.Request, *apierror.Error) {
	caller, err := credentials.IdentifyCaller(ctx)
	if err != nil {
		return admission.Request{}, err
	}
	return p.AdmitCaller(ctx, caller, admission.Session)
}

func (s *blockingStream) answerMessage(credentials authn.Credentials, message []byte) *apierror.Error {
	readyAt := eventloop.ReadClock()
	caller, err := credentials.IdentifyCaller(s.ctx)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.stream.StartMessage(caller, message, readyAt); err != nil {
		return err
	}
	needsSteps := s.stream.remainingCount > maxUnscheduledCheckCount
	if needsSteps {
		s.steps, _ = s.stream.pipeline.Admission.StartRequest(caller.GetSubject(), admission.Check) // The session covers its memory.
		defer s.steps.Finish()
	}
	for s.stream.HasMessage() {
		if needsSteps {
			if err := s.steps.StartStep(s.ctx); err != nil {
				return err
			}
		}
		message = s.stream.AnswerSlice(message)
	}
	return nil
}

func (s *blockingStream) waitForPendingChecks() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.stream.HasPendingChecks() {
		s.taskEnded.Wait()
	}
}

func (s *blockingStream) GetContext() context.Context { return s.ctx }

func (s *blockingStream) Post(run func()) {
	go func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		run()
		s.taskEnded.Signal()
	}()
}

func (s *blockingStream) SendMessage(message []byte) {
	s.steps.EndStep()
	s.transport.SendMessage(message)
}
