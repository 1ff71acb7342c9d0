package devcluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/ops/daemon"
	"polaris.example/grantd/internal/ops/deployment"
	"polaris.example/grantd/internal/replica/hostclock"
	"polaris.example/grantd/internal/replica/witness"
)

// supervisedNode is one simulated machine. Its paths are relative to the cluster directory.
type supervisedNode struct {
	dataDirectory, backupPath  string
	witnessSocket, faultSocket string
	// The fault files are outside the data directory, so a restore or a wipe keeps them.
	witnessFaultPath, hostClockFaultPath string

	// mutex serializes the faults of this node.
	mutex            sync.Mutex
	replica, witness process
	// pendingHostClockFault was set while the replica was paused, and is sent when it resumes.
	pendingHostClockFault *hostclock.Fault
	isFrozen              bool
}

func newSupervisedNode(directory, name, consoleAddress string, index int, options Options) (*supervisedNode, error) {
	configPath := deployment.Deployment(".").GetConfigPath(name)
	nodeConfig, err := config.Load(configPath)
	if err != nil {
		return nil, err
	}
	n := &supervisedNode{
		dataDirectory:      nodeConfig.DataDirectory,
		backupPath:         filepath.Join(backupDirectory, name),
		witnessSocket:      nodeConfig.WitnessSocket,
		faultSocket:        filepath.Join(runDirectory, name+".fault.sock"),
		witnessFaultPath:   filepath.Join(faultDirectory, name+witnessFaultSuffix),
		hostClockFaultPath: filepath.Join(faultDirectory, name+hostClockFaultSuffix),
	}
	executable := filepath.Join(directory, executablePath)
	n.replica.arguments = []string{
		executable, "serve", "--config", configPath, "--fault-socket", n.faultSocket, "--fault-file", n.hostClockFaultPath,
		"--pprof-socket", filepath.Join(runDirectory, name+".pprof.sock"),
		"--dev-console", consoleAddress, "--dev-console-key-file", consoleKeyFileName,
	}
	n.witness.arguments = []string{executable, "witness", "--config", configPath, "--allow-faults", "--fault-file", n.witnessFaultPath}
	for role, child := range map[string]*process{"replica": &n.replica, "witness": &n.witness} {
		child.name, child.logPath = fmt.Sprintf("the %s of %s", role, name), getLogPath(name, role)
		child.firstCore, child.coreCount = options.FirstCore+index*options.CoresPerReplica, options.CoresPerReplica
	}
	return n, nil
}

func (n *supervisedNode) handleRequest(ctx context.Context, call request) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.isFrozen && !slices.Contains(frozenNodeVerbs, call.Verb) {
		return errors.New("the node is frozen; thaw it first")
	}
	switch call.Verb {
	case verbFreeze:
		return n.freezeNode(ctx)
	case verbThaw:
		return n.thawNode(ctx)
	case verbUp:
		if err := n.thawNode(ctx); err != nil {
			return err
		}
		if n.replica.isPaused() {
			return errors.Join(n.startNode(), n.resumeNode(ctx))
		}
		return n.startNode()
	case verbStart:
		return n.startNode()
	case verbKill:
		n.replica.killProcess()
		return nil
	case verbKillWitness:
		n.witness.killProcess()
		return nil
	case verbStop:
		return n.replica.stopProcess()
	case verbPause:
		return n.replica.pauseProcess()
	case verbPauseReplica:
		return n.replica.pauseWithoutChildren()
	case verbPauseChecks:
		return n.replica.signalChildren(syscall.SIGSTOP)
	case verbKillChecks:
		return n.replica.signalChildren(syscall.SIGKILL)
	case verbResume:
		return n.resumeNode(ctx)
	case verbReboot:
		return n.rebootNode(func() error { return nil })
	case verbBackupDisk:
		return n.backUpDisk()
	case verbRestoreDisk:
		return n.restoreDisk()
	case verbWipeDisk:
		return n.rebootNode(n.emptyDataDirectory)
	case verbWitness:
		return n.setWitnessFault(ctx, call.WitnessFault)
	case verbHostClock:
		return n.setHostClockFault(ctx, call.HostClockFault)
	default:
		return fmt.Errorf("unknown verb %q", call.Verb)
	}
}

