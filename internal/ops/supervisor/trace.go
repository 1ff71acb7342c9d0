package supervisor

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"

	"golang.org/x/sys/unix"
)

// traceOptions make the kernel trace every descendant too, and kill them all when the tracing thread exits.
const traceOptions = unix.PTRACE_O_EXITKILL | unix.PTRACE_O_TRACEFORK | unix.PTRACE_O_TRACEVFORK | unix.PTRACE_O_TRACECLONE

// ErrTrace matches the failure to trace the command.
var ErrTrace = errors.New("cannot trace the command with ptrace")

// hasTracer reports whether this process is traced, as by an enclosing supervisor.
// That tracer gets the command too, and a process cannot have a second one.
func hasTracer() bool {
	status, err := os.ReadFile("/proc/self/status")
	return err == nil && !bytes.Contains(status, []byte("\nTracerPid:\t0\n"))
}

// startTraced makes the calling thread the tracer of command before its first instruction.
func startTraced(command *exec.Cmd) error {
	command.SysProcAttr.Ptrace = true
	if err := command.Start(); errors.Is(err, unix.EPERM) || errors.Is(err, unix.ENOSYS) {
		return fmt.Errorf("%w: %w", ErrTrace, err)
	} else if err != nil {
		return err
	}
	if err := seizeProcess(command.Process.Pid); err != nil {
		return errors.Join(fmt.Errorf("%w: %w", ErrTrace, err), command.Process.Kill())
	}
	return nil
}

// seizeProcess replaces the PTRACE_TRACEME of package os/exec by PTRACE_SEIZE, which alone supports job control.
// The process stays stopped in between.
func seizeProcess(id int) error {
	if err := waitForStop(id); err != nil {
		return err
	}
	if err := callPtrace(unix.PTRACE_DETACH, id, int(unix.SIGSTOP)); err != nil {
		return err
	}
	if err := waitForStop(id); err != nil {
		return err
	}
	if err := callPtrace(unix.PTRACE_SEIZE, id, traceOptions); err != nil {
		return err
	}
	return unix.Kill(id, unix.SIGCONT)
}

func waitForStop(id int) error {
	var status unix.WaitStatus
	if _, err := unix.Wait4(id, &status, unix.WUNTRACED, nil); err != nil || status.Stopped() {
		return err
	}
	return fmt.Errorf("process %d has the exit code %d, expected a stop", id, getExitCode(status))
}

// resumeTracee lets a traced thread do what it would have done without a tracer.
func resumeTracee(id int, status unix.WaitStatus) {
	request, signal := unix.PTRACE_CONT, 0
	switch event := int(status) >> 16; {
	case event == 0:
		signal = int(status.StopSignal())
	case event == unix.PTRACE_EVENT_STOP && status.StopSignal() != unix.SIGTRAP:
		request = unix.PTRACE_LISTEN // Job control has stopped the process, which stays so until SIGCONT.
	}
	_ = callPtrace(request, id, signal) // This fails only if the thread has been killed since.
}

func callPtrace(request, id, data int) error {
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(id), 0, uintptr(data), 0, 0); errno != 0 {
		return errno
	}
	return nil
}
