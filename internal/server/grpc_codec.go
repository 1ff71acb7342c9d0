package server

import (
	"fmt"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"polaris.example/grantd/internal/server/codec"
)

// grpcCodec passes the API's messages through as a mem.Buffer, which the receiver
// frees. The handlers decode them, because gRPC reports any error of a codec as
// INTERNAL. The messages of other services are encoded here.
type grpcCodec struct{}

func (grpcCodec) Name() string { return "proto" }

func (grpcCodec) Marshal(value any) (mem.BufferSlice, error) {
	switch message := value.(type) {
	case mem.Buffer:
		return mem.BufferSlice{message}, nil
	case proto.Message:
		data, err := codec.Protobuf{}.Append(nil, message)
		return mem.BufferSlice{mem.SliceBuffer(data)}, err
	default:
		return nil, fmt.Errorf("cannot encode a value of type %T", value)
	}
}

func (grpcCodec) Unmarshal(data mem.BufferSlice, value any) error {
	switch message := value.(type) {
	case *mem.Buffer:
		*message = data.MaterializeToBuffer(mem.DefaultBufferPool())
		return nil
	case proto.Message:
		return codec.UnmarshalProtobuf(data.Materialize(), message)
	default:
		return fmt.Errorf("cannot decode a value of type %T", value)
	}
}
