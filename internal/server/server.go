// Package server assembles the transports of the grantd.v1 API around one Backend.
//
// Package authn accepts a connection and identifies its caller. Packages direct, grpcapi and
// httpapi speak its protocol, and pass checks to package check and all else to package rpc.
package server

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"polaris.example/grantd/internal/base/wait"
	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/replica/publisher"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/server/decisionlog"
	"polaris.example/grantd/internal/server/grpcapi"
	"polaris.example/grantd/internal/server/httpapi"
	"polaris.example/grantd/internal/server/rpc"
	"polaris.example/grantd/internal/server/service"
	"polaris.example/grantd/internal/wire"
	"polaris.example/grantd/internal/wire/directstream"
)

// healthInterval is how often readiness is copied to the gRPC health service.
const healthInterval = 100 * time.Millisecond

// Backend answers what a Server receives. NewForReplica derives one from a replica.
type Backend interface {
	CheckBackend
	rpc.Backend
}

// Options configures a Server.
type Options struct {
	// CoreCount is how many requests may use a processor at once. The default is GOMAXPROCS.
	CoreCount int
	// LoopCount is the number of event loops. The default is GetLoopCount(CoreCount).
	LoopCount int
	// ReservedProcessorCount is how many of GOMAXPROCS the process has added for event loops. It is 0 or their number.
	ReservedProcessorCount int
	// MemoryBytes bounds the memory of requests in progress. The default follows from CoreCount and the memory limit of the process.
	MemoryBytes int
	// CAFile holds the authorities that issue client certificates, and CertFile
	// and KeyFile the server's certificate. All are PEM and are reloaded when they change.
	CAFile, CertFile, KeyFile string
	// IdentifySocket, if set, replaces TLS and those files. It returns the
	// caller of an accepted socket, or the error that all its calls get.
	IdentifySocket func(socket net.Conn) (*wire.Caller, *apierror.Error)
	// VerifyToken, if set, identifies callers that send a bearer token.
	VerifyToken authn.TokenVerifier
	// DecisionLog, if set, receives every check. The caller runs it.
	DecisionLog *decisionlog.Log
	// DataDirectory, Settings and HasWebhook are those of service.Options. Only NewForReplica uses them.
	DataDirectory, Settings string
	HasWebhook              bool
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// Server serves one Backend on a gRPC and an HTTP listener.
type Server struct {
	*CheckServer
	// API serves calls from within the process.
	API *rpc.API
	// GRPC and HTTP accept further services and routes until Serve runs.
	GRPC *grpcapi.Server
	HTTP *httpapi.Server
	// PassDirectStreams, if set before Serve, is offered each direct stream of checks.
	PassDirectStreams authn.PassSocket
	// BeforeDrain, if set before Serve, runs once the listeners are closing, while the open connections are still served.
	BeforeDrain func()

	// loggedReadiness belongs to updateHealth.
	loggedReadiness string
}

// New returns a Server for backend that is ready to Serve.
func New(backend Backend, options Options) (*Server, error) {
	return NewWithFactory(options, func(service.Options) Backend { return backend })
}

// NewForReplica returns a Server for replica, with TLS, that is ready to Serve.
func NewForReplica(replica service.Replica, options Options) (*Server, error) {
	return NewWithFactory(options, func(parts service.Options) Backend {
		parts.Replica, parts.DataDirectory, parts.Settings = replica, options.DataDirectory, options.Settings
		parts.HasWebhook = options.HasWebhook
		return service.NewBackend(parts)
	})
}

// NewWithFactory is New for a backend that needs the server's admission control, metrics and logger.
func NewWithFactory(options Options, newBackend func(service.Options) Backend) (*Server, error) {
	checkServer, err := newCheckServerWithoutBackend(options, 2, replicaDescriptorCount)
	if err != nil {
		return nil, err
	}
	s := &Server{CheckServer: checkServer}
	backend := newBackend(service.Options{
		Trust: s.authenticator.Trust, Admission: s.Checks.Admission, Metrics: s.Checks.Metrics, GetShutdownError: s.shutdownError.Load,
		Logger: s.logger,
	})
	s.setBackend(backend)
	s.API = rpc.NewAPI(backend, s.Checks)
	s.GRPC = grpcapi.New(s.API, s.loops)
	s.HTTP = httpapi.New(s.API, s.loops, s.logger)
	return s, nil
}

// SetPublisher makes the gRPC port feed agents from source. It must precede Serve.
func (s *Server) SetPublisher(source *publisher.Publisher) { s.direct.SetPublisher(source) }

// Serve accepts connections until ctx ends or a listener fails. It then reports
// that it is not ready, lets calls in progress finish for up to drainTimeout, and
// closes the listeners and connections. It returns nil if ctx ended.
func (s *Server) Serve(ctx context.Context, grpcSockets, httpSockets net.Listener) error {
	grpcListener := s.authenticator.NewListener(grpcSockets, s.connectionLimit, directstream.Protocol, directstream.FeedProtocol, "h2")
	httpListener := s.authenticator.NewListener(httpSockets, s.connectionLimit, "h2", "http/1.1")
	if s.PassDirectStreams != nil {
		grpcListener.PassProtocol(directstream.Protocol, s.PassDirectStreams)
	}
	s.updateHealth()
	var transports sync.WaitGroup
	defer transports.Wait()
	transports.Go(s.GRPC.Serve)
	transports.Go(s.HTTP.Serve)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return grpcListener.Serve(ctx, func(stream net.Conn) { s.serveGRPCPort(ctx, stream) }) })
	group.Go(func() error { return httpListener.Serve(ctx, s.HTTP.AddConnection) })
	transports.Go(func() {
		for wait.Sleep(ctx, healthInterval) == nil {
			s.updateHealth()
			s.Checks.ReportActivity()
		}
	})
	if replica, isReplica := s.API.Backend.(*service.Backend); isReplica {
		transports.Go(func() { replica.RecordTLSFiles(ctx) })
		transports.Go(func() { replica.MigrateOldDelegations(ctx) })
	}
	s.maintainCredentials(ctx, grpcListener, httpListener)
	if s.BeforeDrain != nil {
		s.BeforeDrain()
	}
	s.drainConnections(s.GRPC.Shutdown, s.HTTP.Shutdown)
	return group.Wait()
}

// serveGRPCPort passes a connection to the transport that it selected by ALPN.
func (s *Server) serveGRPCPort(ctx context.Context, stream net.Conn) {
	if protocol := authn.GetConnection(stream).Protocol; protocol == directstream.Protocol || protocol == directstream.FeedProtocol {
		s.direct.ServeConnection(ctx, stream)
	} else {
		s.GRPC.AddConnection(stream)
	}
}

// updateHealth publishes the readiness, and logs a change of it or of the reason for its absence.
func (s *Server) updateHealth() {
	err := s.API.Checks.GetReadiness()
	s.GRPC.SetReady(err == nil)
	switch {
	case err == nil && s.loggedReadiness != "ready":
		s.loggedReadiness = "ready"
		s.logger.Info("ready")
	case err != nil && s.loggedReadiness != err.Message:
		s.loggedReadiness = err.Message
		s.logger.Warn("not ready", "reason", err.Reason, "error", err.Message)
	}
}
