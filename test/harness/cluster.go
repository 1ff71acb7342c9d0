package harness

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"polaris.example/grantd/internal/base/panics"
	"polaris.example/grantd/internal/dev/devcluster"
)

const (
	printedLogLineCount = 30
	maxCrashReportBytes = 8 << 10
)

// ShortRoundTrips keeps tests quick, and still lets a request overtake replication.
var ShortRoundTrips = [3]time.Duration{6 * time.Millisecond, 8 * time.Millisecond, 14 * time.Millisecond}

var crashPattern = regexp.MustCompile(`(?m)^(WARNING: DATA RACE|panic: |fatal error: )|` + panics.LogMessage)

// shared is the cluster of GetSharedCluster.
var shared struct {
	mutex sync.Mutex
	// directory is empty while no shared cluster exists.
	directory string
	cluster   *devcluster.Cluster
	err       error
	userCount int
}

// StartCluster starts a dev cluster for one test, in a directory of that test.
func StartCluster(t testing.TB, options devcluster.Options) *devcluster.Cluster {
	t.Helper()
	options.Directory = t.TempDir()
	StopClusterOnCleanup(t, options.Directory)
	cluster, err := devcluster.Up(t.Context(), options)
	RequireNoError(t, err)
	return cluster
}

// StopClusterOnCleanup stops the cluster in directory when the test ends. It fails
// the test if a process panicked or reported a data race, and prints the logs of a failed test.
func StopClusterOnCleanup(t testing.TB, directory string) {
	RequireNoError(t, stopIdleSharedCluster())
	t.Cleanup(func() {
		if err := stopCluster(directory); err != nil {
			t.Error(err)
		}
		if t.Failed() {
			t.Log(formatLogs(directory))
		}
	})
}

// GetSharedCluster returns a cluster that consecutive tests of a package share.
// A test must not inject faults into it, and must use subjects of its own.
func GetSharedCluster(t testing.TB) *devcluster.Cluster {
	t.Helper()
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	if shared.directory == "" {
		if shared.directory, shared.err = os.MkdirTemp("", "grantd-test-"); shared.err == nil {
			shared.cluster, shared.err = devcluster.Up(
				context.Background(),
				devcluster.Options{Directory: shared.directory, RoundTrips: ShortRoundTrips},
			)
		}
	}
	shared.userCount++
	t.Cleanup(func() {
		shared.mutex.Lock()
		defer shared.mutex.Unlock()
		shared.userCount--
		if t.Failed() {
			t.Log(formatLogs(shared.directory))
		}
	})
	RequireNoError(t, shared.err)
	return shared.cluster
}

// stopIdleSharedCluster removes the shared cluster unless a test is using it. Even an idle
// cluster verifies signatures, which under the race detector takes much of a small machine.
func stopIdleSharedCluster() error {
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	if shared.directory == "" || shared.userCount > 0 {
		return nil
	}
	err := errors.Join(stopCluster(shared.directory), os.RemoveAll(shared.directory))
	shared.directory = ""
	return err
}

func stopCluster(directory string) error {
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	problems := []error{devcluster.Down(ctx, directory)}
	for _, path := range devcluster.ListLogs(directory) {
		problems = append(problems, checkLog(path))
	}
	return errors.Join(problems...)
}

// checkLog returns the first panic or data race report of a log.
func checkLog(path string) error {
	text, err := os.ReadFile(path)
	if match := crashPattern.FindIndex(text); match != nil {
		return fmt.Errorf("%s:\n%s", path, text[match[0]:min(len(text), match[0]+maxCrashReportBytes)])
	}
	return err
}

func formatLogs(directory string) string {
	var output strings.Builder
	for _, path := range devcluster.ListLogs(directory) {
		text, _ := os.ReadFile(path) // checkLog reports a failure.
		lines := strings.SplitAfter(string(text), "\n")
		fmt.Fprintf(&output, "\n==> %s\n%s", filepath.Base(path), strings.Join(lines[max(0, len(lines)-printedLogLineCount):], ""))
	}
	return output.String()
}