func (n *supervisedNode) startNode() error {
	if n.replica.getRunning() == nil {
		n.pendingHostClockFault = nil // A new process reads the fault file.
	}
	return errors.Join(n.witness.startProcess(), n.replica.startProcess())
}

func (n *supervisedNode) resumeNode(ctx context.Context) error {
	if err := n.replica.resumeProcess(); err != nil || n.pendingHostClockFault == nil {
		return err
	}
	return n.setHostClockFault(ctx, *n.pendingHostClockFault)
}

// rebootNode calls changeDisk while neither process is running.
func (n *supervisedNode) rebootNode(changeDisk func() error) error {
	n.replica.killProcess()
	n.witness.killProcess()
	n.isFrozen = false
	if err := changeDisk(); err != nil {
		return err
	}
	return n.startNode()
}

// shutDown stops the witness last, because a stopping replica still writes its disk mark.
func (n *supervisedNode) shutDown() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err := errors.Join(n.thawNode(context.Background()), n.replica.stopProcess(), n.witness.stopProcess()); err != nil {
		slog.Warn("a node did not stop gracefully", "error", err)
	}
}

func (n *supervisedNode) backUpDisk() error {
	partialPath := n.backupPath + ".partial"
	if err := os.RemoveAll(partialPath); err != nil {
		return err
	}
	if err := n.copyDataDirectory(partialPath); err != nil {
		return err
	}
	return errors.Join(os.RemoveAll(n.backupPath), os.Rename(partialPath, n.backupPath))
}

// copyDataDirectory copies the files as a crash at one instant would leave them.
func (n *supervisedNode) copyDataDirectory(destination string) (err error) {
	if n.replica.getRunning() != nil && !n.replica.isPaused() {
		if err := n.replica.pauseProcess(); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, n.replica.resumeProcess()) }()
	}
	return os.CopyFS(destination, os.DirFS(n.dataDirectory))
}

func (n *supervisedNode) restoreDisk() error {
	if isAbsent(n.backupPath) {
		return errors.New("the node has no backup; make one with backup-disk")
	}
	return n.rebootNode(func() error {
		if err := n.emptyDataDirectory(); err != nil {
			return err
		}
		return os.CopyFS(n.dataDirectory, os.DirFS(n.backupPath))
	})
}

func (n *supervisedNode) emptyDataDirectory() error {
	return errors.Join(os.RemoveAll(n.dataDirectory), os.Mkdir(n.dataDirectory, 0o700))
}

func (n *supervisedNode) setWitnessFault(ctx context.Context, fault witness.Fault) error {
	if err := fault.Validate(); err != nil {
		return err
	}
	if err := config.WriteJSON(n.witnessFaultPath, fault); err != nil {
		return err
	}
	return n.sendWitnessFault(ctx, fault)
}

func (n *supervisedNode) setHostClockFault(ctx context.Context, fault hostclock.Fault) error {
	if err := fault.Validate(); err != nil {
		return err
	}
	if err := config.WriteJSON(n.hostClockFaultPath, fault); err != nil {
		return err
	}
	if n.replica.isPaused() {
		n.pendingHostClockFault = &fault
		return nil
	}
	n.pendingHostClockFault = nil
	return n.sendHostClockFault(ctx, fault)
}

func (n *supervisedNode) sendHostClockFault(ctx context.Context, fault hostclock.Fault) error {
	return sendFault(ctx, &n.replica, func(ctx context.Context) error { return daemon.SetHostClockFault(ctx, n.faultSocket, fault) })
}

func (n *supervisedNode) sendWitnessFault(ctx context.Context, fault witness.Fault) error {
	return sendFault(ctx, &n.witness, func(ctx context.Context) error { return witness.SetFault(ctx, n.witnessSocket, fault) })
}

// sendFault retries send while target is running, because it may not be listening yet.
func sendFault(ctx context.Context, target *process, send func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return pollUntilDone(ctx, func() (bool, error) {
		if target.getRunning() == nil {
			return true, nil
		}
		err := send(ctx)
		return err == nil, err
	})
}
