package sessions

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/creack/pty"

	"polaris.example/grantd/test/harness"
)

// daemonScript leaves an orphan in another session that ignores SIGTERM, and prints the supervisor's process ID.
const daemonScript = `trap "" TERM; (setsid sh -c 'echo "supervisor $0."; exec sleep 120' $PPID &); exec sleep 120`

// program is a process whose descendants share its output, which therefore ends with the last of them.
type program struct {
	t       testing.TB
	command *exec.Cmd
	output  *bufio.Reader
}

func startProgram(t testing.TB, arguments ...string) *program {
	reader, writer, err := os.Pipe()
	harness.RequireNoError(t, err)
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr, command.SysProcAttr = writer, writer, &syscall.SysProcAttr{Setsid: true}
	harness.RequireNoError(t, errors.Join(command.Start(), writer.Close(), reader.SetReadDeadline(time.Now().Add(harness.Timeout))))
	t.Cleanup(func() { _, _ = command.Wait(), reader.Close() })
	return &program{t: t, command: command, output: bufio.NewReader(reader)}
}

// waitForLine returns the next line that contains fragment.
func (p *program) waitForLine(fragment string) string {
	p.t.Helper()
	for skipped := ""; ; {
		line, err := p.output.ReadString('\n')
		if strings.Contains(line, fragment) {
			return line
		}
		if skipped += line; err != nil {
			p.t.Fatalf("%v did not print %q: %v\n%s", p.command.Args, fragment, err, skipped)
		}
	}
}

// requireExit waits for the exit of the process and of all its descendants.
func (p *program) requireExit(expectedCode int, fragment string) {
	p.t.Helper()
	output, err := io.ReadAll(p.output)
	harness.RequireNoError(p.t, err)
	if err := p.command.Wait(); p.command.ProcessState.ExitCode() != expectedCode || !strings.Contains(string(output), fragment) {
		p.t.Fatalf("%v: %v with output %q; expected exit code %d and %q", p.command.Args, err, output, expectedCode, fragment)
	}
}

func (f *fixture) getExecArguments(flags []string, command ...string) []string {
	return slices.Concat([]string{
		harness.GetExecutable(f.t), "exec", f.query.Subject, f.query.Action, f.query.Resource, "--directory", f.cluster.Directory,
		"--site", "a", "--cert-file", f.credentials.CertFile, "--key-file", f.credentials.KeyFile, "--timeout", "60s",
	}, f.execFlags, flags, []string{"--"}, command)
}

// addTracedCases returns tests, and each of them again with --trace.
func addTracedCases(tests map[string]func(*fixture)) map[string]func(*fixture) {
	extended := maps.Clone(tests)
	for name, test := range tests {
		extended[name+" with --trace"] = func(f *fixture) {
			f.execFlags = []string{"--trace"}
			test(f)
		}
	}
	return extended
}

func (f *fixture) startExec(command ...string) *program {
	return startProgram(f.t, f.getExecArguments([]string{"--grace-period", "60s"}, command...)...)
}

func TestExecExitCodes(t *testing.T) {
	t.Parallel()
	f := newFixture(t, harness.GetSharedCluster(t))
	f.startExec("sleep", "120").requireExit(77, "NO_GRANT")
	f.grantAccess(time.Hour)
	f.startExec("printf", "[%s]", "", "--json", "--").requireExit(0, "[][--json][--]")
	f.startExec(f.getExecArguments(nil, "echo", "nested")...).requireExit(0, "nested")
	traced := f.getExecArguments([]string{"--trace"}, f.getExecArguments([]string{"--trace"}, "echo", "nested")...)
	startProgram(t, traced...).requireExit(0, "nested")
	for _, f.execFlags = range [][]string{{"--trace"}, nil} {
		f.startExec("sh", "-c", "setsid sleep 120 & exit 7").requireExit(7, "")
		f.startExec("sh", "-c", "kill -KILL $$").requireExit(137, "")
		f.startExec("grantd-no-such-command").requireExit(127, "not found")
		f.startExec(f.cluster.CAFile).requireExit(126, "permission denied")
	}
	f.startExec().requireExit(2, "a command is required")
	startProgram(t, f.getExecArguments([]string{"--grace-period", "10ms"}, "true")...).requireExit(2, "below the minimum")
	startProgram(t, f.getExecArguments([]string{"-h"}, "true")...).requireExit(2, "Usage")
	startProgram(t, f.getExecArguments([]string{"--no-trace"}, "cat", "/proc/self/status")...).requireExit(0, "TracerPid:\t0\n")
	withDescriptor := append([]string{"sh", "-c", `"$@" 3>&1`, "sh"}, f.getExecArguments(nil, "sh", "-c", "echo inherited >&3")...)
	startProgram(t, withDescriptor...).requireExit(0, "inherited")
}

// A tracer makes even an ignored signal interrupt a blocking write, which then returns a short count.
func TestIgnoredSignalDoesNotShortenAWriteOfTheCommand(t *testing.T) {
	t.Parallel()
	const script = `perl -e 'print STDERR "$$\n"; print STDERR "wrote ", syswrite(STDOUT, "x" x 1000000), "\n"' 2>"$0" | {
		head -c 1 >/dev/null; kill -WINCH "$(cat "$0")"; sleep 0.2; cat >/dev/null; cat "$0"; }`
	f := newFixture(t, harness.GetSharedCluster(t))
	f.grantAccess(time.Hour)
	f.startExec("sh", "-c", script, filepath.Join(t.TempDir(), "messages")).requireExit(0, "wrote 1000000\n")
}

