// Package supervisor runs a command whose whole process tree ends with a context.
//
// It takes two processes, so that either can be killed. The parent stays in the caller's job and
// relays signals. Its child, the supervisor, has a process group of its own, which neither the
// terminal nor a kill of the job reaches, and starts the command in the parent's group. Both are
// subreapers, so a daemon stays their descendant, and each kills the tree when the other exits.
// On request, the supervisor also traces the tree, so that the kernel kills it if both are killed at once.
package supervisor

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// groupVariable marks the supervisor, and holds the parent's process group ID.
	groupVariable = "GRANTD_EXEC_PROCESS_GROUP"
	// pipeVariable holds the supervisor's end of a socket pair. Each byte is a signal to relay, and its end is the parent's exit.
	// The supervisor writes one byte before it starts the command, and another once it has no descendant left.
	pipeVariable = "GRANTD_EXEC_PIPE"
	// terminalSignalFlag marks a signal that the terminal sends to the whole foreground group.
	terminalSignalFlag = 0x80
)

// Mode selects when a process tree ends, apart from the end of its context.
type Mode int

const (
	// ModeCommand ends the tree when the command exits, and relays signals to the command.
	ModeCommand Mode = iota
	// ModeConnection is for a server of one connection on standard input and output. Descendants can
	// outlive it, only it keeps those two descriptors open, and a signal ends the whole tree.
	ModeConnection
)

// releaseStreams lets the peer of a connection see its end when the command exits.
func (m Mode) releaseStreams() {
	if m != ModeConnection {
		return
	}
	// Closing them would let a socket become descriptor 1, on which EPIPE ends a Go program.
	for _, descriptor := range []int{unix.Stdin, unix.Stdout} {
		_ = unix.Dup3(unix.Stderr, descriptor, 0) // The runtime keeps all three valid.
	}
}

// catchSignals returns a channel of the signals that the command should get. One that is ignored, as under nohup, stays so.
func catchSignals() <-chan os.Signal {
	signals := make(chan os.Signal, 16)
	for _, relayed := range []os.Signal{unix.SIGHUP, unix.SIGINT, unix.SIGQUIT, unix.SIGTERM, unix.SIGUSR1, unix.SIGUSR2} {
		if !signal.Ignored(relayed) {
			signal.Notify(signals, relayed)
		}
	}
	return signals
}

// RunParent runs this program again, with the same arguments, as the supervisor. It returns
// the supervisor's exit code once no process of the command is left. The process must exit afterwards.
func RunParent(mode Mode) (exitCode int, err error) {
	if unix.Waitid(unix.P_ALL, 0, nil, unix.WEXITED|unix.WNOHANG|unix.WNOWAIT|unix.WALL, nil) == nil {
		return runParentAsChild(mode)
	}
	if err := becomeSubreaper(); err != nil {
		return 0, err
	}
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	reader, writer := os.NewFile(uintptr(sockets[0]), pipeVariable), os.NewFile(uintptr(sockets[1]), pipeVariable)
	defer writer.Close()
	// ExtraFiles would replace a descriptor that the command is meant to inherit.
	if _, err := unix.FcntlInt(reader.Fd(), unix.F_SETFD, 0); err != nil {
		return 0, err
	}
	child := newOwnCommand(&syscall.SysProcAttr{Setpgid: true})
	child.Env = append(os.Environ(), groupVariable+"="+strconv.Itoa(unix.Getpgrp()), pipeVariable+"="+strconv.Itoa(int(reader.Fd())))
	signals, tty := catchSignals(), openTerminal()
	tree, err := startTree(child, (*exec.Cmd).Start)
	if err := errors.Join(err, reader.Close()); err != nil {
		return 0, fmt.Errorf("start the supervisor: %w", err)
	}
	mode.releaseStreams()
	go func() {
		for received := range signals {
			message := byte(received.(syscall.Signal))
			if (received == unix.SIGINT || received == unix.SIGQUIT) && tty.isForeground() {
				message |= terminalSignalFlag
			}
			_, _ = writer.Write([]byte{message})
		}
	}()
	exitCode = <-tree.rootExitCode
	if byteCount, _, _ := unix.Recvfrom(sockets[1], make([]byte, 2), unix.MSG_DONTWAIT); byteCount == 1 {
		tree.killProcesses()
	}
	tty.restoreState(exitCode != 0)
	return exitCode, nil
}

// newOwnCommand returns this program with its arguments and standard streams.
func newOwnCommand(attributes *syscall.SysProcAttr) *exec.Cmd {
	return &exec.Cmd{Path: "/proc/self/exe", Args: os.Args, Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr, SysProcAttr: attributes}
}

// runParentAsChild is RunParent for a process with children that an earlier program has started, such as a shell.
// As a subreaper, it could not tell their orphans from the command's. It therefore only passes signals to a new parent.
func runParentAsChild(mode Mode) (exitCode int, err error) {
	// The kernel sends Pdeathsig when the starting thread exits.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	signals, child := catchSignals(), newOwnCommand(&syscall.SysProcAttr{Pdeathsig: unix.SIGKILL})
	if err := child.Start(); err != nil {
		return 0, fmt.Errorf("start the supervisor's parent: %w", err)
	}
	mode.releaseStreams()
	go func() {
		for received := range signals {
			_ = child.Process.Signal(received)
		}
	}()
	state, err := child.Process.Wait()
	if err != nil {
		return 0, err
	}
	return getExitCode(unix.WaitStatus(state.Sys().(syscall.WaitStatus))), nil
}
