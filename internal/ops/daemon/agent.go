package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/agent"
	"polaris.example/grantd/internal/agent/local"
	"polaris.example/grantd/internal/base/version"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/replica/hostclock"
	"polaris.example/grantd/internal/server"
	"polaris.example/grantd/internal/server/adapter/registry"
)

// AgentOptions configures RunAgent.
type AgentOptions struct {
	Client                 client.Config
	HTTPListen, GRPCListen agent.Address
	// TakeoverLink, if set, lets the agent start beside another with the same sockets. Once it is
	// ready, it takes those over, and then creates a symbolic link to its own HTTP socket at this path.
	TakeoverLink string
	// MetricsListen, if set, is a TCP address that serves GET /metrics to anonymous clients.
	MetricsListen string
	// AllowedUserIDs may connect, in addition to root and the user of this process.
	AllowedUserIDs []uint32
	// Scope, if set, is the resource patterns to answer locally. That needs WitnessSocket, and a HostClock that is continuous.
	Scope                    []string
	WitnessSocket, HostClock string
	// FaultSocket and FaultFile are those of ReplicaOptions.
	FaultSocket, FaultFile string
	// DecisionLogFile, if set, receives every check.
	DecisionLogFile string
	// ProfileSocket, if set, is a Unix socket that serves /debug/pprof/.
	ProfileSocket string
	// LogOutput receives one JSON object per line.
	LogOutput io.Writer
}

// RunAgent runs an agent until ctx ends or the process receives SIGTERM or SIGINT.
func RunAgent(ctx context.Context, options AgentOptions) error {
	ctx, stopSignals := withStopSignals(ctx)
	defer stopSignals()
	logger := slog.New(slog.NewJSONHandler(options.LogOutput, nil)).With("process", "agent")
	logger.Info("starting", "version", version.Get(), "site", options.Client.Site)
	tuneRuntime(ctx, agent.GetLoopCount(coreCount), minHeapGrowthBytes)

	hostClock := hostclock.New()
	sockets := ReplicaOptions{ProfileSocket: options.ProfileSocket, FaultSocket: options.FaultSocket, FaultFile: options.FaultFile}
	closeSockets, err := openLocalSockets(sockets, hostClock, logger)
	if err != nil {
		return err
	}
	defer closeSockets()
	decisions, stopDecisionLog, err := startDecisionLog(options.DecisionLogFile, logger)
	if err != nil {
		return err
	}
	defer stopDecisionLog()
	sdk, err := client.New(options.Client)
	if err != nil {
		return err
	}
	defer sdk.Close()
	var decider *agent.LocalDecider
	if len(options.Scope) > 0 && options.HostClock != config.HostClockContinuous {
		logger.Warn("forwarding all checks, because local answers need --host-clock continuous")
	} else if len(options.Scope) > 0 {
		if decider, err = agent.StartLocalDecider(local.Options{
			Scope: options.Scope, WitnessSocket: options.WitnessSocket, DialFeed: sdk.DialFeed, HostClock: hostClock, Logger: logger,
		}); err != nil {
			return err
		}
		defer decider.Close()
	}

	apiServer, err := agent.NewServer(agent.Options{
		Client: sdk, CertFile: options.Client.CertFile, Local: decider, AllowedUserIDs: options.AllowedUserIDs,
		CoreCount: coreCount, ReservedProcessorCount: reservedProcessorCount, DecisionLog: decisions, Logger: logger,
	})
	if err != nil {
		return err
	}
	registry.RegisterAdapters(apiServer)
	return serveAgent(ctx, apiServer, sdk, options, logger)
}

func serveAgent(ctx context.Context, apiServer *server.Server, sdk *client.Client, options AgentOptions, logger *slog.Logger) error {
	// A file mode cannot list users, so the agent's own check of each connection then decides.
	mode := fs.FileMode(0o600)
	if len(options.AllowedUserIDs) > 0 {
		mode = 0o666
	}
	var grpcListener, httpListener net.Listener
	var err error
	if options.TakeoverLink == "" {
		if grpcListener, httpListener, err = openAgentListeners(ctx, options, mode); err != nil {
			return err
		}
	} else {
		takeover, err := newSocketTakeover(ctx, options, mode)
		if err != nil {
			return err
		}
		grpcListener, httpListener = takeover.grpcSocket.Listener, takeover.httpSocket.Listener
		go takeover.maintainPaths(ctx, sdk, logger)
	}
	defer grpcListener.Close()
	defer httpListener.Close()
	if options.MetricsListen != "" {
		stopMetrics, err := agent.StartMetricsServer(ctx, options.MetricsListen, apiServer.API.Metrics, logger)
		if err != nil {
			return fmt.Errorf("--metrics-listen: %w", err)
		}
		defer stopMetrics()
	}
	logger.Info("listening", "grpc_address", grpcListener.Addr().String(), "http_address", httpListener.Addr().String())
	return apiServer.Serve(ctx, grpcListener, httpListener)
}

// openAgentListeners prefers the sockets that systemd has passed.
func openAgentListeners(ctx context.Context, options AgentOptions, mode fs.FileMode) (grpcListener, httpListener net.Listener, err error) {
	sockets, err := agent.LoadInheritedSockets()
	if err != nil {
		return nil, nil, err
	}
	if grpcListener, err = sockets.OpenListener(ctx, options.GRPCListen, mode); err != nil {
		return nil, nil, fmt.Errorf("--grpc-listen: %w", err)
	}
	if httpListener, err = sockets.OpenListener(ctx, options.HTTPListen, mode); err != nil {
		return nil, nil, errors.Join(fmt.Errorf("--http-listen: %w", err), grpcListener.Close())
	}
	if err := sockets.RequireAllUsed(); err != nil {
		return nil, nil, errors.Join(err, grpcListener.Close(), httpListener.Close())
	}
	return grpcListener, httpListener, nil
}
