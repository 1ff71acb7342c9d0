package supervisor

import (
	"context"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
)

// scriptVariable makes the test binary a parent or a supervisor of that shell script. The end of descriptor 3 ends its context.
const scriptVariable = "GRANTD_TEST_SUPERVISED_SCRIPT"

// tracedVariable selects EnableTracing.
const tracedVariable = "GRANTD_TEST_TRACED"

func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == "filter" {
		_, _ = io.Copy(os.Stdout, os.Stdin)
		return
	}
	if script := os.Getenv(scriptVariable); script != "" {
		os.Exit(superviseScript(script))
	}
	m.Run()
}

func superviseScript(script string) (exitCode int) {
	self, isSupervisor := FindSupervisor(ModeCommand)
	if !isSupervisor {
		exitCode, _ = RunParent(ModeCommand)
		return exitCode
	}
	self.EnableTracing = os.Getenv(tracedVariable) == "true"
	ctx, cancel := context.WithCancel(self.WatchParent(context.Background()))
	go func() {
		defer cancel()
		_, _ = io.ReadAll(os.NewFile(3, "context"))
	}()
	exitCode, _ = self.RunCommand(ctx, []string{"sh", "-c", script}, func() time.Duration {
		if ctx.Err() != nil {
			return 0
		}
		return time.Hour
	})
	return exitCode
}

// runScript runs script under a supervisor that wrapper starts as "$0". It ends the context once the
// output has cancelLine, and closes standard input once wrapper has exited. It returns all output.
func runScript(t *testing.T, wrapper, script, cancelLine string) string {
	contextReader, contextWriter, err := os.Pipe()
	testutil.RequireNoError(t, err)
	defer contextWriter.Close()
	outputReader, outputWriter, err := os.Pipe()
	testutil.RequireNoError(t, err)
	defer outputReader.Close()
	command := exec.Command("sh", "-c", wrapper, os.Args[0])
	command.Env, command.SysProcAttr = append(os.Environ(), scriptVariable+"="+script), &syscall.SysProcAttr{Setsid: true}
	command.Stdout, command.ExtraFiles = outputWriter, []*os.File{contextReader}
	_, err = command.StdinPipe()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, command.Start())
	_, _ = contextReader.Close(), outputWriter.Close()
	go func() { _ = command.Wait() }()
	var output strings.Builder
	for err == nil {
		if _, err = io.CopyN(&output, outputReader, 1); cancelLine != "" && strings.Contains(output.String(), cancelLine) {
			_ = contextWriter.Close()
		}
	}
	return output.String()
}

// requireOutput runs runScript with and without tracing.
func requireOutput(t *testing.T, wrapper, script, cancelLine, expected string) {
	t.Helper()
	for _, isTraced := range []string{"false", "true"} {
		t.Setenv(tracedVariable, isTraced)
		testutil.RequireEqual(t, "output with EnableTracing "+isTraced, runScript(t, wrapper, script, cancelLine), expected)
	}
}

func TestDescendantStaysStoppedUntilItIsContinued(t *testing.T) {
	const script = `sh -c 'kill -STOP $$; echo continued' &
		until grep -qi '^State:.t' /proc/$!/status; do sleep 0.01; done; sleep 0.2; echo stopped
		while kill -CONT $! 2>/dev/null; do sleep 0.01; done`
	requireOutput(t, `exec "$0"`, script, "", "stopped\ncontinued\n")
}

func TestCommandFollowsAProcessWithInheritedChildren(t *testing.T) {
	const wrapper = `exec 4<&0; cat <&4 & OUTER=$$ exec "$0"`
	requireOutput(t, wrapper, `trap 'echo handled; kill -KILL $!' USR1; sleep 20 & kill -USR1 $OUTER; wait`, "", "handled\n")
	requireOutput(t, wrapper, `kill -KILL $OUTER; sleep 20; echo survived`, "", "")
}

func TestInheritedProcessesOutliveTheCommand(t *testing.T) {
	const filter = "(cat <&4; echo flushed) &"
	for name, c := range map[string]struct{ start, script string }{
		"child":                                  {filter, "true"},
		"orphan":                                 {"(sleep 0.2; " + filter + ") &", "sleep 0.5"},
		"child with threads":                     {`("$0" filter <&4 && echo flushed) & sleep 0.5;`, "kill -KILL $PPID"},
		"orphan of a killed supervisor's parent": {"(sleep 0.2; " + filter + ") &", "sleep 0.5; kill -KILL $PPID"},
		"child of a killed supervisor's parent":  {filter, "(sleep 20; echo survived) & kill -KILL $PPID"},
	} {
		t.Run(name, func(t *testing.T) {
			requireOutput(t, "exec 4<&0; "+c.start+` exec "$0"`, c.script, "", "flushed\n")
		})
	}
}

func TestForkingDescendantEndsWithTheContext(t *testing.T) {
	// The other processes lengthen each scan of /proc, as on a busy machine.
	const wrapper = `exec 4<&0; (for i in $(seq 500); do cat <&4 & done); exec "$0"`
	const script = `fork() { if [ $1 -lt 900 ]; then fork $(($1 + 1)) & else echo survived; fi; }; fork 0; echo started; sleep 20`
	requireOutput(t, wrapper, script, "started", "started\n")
}

func TestEndOfTheContextShortensARunningKillDelay(t *testing.T) {
	const script = `trap exit USR1; counts=$(seq 200)
		(trap "echo terminated" TERM; kill -USR1 $$; for i in $counts; do sleep 0.1; done; echo survived) & wait`
	requireOutput(t, `exec "$0"`, script, "terminated", "terminated\n")
}
