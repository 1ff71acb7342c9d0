// Package daemon assembles the processes of a node, the replica, its check process and the
// witness, from a configuration file. It owns what belongs to a process as a
// whole: the order of start and stop, logs, runtime settings and local sockets.
package daemon

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/base/version"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/ops/backup"
	"polaris.example/grantd/internal/pki"
	"polaris.example/grantd/internal/protocol"
	"polaris.example/grantd/internal/replica"
	"polaris.example/grantd/internal/replica/auditarchive"
	"polaris.example/grantd/internal/replica/hostclock"
	"polaris.example/grantd/internal/replica/logarchive"
	"polaris.example/grantd/internal/replica/peer"
	"polaris.example/grantd/internal/replica/resources"
	"polaris.example/grantd/internal/replica/witness"
	"polaris.example/grantd/internal/server"
	"polaris.example/grantd/internal/server/adapter/registry"
	"polaris.example/grantd/internal/server/service"
	"polaris.example/grantd/internal/storage"
	"polaris.example/grantd/internal/storage/pebblekv"
)

// ReplicaOptions configures RunReplica.
type ReplicaOptions struct {
	ConfigFile string
	// FaultSocket, if set, is the Unix socket that SetHostClockFault connects to.
	FaultSocket string
	// FaultFile holds the JSON hostclock.Fault to start with. A missing file means no fault.
	FaultFile string
	// ProfileSocket, if set, is a Unix socket that serves /debug/pprof/.
	ProfileSocket string
	// DevConsole is set only by `grantd dev up`.
	DevConsole config.DevConsole
	// LogOutput receives one JSON object per line.
	LogOutput io.Writer
}

// WitnessOptions configures RunWitness.
type WitnessOptions struct {
	// One of ConfigFile and Socket is set. With Socket, the witness is an agent's.
	ConfigFile, Socket string
	// AllowFaults enables witness.SetFault and FaultFile.
	AllowFaults bool
	// FaultFile holds the JSON witness.Fault to start with. A missing file means no fault.
	FaultFile string
	// LogOutput receives one JSON object per line.
	LogOutput io.Writer
}

// RunWitness runs the node's witness until ctx ends or the process receives SIGTERM or SIGINT.
func RunWitness(ctx context.Context, options WitnessOptions) error {
	ctx, stopSignals := withStopSignals(ctx)
	defer stopSignals()
	if options.Socket != "" {
		return witness.RunCounter(ctx, witness.Options{
			SocketPath: options.Socket, AllowFaults: options.AllowFaults, FaultFile: options.FaultFile,
			Logger: slog.New(slog.NewJSONHandler(options.LogOutput, nil)).With("process", "witness"),
		})
	}
	settings, err := config.Load(options.ConfigFile)
	if err != nil {
		return err
	}
	key, err := pki.LoadEd25519Key(settings.WitnessKeyFile)
	if err != nil {
		return err
	}
	logger := newLogger(options.LogOutput, "witness", settings.Node)
	generation, err := openGenerationGuard(settings.VMClockFile, defaultVMClockFile, settings.VMClockMarkerSignalsSnapshots, logger)
	if err != nil {
		return err
	}
	return witness.Run(ctx, witness.Options{
		ClusterID: settings.ClusterID, Node: settings.Node, Key: key,
		SocketPath: settings.WitnessSocket, Source: settings.WitnessSource,
		AllowFaults: options.AllowFaults, FaultFile: options.FaultFile,
		Generation: generation, Logger: logger,
	})
}

