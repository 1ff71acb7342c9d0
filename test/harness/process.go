package harness

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

// Process is a command that runs in the background, at most until the test ends.
type Process struct {
	command *exec.Cmd
	logPath string
	exited  chan struct{}
}

// StartProcess starts grantd with arguments in workingDirectory.
func StartProcess(t testing.TB, workingDirectory string, arguments ...string) *Process {
	t.Helper()
	return StartProgram(t, GetExecutable(t), workingDirectory, arguments...)
}

// StartProgram is StartProcess for another program, which is looked up in PATH.
func StartProgram(t testing.TB, program, workingDirectory string, arguments ...string) *Process {
	t.Helper()
	RequireNoError(t, stopIdleSharedCluster())
	logFile, err := os.Create(filepath.Join(t.TempDir(), "output.log"))
	RequireNoError(t, err)
	defer logFile.Close()
	command := exec.Command(program, arguments...)
	command.Dir, command.Stdout, command.Stderr = workingDirectory, logFile, logFile
	// A test binary that panics or times out runs no cleanup functions.
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	RequireNoError(t, command.Start())

	process := &Process{command: command, logPath: logFile.Name(), exited: make(chan struct{})}
	go func() {
		_ = command.Wait() // Stop returns the exit code.
		close(process.exited)
	}()
	t.Cleanup(func() {
		process.Stop(t, syscall.SIGKILL)
		if err := checkLog(process.logPath); err != nil {
			t.Error(err)
		}
		if t.Failed() {
			t.Logf("%s %s in %s:\n%s", filepath.Base(program), strings.Join(arguments, " "), workingDirectory, process.GetOutput(t))
		}
	})
	return process
}

// GetOutput returns the standard output and standard error so far.
func (p *Process) GetOutput(t testing.TB) string {
	t.Helper()
	output, err := os.ReadFile(p.logPath)
	RequireNoError(t, err)
	return string(output)
}

// Stop sends signal unless the process has exited, waits for its exit, and returns the exit code.
func (p *Process) Stop(t testing.TB, signal syscall.Signal) int {
	t.Helper()
	_ = p.command.Process.Signal(signal)
	select {
	case <-p.exited:
	case <-time.After(Timeout):
		t.Fatalf("%v did not exit within %s of signal %q", p.command.Args, Timeout, signal)
	}
	return p.command.ProcessState.ExitCode()
}

// ListClusterProcesses returns the IDs of the live processes whose command line names directory.
func ListClusterProcesses(t testing.TB, directory string) []int {
	t.Helper()
	entries, err := os.ReadDir("/proc")
	RequireNoError(t, err)
	var ids []int
	for _, entry := range entries {
		// The read fails for what is not a process, and is empty for one that has exited.
		commandLine, _ := os.ReadFile(filepath.Join("/proc", entry.Name(), "cmdline"))
		if id, err := strconv.Atoi(entry.Name()); err == nil && strings.Contains(string(commandLine), directory) {
			ids = append(ids, id)
		}
	}
	return ids
}
