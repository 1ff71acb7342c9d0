package architecture

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"polaris.example/grantd/internal/base/testutil"
)

// Package unix has no declarations on Windows, so its import finds what would not compile there, without a build.
// A file that needs Linux gets the constraint "linux". If it defines a command, internal/cli/other_systems.go replaces that.
func TestWindowsProgramImportsNoUnixPackage(t *testing.T) {
	command := exec.CommandContext(
		t.Context(),
		"go",
		"list",
		"-deps",
		"-f",
		`{{.ImportPath}} {{join .Imports " "}}`,
		modulePrefix+"cmd/grantd",
	)
	command.Env, command.Stderr = append(os.Environ(), "GOOS=windows", "GOARCH=amd64", "CGO_ENABLED=0"), t.Output()
	output, err := command.Output()
	testutil.RequireNoError(t, err)
	for line := range strings.Lines(string(output)) {
		if paths := strings.Fields(line); strings.HasPrefix(line, modulePrefix) && slices.Contains(paths, "golang.org/x/sys/unix") {
			t.Errorf("cmd/grantd for Windows depends on %s, which imports golang.org/x/sys/unix there", paths[0])
		}
	}
}
