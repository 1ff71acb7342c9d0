package grpcapi

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/codec"
	"polaris.example/grantd/internal/server/rpc"
)

const (
	// messageHeaderBytes holds the compression flag and the size.
	messageHeaderBytes = 5
	readChunkBytes     = 1 << 20
	// uploadTimeout limits receiving a large message, so that a stalled one does not keep its memory.
	uploadTimeout = time.Minute
)

// messageSource is the part of gRPC's transport stream from which RecvMsg reads. RecvMsg
// itself buffers a whole message before a handler can learn its size.
type messageSource interface {
	ReadMessageHeader(header []byte) error
	Read(byteCount int) (mem.BufferSlice, error)
	Context() context.Context
}

// messageReceiver reads the messages of one call.
type messageReceiver struct {
	source   messageSource
	stream   *openStream
	maxBytes int
	header   [messageHeaderBytes]byte
	message  mem.Buffer
}

func newMessageReceiver(ctx context.Context, maxBytes int) *messageReceiver {
	return &messageReceiver{
		source: grpc.ServerTransportStreamFromContext(ctx).(messageSource), stream: findOpenStream(ctx), maxBytes: maxBytes,
	}
}

func (r *messageReceiver) freeMessage() {
	if r.message != nil {
		r.message.Free()
		r.message = nil
	}
}

// ReceiveMessage implements check.Transport.
func (r *messageReceiver) ReceiveMessage(reserveMemory func(int) *apierror.Error) ([]byte, error) {
	r.freeMessage()
	if err := r.source.ReadMessageHeader(r.header[:]); errors.Is(err, io.EOF) {
		return nil, io.EOF
	} else if err != nil {
		return nil, convertReadError(err)
	}
	byteCount := int(binary.BigEndian.Uint32(r.header[1:]))
	if byteCount > r.maxBytes {
		return nil, rpc.NewRequestSizeError(r.maxBytes)
	} else if r.header[0] != 0 {
		return r.receiveCompressed(byteCount, reserveMemory)
	}
	if err := reserveMemory(byteCount); err != nil {
		return nil, err
	}
	return r.readMessage(byteCount)
}

// readMessage returns the next byteCount bytes, which are valid until freeMessage.
func (r *messageReceiver) readMessage(byteCount int) ([]byte, error) {
	r.stream.consumeMessage(byteCount)
	if byteCount > admission.MaxSmallBytes {
		defer time.AfterFunc(uploadTimeout, func() { _ = getConnection(r.source.Context()).socket.Close() }).Stop()
	}
	if byteCount > readChunkBytes {
		return r.readChunks(byteCount)
	}
	parts, err := r.source.Read(byteCount)
	if err != nil {
		return nil, convertReadError(err)
	}
	defer parts.Free()
	r.message = parts.MaterializeToBuffer(messagePool)
	return r.message.ReadOnlyData(), nil
}

// readChunks holds a large message only once. It also avoids messagePool, which clears
// a buffer without a preemption point, and so delays every stop of the world.
func (r *messageReceiver) readChunks(byteCount int) ([]byte, error) {
	buffer := largeMessagePool.Get(byteCount)
	r.message = mem.NewBuffer(buffer, &largeMessagePool)
	message := *buffer
	for chunk := range slices.Chunk(message, readChunkBytes) {
		parts, err := r.source.Read(len(chunk))
		if err != nil {
			return nil, convertReadError(err)
		}
		parts.CopyTo(chunk)
		parts.Free()
	}
	return message, nil
}

func convertReadError(err error) error {
	if _, hasStatus := status.FromError(err); hasStatus {
		return err
	} else if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return apierror.NewInvalid("body", "the call ended within a message")
	}
	return status.Error(codes.Canceled, err.Error())
}

// receiveChargedMessage returns the next message, and charges request for it and for the call's headers.
func (r *messageReceiver) receiveChargedMessage(ctx context.Context, request *admission.Request) ([]byte, error) {
	if err := r.stream.chargeHead(request); err != nil {
		return nil, err
	}
	data, err := r.ReceiveMessage(func(byteCount int) *apierror.Error { return request.ReserveMemory(ctx, byteCount, true) })
	r.stream.limitCharge()
	return data, err
}

// receiveRequest returns the one message of a call, and charges request for it.
func (r *messageReceiver) receiveRequest(ctx context.Context, request *admission.Request) ([]byte, *apierror.Error) {
	r.stream.startTransfer()
	data, err := r.receiveChargedMessage(ctx, request)
	if errors.Is(err, io.EOF) {
		return nil, apierror.NewInvalid("body", "the call has no request message")
	}
	return data, apierror.From(err)
}

// RawMessage receives the encoding of a request, for an added service that decodes it by itself.
type RawMessage []byte

// decodeMessage is RecvMsg for an added service. The admission.Request in ctx is charged for the latest message.
func decodeMessage(ctx context.Context, message any) error {
	return decodeLimitedMessage(ctx, message, rpc.MaxBatchRequestBytes)
}

func decodeLimitedMessage(ctx context.Context, message any, maxBytes int) error {
	request, receiver := admission.FindRequest(ctx), newMessageReceiver(ctx, maxBytes)
	defer receiver.freeMessage()
	request.ReleaseMemory()
	data, err := receiver.receiveChargedMessage(ctx, request)
	if err != nil {
		return err
	}
	if raw, isRaw := message.(*RawMessage); isRaw {
		*raw = bytes.Clone(data)
	} else if err := rpc.DecodeCharged(ctx, request, codec.Protobuf{}, data, message.(proto.Message)); err != nil {
		return err
	}
	return nil
}

// decodeAnonymousMessage is decodeMessage for a service that needs no credential. It reserves no memory, so that
// such calls cannot displace those of callers. Their bytes count toward the connection's maxUnchargedBytes.
func decodeAnonymousMessage(ctx context.Context, message any) error {
	const maxMessageBytes = 4 << 10
	if !getConnection(ctx).socket.IsAnonymous() {
		return decodeLimitedMessage(ctx, message, maxMessageBytes)
	}
	receiver := newMessageReceiver(ctx, maxMessageBytes)
	defer receiver.freeMessage()
	data, err := receiver.ReceiveMessage(func(int) *apierror.Error { return nil })
	if err != nil {
		return err
	}
	if err := (codec.Protobuf{}).Decode(data, message.(proto.Message)); err != nil {
		return err
	}
	return nil
}
