package supervisor

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// signalExitOffset is added to the number of a fatal signal, as in a shell.
const signalExitOffset = 128

func becomeSubreaper() error {
	// The IDs in the /proc of another PID namespace would name other processes.
	if self, err := procfs.Self(); err != nil || self.PID != os.Getpid() {
		return errors.Join(errors.New("the /proc of this PID namespace is required to find the command's processes"), err)
	}
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return fmt.Errorf("set PR_SET_CHILD_SUBREAPER: %w", err)
	}
	return nil
}

// processTree is all descendants of this process.
type processTree struct {
	rootExitCode chan int
	// empty is closed once the last descendant is reaped.
	empty chan struct{}
}

// reapTree starts to reap the child rootID and every orphan below it.
func reapTree(rootID int) processTree {
	tree := processTree{rootExitCode: make(chan int, 1), empty: make(chan struct{})}
	go func() {
		defer close(tree.empty)
		for {
			var status unix.WaitStatus
			id, err := unix.Wait4(-1, &status, unix.WALL, nil)
			if errors.Is(err, unix.ECHILD) {
				return
			}
			if id == rootID {
				tree.rootExitCode <- getExitCode(status)
				rootID = 0 // An orphan can reuse the ID.
			}
		}
	}()
	return tree
}

func getExitCode(status unix.WaitStatus) int {
	if status.Signaled() {
		return signalExitOffset + int(status.Signal())
	}
	return status.ExitStatus()
}

// killProcesses sends SIGTERM, and SIGKILL after killDelay. It returns once the tree is empty.
func (t processTree) killProcesses(killDelay time.Duration) {
	if t.waitUntilEmpty(time.Millisecond) {
		return
	}
	if killAt := time.Now().Add(killDelay); killDelay > 0 {
		signalDescendants(unix.SIGTERM)
		t.waitUntilEmpty(time.Until(killAt))
	}
	// A process can fork between a scan and its signal.
	for timeout := time.Duration(0); !t.waitUntilEmpty(timeout); timeout = min(timeout+time.Millisecond, time.Second) {
		signalDescendants(unix.SIGKILL)
	}
}

func (t processTree) waitUntilEmpty(timeout time.Duration) bool {
	select {
	case <-t.empty:
		return true
	case <-time.After(timeout):
		return false
	}
}

// signalDescendants signals parents before their children, so that none starts a replacement.
func signalDescendants(signal unix.Signal) {
	for _, id := range listDescendants() {
		_ = unix.Kill(id, signal)
	}
}
