package middleware

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/client"
)

// uncertainCheckInterval is well below the usual width of a decision interval.
const uncertainCheckInterval = 10 * time.Millisecond

// GRPCMapping returns the query that must be allowed for a call. fullMethod has the form
// /package.Service/Method. request is nil for a stream. Any error refuses the call.
type GRPCMapping func(ctx context.Context, fullMethod string, request any) (client.Query, error)

// NewUnaryInterceptor returns an interceptor that runs the handler only for allowed calls.
func NewUnaryInterceptor(checker Checker, mapCall GRPCMapping) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		query, err := mapCall(ctx, info.FullMethod, request)
		ctx, cancel, refusal := startSession(ctx, ctx, checker, query, err)
		if refusal != nil {
			return nil, refusal
		}
		defer cancel()
		response, err := handler(guardedCallContext{ctx}, request)
		if refusal := findRefusal(ctx); refusal != nil {
			return nil, refusal
		}
		return response, err
	}
}

// NewStreamInterceptor returns an interceptor that checks a stream when it opens, and
// again for each message in either direction. The stream's context ends with its access.
func NewStreamInterceptor(checker Checker, mapCall GRPCMapping) grpc.StreamServerInterceptor {
	return func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		query, err := mapCall(stream.Context(), info.FullMethod, nil)
		ctx, cancel, refusal := startSession(stream.Context(), stream.Context(), checker, query, err)
		if refusal != nil {
			return refusal
		}
		defer cancel()
		checked := &checkedStream{ServerStream: stream, ctx: guardedCallContext{ctx}, checker: checker, query: query}
		err = handler(service, checked)
		// A handler that stops early without an error must not make a truncated stream look complete.
		if refusal := checked.findRefusal(); refusal != nil {
			return refusal
		}
		return err
	}
}

type transferResult struct {
	err        error
	panicValue any
}

type checkedStream struct {
	grpc.ServerStream
	ctx     context.Context
	checker Checker
	query   client.Query
	// refusal is the first failure of a check. It fails every later message, so that the stream has no gap.
	refusal atomic.Pointer[client.Error]
}

func (s *checkedStream) Context() context.Context { return s.ctx }

func (s *checkedStream) findRefusal() *client.Error {
	return cmp.Or(findRefusal(s.ctx), s.refusal.Load())
}

func (s *checkedStream) SetHeader(header metadata.MD) error {
	if refusal := s.findRefusal(); refusal != nil {
		return refusal
	}
	return s.ServerStream.SetHeader(header)
}

func (s *checkedStream) SendHeader(header metadata.MD) error {
	if refusal := s.findRefusal(); refusal != nil {
		return refusal
	}
	return s.ServerStream.SendHeader(header)
}

func (s *checkedStream) SetTrailer(trailer metadata.MD) {
	if s.findRefusal() == nil {
		s.ServerStream.SetTrailer(trailer)
	}
}

// SendMsg returns when the session ends, also while flow control blocks it, unless message is for a codec other than protobuf.
func (s *checkedStream) SendMsg(message any) error {
	if err := s.repeatCheck(); err != nil {
		return err
	}
	if original, canCopy := message.(proto.Message); canCopy {
		// The send can still be pending when the handler changes its message.
		return s.transferInSession(s.ServerStream.SendMsg, proto.Clone(original))
	}
	err := s.ServerStream.SendMsg(message)
	if refusal := findRefusal(s.ctx); refusal != nil {
		return refusal
	}
	return err
}

// RecvMsg checks after the message has arrived, because the wait for it is unbounded.
// After an error, message must not be used: a receive stays pending until the handler returns.
func (s *checkedStream) RecvMsg(message any) error {
	if err := s.transferInSession(s.ServerStream.RecvMsg, message); err != nil {
		return err
	}
	return s.repeatCheck()
}

// transferInSession returns the result of transfer, or an error as soon as the session has ended.
func (s *checkedStream) transferInSession(transfer func(message any) error, message any) error {
	results := make(chan transferResult, 1)
	if s.ctx.Err() == nil {
		go func() {
			var result transferResult
			defer func() {
				result.panicValue = recover()
				results <- result
			}()
			result.err = transfer(message)
		}()
	}
	select {
	case result := <-results:
		if result.panicValue != nil {
			panic(result.panicValue) // The service's own recovery covers only the handler's goroutine.
		}
		return result.err
	case <-s.ctx.Done():
		if refusal := findRefusal(s.ctx); refusal != nil {
			return refusal
		}
		return status.FromContextError(s.ctx.Err()).Err()
	}
}

func (s *checkedStream) repeatCheck() error {
	if s.refusal.Load() == nil {
		s.refusal.CompareAndSwap(nil, s.waitForDecision())
	}
	if refusal := s.refusal.Load(); refusal != nil {
		return cmp.Or(findRefusal(s.ctx), refusal)
	}
	return nil
}

// waitForDecision repeats the check while its interval may contain a boundary at which the access continues. While one grant
// takes over from another, neither is certain. Between two memberships that a deny rule excepts, that rule denies.
func (s *checkedStream) waitForDecision() *client.Error {
	var ruleDenialLatest time.Time
	for {
		decision, refusal := authorizeQuery(s.ctx, s.checker, s.query)
		if decision.Reason == client.DeniedByRule && ruleDenialLatest.IsZero() {
			ruleDenialLatest = decision.Latest
		}
		isAtBoundary := decision.Reason == client.ValidityUncertain ||
			decision.Reason == client.DeniedByRule && decision.Earliest.Before(ruleDenialLatest)
		if !isAtBoundary || s.ctx.Err() != nil {
			return refusal
		}
		time.Sleep(uncertainCheckInterval)
	}
}
