//go:build integration

package operations

import (
	"debug/elf"
	"path/filepath"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
	"polaris.example/grantd/internal/base/version"
	"polaris.example/grantd/test/harness"
)

// cloneRepository returns a directory with two clones of the last commit. Changes that are not committed have no effect on them.
func cloneRepository(t *testing.T) string {
	root, err := filepath.Abs(repositoryRoot)
	harness.RequireNoError(t, err)
	directory := t.TempDir()
	runScript(
		t,
		directory,
		`git clone --quiet "file://$ROOT" first; git clone --quiet "file://$PWD/first" nested/second; mkdir empty`,
		"ROOT="+root,
	)
	return directory
}

// This test starts no cluster, so CI runs it beside its other builds.
func TestReleaseIsReproducible(t *testing.T) {
	// The second build has its own cache, so it reuses nothing of the first. Both yield the CPU to the clusters of other tests.
	runScript(t, cloneRepository(t), `
		export PLATFORMS=linux/$(go env GOARCH)
		nice -n 19 first/scripts/release first-output &
		(umask 077; TZ=Asia/Tokyo GOCACHE=$PWD/cache nice -n 19 nested/second/scripts/release second-output)
		wait $!
		cmp first-output/*.tar.gz second-output/*.tar.gz`)
}

func TestRelease(t *testing.T) {
	directory := cloneRepository(t)
	runScript(t, directory, `PLATFORMS=linux/$(go env GOARCH) nice -n 19 first/scripts/release first-output`)

	t.Run("the archive runs the demo", func(t *testing.T) {
		runScript(
			t,
			directory,
			`(cd first-output; sha256sum --check ./*.sha256); mkdir package; tar -xf first-output/*.tar.gz -C package --strip-components=1`,
		)
		testutil.RequireLiveLinks(t, filepath.Join(directory, "package"))
		runScript(t, directory, "ls package/{README.md,proto/grantd/v1/grantd.proto,api/openapi.json}")
		binary, err := elf.Open(filepath.Join(directory, "package/grantd"))
		harness.RequireNoError(t, err)
		defer binary.Close()
		if binary.Section(".interp") != nil {
			t.Error("the binary is linked dynamically")
		}
		expected := version.Number
		if output := runScript(t, directory, "package/grantd version --json"); !strings.Contains(output, `"version":"`+expected+`"`) {
			t.Errorf("grantd version printed %s, expected version %s", output, expected)
		}
		runScript(t, filepath.Join(directory, "empty"), "env -i ../package/grantd demo")
	})
	t.Run("a program depends on the SDK from a git URL", func(t *testing.T) {
		// git maps the documented URL to the local clone.
		runScript(t, directory, `
			export GIT_CONFIG_COUNT=1 GIT_CONFIG_KEY_0="url.file://$PWD/first.insteadOf" GIT_ALLOW_PROTOCOL=file:https
			export GIT_CONFIG_VALUE_0=https://git.example.com/platform/grantd GOPRIVATE=git.example.com,polaris.example
			mkdir consumer; cd consumer; go mod init consumer
			echo 'package main; import "polaris.example/grantd/client"; func main() { println(client.NewOperationID()) }' >main.go
			go mod edit -go 1.26.0 -replace "polaris.example/grantd=git.example.com/platform/grantd.git@$(git -C ../first rev-parse HEAD)"
			go run -mod=mod .
			grep -x 'go 1.26.0' go.mod`)
	})
	t.Run("an installation from the git URL runs the demo", func(t *testing.T) {
		runScript(t, directory, `GOBIN=$PWD/installed go install -C first ./cmd/grantd; rm -rf first nested`)
		runScript(t, filepath.Join(directory, "empty"), "env -i ../installed/grantd demo")
	})
}
