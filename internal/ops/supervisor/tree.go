package supervisor

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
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
	rootID       int
	rootExitCode chan int
	// empty is closed once the last descendant is reaped.
	empty     chan struct{}
	isKilling atomic.Bool
}

// startTree calls start, which must start root as this process's only child, and then reaps it and every orphan below it.
func startTree(root *exec.Cmd, start func(*exec.Cmd) error) (*processTree, error) {
	tree, started := &processTree{rootExitCode: make(chan int, 1), empty: make(chan struct{})}, make(chan error)
	go func() {
		// Both Pdeathsig and ptrace belong to the thread that starts the process.
		runtime.LockOSThread()
		defer close(tree.empty)
		err := start(root)
		if err == nil {
			tree.rootID = root.Process.Pid
		}
		if started <- err; err == nil {
			tree.reapProcesses(root.SysProcAttr.Ptrace)
		}
	}()
	return tree, <-started
}

// reapProcesses returns when no descendant is left. With isTraced it also reaps every thread, too many for a search after each.
func (t *processTree) reapProcesses(isTraced bool) {
	for rootID := t.rootID; ; {
		var status unix.WaitStatus
		id, err := unix.Wait4(-1, &status, unix.WALL, nil)
		switch {
		case errors.Is(err, unix.ECHILD):
			return
		case status.Stopped() && t.isKilling.Load():
			_ = unix.Kill(id, unix.SIGKILL) // Each new tracee stops before its first instruction, so none escapes by forking.
			resumeTracee(id, status)
			continue
		case status.Stopped():
			resumeTracee(id, status)
			continue
		case t.isKilling.Load() && !isTraced:
			killNewestDescendants()
		}
		if id == rootID {
			t.rootExitCode <- getExitCode(status)
			rootID = 0 // An orphan can reuse the ID.
		}
	}
}

func getExitCode(status unix.WaitStatus) int {
	if status.Signaled() {
		return signalExitOffset + int(status.Signal())
	}
	return status.ExitStatus()
}

// terminateProcesses sends SIGTERM, and waits for up to the result of getKillDelay, which the end of ctx can shorten.
func (t *processTree) terminateProcesses(ctx context.Context, getKillDelay func() time.Duration) {
	killDelay := getKillDelay()
	killAt := time.Now().Add(killDelay)
	if t.waitUntilEmpty(time.Millisecond) || killDelay <= 0 {
		return
	}
	t.signalProcesses(unix.SIGTERM)
	select {
	case <-t.empty:
	case <-time.After(time.Until(killAt)):
	case <-ctx.Done():
		t.waitUntilEmpty(min(time.Until(killAt), getKillDelay()))
	}
}

// killProcesses sends SIGKILL until the tree is empty.
func (t *processTree) killProcesses() {
	t.isKilling.Store(true)
	// A process can fork between a scan and its signal. One that a scan misses has a parent that is reaped meanwhile.
	for round, probeRound := 1, 16; ; round++ {
		timeout := min(time.Duration(round)*time.Millisecond, time.Second)
		if round == probeRound {
			probeRound *= 2
			t.killHiddenChildren()
		}
		if t.signalProcesses(unix.SIGKILL); t.waitUntilEmpty(timeout) {
			return
		}
	}
}

// killHiddenChildren asks the kernel about every process ID, starting at the root's, until the tree
// is empty. That takes up to a second, but finds the children that /proc hides under the option hidepid.
func (t *processTree) killHiddenChildren() {
	const idLimit, idsPerPoll = 1 << 22, 4096
	for offset := 0; offset < idLimit && (offset%idsPerPoll != 0 || !t.waitUntilEmpty(0)); offset++ {
		id := (t.rootID + offset) % idLimit
		isChild := unix.Waitid(unix.P_PID, id, nil, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT|unix.WALL, nil) == nil
		if isChild {
			signalProcess(id, unix.SIGKILL)
			t.waitUntilEmpty(5 * time.Millisecond) // Its own children then become this process's.
		}
	}
}

func (t *processTree) waitUntilEmpty(timeout time.Duration) bool {
	select {
	case <-t.empty:
		return true
	case <-time.After(timeout):
		return false
	}
}

// signalProcesses signals parents before their children, so that none starts a replacement.
func (*processTree) signalProcesses(signal unix.Signal) {
	for _, id := range listDescendants() {
		signalProcess(id, signal)
	}
}
