package server

import (
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
)

func (s *Server) newCheckStreamHandler() grpc.StreamHandler {
	return func(_ any, stream grpc.ServerStream) error {
		transport := &grpcTransport{stream: stream}
		defer transport.freeMessage()
		return s.reportGRPCError(s.serveCheckStream(stream.Context(), transport, s.getGRPCCredentials(stream.Context())))
	}
}

// grpcTransport is a CheckStream call.
type grpcTransport struct {
	stream  grpc.ServerStream
	message mem.Buffer
}

func (t *grpcTransport) freeMessage() {
	if t.message != nil {
		t.message.Free()
		t.message = nil
	}
}

func (t *grpcTransport) receiveMessage() ([]byte, error) {
	t.freeMessage()
	if err := t.stream.RecvMsg(&t.message); err != nil {
		return nil, err
	}
	return t.message.ReadOnlyData(), nil
}

func (t *grpcTransport) sendMessage(message []byte) {
	_ = t.stream.SendMsg(mem.Copy(message, messagePool))
}
