//go:build integration

package operations

import (
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/loopback"
	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/test/harness"
)

const (
	blockSeparator = "end-of-block"
	// guideCleanup stops the background jobs and the cluster of a guide that fails halfway.
	guideCleanup = "trap 'jobs -p | xargs -r kill || true; [ ! -d .grantd ] || grantd dev down' EXIT\n"
)

var (
	shellBlockPattern     = regexp.MustCompile("(?ms)^```sh\n(.*?)^```")
	expectedOutputPattern = regexp.MustCompile(`(?m)^# Prints: (.+)$`)
)

// TestGuides runs the tutorial, and then the guide that uses the binary which the tutorial has built.
func TestGuides(t *testing.T) {
	root, err := filepath.Abs(repositoryRoot)
	harness.RequireNoError(t, err)
	directory := t.TempDir()
	for _, name := range []string{"go.mod", "go.sum", "api", "client", "cmd", "internal", "localcheck", "sdk"} {
		harness.RequireNoError(t, os.Symlink(filepath.Join(root, name), filepath.Join(directory, name)))
	}
	port, reservation, err := loopback.ReservePorts(1)
	harness.RequireNoError(t, err)
	defer reservation.Close()
	// With -trimpath, the build cache does not depend on the temporary directory.
	runGuide(t, filepath.Join(root, "docs/tutorial.md"), directory, "GOFLAGS=-trimpath", "PORT="+strconv.Itoa(port))
	runGuide(t, filepath.Join(root, "docs/teams.md"), directory, "PATH="+directory+"/bin:"+os.Getenv("PATH"))
}

// runGuide runs the blocks of a page in one shell, and requires the output that each block's comments announce, in order.
func runGuide(t *testing.T, path, directory string, environment ...string) {
	t.Helper()
	page := testutil.ReadFile(t, path)
	blocks := shellBlockPattern.FindAllStringSubmatch(page, -1)
	if len(blocks) == 0 || !expectedOutputPattern.MatchString(page) {
		t.Fatalf("%s has no shell block with an expected output", path)
	}
	var script strings.Builder
	for _, block := range blocks {
		script.WriteString(block[1] + "echo " + blockSeparator + "\n")
	}
	outputs := strings.Split(runScript(t, directory, guideCleanup+script.String(), environment...), blockSeparator)
	for index, block := range blocks {
		remaining := outputs[index]
		for _, expected := range expectedOutputPattern.FindAllStringSubmatch(block[1], -1) {
			_, after, isFound := strings.Cut(remaining, expected[1])
			if !isFound {
				t.Fatalf("%s:\n%s\nprinted:\n%s\nexpected %q", path, block[1], outputs[index], expected[1])
			}
			remaining = after
		}
	}
}
