package middleware

import (
	"context"

	"google.golang.org/grpc"

	"polaris.example/grantd/client"
)

// GRPCMapping returns the query that must be allowed for a call. fullMethod has the form
// /package.Service/Method. request is nil for a stream. Any error refuses the call.
type GRPCMapping func(ctx context.Context, fullMethod string, request any) (client.Query, error)

// NewUnaryInterceptor returns an interceptor that runs the handler only for allowed calls.
func NewUnaryInterceptor(checker Checker, mapCall GRPCMapping) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		query, err := mapCall(ctx, info.FullMethod, request)
		ctx, refusal := authorizeQuery(ctx, checker, query, err)
		if refusal != nil {
			return nil, refusal
		}
		return handler(ctx, request)
	}
}

// NewStreamInterceptor returns an interceptor that checks a stream when it opens, and
// again for each message in either direction, so that a stream does not outlive its grant.
func NewStreamInterceptor(checker Checker, mapCall GRPCMapping) grpc.StreamServerInterceptor {
	return func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
		query, err := mapCall(stream.Context(), info.FullMethod, nil)
		ctx, refusal := authorizeQuery(stream.Context(), checker, query, err)
		if refusal != nil {
			return refusal
		}
		return handler(service, &checkedStream{ServerStream: stream, ctx: ctx, checker: checker, query: query})
	}
}

type checkedStream struct {
	grpc.ServerStream
	ctx     context.Context
	checker Checker
	query   client.Query
}

func (s *checkedStream) Context() context.Context { return s.ctx }

func (s *checkedStream) SendMsg(message any) error {
	if err := s.repeatCheck(); err != nil {
		return err
	}
	return s.ServerStream.SendMsg(message)
}

// RecvMsg checks after the message has arrived, because the wait for it is unbounded.
func (s *checkedStream) RecvMsg(message any) error {
	if err := s.ServerStream.RecvMsg(message); err != nil {
		return err
	}
	return s.repeatCheck()
}

func (s *checkedStream) repeatCheck() error {
	if _, refusal := authorizeQuery(s.ctx, s.checker, s.query, nil); refusal != nil {
		return refusal
	}
	return nil
}
