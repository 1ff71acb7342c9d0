// Package testserver serves the API from memory, for an application's tests, on any operating system.
//
// It has the transports, the methods, the check code and the state machine of a replica, and replaces only consensus,
// the clock and authentication. journal/decisions/other-systems.md has the alternatives.
package testserver

import (
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"net/http"
	"path"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/duration"
	"polaris.example/grantd/internal/base/operationid"
	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/model/writekind"
	"polaris.example/grantd/internal/server"
	"polaris.example/grantd/internal/server/adapter/registry"
	"polaris.example/grantd/internal/server/httpapi"
	"polaris.example/grantd/internal/server/service"
)

// tickInterval is that of the log entries by which watches and sessions learn of expiries.
const tickInterval = 100 * time.Millisecond

// Server is one test server with its own state and time.
type Server struct {
	replica *replica
	backend backend
	api     *server.Server
}

// New returns a Server without grants that is ready to Serve.
func New(logger *slog.Logger) (*Server, error) {
	r, err := newReplica()
	if err != nil {
		return nil, err
	}
	return newServer(r, logger)
}

func newServer(r *replica, logger *slog.Logger) (_ *Server, err error) {
	s := &Server{replica: r}
	options := server.Options{LoopCount: 1, IdentifySocket: identifyAdmin, VerifyToken: parseToken, Logger: logger}
	if s.api, err = server.NewWithFactory(options, func(parts service.Options) server.Backend {
		parts.Replica = r
		s.backend = backend{service.NewBackend(parts), r}
		return s.backend
	}); err != nil {
		return nil, err
	}
	registry.RegisterAdapters(s.api)
	s.api.HTTP.HandleHTTP(http.MethodPost, "/test/advance-time", s.serveAdvanceTime)
	return s, nil
}

// Serve serves both listeners without TLS until ctx ends, and closes them.
func (s *Server) Serve(ctx context.Context, grpcListener, httpListener net.Listener) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.api.Serve(ctx, grpcListener, httpListener) })
	group.Go(func() (err error) {
		for err == nil && wait.Sleep(ctx, tickInterval) == nil {
			err = s.replica.applyTick()
		}
		return err
	})
	return group.Wait()
}

func (s *Server) serveAdvanceTime(writer http.ResponseWriter, request *http.Request) error {
	var body struct {
		Duration string `json:"duration"`
	}
	decoder := json.NewDecoder(http.MaxBytesReader(writer, request.Body, 1<<10))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&body); err != nil {
		return apierror.NewInvalid("body", `%v; expected an object such as {"duration": "900s"}`, err)
	}
	step, err := duration.Parse(body.Duration)
	if err != nil {
		return apierror.NewInvalid("duration", "%v", err)
	}
	now, err := s.replica.advanceTime(step)
	if err != nil {
		return err
	}
	return httpapi.WriteJSON(writer, map[string]string{"time": now.String()})
}

// backend gives an operation ID to each write that has none, as an agent does.
type backend struct {
	*service.Backend
	replica *replica
}

func (b backend) CallMethod(ctx context.Context, fullMethodName string, request proto.Message) (proto.Message, error) {
	if fullMethodName == pb.AdminService_StageNode_FullMethodName {
		return nil, errNoCluster // The method needs the TLS files.
	}
	for _, write := range listWrites(fullMethodName, request) {
		if _, id := writekind.GetRequest(write); id != nil && *id == "" {
			*id = operationid.New(b.replica.refreshView().Earliest.ToTime())
		}
	}
	return b.Backend.CallMethod(ctx, fullMethodName, request)
}

// listWrites returns the writes of a call. They share their memory with request.
func listWrites(fullMethodName string, request proto.Message) []*pb.Write {
	if kind := writekind.FindByMethod(path.Base(fullMethodName)); kind != nil {
		return []*pb.Write{kind.WrapRequest(request)}
	}
	batch, _ := request.(*pb.BatchWriteRequest)
	return batch.GetWrites()
}
