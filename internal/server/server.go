// Package server assembles the transports of the grantd.v1 API around one Backend.
//
// Package authn accepts a connection and identifies its caller. Packages direct, grpcapi and
// httpapi speak its protocol, and pass checks to package check and all else to package rpc.
package server

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"polaris.example/grantd/internal/model/apierror"
	"polaris.example/grantd/internal/replica/publisher"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/server/check"
	"polaris.example/grantd/internal/server/decisionlog"
	"polaris.example/grantd/internal/server/direct"
	"polaris.example/grantd/internal/server/eventloop"
	"polaris.example/grantd/internal/server/grpcapi"
	"polaris.example/grantd/internal/server/httpapi"
	"polaris.example/grantd/internal/server/metrics"
	"polaris.example/grantd/internal/server/rpc"
	"polaris.example/grantd/internal/server/service"
	"polaris.example/grantd/internal/wire"
	"polaris.example/grantd/internal/wire/directstream"
)

const (
	// healthInterval is how often readiness is copied to the gRPC health service.
	healthInterval = 100 * time.Millisecond
	// reloadInterval is how often the TLS files are compared with the loaded ones.
	reloadInterval = time.Second
	// drainTimeout is how long calls in progress may take once Serve is stopping.
	drainTimeout = time.Second
	maxLoopCount = 16
)

var errShuttingDown = apierror.New(apierror.ShuttingDown, "the replica is shutting down; use another replica")

// Backend answers what a Server receives. NewForReplica derives one from a replica.
type Backend interface {
	check.Backend
	rpc.Backend
	authn.Validator
}

