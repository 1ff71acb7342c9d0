package daemon

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"sync"
	"syscall"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/replica/hostclock"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/internal/server"
	"polaris.example/grantd/internal/server/checkprocess"
	"polaris.example/grantd/internal/server/oidc"
)

const (
	// CheckProcessCommand is the subcommand of this executable that must call RunCheckProcess.
	CheckProcessCommand = "serve-checks"
	// ownExecutable names the running program even after an upgrade has replaced its file.
	ownExecutable = "/proc/self/exe"
	// checkProfileSuffix turns the path of the replica's profile socket into that of its check process.
	checkProfileSuffix = ".checks"
)

// checkProcessSettings is the standard input of a check process. It reads no configuration
// file, because that may have changed since the replica started.
type checkProcessSettings struct {
	Node, Zone                     string
	ConfirmerCount                 int
	CAFile, CertFile, KeyFile      string
	OIDC                           *config.OIDC
	ServiceAccountIssuers          []config.ServiceAccountIssuer
	TokenIssuers                   []config.TokenIssuer
	DataDirectory                  string
	DecisionLogFile, ProfileSocket string
	// VMClockFile is empty without a VMClock device. VMGeneration is the one in which the replica started.
	VMClockFile  string
	VMGeneration uint64
}

// checkProcessRunner starts the check processes of one replica.
type checkProcessRunner struct {
	*checkprocess.Host
	settings  checkProcessSettings
	logOutput io.Writer
}

// newCheckProcessRunner returns nil if the limits of this process leave no room for the shared memory.
func newCheckProcessRunner(
	options ReplicaOptions, settings *config.Config, generation *hostclock.GenerationGuard, logger *slog.Logger,
) *checkProcessRunner {
	host, err := checkprocess.NewHost(logger)
	if err != nil {
		logger.Warn("running without a check process, so background work can delay checks", "error", err)
		return nil
	}
	r := &checkProcessRunner{Host: host, logOutput: options.LogOutput, settings: checkProcessSettings{
		Node: settings.Node, CAFile: settings.CAFile, CertFile: settings.ServerCertFile, KeyFile: settings.ServerKeyFile,
		OIDC: settings.OIDC, DataDirectory: settings.DataDirectory, DecisionLogFile: settings.DecisionLogFile,
		Zone: settings.Zone, ConfirmerCount: settings.ConfirmerCount, ServiceAccountIssuers: settings.ServiceAccountIssuers,
		TokenIssuers: settings.TokenIssuers,
	}}
	r.settings.VMClockFile, r.settings.VMGeneration = generation.GetOrigin()
	if options.ProfileSocket != "" {
		r.settings.ProfileSocket = options.ProfileSocket + checkProfileSuffix
	}
	return r
}

// startForServer passes the direct streams of api to a check process until ctx ends or stop is called. stop waits for its exit.
func (r *checkProcessRunner) startForServer(ctx context.Context, api *server.Server) (stop func(), err error) {
	input, err := json.Marshal(r.settings)
	if err != nil {
		return nil, err
	}
	lifetimePipe, err := witness.OpenLifetimePipe()
	if err != nil {
		return nil, fmt.Errorf("open the lifetime pipe: %w", err)
	}
	newCommand := func() *exec.Cmd {
		arguments := []string{os.Args[0], CheckProcessCommand, r.settings.Node}
		return &exec.Cmd{Path: ownExecutable, Args: arguments, Stdin: bytes.NewReader(input), Stderr: r.logOutput}
	}
	r.AddMetrics(api.Checks.Metrics)
	api.PassDirectStreams = r.PassSocket
	ctx, cancel := context.WithCancel(ctx)
	var supervisor sync.WaitGroup
	supervisor.Go(func() {
		defer lifetimePipe.Close()
		r.Run(ctx, checkprocess.RunOptions{NewCommand: newCommand, LifetimePipe: lifetimePipe, Checks: api.Checks, Trust: api.GetTrustStore()})
	})
	return func() {
		cancel()
		supervisor.Wait()
	}, nil
}

// RunCheckProcess answers direct streams for the replica that started this process, until that stops it.
func RunCheckProcess(ctx context.Context, input io.Reader, logOutput io.Writer) error {
	// A service manager and the replica may both send a signal, so a second one must not cut the drain short.
	ctx, stopSignals := signal.NotifyContext(ctx, syscall.SIGTERM, os.Interrupt)
	defer stopSignals()
	var settings checkProcessSettings
	if err := json.NewDecoder(input).Decode(&settings); err != nil {
		return fmt.Errorf("only grantd serve can start %s: %w", CheckProcessCommand, err)
	}
	logger := newLogger(logOutput, "checks", settings.Node)
	// The replica passes only a device that it has accepted.
	generation, err := openGenerationGuard(settings.VMClockFile, "", settings.VMClockFile != "", logger)
	if err != nil {
		return err
	}
	if _, current := generation.GetOrigin(); current != settings.VMGeneration {
		return errors.New("the machine has resumed from a snapshot since the replica started")
	}
	process, err := checkprocess.OpenProcess(generation)
	if err != nil {
		return err
	}
	if err := tuneCheckProcess(ctx); err != nil {
		logger.Warn("cannot shorten the time slice, so other work on this machine can delay checks", "error", err)
	}
	go func() {
		if err := adjustPriority(ctx, func() bool { return process.Backend.GetReadiness() == nil }); err != nil {
			logger.Info("keeping the normal priority; LimitNICE=-10 would shorten the delays of checks beside a bulk load", "error", err)
		}
	}()
	if closeSockets, err := openLocalSockets(ReplicaOptions{ProfileSocket: settings.ProfileSocket}, nil, logger); err != nil {
		logger.Warn("cannot open the profile socket", "error", err)
	} else {
		defer closeSockets()
	}
	decisions, stopDecisionLog, err := startDecisionLog(settings.DecisionLogFile, logger)
	if err != nil {
		return err
	}
	defer stopDecisionLog()
	options := server.Options{
		CoreCount: coreCount, ReservedProcessorCount: reservedProcessorCount, DecisionLog: decisions, Logger: logger,
		CAFile: settings.CAFile, CertFile: settings.CertFile, KeyFile: settings.KeyFile,
	}
	verifiers, err := oidc.NewVerifierSet(settings.OIDC, settings.ServiceAccountIssuers, settings.TokenIssuers, logger)
	if err != nil {
		return err
	}
	startVerifiers(ctx, verifiers, settings.DataDirectory, nil, &options)
	checkServer, err := server.NewCheckServer(process.Backend, options)
	if err != nil {
		return err
	}
	if err := process.StartConfirmations(settings.Zone, settings.ConfirmerCount, checkServer.GetLoops()); err != nil {
		return err
	}
	if err := process.ReportStart(checkServer.Checks.Metrics, checkServer.GetTrustStore(), checkServer.WaitForLoops); err != nil {
		return err
	}
	return checkServer.ServeDirectStreams(ctx, process)
}
