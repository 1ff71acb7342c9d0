package supervisor

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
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

// processTree is all descendants of this process, except the subtrees of inheritedIDs.
type processTree struct {
	rootID       int
	rootExitCode chan int
	// empty is closed once the last descendant is reaped, inherited ones included.
	empty       chan struct{}
	reapedCount atomic.Int64
	isKilling   atomic.Bool
	// inheritedIDs has the unreaped descendants that an earlier program of this process has started, such as a shell.
	inheritedIDs atomic.Pointer[[]int]
}

// reapTree starts to reap the child rootID and every orphan below it.
func reapTree(rootID int, inheritedIDs []int) *processTree {
	tree := &processTree{rootID: rootID, rootExitCode: make(chan int, 1), empty: make(chan struct{})}
	tree.inheritedIDs.Store(&inheritedIDs)
	go func() {
		defer close(tree.empty)
		for {
			var status unix.WaitStatus
			id, err := unix.Wait4(-1, &status, unix.WALL, nil)
			if errors.Is(err, unix.ECHILD) {
				return
			}
			tree.recordExit(id)
			if id == rootID {
				tree.rootExitCode <- getExitCode(status)
				rootID = 0 // An orphan can reuse the ID.
			}
		}
	}()
	return tree
}

func (t *processTree) recordExit(id int) {
	t.reapedCount.Add(1)
	inheritedIDs := slices.DeleteFunc(slices.Clone(*t.inheritedIDs.Load()), func(inheritedID int) bool { return inheritedID == id })
	t.inheritedIDs.Store(&inheritedIDs)
	if t.isKilling.Load() {
		killNewestDescendants(inheritedIDs)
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
		reapedCount := t.reapedCount.Load()
		signaledCount := t.signalProcesses(unix.SIGKILL)
		if t.waitUntilEmpty(timeout) || len(*t.inheritedIDs.Load()) > 0 && signaledCount == 0 && t.reapedCount.Load() == reapedCount {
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
		if isChild && !slices.Contains(*t.inheritedIDs.Load(), id) {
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
func (t *processTree) signalProcesses(signal unix.Signal) (processCount int) {
	ids := listDescendants(*t.inheritedIDs.Load()...)
	for _, id := range ids {
		signalProcess(id, signal)
	}
	return len(ids)
}
