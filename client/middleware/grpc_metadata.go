package middleware

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// guardedCallContext is a session in which grpc.SetHeader, grpc.SendHeader and grpc.SetTrailer fail once the access has ended.
// Until then it returns gRPC's own stream, because grpc.SetSendCompressor accepts no other type.
type guardedCallContext struct{ context.Context }

func (c guardedCallContext) Value(key any) any {
	value := c.Context.Value(key)
	if stream, isStream := value.(grpc.ServerTransportStream); isStream {
		if refusal := findRefusal(c.Context); refusal != nil {
			return refusedTransportStream{stream, refusal}
		}
	}
	return value
}

type refusedTransportStream struct {
	grpc.ServerTransportStream
	refusal error
}

func (s refusedTransportStream) SetHeader(metadata.MD) error { return s.refusal }

func (s refusedTransportStream) SendHeader(metadata.MD) error { return s.refusal }

func (s refusedTransportStream) SetTrailer(metadata.MD) error { return s.refusal }