// Options configures a Server.
type Options struct {
	// CoreCount is how many requests may use a processor at once. The default is GOMAXPROCS.
	CoreCount int
	// ReservedProcessorCount is how many of GOMAXPROCS the process has added for event loops. It is 0 or GetLoopCount(CoreCount).
	ReservedProcessorCount int
	// MemoryBytes bounds the memory of requests in progress. The default follows from CoreCount.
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
	// DataDirectory and Settings are those of service.Options. Only NewForReplica uses them.
	DataDirectory, Settings string
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// Server serves one Backend on a gRPC and an HTTP listener.
type Server struct {
	// API serves calls from within the process.
	API *rpc.API
	// GRPC and HTTP accept further services and routes until Serve runs.
	GRPC   *grpcapi.Server
	HTTP   *httpapi.Server
	direct *direct.Server
	loops  *eventloop.Group

	authenticator authn.Authenticator
	logger        *slog.Logger
	// connectionLimit applies to each listener.
	connectionLimit int
	// shutdownError is nil until Serve is stopping.
	shutdownError atomic.Pointer[apierror.Error]
	// loggedReadiness belongs to updateHealth.
	loggedReadiness string
}

// New returns a Server for backend that is ready to Serve.
func New(backend Backend, options Options) (*Server, error) {
	return newServer(options, func(service.Options) Backend { return backend })
}

// NewForReplica returns a Server for replica, with TLS, that is ready to Serve.
func NewForReplica(replica service.Replica, options Options) (*Server, error) {
	return newServer(options, func(parts service.Options) Backend {
		parts.Replica, parts.DataDirectory, parts.Settings = replica, options.DataDirectory, options.Settings
		return service.NewBackend(parts)
	})
}

func newServer(options Options, newBackend func(service.Options) Backend) (s *Server, err error) {
	s = &Server{
		authenticator: authn.Authenticator{IdentifySocket: options.IdentifySocket, VerifyToken: options.VerifyToken},
		logger:        cmp.Or(options.Logger, slog.Default()),
	}
	if options.IdentifySocket == nil {
		if s.authenticator.Trust, err = authn.LoadTrustStore(options.CAFile, options.CertFile, options.KeyFile); err != nil {
			return nil, err
		}
	}
	if s.connectionLimit, err = authn.GetConnectionLimit(); err != nil {
		return nil, fmt.Errorf("read RLIMIT_NOFILE: %w", err)
	} else if s.connectionLimit < authn.MaxConnections {
		s.logger.Info("RLIMIT_NOFILE lowers the limit on connections", "connections_per_port", s.connectionLimit)
	}
	coreCount := cmp.Or(options.CoreCount, runtime.GOMAXPROCS(0))
	controller := admission.NewController(coreCount, cmp.Or(options.MemoryBytes, admission.GetDefaultMemoryBytes(coreCount)))
	registry := metrics.NewRegistry()
	registry.AddGauge("grantd_request_memory_bytes", "The memory that requests in progress have reserved.",
		func() float64 { return float64(controller.GetUsedBytes()) })
	if log := options.DecisionLog; log != nil {
		registry.AddCounter("grantd_decision_log_dropped_total", "Checks that are missing from the decision log.",
			func() float64 { return float64(log.GetDroppedCount()) })
	}
	backend := newBackend(service.Options{
		Trust: s.authenticator.Trust, Admission: controller, Metrics: registry, GetShutdownError: s.shutdownError.Load,
	})
	s.authenticator.Validator, s.authenticator.Admission = backend, controller
	s.API = rpc.NewAPI(backend, &check.Pipeline{
		Backend: backend, Admission: controller, Metrics: registry, DecisionLog: options.DecisionLog, GetShutdownError: s.shutdownError.Load,
	})
	loopOptions := eventloop.Options{LoopCount: GetLoopCount(coreCount), HasReservedProcessors: options.ReservedProcessorCount > 0}
	if s.loops, err = eventloop.StartGroup(loopOptions); err != nil {
		return nil, err
	}
	s.GRPC = grpcapi.New(s.API)
	s.HTTP = httpapi.New(s.API, s.loops, s.logger)
	s.direct = direct.New(s.API.Checks, s.loops)
	return s, nil
}

// GetLoopCount returns the number of event loops of a Server with coreCount cores.
func GetLoopCount(coreCount int) int { return min(coreCount, maxLoopCount) }

// SetPublisher makes the gRPC port feed agents from source. It must precede Serve.
func (s *Server) SetPublisher(source *publisher.Publisher) { s.direct.SetPublisher(source) }

// Serve accepts connections until ctx ends or a listener fails. It then reports
// that it is not ready, lets calls in progress finish for up to drainTimeout, and
// closes the listeners and connections. It returns nil if ctx ended.
func (s *Server) Serve(ctx context.Context, grpcSockets, httpSockets net.Listener) error {
	grpcListener := s.authenticator.NewListener(grpcSockets, s.connectionLimit, directstream.Protocol, directstream.FeedProtocol, "h2")
	httpListener := s.authenticator.NewListener(httpSockets, s.connectionLimit, "h2", "http/1.1")
	s.updateHealth()
	var transports sync.WaitGroup
	defer transports.Wait()
	transports.Go(s.GRPC.Serve)
	transports.Go(s.HTTP.Serve)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return grpcListener.Serve(ctx, func(stream net.Conn) { s.serveGRPCPort(ctx, stream) }) })
	group.Go(func() error { return httpListener.Serve(ctx, s.HTTP.AddConnection) })
	s.runMaintenance(ctx, grpcListener, httpListener)
	s.drainConnections()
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

func (s *Server) runMaintenance(ctx context.Context, listeners ...*authn.Listener) {
	healthTicks, reloadTicks := time.Tick(healthInterval), time.Tick(reloadInterval)
	if s.authenticator.Trust == nil {
		reloadTicks = nil
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-healthTicks:
			s.updateHealth()
		case <-reloadTicks:
			for _, listener := range listeners {
				listener.CloseStaleConnections()
			}
			if isChanged, err := s.authenticator.Trust.Reload(); err != nil {
				s.logger.Warn("keeping the loaded TLS files", "error", err)
			} else if isChanged {
				s.logger.Info("reloaded the TLS files")
			}
		}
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

func (s *Server) drainConnections() {
	s.shutdownError.Store(errShuttingDown)
	ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	var transports sync.WaitGroup
	for _, shutdown := range []func(context.Context){s.GRPC.Shutdown, s.HTTP.Shutdown, s.loops.Shutdown} {
		transports.Go(func() { shutdown(ctx) })
	}
	transports.Wait()
}