// RunReplica runs the node's replica and its API until ctx ends or the process
// receives SIGTERM or SIGINT. It returns an error if the replica halts by itself.
func RunReplica(ctx context.Context, options ReplicaOptions) (err error) {
	ctx, stopSignals := withStopSignals(ctx)
	defer stopSignals()
	settings, err := config.Load(options.ConfigFile)
	if err != nil {
		return err
	}
	settings.DevConsole = options.DevConsole
	logger := newLogger(options.LogOutput, "replica", settings.Node)
	logger.Info("starting", "version", version.Get(), "cluster_id", settings.ClusterID)
	trustRecord, err := settings.DecodeTrustRecord()
	if err != nil {
		return fmt.Errorf("%s: %w", options.ConfigFile, err)
	}
	peerKey, err := pki.LoadEd25519Key(settings.PeerKeyFile)
	if err != nil {
		return err
	}
	generation, err := openGenerationGuard(settings.VMClockFile, defaultVMClockFile, settings.VMClockMarkerSignalsSnapshots, logger)
	if err != nil {
		return err
	}
	TuneRuntime(ctx)

	// The volume's lock comes first: it shows that sockets at this node's paths are stale.
	volume, err := pebblekv.OpenVolume(settings.DataDirectory, pebblekv.Options{Logger: logger, CoreCount: coreCount})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, volume.Close()) }()

	markFile, err := witness.OpenMarkFile(witness.MarkFileOptions{
		Path: settings.SavedMarkFile, ClusterID: settings.ClusterID, Node: settings.Node,
		PeerKey: peerKey.Public().(ed25519.PublicKey), IsBeyondRestore: settings.SavedMarkBeyondRestore, Logger: logger,
	})
	if err != nil {
		return fmt.Errorf("saved_mark_file: %w", err)
	}
	defer func() { err = errors.Join(err, markFile.Close()) }()
	if err := checkMarkFileSystem(settings); err != nil {
		return err
	}

	hostClock := hostclock.New()
	closeSockets, err := openLocalSockets(options, hostClock, logger)
	if err != nil {
		return err
	}
	defer closeSockets()

	witnessClient := witness.NewClient(settings.WitnessSocket, hostClock, generation, logger)
	defer witnessClient.Close()
	replicaOptions := replica.Options{
		Config: protocol.Config{
			ClusterID: settings.ClusterID, Node: settings.Node, Nodes: settings.GetNodes(), Admins: settings.Admins,
			HasIndependentCallers: settings.IndependentCallers,
			MayFreeze:             settings.HostClock == config.HostClockMayFreeze, DisableLeases: settings.DisableLeases,
			NodesAsOf: settings.NodesAsOf, TrustRecord: trustRecord, Zone: settings.Zone, ConfirmerCount: settings.ConfirmerCount,
			SnapshotsNeverRestored: settings.MaxUnconfirmedOutage != nil, SavedMarkBeyondRestore: settings.SavedMarkBeyondRestore,
			MaxUncertainty: time.Duration(settings.MaxClockUncertainty), MaxFloorAge: settings.GetMaxUnconfirmedOutage(), Logger: logger,
			HasGenerationCounter: generation != nil,
		},
		MarkFile: markFile,
		Volume:   volume,
		Witness:  witnessClient,
		Resources: resources.Monitor{
			Directory: settings.DataDirectory, DiskReserveBytes: uint64(settings.ReservedDiskMiB) << 20,
			MemoryReserveBytes: uint64(settings.ReservedMemoryMiB) << 20,
		},
		Archive: auditarchive.New(auditarchive.Options{
			Directory: filepath.Join(settings.DataDirectory, auditarchive.DirectoryName), Node: settings.Node,
			MaxBytes: uint64(settings.AuditArchiveMaxMiB) << 20, DiskReserveBytes: uint64(settings.ReservedDiskMiB) << 20, Logger: logger,
		}),
		LogArchive: logarchive.Options{
			Directory: settings.GetLogArchiveDirectory(), Logger: logger,
			Signer:   logarchive.Signer{Identity: storage.Identity{ClusterID: settings.ClusterID, Node: settings.Node}, Key: peerKey},
			MaxBytes: uint64(settings.LogArchiveMaxMiB) << 20, DiskReserveBytes: uint64(settings.ReservedDiskMiB) << 20,
		},
		Peer: peer.Options{Key: peerKey, ListenAddress: settings.PeerListen, AddressOverrides: settings.PeerAddressOverrides},
	}
	checkProcess := newCheckProcessRunner(options, settings, generation, logger)
	if checkProcess != nil {
		replicaOptions.CheckProcess = checkProcess
	}
	backend, err := replica.Start(replicaOptions)
	if err != nil {
		return err
	}
	go followTrustRecord(ctx, options.ConfigFile, replicaOptions.Config, backend, logger)
	return serveReplica(ctx, backend, checkProcess, settings, logger)
}

