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
	"polaris.example/grantd/internal/replica/resources"
	"polaris.example/grantd/internal/server/admission"
	"polaris.example/grantd/internal/server/authn"
	"polaris.example/grantd/internal/server/check"
	"polaris.example/grantd/internal/server/direct"
	"polaris.example/grantd/internal/server/eventloop"
	"polaris.example/grantd/internal/server/metrics"
	"polaris.example/grantd/internal/wire/directstream"
)

const (
	// reloadInterval is how often the TLS files are compared with the loaded ones.
	reloadInterval = time.Second
	// drainTimeout is how long calls in progress may take once a server is stopping.
	drainTimeout = time.Second
	maxLoopCount = 16
	// replicaDescriptorCount is kept for Pebble's open files, peers and their handshakes. A replica that cannot open a file halts.
	replicaDescriptorCount = 4096
	// checkProcessDescriptorCount is kept for a check process's loops and confirmation channels.
	checkProcessDescriptorCount = 512
)

var errShuttingDown = apierror.New(apierror.ShuttingDown, "the replica is shutting down; use another replica")

// CheckBackend answers what a CheckServer receives.
type CheckBackend interface {
	check.Backend
	authn.Validator
}

// CheckServer is the part of a Server that serves direct streams. A check process runs it alone.
type CheckServer struct {
	// Checks has the metrics and the admission control.
	Checks        *check.Pipeline
	authenticator authn.Authenticator
	loops         *eventloop.Group
	direct        *direct.Server
	logger        *slog.Logger
	// connectionLimit applies to each listener.
	connectionLimit int
	// shutdownError is nil until the server is stopping.
	shutdownError atomic.Pointer[apierror.Error]
}

// GetLoopCount returns the number of event loops of a server with coreCount cores.
func GetLoopCount(coreCount int) int { return min(coreCount, maxLoopCount) }

// NewCheckServer returns a CheckServer for backend that is ready to ServeDirectStreams.
func NewCheckServer(backend CheckBackend, options Options) (*CheckServer, error) {
	s, err := newCheckServerWithoutBackend(options, 1, checkProcessDescriptorCount)
	if err == nil {
		s.setBackend(backend)
	}
	return s, err
}

func newCheckServerWithoutBackend(options Options, listenerCount, reservedDescriptorCount uint64) (s *CheckServer, err error) {
	coreCount := cmp.Or(options.CoreCount, runtime.GOMAXPROCS(0))
	memoryBytes := admission.GetDefaultMemoryBytes(coreCount)
	memoryConnectionLimit := authn.GetMemoryConnectionLimit(0)
	if limitBytes, err := resources.ReadMemoryLimit(); err == nil {
		memoryBytes, memoryConnectionLimit = admission.LimitMemoryBytes(memoryBytes, limitBytes), authn.GetMemoryConnectionLimit(limitBytes)
	}
	controller := admission.NewController(coreCount, cmp.Or(options.MemoryBytes, memoryBytes))
	s = &CheckServer{logger: cmp.Or(options.Logger, slog.Default())}
	s.authenticator = authn.Authenticator{
		Admission: controller, IdentifySocket: options.IdentifySocket, VerifyToken: options.VerifyToken, Logger: s.logger,
	}
	if options.IdentifySocket == nil {
		if s.authenticator.Trust, err = authn.LoadTrustStore(options.CAFile, options.CertFile, options.KeyFile); err != nil {
			return nil, err
		}
	}
	if s.connectionLimit, err = authn.GetConnectionLimit(listenerCount, reservedDescriptorCount); err != nil {
		return nil, fmt.Errorf("read RLIMIT_NOFILE: %w", err)
	} else if s.connectionLimit < memoryConnectionLimit {
		s.logger.Info("RLIMIT_NOFILE lowers the limit on connections", "connections_per_port", s.connectionLimit)
	}
	s.connectionLimit = min(s.connectionLimit, memoryConnectionLimit)
	registry := metrics.NewRegistry()
	registry.AddGauge("grantd_request_memory_bytes", "The memory that requests in progress have reserved.",
		func() float64 { return float64(controller.GetUsedBytes()) })
	if log := options.DecisionLog; log != nil {
		registry.AddCounter("grantd_decision_log_dropped_total", "Checks that are missing from the decision log.",
			func() float64 { return float64(log.GetDroppedCount()) })
	}
	s.Checks = &check.Pipeline{
		Admission: controller, Metrics: registry, DecisionLog: options.DecisionLog, GetShutdownError: s.shutdownError.Load, Logger: s.logger,
	}
	loopOptions := eventloop.Options{
		LoopCount: cmp.Or(options.LoopCount, GetLoopCount(coreCount)), HasReservedProcessors: options.ReservedProcessorCount > 0,
		Logger: s.logger,
	}
	if s.loops, err = eventloop.StartGroup(loopOptions); err != nil {
		return nil, err
	}
	s.direct = direct.New(s.Checks, s.loops)
	return s, nil
}

func (s *CheckServer) setBackend(backend CheckBackend) {
	s.Checks.Backend, s.Checks.Validator = backend, backend
	s.authenticator.Validator = backend
}

// GetTrustStore returns nil for a server without TLS.
func (s *CheckServer) GetTrustStore() *authn.TrustStore { return s.authenticator.Trust }

// GetLoops returns the event loops that answer the server's checks.
func (s *CheckServer) GetLoops() *eventloop.Group { return s.loops }

// WaitForLoops returns once every event loop has shown that it does not hang.
func (s *CheckServer) WaitForLoops() { s.loops.WaitForLoops() }

// ServeDirectStreams is Server.Serve for sockets whose clients all offer the direct stream of checks.
func (s *CheckServer) ServeDirectStreams(ctx context.Context, sockets net.Listener) error {
	listener := s.authenticator.NewListener(sockets, s.connectionLimit, directstream.Protocol)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return listener.Serve(ctx, func(stream net.Conn) { s.direct.ServeConnection(ctx, stream) })
	})
	s.maintainCredentials(ctx, listener)
	s.drainConnections()
	return group.Wait()
}

// maintainCredentials follows the TLS files, and closes connections with a stale certificate, until ctx ends.
func (s *CheckServer) maintainCredentials(ctx context.Context, listeners ...*authn.Listener) {
	ticks := time.Tick(reloadInterval)
	if s.authenticator.Trust == nil {
		ticks = nil
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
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

// drainConnections shuts down the loops and otherTransports side by side.
func (s *CheckServer) drainConnections(otherTransports ...func(context.Context)) {
	s.shutdownError.Store(errShuttingDown)
	ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	var transports sync.WaitGroup
	for _, shutdown := range append(otherTransports, s.loops.Shutdown) {
		transports.Go(func() { shutdown(ctx) })
	}
	transports.Wait()
}
