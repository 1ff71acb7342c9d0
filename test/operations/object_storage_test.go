//go:build integration

package operations

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/dev/devcluster"
	"polaris.example/grantd/internal/ops/backup"
	"polaris.example/grantd/test/harness"
	"polaris.example/grantd/test/objectstoretest"
)

func TestBucketOutlastsAnOutageAndAnswersWithoutTheCluster(t *testing.T) {
	harness.RunInParallel(t)
	const location = "s3://" + objectstoretest.Bucket + "/prod"
	server, cluster, directory := objectstoretest.StartServer(t), harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	runCommand := func(arguments ...string) (string, error) {
		command := exec.CommandContext(t.Context(), harness.GetExecutable(t), arguments...)
		var stderr strings.Builder
		command.Dir, command.Env, command.Stderr = directory, append(os.Environ(), server.Environment...), &stderr
		output, err := command.Output()
		if err != nil {
			err = fmt.Errorf("grantd %s: %w: %s", strings.Join(arguments, " "), err, &stderr)
		}
		return string(output), err
	}
	verifyBucket := func(flags ...string) (report backup.VerifyReport, err error) {
		output, err := runCommand(append([]string{"backup", "verify", location, "--json"}, flags...)...)
		return report, errors.Join(err, json.Unmarshal([]byte(output), &report))
	}
	follower := harness.StartProgram(t, "env", directory, append(server.Environment,
		harness.GetExecutable(t), "backup", "follow", "followed", "--upload", location, "--directory", cluster.Directory)...)
	harness.WaitUntil(t, func() error { _, err := verifyBucket(); return err })

	server.SetRefusal(func(*http.Request) bool { return true })
	caller := harness.NewCaller(t, harness.SDK, cluster, "a1", cluster.Admin)
	first := caller.RequireWrite(harness.NewGrantRequest(harness.NewCheckRequest(t)))
	auditStatus := harness.RequireCommand(t, "audit", "status", "--directory", cluster.Directory)
	lastHash := strings.Fields(strings.SplitAfter(auditStatus, "Last hash")[1])[0]
	harness.WaitUntil(t, func() error {
		if !strings.Contains(follower.GetOutput(t), "cannot upload the log") {
			return errors.New("the outage is not logged")
		}
		return nil
	})
	// A voter seals an audit segment once it has 4 MiB of records.
	var writes strings.Builder
	for number := range 8000 {
		fmt.Fprintf(&writes, `{"grant": {"subject": "user:%d", "actions": ["read"], "resource": "docs", "ttl": "900s", "reason": %q}}`+"\n",
			number, strings.Repeat(fmt.Sprintf("%08d", number), 100))
	}
	harness.RequireNoError(t, os.WriteFile(filepath.Join(directory, "writes.jsonl"), []byte(writes.String()), 0o600))
	_, err := runCommand("batch", "writes.jsonl", "--directory", cluster.Directory)
	harness.RequireNoError(t, err)
	last := caller.RequireWrite(harness.NewGrantRequest(harness.NewCheckRequest(t)))

	server.SetRefusal(nil)
	harness.WaitUntil(t, func() error {
		report, err := verifyBucket()
		if err == nil && report.Log.Index < last.GetIndex() {
			err = fmt.Errorf("the bucket ends at index %d, expected at least %d", report.Log.Index, last.GetIndex())
		}
		_, auditError := runCommand("audit", "verify", location, "--chain-only", "--complete", "--last-hash", lastHash)
		return errors.Join(err, auditError)
	})
	testutil.RequireEqual(t, "exit code of backup follow", follower.Stop(t, syscall.SIGTERM), 0)
	harness.RequireNoError(t, cluster.Down(t.Context()))

	report, err := verifyBucket("--until", first.GetTimeFloor().AsTime().Format(time.RFC3339Nano))
	harness.RequireNoError(t, err)
	testutil.RequireEqual(t, "grants at the time of the first write", report.Log.GrantCount, 1)
	for expected, arguments := range map[string][]string{
		"GRANT_CREATED": {"audit", "list", "--archive", location, "--subject", "user:7"},
		`"user:7"`:      {"audit", "export", "--archive", location},
	} {
		if output, err := runCommand(arguments...); err != nil || !strings.Contains(output, expected) {
			t.Errorf("grantd %q: error %v and output %.500q, expected %q", arguments, err, output, expected)
		}
	}
}
