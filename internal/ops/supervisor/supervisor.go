package supervisor

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// ErrStart matches the failure to start the command.
var ErrStart = errors.New("cannot start the command")

// ErrParentExited is a cause of the context of WatchParent.
var ErrParentExited = errors.New("the command was ended because its parent process was killed")

// Supervisor is the process that RunParent starts.
type Supervisor struct {
	// EnableTracing makes the kernel kill the descendants if both processes are killed at once. It is off by default, because
	// ignored signals then interrupt the command's system calls, and debuggers and sudo fail. See journal/decisions/exec-tracing.md.
	EnableTracing bool

	mode         Mode
	processGroup int
	parentPipe   *os.File
	// mutex guards command, which is nil until it has started.
	mutex   sync.Mutex
	command *os.Process
}

// SignalError is a signal that arrived before the command started.
type SignalError struct{ syscall.Signal }

func (e SignalError) Error() string {
	return "the command was not started because of " + unix.SignalName(e.Signal)
}

// GetExitCode returns the exit code of a command that the signal has killed.
func (e SignalError) GetExitCode() int { return signalExitOffset + int(e.Signal) }

// FindSupervisor reports whether RunParent has started this process.
func FindSupervisor(mode Mode) (s *Supervisor, found bool) {
	group, groupError := strconv.Atoi(os.Getenv(groupVariable))
	descriptor, pipeError := strconv.Atoi(os.Getenv(pipeVariable))
	if errors.Join(groupError, pipeError, os.Unsetenv(groupVariable), os.Unsetenv(pipeVariable)) != nil {
		return nil, false
	}
	unix.CloseOnExec(descriptor)
	// A service manager signals every process. The command's signals come from the parent.
	catchSignals()
	return &Supervisor{mode: mode, processGroup: group, parentPipe: os.NewFile(uintptr(descriptor), pipeVariable)}, true
}

// AllowTerminalOutput lets this background process print under "stty tostop". A command that starts later would inherit that.
func (s *Supervisor) AllowTerminalOutput() { signal.Ignore(unix.SIGTTOU) }

// WatchParent starts to relay signals. It returns a child of ctx that ends when
// the parent exits, and when a signal arrives before the command has started.
func (s *Supervisor) WatchParent(ctx context.Context) context.Context {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		defer cancel(ErrParentExited)
		var message [1]byte
		for {
			if _, err := s.parentPipe.Read(message[:]); err != nil {
				return
			}
			s.mutex.Lock()
			switch received := syscall.Signal(message[0] &^ terminalSignalFlag); {
			case s.command == nil:
				cancel(SignalError{received})
			case s.mode == ModeConnection:
				cancel(fmt.Errorf("the command was ended because of %s", unix.SignalName(received)))
			case message[0]&terminalSignalFlag == 0:
				_ = s.command.Signal(received)
			}
			s.mutex.Unlock()
		}
	}()
	return ctx
}

// RunCommand runs a command until ctx ends or it exits, in ModeConnection with all its descendants. It then ends the remaining ones,
// with the result of getKillDelay between SIGTERM and SIGKILL. If ctx ended, the error is its cause.
func (s *Supervisor) RunCommand(ctx context.Context, arguments []string, getKillDelay func() time.Duration) (exitCode int, err error) {
	s.notifyParent()
	tree, err := s.startCommand(ctx, arguments)
	if err != nil {
		s.notifyParent()
		return 0, err
	}
	s.mode.releaseStreams()
	select {
	case exitCode = <-tree.rootExitCode:
	case <-ctx.Done():
		err = context.Cause(ctx)
	}
	if s.mode == ModeConnection {
		select {
		case <-tree.empty:
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
	tree.terminateProcesses(ctx, getKillDelay)
	tree.killProcesses()
	s.notifyParent()
	return exitCode, err
}

// notifyParent writes the next byte of the protocol of pipeVariable. It fails only if the parent has exited.
func (s *Supervisor) notifyParent() { _, _ = s.parentPipe.Write([]byte{0}) }

func (s *Supervisor) startCommand(ctx context.Context, arguments []string) (*processTree, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := errors.Join(becomeSubreaper(), context.Cause(ctx)); err != nil {
		return nil, err
	}
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdin = os.Stdin
	command.Stdout = os.Stdout
	command.Stderr = os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: s.processGroup, Pdeathsig: unix.SIGKILL}
	start := (*exec.Cmd).Start
	if s.EnableTracing && !hasTracer() {
		start = startTraced
	}
	tree, err := startTree(command, start)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrStart, err)
	}
	s.command = command.Process
	return tree, nil
}
