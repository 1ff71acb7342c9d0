package grpcapi

import (
	"context"
	"time"

	"google.golang.org/grpc"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/base/panics"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/server/check"
)

// ErrorEncoder is implemented by an added service whose unary methods report every
// failure in a response message, including a refusal of the caller or of overload.
type ErrorEncoder interface {
	EncodeError(err *apierror.Error) (response any)
}

// getErrorEncoderTimeout returns how long an ErrorEncoder may work. The rest of callTimeout is for its response to reach the client.
func getErrorEncoderTimeout(callTimeout time.Duration) time.Duration {
	return callTimeout - callTimeout/4
}

// RegisterService adds a gRPC service, such as an adapter. Its handlers run only
// for authenticated callers, which GetCaller returns. Call it before Serve.
func (s *Server) RegisterService(description *grpc.ServiceDesc, implementation any) {
	s.registerWrappedService(description, implementation, decodeMessage, func(ctx context.Context, handler func(context.Context) error) error {
		return s.runHandler(ctx, admission.Check, handler)
	})
}

// runHandler is rpc.API.RunHandler for a call that stays charged until its stream is closed.
func (s *Server) runHandler(ctx context.Context, class admission.Class, handler func(context.Context) error) error {
	stream := findOpenStream(ctx)
	defer stream.endHandler()
	return s.api.Metrics.ReportError(s.api.RunHandler(ctx, getCredentials(ctx), class, func(ctx context.Context) error {
		err := handler(ctx)
		stream.takeRequest(admission.FindRequest(ctx), apierror.From(err))
		return err
	}))
}

// messageDecoder receives the next message of the call with ctx.
type messageDecoder func(ctx context.Context, message any) error

// registerWrappedService adds a gRPC service whose handlers run inside runHandler.
func (s *Server) registerWrappedService(description *grpc.ServiceDesc, implementation any, decodeMessage messageDecoder,
	runHandler func(ctx context.Context, handler func(context.Context) error) error,
) {
	errorEncoder, encodesErrors := implementation.(ErrorEncoder)
	checkCodec, isCheckService := implementation.(CheckCodec)
	wrapped := *description
	wrapped.Methods, wrapped.Streams = nil, nil
	for _, original := range description.Methods {
		unary := original
		unary.Handler = func(service any, ctx context.Context, _ func(any) error, _ grpc.UnaryServerInterceptor) (response any, err error) {
			if deadline, hasDeadline := ctx.Deadline(); hasDeadline && encodesErrors {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, getErrorEncoderTimeout(time.Until(deadline)))
				defer cancel()
			}
			stream := findOpenStream(ctx)
			stream.startTransfer()
			defer stream.startTransfer()
			err = runHandler(ctx, func(ctx context.Context) error {
				response, err = original.Handler(service, ctx, func(message any) error { return decodeMessage(ctx, message) }, nil)
				return err
			})
			if encodesErrors && err != nil {
				return errorEncoder.EncodeError(apierror.From(err)), nil
			}
			return response, err
		}
		wrapped.Methods = append(wrapped.Methods, unary)
		if path := "/" + description.ServiceName + "/" + unary.MethodName; isCheckService || path == healthpb.Health_Check_FullMethodName {
			s.loopMethods[path] = &loopMethod{checkCodec: checkCodec, handler: unary.Handler, service: implementation, encodesErrors: encodesErrors}
		}
	}
	for _, original := range description.Streams {
		streaming := original
		streaming.Handler = func(service any, stream grpc.ServerStream) error {
			defer findOpenStream(stream.Context()).startTransfer()
			return runHandler(stream.Context(), func(ctx context.Context) error {
				if caller := authn.FindCaller(ctx); caller != nil {
					endStreamWithToken(ctx, caller)
				}
				return original.Handler(service, callerStream{ServerStream: stream, ctx: ctx, decodeMessage: decodeMessage})
			})
		}
		wrapped.Streams = append(wrapped.Streams, streaming)
	}
	s.grpcServer.RegisterService(&wrapped, implementation)
}

// GetServiceInfo lists the gRPC services, for reflection.
func (s *Server) GetServiceInfo() map[string]grpc.ServiceInfo { return s.grpcServer.GetServiceInfo() }

// callerStream is a stream whose context holds the caller and the admission.Request.
type callerStream struct {
	grpc.ServerStream
	ctx           context.Context
	decodeMessage messageDecoder
}

func (s callerStream) Context() context.Context { return s.ctx }

func (s callerStream) RecvMsg(message any) error { return s.decodeMessage(s.ctx, message) }

func (s callerStream) SendMsg(message any) error {
	if err := findOpenStream(s.ctx).chargeResponse(admission.FindRequest(s.ctx), proto.Size(message.(proto.Message))); err != nil {
		return err
	}
	return s.ServerStream.SendMsg(message)
}

// anonymousServices registers gRPC services that need no credential.
type anonymousServices struct{ server *Server }

func (a anonymousServices) RegisterService(description *grpc.ServiceDesc, implementation any) {
	a.server.registerWrappedService(description, implementation, decodeAnonymousMessage, a.runHandler)
}

func (a anonymousServices) runHandler(ctx context.Context, handler func(context.Context) error) (err error) {
	defer panics.ContainPanic(a.server.api.Checks.Logger, func() { err = check.ErrPanicked })
	socket, stream := getConnection(ctx).socket, findOpenStream(ctx)
	defer stream.endHandler()
	request, overloadError := a.server.api.Admission.StartRequest(socket.GetSubject(), admission.Urgent)
	defer request.Finish()
	if overloadError != nil {
		return overloadError
	}
	err = socket.RunAnonymousCall(func() error { return handler(admission.WithRequest(ctx, &request)) })
	if !socket.IsAnonymous() {
		stream.takeRequest(&request, apierror.From(err))
	}
	return err
}
