// Package harness runs grantd as real processes for tests.
//
// The test binary doubles as the grantd binary: started with commandVariable in
// its environment, it runs the command line instead of the tests. Compared with
// a separate `go build`, this costs no second link, gives every process the race
// detector when the tests have it, and lets the test cache see all of the code.
//
// A package that uses the harness needs:
//
//	func TestMain(m *testing.M) { harness.Main(m) }
package harness

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"polaris.example/grantd/client"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/cli"
)

const (
	commandVariable = "GRANTD_TEST_RUN_COMMAND"

	// Timeout bounds every wait. It is generous, because no test asserts a speed.
	Timeout      = 90 * time.Second
	pollInterval = 25 * time.Millisecond
)

// Main runs the tests, or one grantd command, and exits. The tests start once other packages leave enough cores for a cluster.
func Main(m *testing.M) {
	if os.Getenv(commandVariable) != "" {
		os.Exit(cli.Run(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
	}
	// By default, the race detector delays every exit by a second.
	if err := errors.Join(os.Setenv(commandVariable, "1"), os.Setenv("GORACE", "atexit_sleep_ms=0 "+os.Getenv("GORACE"))); err != nil {
		panic(err)
	}
	// The test binaries of one `go test` command are in its process group.
	var err error
	if slots, err = joinSlotPool(strconv.Itoa(syscall.Getpgrp()), getSlotCount()); err != nil {
		panic(err)
	}
	exitCode := m.Run()
	if err := stopIdleSharedCluster(); err != nil {
		fmt.Fprintln(os.Stderr, "FAIL: the shared cluster:", err)
		exitCode = 1
	}
	slots.releaseOwnSlot()
	os.Exit(exitCode)
}

// GetExecutable returns the path of a binary that behaves as grantd in the children of this process.
func GetExecutable(t testing.TB) string {
	t.Helper()
	executable, err := os.Executable()
	RequireNoError(t, err)
	return executable
}

// CommandResult is the outcome of a command that ran to its end.
type CommandResult struct {
	Stdout, Stderr string
	ExitCode       int
}

// RunCommand runs grantd with arguments.
func RunCommand(t testing.TB, arguments ...string) CommandResult {
	t.Helper()
	// Cleanup functions run commands too, after t.Context has ended.
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(ctx, GetExecutable(t), arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	if err := command.Run(); command.ProcessState == nil || ctx.Err() != nil {
		t.Fatalf("grantd %s: %v\n%s%s", strings.Join(arguments, " "), errors.Join(err, ctx.Err()), &stdout, &stderr)
	}
	return CommandResult{Stdout: stdout.String(), Stderr: stderr.String(), ExitCode: command.ProcessState.ExitCode()}
}

// RequireCommand runs grantd with arguments, requires exit code 0, and returns the standard output.
func RequireCommand(t testing.TB, arguments ...string) string {
	t.Helper()
	result := RunCommand(t, arguments...)
	if result.ExitCode != 0 {
		t.Fatalf("grantd %s: exit code %d\n%s%s", strings.Join(arguments, " "), result.ExitCode, result.Stdout, result.Stderr)
	}
	return result.Stdout
}

// RequireNoError ends the test if err is not nil.
var RequireNoError = testutil.RequireNoError

// WaitUntil polls condition until it returns nil. After Timeout it ends the test with the last error.
func WaitUntil(t testing.TB, condition func() error) {
	t.Helper()
	deadline := time.Now().Add(Timeout)
	for err := condition(); err != nil; err = condition() {
		if time.Now().After(deadline) {
			t.Fatalf("still failing after %s: %v", Timeout, err)
		}
		time.Sleep(pollInterval)
	}
}

// NewContext returns a context that ends after Timeout or with the test.
func NewContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	return ctx
}

// NewOperationIDAt returns a UUIDv7 with the given timestamp.
func NewOperationIDAt(timestamp time.Time) string {
	milliseconds := fmt.Sprintf("%012x", timestamp.UnixMilli())
	return milliseconds[:8] + "-" + milliseconds[8:] + client.NewOperationID()[len("00000000-0000"):]
}
