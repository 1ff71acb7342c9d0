package rpc

import (
	"context"

	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/codec"
	"polaris.example/grantd/internal/wire"
)

// Call is the state of one unary call. Its buffers are pooled rather
// than kept per connection, so that an idle connection holds none.
type Call struct {
	// Request is Body, or a buffer that belongs to the transport.
	Request        []byte
	Body, Response []byte
	// MaxResponseBytes, unless 0, is the largest response to a write that the client accepts.
	MaxResponseBytes int
	// Admission is valid from Invoke until Release.
	Admission admission.Request
	format    codec.Format
	// The strings in batch may point into Request. Its Caller is that of the call.
	batch protocol.CheckBatch
}

// NewCall returns an empty Call. End it with Release.
func NewCall(caller *wire.Caller, format codec.Format) *Call {
	c := callPool.Get().(*Call)
	c.batch.Caller, c.format = caller, format
	return c
}

// Release ends the use of c and of its buffers.
func (c *Call) Release() {
	c.Admission.Finish()
	if max(cap(c.Body), cap(c.Response)) > maxPooledBytes {
		return
	}
	clear(c.batch.Checks)
	*c = Call{Body: c.Body[:0], Response: c.Response[:0], batch: protocol.CheckBatch{Checks: c.batch.Checks[:0]}}
	callPool.Put(c)
}

// startCodecStep starts a step for decoding or encoding byteCount bytes.
func startCodecStep(ctx context.Context, request *admission.Request, format codec.Format, byteCount int) *apierror.Error {
	if _, isJSON := format.(codec.JSON); isJSON {
		byteCount *= codec.JSONCostFactor
	}
	return request.StartStepForBytes(ctx, byteCount)
}

// chargeFormat returns format with decoders that charge request for what they allocate.
func chargeFormat(ctx context.Context, request *admission.Request, format codec.Format) codec.Format {
	return format.WithReserver(func(byteCount int) *apierror.Error { return request.ReserveDerivedMemory(ctx, byteCount) })
}

// DecodeCharged fills message from data in a step of request, which it charges for the decoded form.
func DecodeCharged(
	ctx context.Context,
	request *admission.Request,
	format codec.Format,
	data []byte,
	message proto.Message,
) *apierror.Error {
	if err := startCodecStep(ctx, request, format, len(data)); err != nil {
		return err
	}
	defer request.EndStep()
	return chargeFormat(ctx, request, format).Decode(data, message)
}