func TestExecEndsTheProcessTree(t *testing.T) {
	t.Parallel()
	startDaemon := func(f *fixture, flags ...string) (p *program, supervisorID int) {
		p = startProgram(f.t, f.getExecArguments(append(flags, "--grace-period", "60s"), "sh", "-c", daemonScript)...)
		_, err := fmt.Sscanf(p.waitForLine("supervisor"), "supervisor %d.", &supervisorID)
		harness.RequireNoError(f.t, err)
		return p, supervisorID
	}
	runConcurrently(t, addTracedCases(map[string]func(*fixture){
		"revoke": func(f *fixture) {
			grant := f.grantAccess(time.Hour)
			p, _ := startDaemon(f)
			f.revokeGrant(grant)
			p.requireExit(77, "REVOKED")
		},
		"expiry within the kill delay": func(f *fixture) {
			f.grantAccess(8 * time.Second)
			flags := []string{"--kill-delay", "1h", "--grace-period", "60s"}
			startProgram(f.t, f.getExecArguments(flags, "sh", "-c", daemonScript)...).requireExit(77, "EXPIRED")
		},
		"killed exec": func(f *fixture) {
			f.grantAccess(time.Hour)
			p, _ := startDaemon(f)
			harness.RequireNoError(f.t, p.command.Process.Kill())
			p.requireExit(-1, "was killed")
		},
		"killed process group": func(f *fixture) {
			f.grantAccess(time.Hour)
			p, _ := startDaemon(f)
			harness.RequireNoError(f.t, syscall.Kill(-p.command.Process.Pid, syscall.SIGKILL))
			p.requireExit(-1, "")
		},
		"killed supervisor": func(f *fixture) {
			f.grantAccess(time.Hour)
			p, supervisorID := startDaemon(f)
			harness.RequireNoError(f.t, syscall.Kill(supervisorID, syscall.SIGKILL))
			p.requireExit(137, "")
		},
		"killed exec and supervisor": func(f *fixture) {
			f.grantAccess(time.Hour)
			p, supervisorID := startDaemon(f, "--trace")
			// The stop keeps exec from reacting between the two kills.
			harness.RequireNoError(f.t, p.command.Process.Signal(syscall.SIGSTOP))
			_, err := syscall.Wait4(p.command.Process.Pid, nil, syscall.WUNTRACED, nil)
			harness.RequireNoError(f.t, errors.Join(err, syscall.Kill(supervisorID, syscall.SIGKILL), p.command.Process.Kill()))
			p.requireExit(-1, "")
		},
		"stopped exec": func(f *fixture) {
			grant := f.grantAccess(time.Hour)
			p, _ := startDaemon(f)
			harness.RequireNoError(f.t, p.command.Process.Signal(syscall.SIGSTOP))
			f.revokeGrant(grant)
			p.waitForLine("REVOKED")
			harness.RequireNoError(f.t, p.command.Process.Signal(syscall.SIGCONT))
			p.requireExit(77, "")
		},
		"relayed signal": func(f *fixture) {
			f.grantAccess(time.Hour)
			p := f.startExec("sh", "-c", `trap "echo handled; exit 3" TERM; sleep 120 & echo ready; wait`)
			p.waitForLine("ready")
			harness.RequireNoError(f.t, p.command.Process.Signal(syscall.SIGTERM))
			p.requireExit(3, "handled")
		},
	}))
}

// startInTerminal runs exec from a script, which then reads a line from the terminal.
func (f *fixture) startInTerminal(flags []string, command ...string) (p *program, typeText func(string)) {
	const script = `trap : INT; modes=$(stty -g); "$@"; echo "code $?"; read -r line; [ "$modes" = "$(stty -g)" ] && echo "restored $line"`
	shell := exec.CommandContext(
		harness.NewContext(f.t),
		"sh",
		append([]string{"-c", script, "sh"}, f.getExecArguments(flags, command...)...)...)
	terminal, err := pty.Start(shell)
	harness.RequireNoError(f.t, err)
	f.t.Cleanup(func() { _, _ = terminal.Close(), shell.Wait() })
	return &program{t: f.t, command: shell, output: bufio.NewReader(terminal)}, func(text string) {
		_, err := terminal.WriteString(text)
		harness.RequireNoError(f.t, err)
	}
}

func TestExecInATerminal(t *testing.T) {
	t.Parallel()
	runConcurrently(t, addTracedCases(map[string]func(*fixture){
		"interactive shell in raw mode": func(f *fixture) {
			grant := f.grantAccess(time.Hour)
			p, typeText := f.startInTerminal(nil, "env", "HISTFILE=", "bash", "--norc", "-i")
			typeText("sh -c 'trap \"\" TERM; stty raw -echo; echo $((6 * 7)) ready; sleep 120'\n")
			p.waitForLine("42 ready")
			f.revokeGrant(grant)
			p.waitForLine("code 77")
			typeText("input\n")
			p.waitForLine("restored input")
		},
		"interrupt before the first check": func(f *fixture) {
			silent, err := net.Listen("tcp", "127.0.0.1:0")
			harness.RequireNoError(f.t, err)
			defer silent.Close()
			p, typeText := f.startInTerminal([]string{"--endpoint", silent.Addr().String()}, "true")
			connection, err := silent.Accept()
			harness.RequireNoError(f.t, err)
			defer connection.Close()
			typeText("\x03")
			p.waitForLine("code 130")
		},
		"interrupt": func(f *fixture) {
			f.grantAccess(time.Hour)
			p, typeText := f.startInTerminal(nil, "sed", "s/question/answer/")
			typeText("question\n")
			p.waitForLine("answer")
			typeText("\x03")
			p.waitForLine("code 130")
		},
	}))
}
