package sessions

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/test/harness"
)

func TestKnownIssueUntracedDescendantOutlivesBothProcessesOfExec(t *testing.T) {
	t.Parallel()
	// The descendant waits for the file $0, and ends by itself.
	const script = `setsid timeout 60 sh -c 'echo "supervisor $1."; until [ -e "$0" ]; do sleep 0.1; done; echo survived' "$0" $PPID & wait`
	f, signalPath := newFixture(t, harness.GetSharedCluster(t)), filepath.Join(t.TempDir(), "killed")
	f.grantAccess(time.Hour)
	p := startProgram(t, f.getExecArguments([]string{"--grace-period", "60s"}, "sh", "-c", script, signalPath)...)
	var supervisorID int
	_, err := fmt.Sscanf(p.waitForLine("supervisor"), "supervisor %d.", &supervisorID)
	testutil.RequireNoError(t, err)
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		testutil.RequireNoError(t, errors.Join(syscall.Kill(supervisorID, signal), p.command.Process.Signal(signal)))
	}
	testutil.RequireNoError(t, os.WriteFile(signalPath, nil, 0o600))
	testutil.ExpectFailure(t, "survived", func() error {
		if line, _ := p.output.ReadString('\n'); line != "" {
			return fmt.Errorf("the descendant printed %q", line)
		}
		return nil
	})
}

// The test has the part of cron or systemd: it starts a process when the command asks for one.
func TestKnownIssueProcessOfAnotherParentOutlivesExec(t *testing.T) {
	t.Parallel()
	f := newFixture(t, harness.GetSharedCluster(t))
	grant := f.grantAccess(time.Hour)
	p := startProgram(t, f.getExecArguments([]string{"--grace-period", "60s"}, "sh", "-c", "echo start a job; sleep 120")...)
	p.waitForLine("start a job")
	signalPath := filepath.Join(t.TempDir(), "revoked")
	job := startProgram(t, "timeout", "120", "sh", "-c", `until [ -e "$0" ]; do sleep 0.1; done; echo survived`, signalPath)
	f.revokeGrant(grant)
	_ = p.command.Wait() // Other tests verify the exit code.
	testutil.RequireNoError(t, os.WriteFile(signalPath, nil, 0o600))
	testutil.ExpectFailure(t, "survived", func() error {
		if line, _ := job.output.ReadString('\n'); line != "" {
			return fmt.Errorf("the job printed %q", line)
		}
		return nil
	})
}