// serveReplica serves the API until ctx ends or either part fails, and stops backend.
// The handover and the draining of connections run at the same time.
func serveReplica(
	ctx context.Context, backend *replica.Replica, checkProcess *checkProcessRunner, settings *config.Config, logger *slog.Logger,
) error {
	ctx, cancel := context.WithCancel(ctx)
	serveErrors := make(chan error, 1)
	go func() {
		defer cancel()
		serveErrors <- serveAPI(ctx, backend, checkProcess, settings, logger)
	}()
	select {
	case <-ctx.Done():
	case <-backend.Done():
	}
	cancel()
	logger.Info("stopping")
	if err := errors.Join(backend.Stop(), backend.Err(), <-serveErrors); err != nil {
		logger.Error("stopped", "error", err)
		return err
	}
	logger.Info("stopped")
	return nil
}

// ServeAPI serves backend at the addresses and with the TLS files in settings,
// until ctx ends. It listens only now that backend exists, so that clients of a
// starting replica are refused at once and fail over.
func ServeAPI(ctx context.Context, backend service.Replica, settings *config.Config, logger *slog.Logger) error {
	return serveAPI(ctx, backend, nil, settings, logger)
}

// serveAPI answers all checks in this process if checkProcess is nil.
func serveAPI(
	ctx context.Context, backend service.Replica, checkProcess *checkProcessRunner, settings *config.Config, logger *slog.Logger,
) error {
	decisions, stopDecisionLog, err := startDecisionLog(settings.DecisionLogFile, logger)
	if err != nil {
		return err
	}
	defer stopDecisionLog()
	api, err := newServerWithConsole(ctx, backend, settings, server.Options{
		DecisionLog: decisions, CoreCount: coreCount, ReservedProcessorCount: reservedProcessorCount,
		Logger: logger, DataDirectory: settings.DataDirectory, Settings: settings.EncodedSettings, HasWebhook: settings.Webhook != nil,
		CAFile: settings.CAFile, CertFile: settings.ServerCertFile, KeyFile: settings.ServerKeyFile,
	})
	if err != nil {
		return err
	}
	if checkProcess != nil {
		stopCheckProcess, err := checkProcess.startForServer(ctx, api)
		if err != nil {
			return err
		}
		defer stopCheckProcess()
	}
	registry.RegisterAdapters(api)
	if source, isReplica := backend.(*replica.Replica); isReplica {
		api.SetPublisher(source.NewPublisher())
		if err := source.StartConfirmations(api.GetLoops()); err != nil {
			return err
		}
	}
	if err := startSCIM(ctx, api, backend, settings.SCIM, logger); err != nil {
		return err
	}
	stopWebhook, err := startWebhook(ctx, api, backend, settings, logger)
	if err != nil {
		return err
	}
	defer stopWebhook()
	if source, hasState := backend.(backup.Source); hasState {
		api.GRPC.RegisterService(&pb.BackupService_ServiceDesc, &backup.Service{Source: source})
	}
	grpcListener, err := net.Listen("tcp", settings.GRPCListen)
	if err != nil {
		return fmt.Errorf("grpc_listen: %w", err)
	}
	defer grpcListener.Close()
	httpListener, err := net.Listen("tcp", settings.HTTPListen)
	if err != nil {
		return fmt.Errorf("http_listen: %w", err)
	}
	defer httpListener.Close()
	logger.Info("listening", "grpc_address", grpcListener.Addr().String(), "http_address", httpListener.Addr().String())
	return api.Serve(ctx, grpcListener, httpListener)
}

// withStopSignals returns a context that the first SIGTERM or SIGINT ends. A second one ends the process.
func withStopSignals(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, stopSignals := signal.NotifyContext(ctx, syscall.SIGTERM, os.Interrupt)
	context.AfterFunc(ctx, stopSignals)
	return ctx, stopSignals
}

func newLogger(output io.Writer, process, node string) *slog.Logger {
	return slog.New(slog.NewJSONHandler(output, nil)).With("process", process, "node", node)
}
