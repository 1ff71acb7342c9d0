package client

import (
	"fmt"
	"slices"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	pb "polaris.example/grantd/api/grantdv1"
)

// The field numbers of CheckStreamRequest.checks and CheckStreamResponse.results.
const (
	checksField  protowire.Number = 2
	resultsField protowire.Number = 1
	contextField protowire.Number = 5
)

// codec is the protobuf codec without reflection. It passes a mem.Buffer through
// as an encoded message.
type codec struct{}

func (codec) Name() string { return "proto" }

func (codec) Marshal(value any) (mem.BufferSlice, error) {
	switch value := value.(type) {
	case mem.Buffer:
		return mem.BufferSlice{value}, nil
	case interface{ MarshalVT() ([]byte, error) }:
		data, err := value.MarshalVT()
		return mem.BufferSlice{mem.SliceBuffer(data)}, err
	default:
		return nil, fmt.Errorf("cannot marshal %T", value)
	}
}

func (codec) Unmarshal(data mem.BufferSlice, value any) error {
	message, isMessage := value.(interface{ UnmarshalVT([]byte) error })
	if !isMessage {
		return fmt.Errorf("cannot unmarshal %T", value)
	}
	buffer := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer buffer.Free()
	return message.UnmarshalVT(buffer.ReadOnlyData())
}

// sizedMessage is a generated message that can be encoded in place.
type sizedMessage interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// appendCheck appends one element of CheckStreamRequest.checks to payload.
// Protobuf merges concatenated fields, so a message can be built a check at a time.
func appendCheck(payload []byte, request *pb.CheckRequest, encodedContext []byte) []byte {
	payload = protowire.AppendTag(payload, checksField, protowire.BytesType)
	if len(encodedContext) == 0 {
		return appendMessage(protowire.AppendVarint(payload, uint64(request.SizeVT())), request)
	}
	size := request.SizeVT() + protowire.SizeTag(contextField) + protowire.SizeBytes(len(encodedContext))
	payload = appendMessage(protowire.AppendVarint(payload, uint64(size)), request)
	return protowire.AppendBytes(protowire.AppendTag(payload, contextField, protowire.BytesType), encodedContext)
}

func appendMessage(payload []byte, message sizedMessage) []byte {
	start, size := len(payload), message.SizeVT()
	payload = slices.Grow(payload, size)[:start+size]
	// The generated encoders fail only for a missing required field, and proto3 has none.
	_, _ = message.MarshalToSizedBufferVT(payload[start:])
	return payload
}

// streamResponse decodes a CheckStreamResponse into storage that is reused, where
// the generated decoder would allocate every result.
type streamResponse struct {
	// header has every field except the results.
	header  pb.CheckStreamResponse
	results []pb.CheckStreamResult
}

func (r *streamResponse) UnmarshalVT(data []byte) error {
	r.header = pb.CheckStreamResponse{}
	r.results = r.results[:0]
	for len(data) > 0 {
		number, wireType, fieldSize := protowire.ConsumeField(data)
		if fieldSize < 0 {
			return protowire.ParseError(fieldSize)
		}
		if err := r.decodeField(number, wireType, data[:fieldSize]); err != nil {
			return err
		}
		data = data[fieldSize:]
	}
	return nil
}

func (r *streamResponse) decodeField(number protowire.Number, wireType protowire.Type, field []byte) error {
	if number != resultsField || wireType != protowire.BytesType {
		return r.header.UnmarshalVT(field)
	}
	_, _, tagSize := protowire.ConsumeTag(field)
	encodedResult, _ := protowire.ConsumeBytes(field[tagSize:])
	r.results = append(r.results, pb.CheckStreamResult{})
	return r.results[len(r.results)-1].UnmarshalVT(encodedResult)
}

// isHeartbeatAnswer reports whether the response is empty, or carries only the
// replica's readiness error under the ID 0.
func (r *streamResponse) isHeartbeatAnswer() bool {
	if len(r.results) == 0 {
		return len(r.header.ExpensiveIds) == 0
	}
	return r.results[0].GetId() == 0
}
