package devcluster

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

const (
	// stopTimeout is how long a process has between SIGTERM and SIGKILL.
	stopTimeout  = 15 * time.Second
	logTailBytes = 2048
)

// process is a replica or a witness, across its restarts. The node's mutex
// serializes its methods, except getPID.
type process struct {
	// name is for messages, such as "the replica of a1".
	name      string
	arguments []string
	logPath   string
	// The process may run on CPUs [firstCore, firstCore+coreCount), or on any if coreCount is 0.
	firstCore, coreCount int

	// current is nil before the first start.
	current atomic.Pointer[execution]
}

// execution is one start of a process.
type execution struct {
	command *exec.Cmd
	// exited is closed once command.ProcessState is set.
	exited   chan struct{}
	isPaused bool
}

// getRunning returns nil unless the process is running or paused.
func (p *process) getRunning() *execution {
	current := p.current.Load()
	if current == nil {
		return nil
	}
	select {
	case <-current.exited:
		return nil
	default:
		return current
	}
}

func (p *process) getPID() (int, error) {
	current := p.current.Load()
	if current == nil {
		return 0, fmt.Errorf("%s has not been started", p.name)
	}
	select {
	case <-current.exited:
		return 0, fmt.Errorf("%s is not running (%s); its log ends with:\n%s", p.name, current.command.ProcessState, readLogTail(p.logPath))
	default:
		return current.command.Process.Pid, nil
	}
}

func (p *process) isPaused() bool {
	running := p.getRunning()
	return running != nil && running.isPaused
}

// startProcess does nothing if the process is running or has no arguments.
func (p *process) startProcess() error {
	if p.getRunning() != nil || p.arguments == nil {
		return nil
	}
	logFile, err := os.OpenFile(p.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(p.arguments[0], p.arguments[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	// The process group lets a pause include the check process of a replica.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}

	next := &execution{command: command, exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The child inherits the CPU affinity of the thread that forks it, and gets
		// Pdeathsig when that thread ends. So it has a thread of its own, which is
		// never unlocked and therefore ends with this goroutine.
		runtime.LockOSThread()
		err := pinThread(p.firstCore, p.coreCount)
		if err == nil {
			err = command.Start()
		}
		started <- err
		if err == nil {
			_ = command.Wait() // getPID reports command.ProcessState.
			close(next.exited)
		}
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", p.name, err)
	}
	p.current.Store(next)
	return nil
}

// killProcess returns once the process is not running.
func (p *process) killProcess() {
	if running := p.getRunning(); running != nil {
		_ = running.command.Process.Kill() // It may have exited since.
		<-running.exited
	}
}

// stopProcess returns once the process is not running, with an error if that took SIGKILL.
func (p *process) stopProcess() error {
	running := p.getRunning()
	if running == nil {
		return nil
	}
	// Both fail only if the process has exited since.
	_ = running.command.Process.Signal(syscall.SIGTERM)
	_ = running.command.Process.Signal(syscall.SIGCONT)
	select {
	case <-running.exited:
		return nil
	case <-time.After(stopTimeout):
		p.killProcess()
		return fmt.Errorf("%s was killed because it did not exit within %s of SIGTERM", p.name, stopTimeout)
	}
}

// pauseProcess returns once every thread has stopped, and so has finished its writes to files.
func (p *process) pauseProcess() error { return p.sendPause(true) }

func (p *process) pauseWithoutChildren() error { return p.sendPause(false) }

func (p *process) sendPause(includesChildren bool) error {
	running := p.getRunning()
	if running == nil {
		return fmt.Errorf("%s is not running", p.name)
	}
	running.isPaused = true
	target := running.command.Process.Pid
	if includesChildren {
		target = -target // That names the process group.
	}
	err := unix.Kill(target, unix.SIGSTOP)
	for err == nil || errors.Is(err, unix.EINTR) {
		if err = unix.Waitid(
			unix.P_PID,
			running.command.Process.Pid,
			new(unix.Siginfo),
			unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT,
			nil,
		); err == nil {
			return nil
		}
	}
	return fmt.Errorf("pause %s: %w", p.name, err)
}

func (p *process) resumeProcess() error {
	running := p.getRunning()
	if running == nil {
		return fmt.Errorf("%s is not running", p.name)
	}
	running.isPaused = false
	return unix.Kill(-running.command.Process.Pid, unix.SIGCONT)
}

func (p *process) signalChildren(signal syscall.Signal) error {
	pid, err := p.getPID()
	if err != nil {
		return err
	}
	childPIDs, err := ListChildPIDs(pid)
	for _, childPID := range childPIDs {
		_ = unix.Kill(childPID, signal) // It may have exited since.
	}
	return err
}

// ListChildPIDs returns the children of the process parentPID that have not exited. A replica's only child is its check process.
func ListChildPIDs(parentPID int) (childPIDs []int, err error) {
	processes, err := procfs.AllProcs()
	for _, candidate := range processes {
		if stat, err := candidate.Stat(); err == nil && stat.PPID == parentPID && stat.State != "Z" {
			childPIDs = append(childPIDs, candidate.PID)
		}
	}
	return childPIDs, err
}

// pinThread restricts the calling thread to coreCount CPUs from firstCore, unless coreCount is 0.
func pinThread(firstCore, coreCount int) error {
	if coreCount == 0 {
		return nil
	}
	var requested, granted unix.CPUSet
	for offset := range coreCount {
		requested.Set(firstCore + offset)
	}
	// The kernel drops unavailable CPUs from the set without an error.
	if err := errors.Join(
		unix.SchedSetaffinity(0, &requested),
		unix.SchedGetaffinity(0, &granted),
	); err != nil ||
		granted.Count() != coreCount {
		return fmt.Errorf("CPUs %d to %d are not all available", firstCore, firstCore+coreCount-1)
	}
	return nil
}

// readLogTail returns the end of a log, for an error message.
func readLogTail(path string) string {
	file, err := os.Open(path)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	_, _ = file.Seek(-logTailBytes, io.SeekEnd) // It fails for a shorter file, which is then read whole.
	tail, err := io.ReadAll(io.LimitReader(file, logTailBytes))
	if err != nil {
		return err.Error()
	}
	return strings.TrimSpace(string(tail))
}
