package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	pb "polaris.example/grantd/api/grantdv1"
	"polaris.example/grantd/internal/config"
	"polaris.example/grantd/internal/ops/deployment"
)

// startTimeout allows for a cold start with millions of grants.
const startTimeout = 2 * time.Minute

// Up creates the cluster if the directory has none, starts what is not running,
// and returns once every node is ready. A cluster that runs with other options is restarted.
//
// If the nodes do not become ready, a detached cluster keeps running, so that it
// can be inspected and repaired. Any other that this call started is stopped.
func Up(ctx context.Context, options Options) (*Cluster, error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	directory, err := filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	if err := saveOptions(ctx, directory, options); err != nil {
		return nil, err
	}
	isUnchanged := areDisksUnchanged(directory)
	isLaunched, err := startNodes(ctx, directory, options)
	if err != nil {
		return nil, err
	}
	cluster, err := Open(directory)
	if err == nil {
		err = cluster.finishStart(ctx, isLaunched && isUnchanged)
	}
	if err != nil {
		if isLaunched && !options.Detach {
			err = errors.Join(err, Down(context.WithoutCancel(ctx), directory))
		}
		return nil, fmt.Errorf("%w\nthe logs are in %s", err, filepath.Join(directory, logDirectory))
	}
	return cluster, nil
}

// Down calls the function Down on the cluster's directory.
func (c *Cluster) Down(ctx context.Context) error { return Down(ctx, c.Directory) }

// WaitUntilDown returns once the supervisor has exited.
func (c *Cluster) WaitUntilDown(ctx context.Context) error {
	return waitForSupervisorExit(ctx, c.Directory)
}

// saveOptions prepares the directory, and stops a supervisor that runs with other options.
func saveOptions(ctx context.Context, directory string, options Options) error {
	if err := options.Validate(); err != nil {
		return err
	}
	saved, err := LoadOptions(directory)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		// Faults such as wipe-disk must never reach the output of `init`.
		if _, err := os.Stat(deployment.Deployment(directory).GetDescriptionPath()); err == nil {
			return fmt.Errorf("%s holds a %s that `grantd dev up` did not write; use another directory", directory, config.DescriptionFileName)
		}
	case err != nil:
		return err
	case options.getSaved().VoterCount != saved.VoterCount:
		return fmt.Errorf("the cluster in %s was created with %d voters, not %d; use another directory",
			directory, len(saved.ListVoters()), len(options.ListVoters()))
	case options.CheckReplicas < saved.CheckReplicas:
		return fmt.Errorf(
			"the cluster in %s has %d check replicas and cannot shrink to %d; use another directory",
			directory,
			saved.CheckReplicas,
			options.CheckReplicas,
		)
	case saved != options.getSaved():
		if err := Down(ctx, directory); err != nil {
			return err
		}
	}
	for _, name := range []string{runDirectory, logDirectory, faultDirectory, backupDirectory} {
		if err := os.MkdirAll(filepath.Join(directory, name), 0o700); err != nil {
			return err
		}
	}
	return config.WriteJSON(filepath.Join(directory, settingsFileName), options.getSaved())
}

// startNodes launches a supervisor unless one is running. Concurrent calls take turns,
// because a second supervisor would wait for the first one's lock and outlive Down.
func startNodes(ctx context.Context, directory string, options Options) (isLaunched bool, err error) {
	descriptor, err := lockFile(ctx, filepath.Join(directory, launchLockPath))
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, unlockFile(descriptor)) }()
	if _, err := callSupervisor(ctx, directory, request{Verb: verbUp}); !errors.Is(err, ErrNotRunning) {
		return false, err
	}
	return true, launchSupervisor(ctx, directory, options)
}

