package testserver

import (
	"context"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/wire"
)

// The methods in this file call the server in this process, by default as its admin. They need no Serve.

// BatchWrite runs writes, which need no operation IDs.
func (s *Server) BatchWrite(ctx context.Context, request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
	return s.NewWriter(adminSubject, nil).BatchWrite(ctx, request)
}

// Writer writes to a Server as any caller.
type Writer struct {
	server *Server
	caller *wire.Caller
}

// NewWriter returns a Writer whose credential has subject and groups.
func (s *Server) NewWriter(subject string, groups []string) Writer {
	return Writer{s, newCaller(subject, groups)}
}

// BatchWrite runs writes, which need no operation IDs.
func (w Writer) BatchWrite(ctx context.Context, request *pb.BatchWriteRequest) (*pb.BatchWriteResponse, error) {
	response, err := w.server.backend.CallMethod(authn.WithCaller(ctx, w.caller), pb.PermissionService_BatchWrite_FullMethodName, request)
	batch, _ := response.(*pb.BatchWriteResponse)
	return batch, err
}

// Explain decides a check, and lists the grants that were considered.
func (s *Server) Explain(ctx context.Context, request *pb.CheckRequest) (*pb.ExplainResponse, error) {
	ctx = authn.WithCaller(ctx, newCaller(adminSubject, nil))
	response, err := s.backend.CallMethod(ctx, pb.PermissionService_Explain_FullMethodName, request)
	explanation, _ := response.(*pb.ExplainResponse)
	return explanation, err
}

// AdvanceTime moves the server's time forward.
func (s *Server) AdvanceTime(duration time.Duration) error {
	_, err := s.replica.advanceTime(duration)
	return err
}
