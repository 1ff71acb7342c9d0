//go:build integration

package sessions

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/test/harness"
)

func TestKnownIssueMissingPAMFileAdmitsWithoutAGrant(t *testing.T) {
	_, h, _ := startElevatedHost(t, "connect", "db/orders")
	directory := filepath.Join(h.directory, "etc", "pam.d")
	const rules = "auth required pam_permit.so\naccount required pam_permit.so\n"
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, "other"), []byte(rules), 0o644))
	testutil.RequireNoError(t, os.Remove(filepath.Join(directory, "grantd-postgresql-payroll")))
	testutil.ExpectFailure(t, "without a grant", func() error {
		if h.startPSQLWithSettings("user=alice dbname=payroll", "SELECT 1").command.Wait() == nil {
			return errors.New("alice connected without a grant")
		}
		return nil
	})
}

func TestKnownIssueDaemonOutlivesBothKilledProcessesOfExec(t *testing.T) {
	t.Parallel()
	f := newFixture(t, harness.GetSharedCluster(t))
	f.grantAccess(time.Hour)
	markerPath := t.TempDir() + "/killed"
	p := f.startExec("sh", "-c", `(for _ in $(seq 600); do [ -e "$0" ] && break; sleep 0.1; done; echo survived) &
		echo "supervisor $PPID."; wait`, markerPath)
	var supervisorID int
	_, err := fmt.Sscanf(p.waitForLine("supervisor"), "supervisor %d.", &supervisorID)
	harness.RequireNoError(t, err)
	// The stop keeps the parent from reacting between the two kills.
	harness.RequireNoError(t, p.command.Process.Signal(syscall.SIGSTOP))
	_, err = syscall.Wait4(p.command.Process.Pid, nil, syscall.WUNTRACED, nil)
	harness.RequireNoError(t, errors.Join(err, syscall.Kill(supervisorID, syscall.SIGKILL), p.command.Process.Kill()))
	harness.RequireNoError(t, os.WriteFile(markerPath, nil, 0o600))
	output, err := io.ReadAll(p.output)
	harness.RequireNoError(t, err)
	testutil.ExpectFailure(t, "without a session", func() error {
		if strings.Contains(string(output), "survived") {
			return errors.New("a descendant of the command runs without a session")
		}
		return nil
	})
}