// launchSupervisor starts `grantd dev supervise` and returns once it has started the nodes.
func launchSupervisor(ctx context.Context, directory string, options Options) (err error) {
	executable := options.Executable
	if executable == "" {
		if executable, err = os.Executable(); err != nil {
			return err
		}
	}
	logPath := filepath.Join(directory, supervisorLogPath)
	logFile, err := os.Create(logPath)
	if err != nil {
		return err
	}
	defer logFile.Close()

	command := exec.Command(executable, "dev", "supervise", "--directory", directory)
	command.Stdout, command.Stderr = logFile, logFile
	// In a session of its own, the cluster does not receive the terminal's signals.
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if !options.Detach {
		// The pipe closes when this process ends, however it ends.
		command.Args = append(command.Args, "--until-stdin-closes")
		if _, err := command.StdinPipe(); err != nil {
			return err
		}
	}
	if err := command.Start(); err != nil {
		return err
	}
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()

	err = pollUntilDone(ctx, func() (bool, error) {
		if len(exited) > 0 {
			return true, fmt.Errorf("the supervisor exited: %s", readLogTail(logPath))
		}
		_, err := callSupervisor(ctx, directory, request{Verb: verbUp})
		return !errors.Is(err, ErrNotRunning), err
	})
	if err != nil {
		_ = command.Process.Kill() // It may have exited already.
	}
	return err
}

// Down stops the nodes and the supervisor, and keeps the data. It succeeds if they are not running.
func Down(ctx context.Context, directory string) error {
	if _, err := callSupervisor(ctx, directory, request{Verb: verbDown}); err != nil && !errors.Is(err, ErrNotRunning) {
		return err
	}
	return waitForSupervisorExit(ctx, directory)
}

// waitForSupervisorExit waits for the lock that the supervisor holds until its process ends.
func waitForSupervisorExit(ctx context.Context, directory string) error {
	descriptor, err := lockFile(ctx, filepath.Join(directory, lockPath))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return unlockFile(descriptor)
}

func unlockFile(descriptor int) error {
	return errors.Join(syscall.Flock(descriptor, syscall.LOCK_UN), syscall.Close(descriptor))
}

// lockFile waits for an exclusive lock on path. It returns a bare descriptor,
// because the garbage collector would close an unreferenced os.File.
func lockFile(ctx context.Context, path string) (descriptor int, err error) {
	if descriptor, err = syscall.Open(path, syscall.O_RDWR|syscall.O_CREAT|syscall.O_CLOEXEC, 0o600); err != nil {
		return 0, fmt.Errorf("open %s: %w", path, err)
	}
	err = pollUntilDone(ctx, func() (bool, error) {
		err := syscall.Flock(descriptor, syscall.LOCK_EX|syscall.LOCK_NB)
		return !errors.Is(err, syscall.EWOULDBLOCK), err
	})
	if err != nil {
		return 0, errors.Join(fmt.Errorf("lock %s, which another process holds: %w", path, err), syscall.Close(descriptor))
	}
	return descriptor, nil
}

func (c *Cluster) finishStart(ctx context.Context, canConfirmDisks bool) error {
	if err := c.waitForVoters(ctx, canConfirmDisks); err != nil {
		return err
	}
	if err := c.registerNodes(ctx); err != nil {
		return err
	}
	return c.WaitUntilReady(ctx)
}

// registerNodes brings the replicated list of nodes up to date with new check replicas and changed ports.
func (c *Cluster) registerNodes(ctx context.Context) error {
	admin, err := c.NewClient(Sites[0], c.Admin)
	if err != nil {
		return err
	}
	defer admin.Close()
	status, err := c.GetStatus(ctx, Voters[0])
	if err != nil {
		return err
	}
	for _, name := range c.ListNodeNames() {
		entry, err := deployment.Deployment(c.Directory).LoadNodeEntry(name)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(status.GetNodes(), func(registered *pb.NodeStatus) bool {
			node := registered.GetNode()
			return node.GetName() == name && node.GetPeerAddress() == entry.PeerAddress &&
				node.GetGrpcAddress() == entry.GRPCAddress && node.GetHttpUrl() == entry.HTTPURL
		}) {
			continue
		}
		if _, err := admin.PutNode(ctx, &pb.PutNodeRequest{Node: entry.ToProto()}); err != nil {
			return fmt.Errorf("register node %s: %w", name, err)
		}
	}
	return nil
}
