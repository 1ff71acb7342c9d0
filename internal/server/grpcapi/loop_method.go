package grpcapi

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/server/eventloop"
)

// maxHandlerCount limits the goroutines of a connection on a loop. Beyond it, grpc-go's paced reader takes over.
const maxHandlerCount = 64

// CheckCodec is implemented by an added service whose unary calls are each one check. An event loop then answers them.
type CheckCodec interface {
	// DecodeCheck appends one validated check, whose strings may point into data. After an error, the service's handler gets the call.
	DecodeCheck(data []byte, checks []protocol.Check) ([]protocol.Check, *apierror.Error)
	// AppendCheck appends the response. Only an ErrorEncoder gets a check that has failed.
	AppendCheck(buffer []byte, check *protocol.Check) []byte
}

// loopMethod is a unary method that leaves a connection on its loop. It must be safe to repeat.
type loopMethod struct {
	// checkCodec may be nil.
	checkCodec CheckCodec
	// handler and service are those that grpc-go has.
	handler       grpc.MethodHandler
	service       any
	encodesErrors bool
}

// startCall answers a valid check of a verified caller on the loop, and passes any other call to its handler.
func (c *loopConnection) startCall(call *loopCall) {
	// Until its first check, a connection has the best rank, because it may be about to send a revocation.
	if call.method.checkCodec != nil || call.path == pb.PermissionService_BatchCheck_FullMethodName {
		c.SetRank(c.socket.GetRank())
	}
	if call.caller == nil || call.method.checkCodec == nil {
		c.startHandler(call)
		return
	}
	batch, pipeline := &call.batch, c.server.api.Checks
	checks, err := call.method.checkCodec.DecodeCheck(call.request[messageHeaderBytes:], batch.Checks)
	batch.Caller, batch.Checks = call.caller, checks
	if err != nil {
		c.startHandler(call)
		return
	}
	if !pipeline.StartChecks(batch) {
		timeout := call.timeout
		if call.method.encodesErrors {
			timeout = getErrorEncoderTimeout(timeout)
		}
		call.startWait(timeout)
		if err = c.chargeWait(call); err == nil {
			err = pipeline.ContinueChecks(call, batch, call.finishCheck)
		}
		if err == nil {
			return
		}
		call.endWait()
		batch.Fail(err)
	}
	pipeline.RecordChecks(batch)
	c.sendCheck(call, &checks[0])
}

func (call *loopCall) finishCheck(decided []protocol.Check) {
	if call.endWait() {
		call.connection.sendCheck(call, &decided[0])
	}
}

func (c *loopConnection) sendCheck(call *loopCall, check *protocol.Check) {
	c.server.checkDuration.Observe((eventloop.ReadClock() - call.startedAt).Seconds())
	if check.Err != nil && !call.method.encodesErrors {
		c.sendError(call, check.Err)
	} else {
		c.sendResponse(call, call.method.checkCodec.AppendCheck(call.beginResponse(), check))
	}
}

// startWait gives call a context. A timeout of 0 is none.
func (call *loopCall) startWait(timeout time.Duration) {
	// The end of the connection cancels each of its calls.
	call.ctx = &callContext{}
	if timeout != 0 {
		call.ctx.deadline = time.Now().Add(call.startedAt + timeout - eventloop.ReadClock())
	}
}

// endWait reports whether the loop must still answer call.
func (call *loopCall) endWait() bool {
	call.ctx.endWithError(context.Canceled)
	call.ctx = nil
	return call.connection.calls[call.streamID] == call
}

// GetContext implements check.Owner.
func (call *loopCall) GetContext() context.Context { return call.ctx }

// Post implements check.Owner.
func (call *loopCall) Post(run func()) { call.connection.Post(run) }

// startHandler runs the handler of call on a goroutine, with the context that grpc-go would give it.
func (c *loopConnection) startHandler(call *loopCall) {
	if c.handlerCount == maxHandlerCount || c.chargeWait(call) != nil {
		c.handOver()
		return
	}
	c.handlerCount++
	call.startWait(call.timeout)
	go func() {
		response, err := call.runHandler()
		c.Post(func() {
			c.handlerCount--
			isOpen := call.endWait()
			if isOpen && err != nil {
				c.sendError(call, err)
			} else if isOpen {
				c.sendResponse(call, response)
			}
		})
	}()
}

func (call *loopCall) runHandler() (response []byte, err error) {
	ctx := peer.NewContext(call.ctx, &peer.Peer{AuthInfo: &connection{socket: call.connection.socket, lifetime: call.ctx}})
	ctx = metadata.NewIncomingContext(ctx, metadata.Pairs("authorization", call.authorization))
	ctx = grpc.NewContextWithServerTransportStream(ctx, &bufferedSource{ctx: ctx, request: call.request})
	message, err := call.method.handler(call.method.service, ctx, nil, nil)
	if err != nil {
		return nil, err
	}
	encoded, err := grpcCodec{}.Marshal(message)
	defer encoded.Free()
	return append(call.beginResponse(), encoded.Materialize()...), err
}

// bufferedSource is the messageSource of a request that is one complete message.
type bufferedSource struct {
	// ServerTransportStream is nil, because no loopMethod sets headers or trailers.
	grpc.ServerTransportStream
	ctx     context.Context
	request []byte
}

func (s *bufferedSource) Context() context.Context { return s.ctx }

func (s *bufferedSource) ReadMessageHeader(header []byte) error {
	copy(header, s.request)
	return nil
}

func (s *bufferedSource) Read(byteCount int) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(s.request[messageHeaderBytes:][:byteCount])}, nil
}
